#include "chunkserver/disk/disk_scheduler.h"

#include <deque>
#include <vector>

#include <gmock/gmock.h>

namespace rackfs {
namespace {

using ::testing::ElementsAre;

constexpr Duration kSeekTime = 8ms;
constexpr uint64_t kBulkBytes = 4 * kMiB;

// Drives a scheduler with a disk that serves the started requests in order.
class DiskSchedulerTest : public ::testing::Test {
 protected:
  void AddRequests(const IoRequest& request, int count = 1) {
    for (int index = 0; index < count; ++index) {
      scheduler_.AddEntry(now_, entries_.emplace_back(requests_.emplace_back(request)));
    }
  }

  void RunFor(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      const DiskScheduler::Decision decision = scheduler_.StartNextEntry(now_);
      if (decision.entry != nullptr) {
        busy_until_ = std::max(busy_until_, now_) + GetServiceTime(decision.grant.request);
        running_.emplace_back(busy_until_, decision.grant);
        grants_.push_back(decision.grant);
        continue;
      }
      now_ = std::min(decision.wakeup_time, end_time);
      if (!running_.empty() && running_.front().first <= now_) {
        now_ = running_.front().first;
        scheduler_.CompleteRequest(now_, running_.front().second);
        running_.pop_front();
      }
    }
  }

  // Starts what may start now, and leaves the completions to the caller.
  std::vector<DiskScheduler::Grant> StartRequests() {
    const auto first_index = std::ssize(grants_);
    for (auto decision = scheduler_.StartNextEntry(now_); decision.entry != nullptr;
         decision = scheduler_.StartNextEntry(now_)) {
      grants_.push_back(decision.grant);
    }
    return {grants_.begin() + first_index, grants_.end()};
  }

  Duration GetServiceTime(const IoRequest& request) const {
    if (request.operation == IoOperation::kSync) return seek_time_;
    return seek_time_ + FromSeconds(static_cast<double>(request.length) / bandwidth_);
  }

  // Returns the fraction of the elapsed time that the disk has spent on these requests.
  double GetShare(IoPriority priority, TeamId team_id = 0) const {
    Duration time{};
    for (const DiskScheduler::Grant& grant : grants_) {
      if (grant.request.priority == priority && grant.request.team_id == team_id) {
        time += GetServiceTime(grant.request);
      }
    }
    return ToSeconds(time) / ToSeconds(now_.time_since_epoch());
  }

  std::vector<uint64_t> GetStartedOffsets() const {
    std::vector<uint64_t> offsets;
    offsets.reserve(grants_.size());
    for (const DiskScheduler::Grant& grant : grants_) offsets.push_back(grant.request.offset);
    return offsets;
  }

  std::vector<Duration> GetSyncTimes() const {
    std::vector<Duration> times;
    for (const DiskScheduler::Grant& grant : grants_) {
      if (grant.request.operation != IoOperation::kSync) continue;
      times.push_back(grant.start_time.time_since_epoch());
    }
    return times;
  }

  Duration seek_time_ = kSeekTime;
  double bandwidth_ = 150e6;
  DiskScheduler scheduler_{{.repair_share = 0.25}};
  std::deque<IoRequest> requests_;
  std::deque<DiskScheduler::Entry> entries_;
  std::deque<std::pair<TimePoint, DiskScheduler::Grant>> running_;
  std::vector<DiskScheduler::Grant> grants_;
  TimePoint now_;
  TimePoint busy_until_;
};

TEST_F(DiskSchedulerTest, RunsTwoBulkTransfersAndLetsASmallOneOvertakeTheRest) {
  AddRequests({.offset = 1, .length = kBulkBytes}, 4);
  RunFor(1ms);
  AddRequests({.offset = 2, .length = kBlockBytes});
  RunFor(1s);
  EXPECT_THAT(GetStartedOffsets(), ElementsAre(1, 1, 2, 1, 1));
}

TEST_F(DiskSchedulerTest, AdjacentTransferOvertakesOnlyWithinTheRunLimit) {
  for (const uint64_t offset_mib : {0, 100, 8, 16}) {
    AddRequests({.file = this, .offset = offset_mib * kMiB, .length = 8 * kMiB});
  }
  RunFor(1s);
  EXPECT_THAT(GetStartedOffsets(), ElementsAre(0, 8 * kMiB, 100 * kMiB, 16 * kMiB));
}

TEST_F(DiskSchedulerTest, TeamsGetEqualTimeWhateverTheirRequestSizes) {
  AddRequests({.team_id = 0, .length = kBlockBytes}, 2000);
  for (TeamId team_id = 1; team_id < 5; ++team_id) {
    AddRequests({.team_id = team_id, .length = team_id * kMiB}, 1000);
  }
  RunFor(10s);
  for (TeamId team_id = 0; team_id < 5; ++team_id) {
    EXPECT_NEAR(GetShare(IoPriority::kClient, team_id), 0.2, 0.015) << team_id;
  }
}

TEST_F(DiskSchedulerTest, RepairGetsItsShareOfAnIdleDiskAndOfASaturatedOne) {
  AddRequests({.priority = IoPriority::kRepair, .length = kMiB}, 1000);
  RunFor(10s);
  EXPECT_NEAR(GetShare(IoPriority::kRepair), 0.25, 0.003);
  AddRequests({.length = kBulkBytes}, 1000);
  AddRequests({.length = kBlockBytes}, 1000);
  RunFor(10s);
  EXPECT_NEAR(GetShare(IoPriority::kRepair), 0.25, 0.003);
}

TEST_F(DiskSchedulerTest, RepairExceedsItsShareOfASecondByLessThanOneTransfer) {
  const IoRequest request{.priority = IoPriority::kRepair, .length = 8 * kMiB};
  for (int burst = 0; burst < 3; ++burst) {
    AddRequests(request, 10);
    RunFor(5s);
  }
  ASSERT_EQ(grants_.size(), 30);
  for (auto first = grants_.begin(); first != grants_.end(); ++first) {
    Duration busy_time{};
    for (auto grant = first; grant != grants_.end(); ++grant) {
      busy_time += std::clamp(first->start_time + 1s - grant->start_time, Duration::zero(),
                              GetServiceTime(request));
    }
    EXPECT_LT(busy_time, 250ms + GetServiceTime(request));
  }
}

TEST_F(DiskSchedulerTest, DoesNotMistakeQueueingForSeeks) {
  seek_time_ = 0s;
  AddRequests({.length = kMiB}, 1000);
  RunFor(1s);
  EXPECT_EQ(scheduler_.GetCostModel().GetSeekTime(), 0s);
}

TEST_F(DiskSchedulerTest, ScrubUsesAllIdleTime) {
  AddRequests({.priority = IoPriority::kScrub, .length = 8 * kMiB}, 1000);
  RunFor(10s);
  EXPECT_GT(GetShare(IoPriority::kScrub), 0.99);
}

TEST_F(DiskSchedulerTest, ScrubYieldsToClientsWithoutStarving) {
  AddRequests({.priority = IoPriority::kScrub, .length = 8 * kMiB}, 1000);
  AddRequests({.length = kBulkBytes}, 1000);
  RunFor(200ms);
  EXPECT_EQ(GetShare(IoPriority::kScrub), 0);
  RunFor(10s);
  EXPECT_NEAR(GetShare(IoPriority::kScrub), 0.25, 0.01);
}

TEST_F(DiskSchedulerTest, ScrubDoesNotStartInTheShortGapsOfAStream) {
  const auto is_client_request = [](const auto& item) {
    return item.second.request.priority == IoPriority::kClient;
  };
  AddRequests({.priority = IoPriority::kScrub, .length = 8 * kMiB}, 1000);
  for (int index = 0; index < 100; ++index) {
    AddRequests({.operation = IoOperation::kWrite, .length = 8 * kMiB});
    do {
      RunFor(1ms);
    } while (std::ranges::any_of(running_, is_client_request));
    RunFor(5ms);
  }
  EXPECT_NEAR(GetShare(IoPriority::kScrub), 0.25, 0.03);
}

TEST_F(DiskSchedulerTest, SyncsWaitForEachOtherOnlyOnABusyDisk) {
  const IoRequest sync{.operation = IoOperation::kSync, .length = kBulkBytes};
  AddRequests(sync);
  RunFor(1s);
  AddRequests({.length = kBulkBytes}, 100);
  for (int index = 0; index < 3; ++index) {
    AddRequests(sync);
    RunFor(100ms);
  }
  AddRequests({.operation = IoOperation::kSync, .length = kBlockBytes});
  RunFor(1ms);
  // The ninth read is the first that ends after the deadline, and starts when the seventh ends.
  const Duration round_time = 1s + 7 * GetServiceTime({.length = kBulkBytes});
  EXPECT_THAT(GetSyncTimes(), ElementsAre(0s, round_time, round_time, round_time, 1300ms));
}

TEST_F(DiskSchedulerTest, SyncHoldsBulkTransfersAndScrubButNotRepairOrSmallTransfers) {
  AddRequests({.operation = IoOperation::kSync});
  const std::vector<DiskScheduler::Grant> syncs = StartRequests();
  AddRequests({.offset = 1, .length = kBulkBytes});
  AddRequests({.priority = IoPriority::kScrub, .offset = 2, .length = kBlockBytes});
  AddRequests({.priority = IoPriority::kRepair, .offset = 3, .length = kBulkBytes});
  AddRequests({.offset = 4, .length = kBlockBytes});
  now_ += 50ms;
  StartRequests();
  EXPECT_THAT(GetStartedOffsets(), ElementsAre(0, 3, 4));
  scheduler_.CompleteRequest(now_, syncs.at(0));
  StartRequests();
  EXPECT_THAT(GetStartedOffsets(), ElementsAre(0, 3, 4, 2, 1));
}

TEST_F(DiskSchedulerTest, OverlappingSyncsDoNotStarveABulkTransfer) {
  AddRequests({.operation = IoOperation::kSync});
  StartRequests();
  AddRequests({.offset = 1, .length = kBulkBytes});
  now_ = scheduler_.StartNextEntry(now_).wakeup_time;
  EXPECT_EQ(now_.time_since_epoch(), DiskSchedulerOptions().sync_hold_factor * kSeekTime);
  AddRequests({.operation = IoOperation::kSync, .length = kBlockBytes});
  StartRequests();
  EXPECT_THAT(GetStartedOffsets(), ElementsAre(0, 1, 0));
}

TEST_F(DiskSchedulerTest, SyncsWithoutSmallAppendsWaitForTheRunningRead) {
  AddRequests({.length = kBulkBytes});
  AddRequests({.operation = IoOperation::kSync, .is_directory = true});
  AddRequests({.operation = IoOperation::kSync, .length = kBulkBytes});
  RunFor(1s);
  const Duration read_time = GetServiceTime({.length = kBulkBytes});
  EXPECT_THAT(GetSyncTimes(), ElementsAre(read_time, read_time));
}

TEST_F(DiskSchedulerTest, DuringARepairBulkSyncsBehindCachedWritesStartTogether) {
  const auto add_cached_write = [this](uint64_t length) {
    AddRequests({.operation = IoOperation::kWrite, .length = length});
    scheduler_.CompleteRequest(now_, StartRequests().at(0));
    AddRequests({.operation = IoOperation::kSync, .length = length});
  };
  scheduler_.ChargeRepairBytes(now_, kBlockBytes);
  add_cached_write(kBulkBytes);
  RunFor(20ms);
  add_cached_write(kBulkBytes);
  RunFor(480ms);
  add_cached_write(kBlockBytes);
  RunFor(1500ms);
  add_cached_write(kBulkBytes);
  RunFor(1s);
  const Duration round_time = 2 * GetServiceTime({.length = kBulkBytes}) - kSeekTime;
  EXPECT_THAT(GetSyncTimes(), ElementsAre(round_time, round_time, 500ms, 2s));
}

TEST_F(DiskSchedulerTest, EmptyDirectorySyncsAreNotTakenForFlash) {
  seek_time_ = 50us;
  AddRequests({.operation = IoOperation::kSync, .is_directory = true}, 40);
  RunFor(1s);
  EXPECT_TRUE(scheduler_.IsSpinning());
}

TEST_F(DiskSchedulerTest, WriteOvertakesOnlyRecentReads) {
  AddRequests({.length = kBulkBytes}, 2);
  const std::vector<DiskScheduler::Grant> running_reads = StartRequests();
  AddRequests({.team_id = 1, .offset = 1, .length = kBulkBytes});
  now_ += 300ms;
  AddRequests({.team_id = 2, .offset = 2, .length = kBulkBytes});
  AddRequests({.operation = IoOperation::kWrite, .team_id = 1, .offset = 3, .length = kBulkBytes});
  for (const DiskScheduler::Grant& grant : running_reads) scheduler_.CompleteRequest(now_, grant);
  RunFor(1s);
  EXPECT_THAT(GetStartedOffsets(), ElementsAre(0, 0, 1, 3, 2));
}

TEST_F(DiskSchedulerTest, BulkWritesFillTheCacheOnlyWithoutRecentSmallWrites) {
  const auto count_cached_writes = [this] {
    size_t write_count = 0;
    for (auto grants = StartRequests(); !grants.empty(); grants = StartRequests()) {
      write_count += grants.size();
      for (const DiskScheduler::Grant& grant : grants) scheduler_.CompleteRequest(now_, grant);
    }
    return write_count;
  };
  AddRequests({.operation = IoOperation::kWrite, .length = kBlockBytes});
  AddRequests({.operation = IoOperation::kWrite, .length = 8 * kMiB}, 5);
  EXPECT_EQ(count_cached_writes(), 2);
  now_ += DiskSchedulerOptions().small_write_interval;
  EXPECT_EQ(count_cached_writes(), 4);
}

TEST_F(DiskSchedulerTest, SyncHoldsNothingOnFlash) {
  seek_time_ = 50us;
  AddRequests({.operation = IoOperation::kSync});
  RunFor(1ms);
  AddRequests({.operation = IoOperation::kSync});
  StartRequests();
  AddRequests({.length = kBulkBytes});
  EXPECT_EQ(StartRequests().size(), 1);
}

TEST_F(DiskSchedulerTest, PiecesOfOneReadStartTogether) {
  AddRequests({.offset = 1, .length = 8 * kMiB});
  for (uint64_t index = 0; index < 5; ++index) {
    AddRequests({.file = this, .offset = index * kMiB, .length = kMiB});
  }
  StartRequests();
  EXPECT_THAT(GetStartedOffsets(), ElementsAre(1, 0, kMiB, 2 * kMiB, 3 * kMiB));
}

TEST_F(DiskSchedulerTest, ExpectedWaitIncludesCachedWritesUntilASyncCompletes) {
  AddRequests({.operation = IoOperation::kWrite, .length = kBulkBytes}, 2);
  for (const DiskScheduler::Grant& grant : StartRequests()) scheduler_.CompleteRequest(now_, grant);
  EXPECT_NEAR(ToSeconds(scheduler_.GetExpectedWait(now_ + 10ms)), 0.062, 0.001);
  AddRequests({.operation = IoOperation::kSync});
  scheduler_.CompleteRequest(now_ + 10ms, StartRequests().at(0));
  EXPECT_EQ(scheduler_.GetExpectedWait(now_ + 10ms), 0s);
}

TEST_F(DiskSchedulerTest, ExpectedWaitIsTheQueuedDiskTime) {
  AddRequests({.length = kBulkBytes}, 11);
  scheduler_.RemoveEntry(entries_.back());
  EXPECT_NEAR(ToSeconds(scheduler_.GetExpectedWait(now_)), 0.36, 0.001);
  RunFor(1s);
  EXPECT_EQ(grants_.size(), 10);
  EXPECT_EQ(scheduler_.GetExpectedWait(now_), 0s);
  EXPECT_EQ(scheduler_.GetWaitingCount(), 0);
}

TEST_F(DiskSchedulerTest, DetectsFlashAndUsesItsWholeQueueDepth) {
  seek_time_ = 50us;
  bandwidth_ = 2e9;
  AddRequests({.length = kBlockBytes}, 1000);
  RunFor(20ms);
  EXPECT_LT(scheduler_.GetCostModel().GetSeekTime(), 1ms);
  EXPECT_EQ(running_.size(), DiskSchedulerOptions().max_client_transfer_count);
}

TEST_F(DiskSchedulerTest, TransferSizeFollowsFromSeekTimeAndBandwidth) {
  EXPECT_EQ(scheduler_.GetTransferBytes(), 8 * kMiB);
  EXPECT_EQ(DiskScheduler({.bandwidth = 30'000'000}).GetTransferBytes(), 2 * kMiB);
  EXPECT_EQ(DiskScheduler({.max_seek_time = 100us}).GetTransferBytes(), kMiB);
}

TEST(DiskCostModelTest, IgnoresDelayedSyncsOfFlashAndEmptySyncsOfASpinningDisk) {
  DiskCostModel model(150'000'000, kSeekTime);
  for (int index = 0; index < 100; ++index) model.RecordSync(index % 2 == 0 ? 100us : 20ms);
  EXPECT_EQ(model.GetSeekTime(), 100us);
  for (int index = 0; index < 100; ++index) model.RecordSync(index % 6 == 0 ? 100us : 20ms);
  EXPECT_EQ(model.GetSeekTime(), kSeekTime);
}

}  // namespace
}  // namespace rackfs
