#include "chunkserver/testing.h"

namespace rackfs {
namespace {

class CorruptingDiskTest : public ChunkserverTest {
 protected:
  CorruptingDiskTest() { first_.disk->GetConditions().corrupted_path_prefix = "replicas/"; }

  bool IsUnhealthy() { return AwaitHeartbeat(first_).disks(0).is_unhealthy(); }

  const TestChunk chunk_ = WriteSealedChunk({&first_}, kMiB);
  const TestChunk open_chunk_ = MakeChunk(2000);
  const TestChunk open_prefix_ = WriteChunk({&second_, &first_}, open_chunk_.GetPrefix(1000));
};

TEST_F(CorruptingDiskTest, RepairInPlaceKeepsTheOldFile) {
  const std::string path = first_.FindReplicaPath(chunk_);
  EXPECT_EQ(Await(Repair(first_, chunk_, {})), kRetry);
  EXPECT_EQ(first_.FindReplicaPath(chunk_), path);
  EXPECT_TRUE(HasContent(first_, chunk_));
}

TEST_F(CorruptingDiskTest, ScoreSurvivesARestartAndEndsWithTheQuarantine) {
  Await(Repair(first_, chunk_, {}));
  EXPECT_FALSE(IsUnhealthy());
  CyclePower(first_);
  Await(Repair(first_, chunk_, {}));
  EXPECT_TRUE(IsUnhealthy());

  ASSERT_OK(first_.disk->RemoveFile("quarantine"));
  RestartNode(first_);
  EXPECT_FALSE(IsUnhealthy());
}

TEST_F(CorruptingDiskTest, QuarantinedDiskAcknowledgesNoWriteToAnOpenChunk) {
  for (int count = 0; count < 8; ++count) {
    const TestChunk chunk = WriteSealedChunk({&second_}, kMiB);
    ASSERT_EQ(Await(Repair(first_, chunk, {&second_})), kOk);
    ASSERT_EQ(Await(Verify(first_, chunk)), kDamaged);
  }
  ASSERT_TRUE(IsUnhealthy());
  const absl::Status status = Await(WriteFrame({&second_, &first_}, open_chunk_, 1000, 1000));
  EXPECT_TRUE(absl::IsUnavailable(status)) << status;
  EXPECT_EQ(GetDetail(status, ErrorDetail::kDiskId), first_.disk_id);
  EXPECT_TRUE(HasContent(first_, open_prefix_));
}

}  // namespace
}  // namespace rackfs
