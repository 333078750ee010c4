#include "master/encoding/stripe_planner.h"

#include <gmock/gmock.h>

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

std::vector<size_t> ComputeWidths(StripePlanner::Options options,
                                  const std::vector<StripePlan>& plans) {
  StripePlanner planner(options);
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
  EXPECT_THAT(ComputeWidths({.data_position_count = 2}, plans), ElementsAre(2, 2));
  EXPECT_THAT(ComputeWidths({.requires_distinct_servers = true}, plans), ElementsAre(2, 1, 1));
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

TEST(StripePlannerTest, PlansEveryChunkBeyondGroupLimit) {
  EXPECT_EQ(ComputeWidths({}, std::vector(1000, PlanChunk(1, {0, 1, 2}))).size(), 1000);
}

TEST(StripePlannerTest, ParityKeepsStripeDecodableAfterLossOfThreeServers) {
  EXPECT_TRUE(CanPlaceParity({}, {{0, 1, 2}}, {0, 1, 2}));
  EXPECT_FALSE(CanPlaceParity({}, {{0, 1, 2}, {0, 1, 2}}, {0, 1, 2}));
  EXPECT_FALSE(CanPlaceParity({.requires_distinct_servers = true}, {{0, 1, 2}}, {2, 3, 4}));
}

}  // namespace
}  // namespace rackfs
