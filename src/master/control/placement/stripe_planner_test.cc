#include "master/control/placement/stripe_planner.h"

#include <numeric>

#include <gmock/gmock.h>

#include "master/control/model/cluster_model.h"

namespace rackfs {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

StripePlan PlanChunk(uint64_t length, ServerSet servers) {
  return {.members = {{.length = length, .servers = servers}}, .is_required = true};
}

StripePlan PlanNarrowStripe(ServerSet servers) {
  return {.members = {{.length = 1, .servers = servers}}, .replaced_count = 1};
}

std::vector<size_t> ComputeWidths(StripeShape shape, const std::vector<StripePlan>& plans) {
  StripePlanner planner(shape);
  std::vector<size_t> widths;
  for (const StripePlan& plan : plans) {
    if (const auto result = planner.AddPlan(plan)) widths.push_back(result->members.size());
  }
  for (const StripePlan& plan : planner.TakeRemainingPlans()) widths.push_back(plan.members.size());
  return widths;
}

TEST(StripePlannerTest, LimitsWidthAndSharedServers) {
  const std::vector plans = {PlanChunk(1, {0, 1, 2}), PlanChunk(1, {0, 1, 2}),
                             PlanChunk(1, {0, 3, 4}), PlanChunk(1, {5, 6, 7})};
  EXPECT_THAT(ComputeWidths({}, plans), ElementsAre(3, 1));
  EXPECT_THAT(ComputeWidths({.max_data_count = 2}, plans), ElementsAre(2, 2));
  EXPECT_THAT(ComputeWidths({.spread = StripeSpread::kDistinctServers}, plans),
              ElementsAre(2, 1, 1));
  EXPECT_THAT(
      ComputeWidths({.spread = StripeSpread::kDecodableServerSets}, std::vector(3, plans[0])),
      ElementsAre(2, 1));
}

TEST(StripePlannerTest, SeparatesLengthsThatDifferMoreThanFourfold) {
  EXPECT_THAT(ComputeWidths(
                  {}, {PlanChunk(20, {0, 1, 2}), PlanChunk(10, {0, 1, 3}), PlanChunk(41, {0, 1, 4}),
                       PlanChunk(40, {0, 1, 5}), PlanChunk(9, {0, 1, 6})}),
              ElementsAre(3, 1, 1));
}

TEST(StripePlannerTest, ReplacesNarrowStripeOnlyByWiderOne) {
  EXPECT_THAT(ComputeWidths({}, {PlanNarrowStripe({0, 1, 2}), PlanNarrowStripe({0, 1, 2})}),
              IsEmpty());
  EXPECT_THAT(ComputeWidths({}, {PlanNarrowStripe({0, 1, 2}), PlanNarrowStripe({0, 1, 3})}),
              ElementsAre(2));
}

TEST(StripePlannerTest, PlansEveryChunkOfOneServerSetForATenthMoreSpace) {
  for (const size_t chunk_count : {20, 100, 1000, 20'000}) {
    const std::vector<size_t> widths =
        ComputeWidths({}, std::vector(chunk_count, PlanChunk(1, {0, 1, 2})));
    EXPECT_EQ(std::reduce(widths.begin(), widths.end()), chunk_count);
    EXPECT_LE(widths.size(), chunk_count / 20 + 7);
  }
}

TEST(StripePlannerTest, MergesManyNarrowStripesOnlyIfTheyKeepTheirSpread) {
  EXPECT_THAT(ComputeWidths({}, std::vector(20, PlanNarrowStripe({0, 1, 2}))), IsEmpty());
  std::vector<StripePlan> plans;
  for (ServerIndex server = 2; server < 22; ++server)
    plans.push_back(PlanNarrowStripe({0, 1, server}));
  EXPECT_THAT(ComputeWidths({}, plans), ElementsAre(20));
  EXPECT_THAT(ComputeWidths({.spread = StripeSpread::kDistinctServers}, plans), IsEmpty());
  // Some servers are dead or full.
  EXPECT_THAT(ComputeWidths({.retained_spread = StripeSpread::kDistinctServers}, plans), IsEmpty());
}

TEST(StripePlannerTest, CountsAllMembersOfAReplacedStripeOnOneServerSet) {
  StripePlan pair = PlanNarrowStripe({0, 1, 2});
  pair.members.push_back(pair.members.front());
  EXPECT_THAT(ComputeWidths({.spread = StripeSpread::kDecodableServerSets},
                            {PlanNarrowStripe({0, 1, 2}), pair}),
              IsEmpty());
  EXPECT_THAT(ComputeWidths({}, {pair, PlanNarrowStripe({3, 4, 5})}), IsEmpty());
}

class StripeShapeTest : public ::testing::TestWithParam<std::pair<size_t, size_t>> {};

TEST_P(StripeShapeTest, StripesHaveTheSpreadOfTheirShapeForAtMostATenthMoreSpace) {
  const auto [rack_count, servers_per_rack] = GetParam();
  ClusterModel model({.rack_sizes = std::vector(rack_count, servers_per_rack)});
  const DiskCatalog& catalog = model.GetCatalog();
  model.GetPlacement().SetUnprotectedChunkCount(0);
  const StripeShape shape = SpreadCapacity(catalog).ChooseShape().value();
  constexpr size_t kChunkCount = 20'000;
  StripePlanner planner(shape);
  std::vector<StripePlan> plans;
  for (size_t count = 0; count < kChunkCount; ++count) {
    const ServerSet servers = GetServerSet(catalog, model.PlaceChunk(256 * kMiB));
    if (auto plan = planner.AddPlan(PlanChunk(1, servers))) plans.push_back(*std::move(plan));
  }
  std::ranges::move(planner.TakeRemainingPlans(), std::back_inserter(plans));

  EXPECT_LE(kStripeParityCount * plans.size(), kChunkCount / 10);
  for (const StripePlan& plan : plans) {
    std::vector<ServerSet> members;
    members.reserve(plan.members.size() + kStripeParityCount);
    for (const StripePlan::Member& member : plan.members) members.push_back(member.servers);
    for (size_t count = 0; count < kStripeParityCount; ++count) {
      members.push_back(GetServerSet(
          catalog,
          PlaceParityMember(catalog, model.GetPlacement(), StripeOccupancy(members), shape.spread)
              .value()));
    }
    ASSERT_GE(MeasureStripeSpread(members), shape.spread);
  }
}

INSTANTIATE_TEST_SUITE_P(RacksAndServers, StripeShapeTest,
                         ::testing::ValuesIn(std::vector<std::pair<size_t, size_t>>{{6, 1},
                                                                                    {3, 3},
                                                                                    {4, 2},
                                                                                    {7, 1},
                                                                                    {8, 1},
                                                                                    {3, 4},
                                                                                    {5, 2},
                                                                                    {5, 3},
                                                                                    {23, 6},
                                                                                    {20, 10},
                                                                                    {40, 10}}));

}  // namespace
}  // namespace rackfs
