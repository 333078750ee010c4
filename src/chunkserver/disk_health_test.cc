#include <vector>

#include "chunkserver/testing.h"

namespace rackfs {
namespace {

class DiskHealthTest : public ChunkserverTest {
 protected:
  bool IsUnhealthy() { return AwaitHeartbeat(first_).disks(0).is_unhealthy(); }

  bool PassesDeepCheck(const TestChunk& chunk) {
    auto request =
        MakeReadRequest<proto::CheckRangeRequest>(first_, chunk.id, 0, chunk.data.size());
    request.set_verify_data(true);
    const auto reply = Await(Call(kCheckRangeMethod, first_, request));
    return reply.ok() && reply->header.damaged_ranges().empty();
  }

  // Copies a new chunk to `first_`, and returns the outcome of its verification there.
  int RepairAndVerifyChunk(bool should_damage) {
    const TestChunk chunk = WriteSealedChunk({&second_}, 10'000);
    EXPECT_EQ(Await(Repair(first_, chunk, {&second_})), kOk);
    if (should_damage) EXPECT_OK(disk_.FlipBit(first_.FindReplicaPath(chunk), 5000));
    return Await(Verify(first_, chunk));
  }

  SimulatedDisk& disk_ = *first_.disk;
};

TEST_F(DiskHealthTest, UnopenableReplicaIsDamagedAndRepairedInPlace) {
  const TestChunk chunk = WriteSealedChunk(chain_, 1000);
  ASSERT_OK(disk_.SetFileFaults(first_.FindReplicaPath(chunk), {.is_unopenable = true}));
  EXPECT_EQ(Await(Verify(first_, chunk)), kDamaged);
  EXPECT_FALSE(IsUnhealthy());
  EXPECT_EQ(Await(Repair(first_, chunk, {&second_})), kOk);
  EXPECT_TRUE(HasContent(first_, chunk));
}

TEST_F(DiskHealthTest, SlowBadSectorIsReportedAfterTheDeadlineAndNotReadAgain) {
  const TestChunk chunk = WriteSealedChunk(chain_, 16 * kMiB);
  ASSERT_OK(disk_.SetFileFaults(first_.FindReplicaPath(chunk),
                                {.unreadable_offset = 8192, .failure_delay = 7s}));
  timeout_ = 5s;
  EXPECT_EQ(Await(Verify(first_, chunk)), kRetry);
  world_.RunFor(20s);
  EXPECT_EQ(GetFindings(first_)[chunk.id], kDamaged);
  EXPECT_TRUE(absl::IsDataLoss(Await(Read(first_, chunk.id, 0, 1000)).status()));
  EXPECT_EQ(Await(Read(first_, chunk.id, kBlockBytes, 1000)).value(),
            chunk.data.substr(kBlockBytes, 1000));
  EXPECT_EQ(Await(Repair(first_, chunk, {&second_})), kOk);
  EXPECT_EQ(Await(Verify(first_, chunk)), kOk);
}

TEST_F(DiskHealthTest, SlowlyFailingEndOfAReplicaIsReportedAtOnceAndSkipped) {
  const TestChunk chunk = WriteSealedChunk(chain_, 6 * kMiB);
  ASSERT_OK(disk_.SetFileFaults(
      first_.FindReplicaPath(chunk),
      {.unreadable_offset = 4 * kMiB, .unreadable_length = 4 * kMiB, .failure_delay = 3s}));
  timeout_ = 15s;
  EXPECT_EQ(Await(Verify(first_, chunk)), kRetry);
  EXPECT_EQ(GetFindings(first_)[chunk.id], kDamaged);
  world_.RunFor(4min);
  EXPECT_TRUE(HasContent(first_, chunk.GetPrefix(3 * kMiB)));
}

TEST_F(DiskHealthTest, RecordsAfterASlowlyFailingRegionOfAnOpenReplicaStayReadable) {
  const TestChunk chunk = WriteChunk(chain_, MakeChunk(200), 1);
  RestartNode(first_);
  ASSERT_OK(disk_.SetFileFaults(
      first_.FindReplicaPath(chunk),
      {.unreadable_offset = 10 * 4096, .unreadable_length = 150 * 4096, .failure_delay = 3s}));
  timeout_ = 4min;
  ASSERT_OK_AND_ASSIGN(const std::string bytes, Await(Read(first_, chunk.id, 160, 40)));
  EXPECT_EQ(bytes, chunk.data.substr(160));
  EXPECT_EQ(GetFindings(first_)[chunk.id], kDamaged);
}

TEST_F(DiskHealthTest, RepeatedSealDoesNotWaitForASlowBadSectorAgain) {
  const TestChunk chunk = WriteChunk(chain_, MakeChunk(200'000));
  RestartNode(first_);
  ASSERT_OK(disk_.SetFileFaults(first_.FindReplicaPath(chunk),
                                {.unreadable_offset = 100'000, .failure_delay = 7s}));
  timeout_ = 5s;
  EXPECT_EQ(Await(Seal(first_, chunk)), kRetry);
  world_.RunFor(20s);
  EXPECT_EQ(Await(Seal(first_, chunk)), kDamaged);
}

TEST_F(DiskHealthTest, DeepCheckIgnoresCachedDescriptors) {
  for (const TestChunk& chunk :
       {WriteSealedChunk(chain_, 1000), WriteChunk(chain_, MakeChunk(1000))}) {
    ASSERT_TRUE(PassesDeepCheck(chunk));
    ASSERT_TRUE(HasContent(first_, chunk));
    ASSERT_OK(disk_.RemoveFile(first_.FindReplicaPath(chunk)));
    EXPECT_FALSE(PassesDeepCheck(chunk));
    EXPECT_EQ(GetFindings(first_)[chunk.id], kMissing);
  }
}

TEST_F(DiskHealthTest, DeepCheckIgnoresTheCachedIndex) {
  const TestChunk chunk = WriteSealedChunk(chain_, 10'000);
  ASSERT_TRUE(HasContent(first_, chunk));
  const std::string path = first_.FindReplicaPath(chunk);
  const std::string zeros(Buffer::kAlignment, '\0');
  ASSERT_OK(disk_.OverwriteBytes(path, 0, zeros));
  ASSERT_OK(disk_.OverwriteBytes(path, disk_.ReadFile(path)->size() - zeros.size(), zeros));
  EXPECT_FALSE(PassesDeepCheck(chunk));
}

TEST_F(DiskHealthTest, IdleDiskThatLosesItsFilesIsUnhealthy) {
  for (const std::string& path : disk_.ListFiles()) ASSERT_OK(disk_.RemoveFile(path));
  world_.RunFor(10s);
  EXPECT_TRUE(IsUnhealthy());
}

TEST_F(DiskHealthTest, IdleDiskThatBecomesReadOnlyIsUnhealthy) {
  disk_.GetConditions().is_read_only = true;
  world_.RunFor(10s);
  EXPECT_TRUE(IsUnhealthy());
}

TEST_F(DiskHealthTest, RunningServerRewritesADamagedIdentity) {
  const std::string identity = disk_.ReadFile("identity").value();
  ASSERT_OK(disk_.OverwriteBytes("identity", 10, "damage"));
  world_.RunFor(10s);
  EXPECT_FALSE(IsUnhealthy());
  EXPECT_EQ(disk_.ReadFile("identity").value(), identity);
}

TEST_F(DiskHealthTest, DestroyedIdentityOfAnEmptyDiskIsReplacedWithoutAStamp) {
  ASSERT_OK(disk_.TruncateFile("identity", 0));
  const DiskId old_disk_id = first_.disk_id;
  CyclePower(first_);
  EXPECT_NE(first_.disk_id, old_disk_id);
}

TEST_F(DiskHealthTest, DestroyedIdentityIsReplaceableFromTheFirstListing) {
  WriteChunk({&first_}, MakeChunk(1000));
  ASSERT_OK(
      Await(Call(kListReplicasMethod, first_, MakeCommand<proto::ListReplicasRequest>(first_))));
  ASSERT_OK(disk_.TruncateFile("identity", 0));
  const DiskId old_disk_id = first_.disk_id;
  CyclePower(first_);
  EXPECT_NE(first_.disk_id, old_disk_id);
}

TEST_F(DiskHealthTest, DiskIsUnhealthyOnlyIfItDamagesMostRepairedReplicas) {
  for (int index = 0; index < 40; ++index) {
    const bool should_damage = index % 3 == 1;
    ASSERT_EQ(RepairAndVerifyChunk(should_damage), should_damage ? kDamaged : kOk);
  }
  EXPECT_FALSE(IsUnhealthy());
  for (int count = 0; count < 8; ++count) {
    ASSERT_EQ(RepairAndVerifyChunk(/*should_damage=*/true), kDamaged);
  }
  EXPECT_TRUE(IsUnhealthy());
}

TEST_F(DiskHealthTest, QuarantineSurvivesRestartsUntilItsFileIsRemoved) {
  const TestChunk chunk = WriteSealedChunk({&first_}, 1000);
  for (int count = 0; count < 8; ++count) {
    ASSERT_EQ(RepairAndVerifyChunk(/*should_damage=*/true), kDamaged);
  }
  ASSERT_TRUE(IsUnhealthy());
  CyclePower(first_);
  EXPECT_TRUE(IsUnhealthy());
  EXPECT_TRUE(HasContent(first_, chunk));

  ASSERT_OK(disk_.RemoveFile("quarantine"));
  world_.RunFor(1min);
  RestartNode(first_);
  EXPECT_FALSE(IsUnhealthy());
}

TEST_F(DiskHealthTest, DamageToReplicasOfAnEarlierProcessLeavesTheDiskHealthy) {
  std::vector<TestChunk> chunks(10);
  for (TestChunk& chunk : chunks) {
    chunk = WriteSealedChunk({&second_}, 10'000);
    ASSERT_EQ(Await(Repair(first_, chunk, {&second_})), kOk);
    ASSERT_OK(disk_.FlipBit(first_.FindReplicaPath(chunk), 5000));
  }
  RestartNode(first_);
  for (const TestChunk& chunk : chunks) ASSERT_EQ(Await(Verify(first_, chunk)), kDamaged);
  EXPECT_FALSE(IsUnhealthy());
}

TEST_F(DiskHealthTest, ReplicaCachesStayWithinTheDescriptorLimit) {
  first_.options.descriptor_limit = disk_.GetConditions().descriptor_limit = 32;
  RestartNode(first_);
  for (int count = 0; count < 100; ++count) {
    ASSERT_TRUE(HasContent(first_, WriteSealedChunk({&first_}, 1000)));
    ASSERT_TRUE(HasContent(first_, WriteChunk({&first_}, MakeChunk(1000))));
  }
}

}  // namespace
}  // namespace rackfs
