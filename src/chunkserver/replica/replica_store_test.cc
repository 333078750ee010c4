#include "chunkserver/testing.h"
#include "common/replica_digest.h"
#include "protocol/inventory_ranges.h"

namespace rackfs {
namespace {

using ::testing::ElementsAre;
using ::testing::EndsWith;
using ::testing::IsEmpty;

using SealTest = ChunkserverTest;
using DeleteTest = ChunkserverTest;
using InventoryTest = ChunkserverTest;

// For tests that need a new world for each of many seeds.
struct SeededFixture : ChunkserverFixture {
  using ChunkserverFixture::chunk_capacity_;
  using ChunkserverFixture::ChunkserverFixture;
  using ChunkserverFixture::runtime_;
  using ChunkserverFixture::stamp_;
  using ChunkserverFixture::world_;

  TestNode& node = AddNode();
};

// Runs a scenario once for each event count, until its operation completes within that count. The
// scenario calls RunForEvents() and then injects its fault.
class EventSweep : public SeededFixture {
 public:
  static void RunScenario(const std::function<void(EventSweep&)>& scenario) {
    for (uint64_t event_count = 0, complete_run_count = 0; complete_run_count < 8; ++event_count) {
      SCOPED_TRACE(absl::StrFormat("event_count=%d", event_count));
      EventSweep sweep(event_count);
      scenario(sweep);
      ASSERT_FALSE(::testing::Test::HasFailure());
      complete_run_count += sweep.is_complete_ ? 1 : 0;
    }
  }

  template <typename T>
  void RunForEvents(const Promise<T>& operation) {
    ASSERT_TRUE(world_.RunUntil([&] { return operation.IsSet() || event_count_-- == 0; }, 1h));
    is_complete_ = operation.IsSet();
  }

 private:
  explicit EventSweep(uint64_t event_count)
      : SeededFixture(/*seed=*/event_count), event_count_(event_count) {}

  uint64_t event_count_;
  bool is_complete_ = false;
};

TEST(PowerCutTest, AcknowledgedAppendsSurviveACutAtEveryStep) {
  // Frames of 20,000 bytes cause a zero fill, and the last of 100,000 bytes carries the index.
  for (const uint64_t frame_bytes : {1000, 20'000, 70'000, 100'000}) {
    EventSweep::RunScenario([&](EventSweep& sweep) {
      sweep.chunk_capacity_ = 400'000;
      const TestChunk chunk = sweep.MakeChunk((frame_bytes == 20'000 ? 8 : 4) * frame_bytes);
      uint64_t acknowledged_length = 0;
      const auto append_frames = [&]() -> Task<bool> {
        for (uint64_t offset = 0; offset < chunk.data.size(); offset += 2 * frame_bytes) {
          std::vector<Task<absl::Status>> writes;
          writes.push_back(sweep.WriteFrame({&sweep.node}, chunk, offset, frame_bytes));
          writes.push_back(
              sweep.WriteFrame({&sweep.node}, chunk, offset + frame_bytes, frame_bytes));
          for (const absl::Status& status :
               co_await WaitForAll(sweep.runtime_, std::move(writes))) {
            if (!status.ok()) co_return false;
            acknowledged_length += frame_bytes;
          }
        }
        co_return true;
      };
      const Promise<bool> appends = StartTask(sweep.runtime_, append_frames());
      sweep.RunForEvents(appends);
      sweep.node.host->CutPower();
      sweep.Await(appends.TakeValue());
      sweep.CyclePower(sweep.node);
      if (acknowledged_length == 0) return;
      const TestChunk committed = chunk.GetPrefix(acknowledged_length);
      EXPECT_TRUE(sweep.HasContent(sweep.node, committed));
      EXPECT_EQ(sweep.Await(sweep.Seal(sweep.node, committed)), kOk);
      EXPECT_EQ(sweep.Await(sweep.Verify(sweep.node, committed)), kOk);
      EXPECT_THAT(sweep.GetFindings(sweep.node), IsEmpty());
    });
  }
}

TEST(PowerCutTest, SealSurvivesOrCanBeRepeatedAfterACutAtEveryStep) {
  EventSweep::RunScenario([](EventSweep& sweep) {
    TestNode& node = sweep.node;
    const TestChunk committed =
        sweep.WriteChunk({&node}, sweep.MakeChunk(300'000), 70'000).GetPrefix(150'000);
    const Promise<int> seal = StartTask(sweep.runtime_, sweep.Seal(node, committed));
    sweep.RunForEvents(seal);
    sweep.CyclePower(node);
    if (sweep.Await(seal.TakeValue()) == kOk) {
      EXPECT_THAT(node.FindReplicaPath(committed), EndsWith(".sealed"));
    }
    EXPECT_TRUE(sweep.HasContent(node, committed));
    EXPECT_EQ(sweep.Await(sweep.Seal(node, committed)), kOk);
    EXPECT_EQ(sweep.Await(sweep.Verify(node, committed)), kOk);
    EXPECT_THAT(sweep.GetFindings(node), IsEmpty());
  });
}

TEST(PowerCutTest, RepairKeepsTheOldReplicaUntilTheNewOneIsDurable) {
  EventSweep::RunScenario([](EventSweep& sweep) {
    TestNode& node = sweep.node;
    const TestNode& source = sweep.AddNode();
    const TestChunk chunk = sweep.WriteSealedChunk({&node, &source}, 2 * kBlockBytes);
    ASSERT_OK(node.disk->FlipBit(node.FindReplicaPath(chunk), 4096 + kBlockBytes));
    const Promise<int> repair = StartTask(sweep.runtime_, sweep.Repair(node, chunk, {&source}));
    sweep.RunForEvents(repair);
    sweep.CyclePower(node);
    const bool is_confirmed = sweep.Await(repair.TakeValue()) == kOk;
    // The old file stays until the new one is verified.
    EXPECT_NE(sweep.Await(sweep.Verify(node, chunk)), kRetry);
    EXPECT_THAT(node.FindReplicaPath(chunk), EndsWith(".sealed"));
    EXPECT_TRUE(sweep.HasContent(node, is_confirmed ? chunk : chunk.GetPrefix(kBlockBytes)));
  });
}

TEST(InterleavingTest, RepairOfAnOlderBallotAddsNothingAfterAListing) {
  EventSweep::RunScenario([](EventSweep& sweep) {
    const TestNode& node = sweep.node;
    const TestNode& source = sweep.AddNode();
    const TestChunk chunk = sweep.WriteSealedChunk({&source}, 1000);
    node.disk->GetConditions().access_latency = 10ms;
    const Promise<int> repair = StartTask(sweep.runtime_, sweep.Repair(node, chunk, {&source}));
    sweep.RunForEvents(repair);
    sweep.stamp_.set_ballot_round(6);
    sweep.stamp_.set_first_log_index(21);
    const auto request = sweep.MakeCommand<proto::ListReplicasRequest>(node);
    const auto listing = sweep.Await(sweep.Call(kListReplicasMethod, node, request)).value();
    sweep.Await(repair.TakeValue());
    // A paused job keeps its temporary file for the stall timeout.
    sweep.world_.RunFor(node.options.settings.stall_timeout + 200ms);
    EXPECT_EQ(listing.header.chunk_ids().empty(), node.FindReplicaPath(chunk).empty());
  });
}

TEST(InterleavingTest, ConcurrentOperationsRaiseNoFalseAlarmAndKeepTheNewestPlacement) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(absl::StrFormat("seed=%d", seed));
    SeededFixture fixture(seed);
    TestNode& node = fixture.node;
    const TestNode& source = fixture.AddNode();
    const TestChunk chunk = fixture.MakeChunk(300'000);
    const TestChunk committed = fixture.WriteChunk({&node, &source}, chunk.GetPrefix(100'000));
    const auto run_later = [&](auto task) -> Task<bool> {
      co_await fixture.runtime_.Sleep(fixture.world_.GetRandom().GetDuration(0ms, 10ms));
      const auto result = co_await task;
      if constexpr (std::is_same_v<decltype(result), const int>) {
        EXPECT_NE(result, kDamaged);
      } else if constexpr (!std::is_same_v<decltype(result), const absl::Status>) {
        EXPECT_TRUE(result.ok() ? *result == committed.data : absl::IsNotFound(result.status()));
      }
      co_return true;
    };
    std::vector<Task<bool>> operations;
    for (int repetition = 0; repetition < 2; ++repetition) {
      operations.push_back(run_later(fixture.WriteFrame({&node}, chunk, 0, 100'000)));
      operations.push_back(run_later(fixture.WriteFrame({&node}, chunk, 100'000, 100'000)));
      operations.push_back(run_later(fixture.Read(node, chunk.id, 0, 100'000)));
      operations.push_back(run_later(fixture.Seal(node, committed)));
      operations.push_back(run_later(fixture.Verify(node, committed)));
      operations.push_back(run_later(fixture.Delete(node, chunk, 15)));
      operations.push_back(
          run_later(fixture.Repair(node, committed, {&source}, 12 + 4 * repetition)));
    }
    fixture.Await(WaitForAll(fixture.runtime_, std::move(operations)));
    EXPECT_THAT(fixture.GetFindings(node), IsEmpty());
    EXPECT_THAT(node.FindReplicaPath(chunk), EndsWith(".100000.16.sealed"));
    fixture.CyclePower(node);
    EXPECT_EQ(fixture.Await(fixture.Verify(node, committed)), kOk);
    ASSERT_FALSE(HasFailure());
  }
}

TEST_F(SealTest, DiscardsUncommittedRecordsAndRefusesLaterWrites) {
  const TestChunk chunk = WriteChunk({&first_}, MakeChunk(1 * kMiB), 100'000);
  const TestChunk committed = chunk.GetPrefix(123'456);
  EXPECT_EQ(Await(Seal(first_, committed)), kOk);
  EXPECT_EQ(Await(Seal(first_, committed)), kOk);
  EXPECT_LT(first_.disk->GetUsedBytes(), 256 * kKiB);
  EXPECT_EQ(Await(Read(first_, chunk.id, 0, kMiB)).value().size(), committed.data.size());
  EXPECT_EQ(GetReason(Await(WriteFrame({&first_}, chunk, 0, 100'000))), ErrorReason::kChunkSealed);
}

TEST_F(SealTest, RemovesTheZerosThatSmallAppendsWroteAhead) {
  const uint64_t initial_bytes = first_.disk->GetUsedBytes();
  const TestChunk chunk = WriteChunk({&first_}, MakeChunk(100'000), 1000);
  EXPECT_GT(first_.disk->GetUsedBytes() - initial_bytes, 101 * 4096);
  EXPECT_EQ(Await(Seal(first_, chunk)), kOk);
  EXPECT_EQ(first_.disk->GetUsedBytes() - initial_bytes, 101 * 4096);
  CyclePower(first_);
  EXPECT_EQ(Await(Verify(first_, chunk)), kOk);
  EXPECT_THAT(GetFindings(first_), IsEmpty());
}

TEST_F(SealTest, FullChunkNeedsNoFurtherWrite) {
  chunk_capacity_ = kMiB;
  WriteSealedChunk({&first_}, 10);
  const TestChunk chunk = WriteChunk({&first_}, MakeChunk(kMiB));
  const DiskCounters before = first_.disk->GetCounters();
  EXPECT_EQ(Await(Seal(first_, chunk)), kOk);
  EXPECT_EQ(first_.disk->GetCounters().written_bytes, before.written_bytes);
  first_.disk->GetConditions().survival_probability = 0;
  CyclePower(first_);
  EXPECT_EQ(Await(Verify(first_, chunk)), kOk);
  EXPECT_THAT(GetFindings(first_), IsEmpty());
}

TEST_F(SealTest, FullChunkCanBeSealedAtAShorterLength) {
  chunk_capacity_ = kMiB;
  for (const uint64_t length : {kMiB - 1, kMiB / 2}) {
    const TestChunk committed = WriteChunk({&first_}, MakeChunk(kMiB)).GetPrefix(length);
    EXPECT_EQ(Await(Seal(first_, committed)), kOk);
    CyclePower(first_);
    EXPECT_EQ(Await(Verify(first_, committed)), kOk);
  }
  EXPECT_THAT(GetFindings(first_), IsEmpty());
}

TEST_F(SealTest, DoesNotConfirmAFullChunkWhoseLastSyncFailed) {
  chunk_capacity_ = kMiB;
  const TestChunk chunk = MakeChunk(kMiB);
  first_.disk->GetConditions().failing_sync_count = 1;
  ASSERT_FALSE(Await(WriteFrame({&first_}, chunk, 0, kMiB)).ok());
  EXPECT_EQ(Await(Seal(first_, chunk)), kDamaged);
}

TEST_F(SealTest, LeavesShortOrDifferentReplicaUnchanged) {
  const TestChunk chunk = MakeChunk(2000);
  const TestChunk written = WriteChunk({&first_}, chunk.GetPrefix(1000), 100);
  EXPECT_EQ(Await(Seal(first_, chunk)), kDamaged);
  EXPECT_EQ(Await(Seal(first_, {chunk.id, std::string(500, 'x')})), kDamaged);
  EXPECT_TRUE(HasContent(first_, written));
  EXPECT_EQ(Await(Seal(first_, written)), kOk);
  EXPECT_EQ(Await(Seal(first_, written.GetPrefix(500))), kDamaged);
  EXPECT_TRUE(HasContent(first_, written));
}

TEST_F(SealTest, AbsentReplicaIsNotCreatedByALateWrite) {
  const TestChunk chunk = MakeChunk(10);
  EXPECT_EQ(Await(Seal(first_, chunk)), kMissing);
  EXPECT_EQ(GetReason(Await(WriteFrame(chain_, chunk, 0, 10))), ErrorReason::kChunkSealed);
}

TEST_F(SealTest, DoesNotConfirmDataThatAFailedSyncDropped) {
  const TestChunk chunk = MakeChunk(200'000);
  ASSERT_OK(Await(WriteFrame({&first_}, chunk, 0, 100'000)));
  first_.disk->GetConditions().failing_sync_count = 1;
  ASSERT_FALSE(Await(WriteFrame({&first_}, chunk, 100'000, 100'000)).ok());
  RestartNode(first_);
  EXPECT_EQ(Await(Seal(first_, chunk)), kDamaged);
}

TEST_F(SealTest, ReadsTheDataAfterARestart) {
  const TestChunk chunk = WriteChunk({&first_}, MakeChunk(4 * kBlockBytes));
  RestartNode(first_);
  ASSERT_OK(first_.disk->FlipBit(first_.FindReplicaPath(chunk), 100'000));
  EXPECT_EQ(Await(Seal(first_, chunk)), kDamaged);
}

TEST_F(SealTest, CanBeRepeatedAfterItsSyncFails) {
  WriteSealedChunk({&first_}, 10);
  const TestChunk chunk = WriteChunk({&first_}, MakeChunk(100'000));
  first_.disk->GetConditions().failing_sync_count = 1;
  EXPECT_EQ(Await(Seal(first_, chunk)), kRetry);
  EXPECT_EQ(Await(Seal(first_, chunk)), kOk);
  CyclePower(first_);
  EXPECT_EQ(Await(Verify(first_, chunk)), kOk);
}

TEST_F(DeleteTest, IsDurableAndIdempotentAndStopsWrites) {
  const TestChunk sealed_chunk = WriteSealedChunk({&first_}, 1000);
  const TestChunk open_chunk = WriteChunk({&first_}, MakeChunk(1000));
  for (const TestChunk& chunk : {sealed_chunk, open_chunk, sealed_chunk}) {
    EXPECT_EQ(Await(Delete(first_, chunk)), kOk);
    EXPECT_EQ(GetReason(Await(WriteFrame({&first_}, chunk, 0, 1000))), ErrorReason::kChunkSealed);
  }
  first_.disk->GetConditions().survival_probability = 0;
  CyclePower(first_);
  EXPECT_THAT(first_.disk->ListFiles(), ElementsAre("fence", "identity"));
}

TEST_F(DeleteTest, LateDeletionSparesALaterPlacement) {
  const TestChunk chunk = WriteSealedChunk({&first_, &second_}, 1000);
  ASSERT_EQ(Await(Delete(first_, chunk, 15)), kOk);
  ASSERT_EQ(Await(Repair(first_, chunk, {&second_}, 16)), kOk);
  RestartNode(first_);
  // A late repair must not lower the placement index either.
  ASSERT_EQ(Await(Repair(first_, chunk, {&second_}, 12)), kOk);
  EXPECT_EQ(Await(Delete(first_, chunk, 15)), kOk);
  EXPECT_EQ(Await(Delete(first_, chunk, 16)), kOk);
  EXPECT_TRUE(HasContent(first_, chunk));
  EXPECT_EQ(Await(Delete(first_, chunk, 17)), kOk);
  EXPECT_EQ(Await(Repair(first_, chunk, {&second_}, 16)), kRetry);
  EXPECT_EQ(first_.FindReplicaPath(chunk), "");
}

TEST_F(InventoryTest, RegistrationAndListingMatchTheDiskWithoutReadingReplicas) {
  const TestChunk first_sealed = WriteSealedChunk({&first_}, 1000);
  const TestChunk unsealed = WriteChunk({&first_}, MakeChunk(2000));
  const TestChunk second_sealed = WriteSealedChunk({&first_}, 3000);
  const uint64_t initial_read_bytes = first_.disk->GetCounters().read_bytes;
  const proto::GetRegistrationResponse before_restart = GetRegistration(first_);
  RestartNode(first_);
  const proto::GetRegistrationResponse registration = GetRegistration(first_);
  EXPECT_LT(first_.disk->GetCounters().read_bytes - initial_read_bytes, 3 * 4096);
  EXPECT_NE(registration.boot_id(), before_restart.boot_id());
  EXPECT_EQ(registration.disks(0).DebugString(), before_restart.disks(0).DebugString());
  EXPECT_EQ(registration.disks(0).digest(),
            HashReplica(first_sealed.id, 1000) ^ HashReplica(second_sealed.id, 3000));
  EXPECT_THAT(registration.disks(0).unsealed_chunk_ids(), ElementsAre(unsealed.id));

  auto request = MakeCommand<proto::ListReplicasRequest>(first_);
  request.set_limit(2);
  auto page = Await(Call(kListReplicasMethod, first_, request)).value().header;
  EXPECT_THAT(page.chunk_ids(), ElementsAre(first_sealed.id, unsealed.id));
  EXPECT_THAT(page.lengths(), ElementsAre(1000, 0));
  EXPECT_TRUE(page.has_more());
  request.set_start_after_chunk_id(unsealed.id);
  page = Await(Call(kListReplicasMethod, first_, request)).value().header;
  EXPECT_THAT(page.chunk_ids(), ElementsAre(second_sealed.id));
  EXPECT_FALSE(page.has_more());
}

TEST_F(InventoryTest, TransientErrorsDeleteNothingAndRaiseNoAlarm) {
  const TestChunk chunk = WriteSealedChunk({&first_}, 100'000);
  const TestChunk open_chunk = WriteChunk({&first_}, MakeChunk(100'000));
  const std::string registration = GetRegistration(first_).disks(0).DebugString();
  for (const int error_number : {EIO, ENOENT, EMFILE}) {
    SCOPED_TRACE(error_number);
    DiskConditions& conditions = first_.disk->GetConditions();
    conditions.error_number = error_number;
    conditions.error_probability = 1;
    EXPECT_TRUE(absl::IsUnavailable(Await(Read(first_, chunk.id, 0, 1000)).status()));
    EXPECT_EQ(Await(Verify(first_, chunk)), kRetry);
    EXPECT_EQ(Await(Seal(first_, open_chunk)), kRetry);
    EXPECT_EQ(Await(Repair(first_, chunk, {&second_})), kRetry);
    conditions.error_probability = 0;
    EXPECT_THAT(GetFindings(first_), IsEmpty());
    EXPECT_EQ(GetRegistration(first_).disks(0).DebugString(), registration);
    EXPECT_TRUE(HasContent(first_, chunk));
    EXPECT_TRUE(HasContent(first_, open_chunk));
  }
}

TEST_F(InventoryTest, SlotRangeDiffersOnceItsReplicaIsLost) {
  const TestChunk chunk = WriteSealedChunk({&first_}, 1000);
  const auto count_differing_ranges = [&] {
    auto request = MakeCommand<proto::CompareSlotRangesRequest>(first_);
    request.add_last_slots(UINT32_MAX);
    request.add_digests(HashSlot(chunk.id >> 32));
    const auto reply = Await(Call(kCompareSlotRangesMethod, first_, request));
    return reply.value().header.differing_range_indexes_size();
  };
  EXPECT_EQ(count_differing_ranges(), 0);
  ASSERT_OK(first_.disk->RemoveFile(first_.FindReplicaPath(chunk)));
  RestartNode(first_);
  EXPECT_EQ(count_differing_ranges(), 1);
}

TEST_F(InventoryTest, FindingIsRepeatedUntilAcknowledgedForThisBoot) {
  const TestChunk chunk = WriteSealedChunk({&first_}, 1000);
  RestartNode(first_);
  ASSERT_OK(first_.disk->RemoveFile(first_.FindReplicaPath(chunk)));
  EXPECT_TRUE(absl::IsNotFound(Await(Read(first_, chunk.id, 0, 1000)).status()));
  EXPECT_EQ(GetRegistration(first_).disks(0).digest(), 0);

  proto::CollectFindingsRequest request;
  *request.mutable_stamp() = stamp_;
  request.set_acknowledged_sequence(100);
  const auto reply = Await(Call(kCollectFindingsMethod, first_, request)).value().header;
  ASSERT_EQ(reply.findings_size(), 1);
  EXPECT_EQ(reply.findings(0).outcome(), kMissing);
  EXPECT_EQ(reply.findings(0).disk_id(), first_.disk_id);
  request.set_boot_id(reply.boot_id());
  request.set_acknowledged_sequence(reply.findings(0).sequence());
  EXPECT_EQ(Await(Call(kCollectFindingsMethod, first_, request)).value().header.findings_size(), 0);
}

}  // namespace
}  // namespace rackfs
