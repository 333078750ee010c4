// Replicas that agree with their own checksums, but not with the committed chunk.
#include <string>

#include "chunkserver/replica/replica_format.h"
#include "protocol/block_checksums.h"
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

class ReplicaContentTest : public ControlTest {
 protected:
  ReplicaContentTest() {
    options_.rack_count = 3;
    options_.chunkservers_per_rack = 1;
    options_.master.compaction_interval = 1s;
    options_.master.control.scrub_period = 24h;
    options_.master.control.scrub_min_rate = 0;
  }

  // Turns the first `replica_count` replicas of the first chunk into those of a chunk of zeros.
  void ReplaceReplicas(size_t replica_count) {
    const ChunkId chunk_id = GetChunkId();
    const Buffer data = Buffer::AllocateZeroed(kMiB);
    const std::vector<uint32_t> checksums = ComputeBlockChecksums(0, data.GetView());
    ReplicaIndex index;
    index.AddRecord({.length = kMiB}, checksums);
    std::vector<Buffer> parts = EncodeRecord(chunk_id, {.length = kMiB}, checksums, data);
    parts.push_back(EncodeIndex(chunk_id, index));
    ReplaceFiles(replica_count, Buffer::Concatenate(parts));
  }

  ChunkId GetChunkId() {
    return client_.RunTask(client_.core->LocateFile("/data/file"))->extents[0].chunk_id;
  }

  void ReplaceFiles(size_t replica_count, const Buffer& bytes) {
    auto files = FindReplicaFiles(0);
    files.resize(replica_count);
    CutPower(SelectNodes());
    for (const auto& [disk, path] : files) {
      ASSERT_OK(disk->OverwriteBytes(path, 0, bytes.GetView()));
      ASSERT_OK(disk->TruncateFile(path, bytes.size()));
    }
    StartNodes(SelectNodes());
    GetWorld().RunFor(5s);
  }

  absl::StatusOr<Buffer> ReadPrefix(uint64_t length) {
    const auto reader = client_.RunTask(client_.core->OpenReader("/data/file")).value();
    return client_.RunTask(reader->Read(0, length));
  }
};

TEST_F(ReplicaContentTest, RangeReadFailsIfEveryReplicaHasOtherContent) {
  StartCluster(1);
  ReplaceReplicas(kReplicaCount);
  EXPECT_TRUE(absl::IsDataLoss(ReadPrefix(1000).status()));
}

TEST_F(ReplicaContentTest, RangeReadsUseTheCorrectReplica) {
  StartCluster(1);
  ReplaceReplicas(2);
  for (int count = 0; count < 20; ++count) {
    ASSERT_TRUE(ReadPrefix(1000).value().GetView() == content_.GetView().substr(0, 1000));
  }
}

TEST_F(ReplicaContentTest, CompactionDoesNotCopyASplitExtentFromOtherContent) {
  StartCluster(1);
  ReplaceReplicas(kReplicaCount);
  ASSERT_OK(client_.RunTask(client_.core->Truncate("/data/file", kMiB / 4)));
  GetWorld().RunFor(30s);
  EXPECT_TRUE(absl::IsDataLoss(ReadPrefix(kMiB / 4).status()));
}

TEST_F(ReplicaContentTest, CompactionAtLevel2DoesNotCopyASplitExtentThatItCannotCompare) {
  options_.master.control.initial_feature_level = kFeatureLevel2;
  StartCluster(1);
  const ChunkId chunk_id = GetChunkId();
  // Another cluster's file, of which only the first record remains.
  const Buffer data = Buffer::AllocateZeroed(kMiB / 2);
  const Buffer bytes = Buffer::Concatenate(
      EncodeRecord(chunk_id, {.length = kMiB / 2}, ComputeBlockChecksums(0, data.GetView()), data));
  ReplaceFiles(kReplicaCount, bytes);
  ASSERT_OK(client_.RunTask(client_.core->Truncate("/data/file", kMiB / 4)));
  GetWorld().RunFor(30s);
  EXPECT_EQ(GetChunkId(), chunk_id);
}

TEST_F(ReplicaContentTest, CompactionKeepsTheOldChunkIfADiskDamagesANewReplica) {
  StartCluster(1);
  const ChunkId chunk_id = GetChunkId();
  // The disk is the last of some of the attempts.
  SelectNodes().front()->disks.front()->GetConditions().corrupted_path_prefix = "replicas/";
  ASSERT_OK(client_.RunTask(client_.core->Truncate("/data/file", kMiB / 4)));
  GetWorld().RunFor(30s);
  EXPECT_EQ(GetChunkId(), chunk_id);
}

}  // namespace
}  // namespace rackfs
