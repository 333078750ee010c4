#include "chunkserver/service/request_backlog.h"

#include <gtest/gtest.h>

namespace rackfs {
namespace {

constexpr uint64_t kCost = 1000;
// No limit of a test depends on this bandwidth.
constexpr RequestBacklog::Conditions kCongested = {.bandwidth = 1e18, .is_congested = true};

class RequestBacklogTest : public ::testing::Test {
 protected:
  explicit RequestBacklogTest(Duration max_team_delay = RequestBacklog::Options().max_team_delay)
      : backlog_({.base_count = 10, .target_delay = 500ms, .max_team_delay = max_team_delay}) {}

  // Returns how many of `count` new requests are admitted.
  int OfferRequests(TeamId team_id, int count, bool is_congested = true, uint64_t cost = kCost) {
    int admitted_count = 0;
    for (; count > 0; --count) {
      admitted_count +=
          backlog_.TryAdmitRequest(now_, {team_id, ++last_id_, cost}, {bandwidth_, is_congested})
              ? 1
              : 0;
    }
    return admitted_count;
  }

  void ReleaseRequests(TeamId team_id, bool has_run) {
    for (uint64_t id = 1; id <= last_id_; ++id) backlog_.ReleaseRequest(now_, team_id, id, has_run);
  }

  RequestBacklog backlog_;
  double bandwidth_ = kCongested.bandwidth;
  TimePoint now_;
  uint64_t last_id_ = 0;
};

TEST_F(RequestBacklogTest, FloodIsFirstRefusedAtTwiceTheLimit) {
  EXPECT_EQ(OfferRequests(1, 100), 20);
  ReleaseRequests(1, /*has_run=*/false);
  EXPECT_EQ(OfferRequests(1, 100), 10);
  ReleaseRequests(1, /*has_run=*/false);
  now_ += 2s;
  EXPECT_EQ(OfferRequests(1, 100), 20);
}

TEST_F(RequestBacklogTest, ExcessIsRefusedOnceARequestOfTheTeamIsDelayed) {
  EXPECT_EQ(OfferRequests(1, 12), 12);
  now_ += 1900ms;
  EXPECT_EQ(OfferRequests(1, 1), 1);
  now_ += 100ms;
  EXPECT_EQ(OfferRequests(1, 1), 0);
}

TEST_F(RequestBacklogTest, LongQueueLowersTheFirstRefusalToTwiceTheLimit) {
  OfferRequests(1, 40, /*is_congested=*/false);
  ReleaseRequests(1, /*has_run=*/true);
  OfferRequests(1, 70, /*is_congested=*/false);
  // After this second the limit is about 30, and the arrivals are no flood.
  for (int index = 0; index < 40; ++index) {
    now_ += 25ms;
    OfferRequests(1, 1, /*is_congested=*/false);
    backlog_.ReleaseRequest(now_, 1, last_id_, /*has_run=*/true);
  }
  EXPECT_EQ(OfferRequests(1, 1), 1);
  EXPECT_FALSE(backlog_.TryAdmitRequest(
      now_, {1, ++last_id_, kCost},
      {.bandwidth = bandwidth_, .is_congested = true, .has_long_queue = true}));
}

class BacklogWithoutTeamDelayTest : public RequestBacklogTest {
 protected:
  BacklogWithoutTeamDelayTest() : RequestBacklogTest(/*max_team_delay=*/1h) {}
};

TEST_F(BacklogWithoutTeamDelayTest, ExcessOverTheLimitIsRefusedOnlyOnceItPersists) {
  EXPECT_EQ(OfferRequests(1, 12), 12);
  now_ += 2s;
  EXPECT_EQ(OfferRequests(1, 1), 1);
  now_ += 1s;
  EXPECT_EQ(OfferRequests(1, 1), 0);
}

TEST_F(RequestBacklogTest, PersistentExcessOfTimelyRequestsIsNotRefused) {
  OfferRequests(1, 12);
  for (uint64_t id = 1; id <= 100; ++id) {
    now_ += 50ms;
    backlog_.ReleaseRequest(now_, 1, id, /*has_run=*/false);
    ASSERT_EQ(OfferRequests(1, 1), 1);
  }
}

TEST(RequestBacklogOptionsTest, FirstRefusalFactorAppliesOnlyWithoutARecentOverload) {
  RequestBacklog backlog({.base_count = 10, .first_refusal_factor = 2});
  TimePoint now;
  const auto count_admissions = [&] {
    uint64_t count = 0;
    while (backlog.TryAdmitRequest(now, {1, count, kCost}, kCongested)) ++count;
    return count;
  };
  EXPECT_EQ(count_admissions(), 40);
  now += 10s;
  EXPECT_EQ(count_admissions(), 20);
  now += 30s;
  EXPECT_EQ(count_admissions(), 40);
}

TEST_F(RequestBacklogTest, LimitGrowsWithTheCompletionRate) {
  OfferRequests(1, 100);
  ReleaseRequests(1, /*has_run=*/true);
  EXPECT_EQ(OfferRequests(1, 100), 10 + 20 / 2);
}

TEST_F(RequestBacklogTest, UncongestedDiskRefusesNothing) {
  EXPECT_EQ(OfferRequests(1, 5000, /*is_congested=*/false), 5000);
}

TEST_F(RequestBacklogTest, TeamThatNeverReleasesLeavesRoomForOthers) {
  OfferRequests(1, 5000, /*is_congested=*/false);
  EXPECT_EQ(OfferRequests(1, 1), 0);
  EXPECT_EQ(OfferRequests(2, 100), 5);
}

TEST_F(RequestBacklogTest, ManyTeamsShareOneLimit) {
  int admitted_count = 0;
  for (TeamId team_id = 1; team_id <= 100; ++team_id) admitted_count += OfferRequests(team_id, 1);
  EXPECT_EQ(admitted_count, 20);
}

TEST_F(RequestBacklogTest, TeamCannotReleaseTheRequestsOfAnother) {
  OfferRequests(1, 100);
  ReleaseRequests(2, /*has_run=*/true);
  EXPECT_EQ(OfferRequests(1, 1), 0);
}

TEST_F(RequestBacklogTest, RequestsOfACrashedClientExpire) {
  OfferRequests(1, 100);
  now_ += 5s;
  EXPECT_EQ(OfferRequests(1, 100), 20);
}

TEST_F(RequestBacklogTest, TeamBelowItsFairShareIsAdmittedBesideAnUnannouncedFlood) {
  backlog_.RecordTransfer(now_, /*team_id=*/2, 200 * kCost);
  OfferRequests(2, 500);
  EXPECT_EQ(OfferRequests(1, 99), 99);
  EXPECT_EQ(OfferRequests(1, 1), 0);
}

TEST_F(RequestBacklogTest, TeamBelowItsFairShareIsRefusedOnceItsRequestsAreLate) {
  OfferRequests(1, 200, /*is_congested=*/false);
  now_ += 4s;
  backlog_.RecordTransfer(now_, /*team_id=*/2, 100 * kCost);
  EXPECT_EQ(OfferRequests(1, 1), 0);
}

TEST_F(RequestBacklogTest, LargeRequestsAreLimitedByTheBandwidth) {
  bandwidth_ = 100 * kCost;
  EXPECT_EQ(OfferRequests(1, 10, /*is_congested=*/true, 80 * kCost), 2);
}

TEST_F(RequestBacklogTest, LargeRequestCountsForLongerThanItsTransferTime) {
  bandwidth_ = kCost;
  EXPECT_EQ(OfferRequests(1, 2, /*is_congested=*/true, 10 * kCost), 1);
  now_ += 20s;
  EXPECT_EQ(OfferRequests(1, 1), 0);
  now_ += 30s;
  EXPECT_EQ(OfferRequests(1, 1), 1);
}

TEST(RequestBacklogOnsetTest, MinimumLimitAppliesUntilTheFirstRefusal) {
  RequestBacklog backlog({.base_count = 4, .min_first_refusal_limit = 50 * kCost});
  const TimePoint now = TimePoint() + 1h;
  uint64_t admitted_count = 0;
  while (backlog.TryAdmitRequest(now, {1, admitted_count, kCost}, kCongested)) {
    ++admitted_count;
  }
  // Without completions, the arrivals are a flood, which may have twice the limit.
  EXPECT_EQ(admitted_count, 100);

  for (uint64_t request_id = 10; request_id < admitted_count; ++request_id) {
    backlog.ReleaseRequest(now, /*team_id=*/1, request_id, /*has_run=*/false);
  }
  EXPECT_FALSE(backlog.TryAdmitRequest(now, {1, admitted_count, kCost}, kCongested));
}

TEST(StarvationTest, OnlyARefusingBacklogWithALateRequestMakesAnotherYield) {
  constexpr RequestBacklog::Options kOptions = {.base_count = 8};
  RequestBacklog::Conditions conditions = {.bandwidth = 1e6, .is_congested = true};
  uint64_t request_id = 0;
  const auto count_admissions = [&](RequestBacklog& backlog, TimePoint now) {
    int count = 0;
    while (backlog.TryAdmitRequest(now, {.id = ++request_id, .cost = 1000}, conditions)) ++count;
    return count;
  };
  const TimePoint start_time = TimePoint() + 1h;
  RequestBacklog writes(kOptions);
  EXPECT_GE(count_admissions(writes, start_time), 8);
  EXPECT_FALSE(writes.IsStarving(start_time));
  EXPECT_EQ(count_admissions(writes, start_time + 1500ms), 0);
  EXPECT_TRUE(writes.IsStarving(start_time + 1500ms));
  EXPECT_FALSE(writes.IsStarving(start_time + 3s));

  RequestBacklog reads(kOptions);
  conditions.must_yield = true;
  EXPECT_EQ(count_admissions(reads, start_time), 2);
}

TEST(RequestCostTest, FollowsTheTransfersOfEachTeam) {
  RequestBacklog backlog({.base_count = 4});
  const TimePoint now = TimePoint() + 1h;
  for (int index = 0; index < 100; ++index) {
    backlog.RecordTransfer(now, /*team_id=*/1, 1000, /*ends_request=*/true);
    backlog.RecordTransfer(now, /*team_id=*/2, 1'000'000, /*ends_request=*/index % 4 == 3);
  }
  EXPECT_NEAR(backlog.EstimateRequestCost(now + 1s, 1), 1000, 1);
  EXPECT_NEAR(backlog.EstimateRequestCost(now + 1s, 2), 4'000'000, 1);
  EXPECT_EQ(backlog.EstimateRequestCost(now + 1s, 3), 0);
}

}  // namespace
}  // namespace rackfs
