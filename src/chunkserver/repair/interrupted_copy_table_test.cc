#include <algorithm>
#include <functional>
#include <string>
#include <utility>

#include "chunkserver/testing.h"

namespace rackfs {
namespace {

class InterruptedCopyTest : public ChunkserverTest {
 protected:
  // Copies `chunk` from `source` to the third server.
  int CopyChunk(const TestChunk& chunk, const TestNode& source, uint64_t bytes_per_second,
                Duration timeout) {
    auto request = MakeRepairRequest(third_, {chunk}, {&source}, bytes_per_second);
    request.set_placement_log_index(12);
    request.set_expects_slow_sources(true);
    request.set_may_use_reserve(may_use_reserve_);
    const Duration initial_timeout = std::exchange(timeout_, timeout);
    const auto reply = Await(Call(kRepairReplicasMethod, third_, request));
    timeout_ = initial_timeout;
    return reply.ok() ? reply->header.outcomes(0) : kRetry;
  }

  // Copies about a third of a chunk of 1 MiB, in records of 64 KiB.
  void InterruptCopy(const TestChunk& chunk, const TestNode& source) {
    ASSERT_EQ(CopyChunk(chunk, source, 100'000, 4s), kRetry);
    world_.RunFor(1s);
  }

  // Continues a copy of `chunk_`, and stalls the disk from the first read of the complete file
  // until after the deadline.
  void ExpireDuringVerification() {
    InterruptCopy(chunk_, first_);
    auto request = MakeRepairRequest(third_, {chunk_}, {&first_}, 20 * kMiB);
    request.set_placement_log_index(12);
    request.set_max_remaining_bytes(kMiB / 4);
    timeout_ = 4s;
    ASSERT_OK(Await(Call(kRepairReplicasMethod, third_, request)).status());
    const uint64_t initial_bytes = third_.disk->GetCounters().read_bytes;
    for (int step = 0; third_.disk->GetCounters().read_bytes == initial_bytes; ++step) {
      ASSERT_LT(step, 100'000);
      world_.RunFor(10us);
    }
    third_.disk->GetConditions().is_stalled = true;
    world_.RunFor(std::exchange(timeout_, 1min));
    third_.disk->GetConditions().is_stalled = false;
    world_.RunFor(5s);
  }

  // Starts a first attempt of 10 s, and returns its request once half of `chunk_` is fetched.
  proto::RepairReplicasRequest StartJob(LogIndex placement_index) {
    auto request = MakeRepairRequest(third_, {chunk_}, {&first_}, 100'000);
    request.set_placement_log_index(placement_index);
    request.set_max_remaining_bytes(kMiB / 2);
    timeout_ = 1min;
    EXPECT_OK(Await(Call(kRepairReplicasMethod, third_, request)).status());
    return request;
  }

  void CancelJob(proto::RepairReplicasRequest request) {
    request.clear_chunks();
    request.set_cancels_job(true);
    EXPECT_OK(Await(Call(kRepairReplicasMethod, third_, request)).status());
    world_.RunFor(1s);
  }

  int64_t CountTemporaryFiles() const {
    return std::ranges::count_if(third_.disk->ListFiles(), [](const std::string& path) {
      return path.ends_with(".partial");
    });
  }

  void SetAvailableBytes(uint64_t available_bytes) {
    third_.disk->GetConditions().capacity_bytes = third_.disk->GetUsedBytes() + available_bytes;
  }

  void ExpectDurableReplica() {
    CyclePower(third_);
    EXPECT_EQ(Await(Verify(third_, chunk_)), kOk);
    EXPECT_TRUE(HasContent(third_, chunk_));
  }

  const TestChunk chunk_ = WriteSealedChunk({&first_}, kMiB - 1000);
  bool may_use_reserve_ = false;
};

TEST_F(InterruptedCopyTest, AttemptsThatEachTimeOutCompleteTheCopy) {
  int attempt_count = 1;
  while (CopyChunk(chunk_, first_, 100'000, 4s) != kOk) ASSERT_LT(++attempt_count, 8);
  EXPECT_GT(attempt_count, 2);
  ExpectDurableReplica();
}

TEST_F(InterruptedCopyTest, AttemptsAdvanceIfTheSourceIsFarSlowerThanTheRate) {
  first_.host->GetInterface().egress.bytes_per_second = 50'000;
  int attempt_count = 1;
  while (CopyChunk(chunk_, first_, 20 * kMiB, 12s) != kOk) ASSERT_LT(++attempt_count, 8);
  EXPECT_GT(attempt_count, 1);
  ExpectDurableReplica();
}

TEST_F(InterruptedCopyTest, ContinuesWithAnotherRecordSize) {
  InterruptCopy(chunk_, first_);
  const uint64_t initial_bytes = third_.disk->GetCounters().written_bytes;
  ASSERT_EQ(CopyChunk(chunk_, first_, 20 * kMiB, 1min), kOk);
  EXPECT_LT(third_.disk->GetCounters().written_bytes - initial_bytes, kMiB * 7 / 8);
  ExpectDurableReplica();
}

TEST_F(InterruptedCopyTest, CancelledFirstAttemptIsContinued) {
  CancelJob(StartJob(/*placement_index=*/11));

  const uint64_t initial_bytes = third_.disk->GetCounters().written_bytes;
  ASSERT_EQ(Await(Repair(third_, chunk_, {&first_})), kOk);
  EXPECT_LT(third_.disk->GetCounters().written_bytes - initial_bytes, kMiB * 7 / 8);
  ExpectDurableReplica();
}

TEST_F(InterruptedCopyTest, SuccessfulJobRemovesThePrefixOfAnOverlappingOne) {
  StartJob(/*placement_index=*/11);
  auto request = MakeRepairRequest(third_, {chunk_}, {&first_}, 500'000);
  request.set_placement_log_index(12);
  request.set_expects_slow_sources(true);
  request.set_max_remaining_bytes(kMiB / 2);
  ASSERT_OK(Await(Call(kRepairReplicasMethod, third_, request)).status());
  CancelJob(request);
  ASSERT_EQ(CountTemporaryFiles(), 2);

  world_.RunFor(20s);
  EXPECT_EQ(CountTemporaryFiles(), 0);
  ExpectDurableReplica();
}

TEST_F(InterruptedCopyTest, KeepsNoPrefixOfAChunkThatAnotherJobHasInstalled) {
  const auto request = StartJob(/*placement_index=*/11);
  ASSERT_EQ(Await(Repair(third_, chunk_, {&first_})), kOk);
  ASSERT_EQ(CountTemporaryFiles(), 1);

  CancelJob(request);
  EXPECT_EQ(CountTemporaryFiles(), 0);
}

TEST_F(InterruptedCopyTest, KeepsNoPrefixOfAReplicaThatIsDeletedDuringItsRepair) {
  const TestChunk prefix = WriteChunk({&third_}, {chunk_.id, chunk_.data.substr(0, 1000)});
  ASSERT_EQ(Await(Seal(third_, prefix)), kOk);
  const auto request = StartJob(/*placement_index=*/11);
  ASSERT_EQ(Await(Delete(third_, chunk_)), kOk);
  ASSERT_EQ(CountTemporaryFiles(), 1);

  CancelJob(request);
  EXPECT_EQ(CountTemporaryFiles(), 0);
}

TEST_F(InterruptedCopyTest, KeepsNoPrefixAfterADeletionOnADiskWithoutTheReplica) {
  const auto request = StartJob(/*placement_index=*/11);
  ASSERT_EQ(Await(Delete(third_, chunk_)), kOk);
  ASSERT_EQ(CountTemporaryFiles(), 1);

  CancelJob(request);
  EXPECT_EQ(CountTemporaryFiles(), 0);
}

TEST_F(InterruptedCopyTest, KeepsThePrefixAfterTheDeletionOfAnEarlierPlacement) {
  const auto request = StartJob(/*placement_index=*/11);
  ASSERT_EQ(Await(Delete(third_, chunk_, /*deletion_index=*/10)), kOk);

  CancelJob(request);
  EXPECT_EQ(CountTemporaryFiles(), 1);
}

TEST_F(InterruptedCopyTest, PrefixWithOtherContentIsDiscardedAndIsNoDataLoss) {
  // A source serves a short replica without comparing it with the committed CRC.
  const TestChunk other = WriteChunk({&second_}, {chunk_.id, MakeChunk(kMiB / 2).data});
  ASSERT_EQ(Await(Seal(second_, other)), kOk);
  InterruptCopy(chunk_, second_);
  ASSERT_NE(third_.FindReplicaPath(chunk_), "");

  EXPECT_EQ(CopyChunk(chunk_, first_, 20 * kMiB, 1min), kRetry);
  EXPECT_EQ(third_.FindReplicaPath(chunk_), "");
  EXPECT_EQ(CopyChunk(chunk_, first_, 20 * kMiB, 1min), kOk);
  ExpectDurableReplica();
}

TEST_F(InterruptedCopyTest, PrefixThatIsDamagedBetweenAttemptsIsNotInstalled) {
  InterruptCopy(chunk_, first_);
  ASSERT_OK(third_.disk->FlipBit(third_.FindReplicaPath(chunk_), 10'000));

  EXPECT_EQ(CopyChunk(chunk_, first_, 20 * kMiB, 1min), kRetry);
  EXPECT_EQ(third_.FindReplicaPath(chunk_), "");
  EXPECT_EQ(CopyChunk(chunk_, first_, 20 * kMiB, 1min), kOk);
  ExpectDurableReplica();
}

TEST_F(InterruptedCopyTest, PrefixThatIsTruncatedBetweenAttemptsIsNotInstalled) {
  InterruptCopy(chunk_, first_);
  ASSERT_OK(third_.disk->TruncateFile(third_.FindReplicaPath(chunk_), 100'000));

  EXPECT_EQ(CopyChunk(chunk_, first_, 20 * kMiB, 1min), kRetry);
  EXPECT_EQ(third_.FindReplicaPath(chunk_), "");
}

TEST_F(InterruptedCopyTest, CopyThatExpiresDuringVerificationIsNotFetchedAgain) {
  ExpireDuringVerification();
  ASSERT_EQ(CountTemporaryFiles(), 1);

  // The second server has no replica.
  ASSERT_EQ(CopyChunk(chunk_, second_, 20 * kMiB, 1min), kOk);
  EXPECT_EQ(CountTemporaryFiles(), 0);
  ExpectDurableReplica();
}

TEST_F(InterruptedCopyTest, CompleteCopyThatIsDamagedBetweenAttemptsIsNotInstalled) {
  ExpireDuringVerification();
  ASSERT_OK(third_.disk->FlipBit(third_.FindReplicaPath(chunk_), 1'000'000));

  EXPECT_EQ(CopyChunk(chunk_, first_, 20 * kMiB, 1min), kRetry);
  EXPECT_EQ(third_.FindReplicaPath(chunk_), "");
}

TEST_F(InterruptedCopyTest, CompleteCopyIsReadOnceBeforeItReplacesAReplica) {
  const TestChunk prefix = WriteChunk({&third_}, {chunk_.id, chunk_.data.substr(0, 1000)});
  ASSERT_EQ(Await(Seal(third_, prefix)), kOk);
  ExpireDuringVerification();
  ASSERT_EQ(CountTemporaryFiles(), 1);

  const uint64_t initial_bytes = third_.disk->GetCounters().read_bytes;
  ASSERT_EQ(CopyChunk(chunk_, second_, 20 * kMiB, 1min), kOk);
  EXPECT_LT(third_.disk->GetCounters().read_bytes - initial_bytes, kMiB * 3 / 2);
  ExpectDurableReplica();
}

TEST_F(InterruptedCopyTest, FailedFlushBetweenAttemptsDiscardsThePrefix) {
  InterruptCopy(chunk_, first_);
  third_.disk->GetConditions().failing_sync_count = 1;
  world_.RunFor(30s);
  ASSERT_EQ(third_.disk->GetConditions().failing_sync_count, 0);

  EXPECT_EQ(CopyChunk(chunk_, first_, 20 * kMiB, 1min), kRetry);
  EXPECT_EQ(CopyChunk(chunk_, first_, 20 * kMiB, 1min), kOk);
  ExpectDurableReplica();
}

TEST_F(InterruptedCopyTest, DeletionRestartAndExpiryRemoveTheFile) {
  const std::function<void()> removals[] = {
      [&] { EXPECT_EQ(Await(Delete(third_, chunk_, /*deletion_index=*/11)), kOk); },
      [&] { CyclePower(third_); }, [&] { world_.RunFor(61min); }};
  for (const auto& remove_copy : removals) {
    InterruptCopy(chunk_, first_);
    ASSERT_NE(third_.FindReplicaPath(chunk_), "");
    remove_copy();
    EXPECT_EQ(third_.FindReplicaPath(chunk_), "");
  }
}

TEST_F(InterruptedCopyTest, DiskThatAcceptsNoNewChunksRemovesThePrefix) {
  InterruptCopy(chunk_, first_);
  ASSERT_NE(third_.FindReplicaPath(chunk_), "");
  // Twice the reserve is 4% of the capacity.
  SetAvailableBytes(4 * kKiB);
  world_.RunFor(5s);
  EXPECT_EQ(third_.FindReplicaPath(chunk_), "");
}

TEST_F(InterruptedCopyTest, PrefixDoesNotTakeTheSpaceThatItsCopyNeeds) {
  InterruptCopy(chunk_, first_);
  SetAvailableBytes(kMiB * 7 / 8);
  world_.RunFor(5s);
  ASSERT_NE(third_.FindReplicaPath(chunk_), "");

  EXPECT_EQ(CopyChunk(chunk_, first_, 20 * kMiB, 1min), kOk);
  ExpectDurableReplica();
}

TEST_F(InterruptedCopyTest, KeepsNothingInTheReserve) {
  may_use_reserve_ = true;
  InterruptCopy(chunk_, first_);
  EXPECT_EQ(third_.FindReplicaPath(chunk_), "");
}

}  // namespace
}  // namespace rackfs
