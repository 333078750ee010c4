#include "client/masters/backlog_limiter.h"

#include <algorithm>

#include "common/testing.h"
#include "runtime/simulated/simulated_world.h"

namespace rackfs {
namespace {

constexpr int kCapacityPerMs = 10;

// Two clients of a server that executes kCapacityPerMs operations in arrival order.
class BacklogLimiterTest : public ::testing::Test {
 protected:
  struct LoadClient {
    BacklogLimiter& limiter;
    int pending_count = 0;
    int success_count = 0;
    int refusal_count = 0;
    Duration max_latency{};
  };

  LoadClient CreateClient() {
    return {process_.CreateComponent<BacklogLimiter>(runtime_, budget_,
                                                     BacklogLimiter::kMetadataLimits)};
  }

  Task<absl::StatusOr<bool>> CallServer() {
    const TimePoint now = runtime_.GetTime();
    if (idle_time_ - now > max_queue_delay_) co_return MakeOverloadedError("server", 0s);
    idle_time_ = std::max(idle_time_, now) + service_time_;
    co_await runtime_.SleepUntil(idle_time_ + batch_interval_ -
                                 idle_time_.time_since_epoch() % batch_interval_);
    co_return true;
  }

  Task<> RecordOperation(LoadClient& client) {
    const TimePoint start_time = runtime_.GetTime();
    ++client.pending_count;
    const auto result = co_await client.limiter.RunOperation(CallServer());
    --client.pending_count;
    ++(result.ok() ? client.success_count : client.refusal_count);
    client.max_latency = std::max(client.max_latency, runtime_.GetTime() - start_time);
  }

  void OfferLoad(Duration duration, int first_per_ms, int second_per_ms) {
    for (Duration elapsed = 0s; elapsed < duration; elapsed += 1ms) {
      for (int count = 0; count < first_per_ms + second_per_ms; ++count) {
        runtime_.Spawn(RecordOperation(count < second_per_ms ? second_ : first_));
      }
      world_.RunFor(1ms);
    }
  }

  // Keeps `depth` operations of the first client pending.
  void RunClosedLoop(Duration duration, int depth) {
    for (Duration elapsed = 0s; elapsed < duration; elapsed += 1ms) {
      OfferLoad(1ms, depth - first_.pending_count, 0);
    }
  }

  void ExpectGoodputWithShortQueue(Duration max_latency) {
    OfferLoad(4s, 10 * kCapacityPerMs, 0);
    first_.success_count = 0;
    first_.max_latency = 0s;
    OfferLoad(1s, 10 * kCapacityPerMs, 0);
    EXPECT_GT(first_.success_count, 900 * kCapacityPerMs);
    EXPECT_LT(first_.max_latency, max_latency);
  }

  SimulatedWorld world_;
  SimulatedProcess& process_ = world_.StartProcess("client");
  Runtime& runtime_ = process_.GetRuntime();
  RequestBudget budget_{runtime_, {.capacity = 1024}};
  LoadClient first_ = CreateClient();
  LoadClient second_ = CreateClient();
  TimePoint idle_time_;
  Duration service_time_ = Duration(1ms) / kCapacityPerMs;
  Duration batch_interval_ = 1ms;
  Duration max_queue_delay_ = 1h;
};

TEST_F(BacklogLimiterTest, FloodKeepsGoodputWithAShortQueue) { ExpectGoodputWithShortQueue(200ms); }

TEST_F(BacklogLimiterTest, FloodIsLimitedWhenRepliesArriveInLargeBatches) {
  batch_interval_ = 200ms;
  OfferLoad(1s, 10 * kCapacityPerMs, 0);
  EXPECT_LT(idle_time_ - world_.GetTime(), 500ms);
}

TEST_F(BacklogLimiterTest, FloodKeepsGoodputWhenTheServerRefuses) {
  max_queue_delay_ = 30ms;
  ExpectGoodputWithShortQueue(40ms);
}

TEST_F(BacklogLimiterTest, ClientBelowItsShareIsNotRefusedBesideAFlood) {
  OfferLoad(3s, 10 * kCapacityPerMs, 3);
  second_.refusal_count = 0;
  OfferLoad(2s, 10 * kCapacityPerMs, 3);
  EXPECT_EQ(second_.refusal_count, 0);
}

TEST_F(BacklogLimiterTest, RetriesCauseNoRefusalWhileTheBacklogIsShort) {
  OfferLoad(3s, 4, 0);
  // The server keeps a standing queue of 300 ms.
  service_time_ = 250us;
  idle_time_ = world_.GetTime() + 300ms;
  OfferLoad(6s, 4, 0);
  for (int count = 0; count < 8; ++count) budget_.TryConsumeToken();
  ASSERT_GT(budget_.GetShortageCount(), 0u);
  OfferLoad(2s, 4, 0);
  EXPECT_EQ(first_.refusal_count, 0);
}

TEST_F(BacklogLimiterTest, TwoFloodsConvergeToEqualRates) {
  OfferLoad(5s, 5 * kCapacityPerMs, kCapacityPerMs);
  first_.success_count = second_.success_count = 0;
  OfferLoad(1s, 5 * kCapacityPerMs, kCapacityPerMs);
  EXPECT_NEAR(first_.success_count, second_.success_count, 100 * kCapacityPerMs);
}

TEST_F(BacklogLimiterTest, FloodIsLimitedBeforeTheFirstReply) {
  idle_time_ = world_.GetTime() + 2s;
  OfferLoad(1s, 10 * kCapacityPerMs, 0);
  EXPECT_GT(first_.refusal_count, 95'000);
}

TEST_F(BacklogLimiterTest, BurstIsNotRefused) {
  OfferLoad(1s, 1, 0);
  OfferLoad(1ms, 20'000, 0);
  world_.RunFor(3s);
  EXPECT_EQ(first_.success_count, 21'000);
}

TEST_F(BacklogLimiterTest, DeepClosedLoopIsNotRefusedAtItsStart) {
  batch_interval_ = 100ms;
  RunClosedLoop(3s, 2000);
  EXPECT_GT(first_.success_count, 20'000);
  EXPECT_EQ(first_.refusal_count, 0);
}

TEST_F(BacklogLimiterTest, DeepClosedLoopIsNotRefusedWhenTheServerSlowsDown) {
  for (const Duration batch_interval : {1ms, 50ms, 300ms, 7000ms}) {
    batch_interval_ = batch_interval;
    for (const Duration service_time : {100us, 5000us}) {
      service_time_ = service_time;
      RunClosedLoop(12s, 2000);
      ASSERT_EQ(first_.refusal_count, 0);
    }
  }
}

TEST_F(BacklogLimiterTest, EarlierBurstDoesNotRaiseTheLimitOfAFlood) {
  OfferLoad(1ms, 20'000, 0);
  world_.RunFor(3s);
  OfferLoad(12s, 1, 0);
  OfferLoad(1s, 2 * kCapacityPerMs, 0);
  EXPECT_GT(first_.refusal_count, 0);
}

TEST_F(BacklogLimiterTest, FailoverWhoseBacklogDrainsWithPausesCausesNoRefusal) {
  OfferLoad(3s, 6, 0);
  idle_time_ = world_.GetTime() + 1s;
  OfferLoad(10ms, 6, 0);
  idle_time_ += 300ms;
  OfferLoad(6s, 6, 0);
  EXPECT_EQ(first_.refusal_count, 0);
}

TEST_F(BacklogLimiterTest, StallOfASlowServerCausesNoRefusal) {
  batch_interval_ = 100ms;
  OfferLoad(4s, 8, 0);
  idle_time_ = world_.GetTime() + 400ms;
  OfferLoad(4s, 8, 0);
  EXPECT_EQ(first_.refusal_count, 0);
}

TEST_F(BacklogLimiterTest, FailoverCausesNoRefusal) {
  OfferLoad(1s, 2, 0);
  idle_time_ = world_.GetTime() + 2s;
  OfferLoad(4s, 2, 0);
  EXPECT_EQ(first_.refusal_count, 0);
}

}  // namespace
}  // namespace rackfs
