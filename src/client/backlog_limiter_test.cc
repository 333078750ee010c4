#include "client/backlog_limiter.h"

#include <algorithm>
#include <deque>

#include "common/testing.h"
#include "master/service/credit_allocator.h"
#include "runtime/simulated/simulated_world.h"

namespace rackfs {
namespace {

constexpr int kCapacityPerMs = 10;

// Clients of a server that executes kCapacityPerMs operations in arrival order. The parameter is
// true if the server grants credits.
class BacklogLimiterTest : public ::testing::TestWithParam<bool> {
 protected:
  struct LoadClient {
    TeamId team_id;
    uint64_t client_id;
    CreditWindow& credits;
    BacklogLimiter& limiter;
    int pending_count = 0;
    int success_count = 0;
    int refusal_count = 0;
    Duration max_latency{};
  };

  LoadClient CreateClient(TeamId team_id) {
    auto& credits = process_.CreateComponent<CreditWindow>(runtime_, CreditWindow::Options());
    const BacklogLimiter::Options options =
        GetParam() ? BacklogLimiter::GetMetadataOptions() : BacklogLimiter::GetSmallWriteOptions();
    return {team_id, ++client_count_, credits,
            process_.CreateComponent<BacklogLimiter>(runtime_, budget_, options, &credits)};
  }

  Task<absl::StatusOr<bool>> CallWithCredit(LoadClient& client) {
    co_await client.credits.WaitForCredit(kNoDeadline);
    const CreditWindow::Permit permit = client.credits.TakeCredits(1);
    CreditAllocator::Request request(allocator_, client.team_id, client.client_id, 1);
    const absl::StatusOr<bool> result = co_await CallServer();
    if (result.ok()) client.credits.RecordGrant(0, request.GrantCredits());
    co_return result;
  }

  Task<absl::StatusOr<bool>> CallServer() {
    while (idle_time_ - runtime_.GetTime() > max_queue_delay_) {
      if (!retries_refusals_ || !budget_.TryConsumeToken()) {
        ++server_refusal_count_;
        co_return MakeOverloadedError("server", 0s);
      }
      co_await runtime_.Sleep(runtime_.AddJitter(200ms));
    }
    if (retries_refusals_) budget_.RecordSuccess();
    const TimePoint now = runtime_.GetTime();
    idle_time_ = std::max(idle_time_, now) + service_time_;
    co_await runtime_.SleepUntil(idle_time_ + batch_interval_ -
                                 idle_time_.time_since_epoch() % batch_interval_);
    co_return true;
  }

  Task<> RecordOperation(LoadClient& client) {
    const TimePoint start_time = runtime_.GetTime();
    ++client.pending_count;
    auto call = GetParam() ? CallWithCredit(client) : CallServer();
    const auto result = co_await client.limiter.RunOperation(std::move(call));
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
  RequestBudget budget_{runtime_, {.capacity = 1024, .tokens_per_success = 0.5}};
  CreditAllocator& allocator_ =
      process_.CreateComponent<CreditAllocator>(runtime_, CreditAllocator::Options());
  uint64_t client_count_ = 0;
  LoadClient first_ = CreateClient(1);
  LoadClient second_ = CreateClient(2);
  TimePoint idle_time_;
  Duration service_time_ = Duration(1ms) / kCapacityPerMs;
  Duration batch_interval_ = 1ms;
  Duration max_queue_delay_ = 1h;
  bool retries_refusals_ = false;
  // The refusals by the server that were not retried.
  int server_refusal_count_ = 0;
};

TEST_P(BacklogLimiterTest, FloodKeepsGoodputWithAShortQueue) { ExpectGoodputWithShortQueue(200ms); }

TEST_P(BacklogLimiterTest, FloodIsLimitedWhenRepliesArriveInLargeBatches) {
  batch_interval_ = 200ms;
  OfferLoad(1s, 10 * kCapacityPerMs, 0);
  EXPECT_LT(idle_time_ - world_.GetTime(), 500ms);
}

TEST_P(BacklogLimiterTest, FloodKeepsGoodputWhenTheServerRefuses) {
  max_queue_delay_ = 30ms;
  ExpectGoodputWithShortQueue(40ms);
}

TEST_P(BacklogLimiterTest, ServerWithAShortQueueDoesNotExhaustTheRetries) {
  service_time_ = 1ms;
  max_queue_delay_ = 10ms;
  retries_refusals_ = true;
  OfferLoad(30s, 10, 0);
  first_.success_count = server_refusal_count_ = 0;
  OfferLoad(5s, 10, 0);
  EXPECT_EQ(server_refusal_count_, 0);
  EXPECT_GT(first_.success_count, 4500);
}

TEST_P(BacklogLimiterTest, ClientBelowItsShareIsNotRefusedBesideAFlood) {
  OfferLoad(3s, 10 * kCapacityPerMs, 3);
  second_.refusal_count = 0;
  OfferLoad(2s, 10 * kCapacityPerMs, 3);
  EXPECT_EQ(second_.refusal_count, 0);
}

TEST_P(BacklogLimiterTest, RetriesCauseNoRefusalWhileTheBacklogIsShort) {
  OfferLoad(3s, 4, 0);
  // The server keeps a standing queue of 300 ms.
  service_time_ = 250us;
  idle_time_ = world_.GetTime() + 300ms;
  OfferLoad(6s, 4, 0);
  for (int count = 0; count < 8; ++count) budget_.TryConsumeToken();
  ASSERT_EQ(budget_.GetShortageTime(), world_.GetTime());
  OfferLoad(2s, 4, 0);
  EXPECT_EQ(first_.refusal_count, 0);
}

TEST_P(BacklogLimiterTest, TwoFloodsConvergeToEqualRates) {
  OfferLoad(5s, 5 * kCapacityPerMs, kCapacityPerMs);
  first_.success_count = second_.success_count = 0;
  OfferLoad(1s, 5 * kCapacityPerMs, kCapacityPerMs);
  EXPECT_NEAR(first_.success_count, second_.success_count, 100 * kCapacityPerMs);
}

TEST_P(BacklogLimiterTest, FloodIsLimitedBeforeTheFirstReply) {
  idle_time_ = world_.GetTime() + 2s;
  OfferLoad(1s, 10 * kCapacityPerMs, 0);
  EXPECT_GT(first_.refusal_count, 95'000);
}

TEST_P(BacklogLimiterTest, BurstIsNotRefused) {
  OfferLoad(1s, 1, 0);
  OfferLoad(1ms, 20'000, 0);
  world_.RunFor(3s);
  EXPECT_EQ(first_.success_count, 21'000);
}

TEST_P(BacklogLimiterTest, DeepClosedLoopIsNotRefusedAtItsStart) {
  batch_interval_ = 100ms;
  RunClosedLoop(3s, 2000);
  EXPECT_GT(first_.success_count, 20'000);
  EXPECT_EQ(first_.refusal_count, 0);
}

TEST_P(BacklogLimiterTest, DeepClosedLoopIsNotRefusedWhenTheServerSlowsDown) {
  for (const Duration batch_interval : {1ms, 50ms, 300ms, 7000ms}) {
    batch_interval_ = batch_interval;
    for (const Duration service_time : {100us, 5000us}) {
      service_time_ = service_time;
      RunClosedLoop(12s, 2000);
      ASSERT_EQ(first_.refusal_count, 0);
    }
  }
}

TEST_P(BacklogLimiterTest, EarlierBurstDoesNotRaiseTheLimitOfAFlood) {
  OfferLoad(1ms, 20'000, 0);
  world_.RunFor(3s);
  OfferLoad(12s, 1, 0);
  OfferLoad(1s, 2 * kCapacityPerMs, 0);
  EXPECT_GT(first_.refusal_count, 0);
}

TEST_P(BacklogLimiterTest, FailoverWhoseBacklogDrainsWithPausesCausesNoRefusal) {
  OfferLoad(3s, 6, 0);
  idle_time_ = world_.GetTime() + 1s;
  OfferLoad(10ms, 6, 0);
  idle_time_ += 300ms;
  OfferLoad(6s, 6, 0);
  EXPECT_EQ(first_.refusal_count, 0);
}

TEST_P(BacklogLimiterTest, StallOfASlowServerCausesNoRefusal) {
  batch_interval_ = 100ms;
  OfferLoad(4s, 8, 0);
  idle_time_ = world_.GetTime() + 400ms;
  OfferLoad(4s, 8, 0);
  EXPECT_EQ(first_.refusal_count, 0);
}

TEST_P(BacklogLimiterTest, FailoverCausesNoRefusalOfRandomArrivalsUnderASmallLimit) {
  constexpr uint64_t kMeanIntervalMs = 13;
  std::deque<LoadClient> clients;
  for (int index = 0; index < 100; ++index) {
    clients.push_back({1, ++client_count_, first_.credits,
                       process_.CreateComponent<BacklogLimiter>(
                           runtime_, budget_, BacklogLimiter::GetMetadataOptions())});
  }
  service_time_ = 50us;
  for (Duration elapsed = 0s; elapsed < 11s; elapsed += 1ms) {
    if (elapsed == 5s) idle_time_ = runtime_.GetTime() + 2s;
    for (LoadClient& client : clients) {
      if (runtime_.GetRandomBelow(kMeanIntervalMs) == 0) runtime_.Spawn(RecordOperation(client));
    }
    world_.RunFor(1ms);
  }
  EXPECT_EQ(std::ranges::count(clients, 0, &LoadClient::refusal_count), std::ssize(clients));
}

TEST_P(BacklogLimiterTest, FailoverCausesNoRefusal) {
  OfferLoad(1s, 2, 0);
  idle_time_ = world_.GetTime() + 2s;
  OfferLoad(4s, 2, 0);
  EXPECT_EQ(first_.refusal_count, 0);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutCredits, BacklogLimiterTest, ::testing::Bool());

class CreditFloodTest : public BacklogLimiterTest {
 protected:
  // `client_count` clients of the first team offer ten times the capacity, and `second_` offers
  // the capacity.
  void OfferFlood(Duration duration, size_t client_count, int first_per_ms = 0) {
    while (flooding_clients_.size() < client_count) flooding_clients_.push_back(CreateClient(1));
    for (Duration elapsed = 0s; elapsed < duration; elapsed += 1ms) {
      for (int count = 0; count < 10 * kCapacityPerMs; ++count) {
        runtime_.Spawn(RecordOperation(flooding_clients_[runtime_.GetRandomBelow(client_count)]));
      }
      OfferLoad(1ms, first_per_ms, kCapacityPerMs);
    }
  }

  std::deque<LoadClient> flooding_clients_;
};

TEST_P(CreditFloodTest, TeamWithOneClientGetsHalfBesideFiveHundredClients) {
  OfferFlood(10s, 500);
  second_.success_count = 0;
  OfferFlood(1s, 500);
  EXPECT_NEAR(second_.success_count, 500 * kCapacityPerMs, 100 * kCapacityPerMs);
  EXPECT_GT(idle_time_, world_.GetTime());
  EXPECT_LT(idle_time_ - world_.GetTime(), 400ms);
}

TEST_P(CreditFloodTest, FiftyThousandClientsKeepFewerThanTwoRequestsEachAtTheServer) {
  constexpr size_t kClientCount = 50'000;
  service_time_ = 15us;
  OfferFlood(6s, kClientCount);
  EXPECT_GT(idle_time_, world_.GetTime());
  EXPECT_LT((idle_time_ - world_.GetTime()) / service_time_, 2 * kClientCount);
}

TEST_P(CreditFloodTest, AdmittedBacklogDrainsAfterTheGrantCollapses) {
  OfferLoad(3s, 10 * kCapacityPerMs, 0);
  const int initial_count = first_.pending_count;
  OfferFlood(6s, 2000, /*first_per_ms=*/kCapacityPerMs);
  EXPECT_LT(first_.pending_count, initial_count / 20);
}

TEST_P(CreditFloodTest, ClientsThatStopLeaveTheWholeWindowToTheOthers) {
  OfferFlood(3s, 16);
  OfferLoad(2s, 2 * kCapacityPerMs, 0);
  EXPECT_GT(first_.credits.GetCreditCount(world_.GetTime()), CreditAllocator::Options().base_cost);
}

INSTANTIATE_TEST_SUITE_P(WithCredits, CreditFloodTest, ::testing::Values(true));

}  // namespace
}  // namespace rackfs
