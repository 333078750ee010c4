#include "master/control/placement/cold_planner.h"

#include <gmock/gmock.h>

namespace rackfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

// Each disk is a rack.
class ColdPlannerTest : public testing::Test {
 protected:
  ColdPlannerTest() {
    for (DiskIndex disk = 0; disk < 30; ++disk)
      catalog_.PutDisk(disk, {.rack = disk, .server = disk});
  }

  // Returns the plans that have become full.
  std::vector<ColdPlan> AddChunks(size_t count, uint64_t length,
                                  const DiskList& disks = {0, 1, 2}) {
    std::vector<ColdPlan> plans;
    for (; count > 0; --count) {
      if (auto plan = planner_.AddChunk({++last_chunk_id_, length, disks})) plans.push_back(*plan);
    }
    return plans;
  }

  // Its single copies are on the first disks. With `has_copies`, each member has two more.
  void AddSparseStripe(StripeId stripe_id, DiskIndex member_count, bool is_required = true,
                       bool has_copies = false) {
    ColdPlan plan = {.replaced_stripe_id = stripe_id};
    for (DiskIndex disk = 0; disk < member_count; ++disk) {
      plan.members.push_back({++last_chunk_id_, 100, {disk}});
      if (has_copies) plan.members.back().disks = {disk, 10 + disk, 20 + disk};
    }
    planner_.AddSparseStripe(plan, is_required);
  }

  DiskCatalog catalog_;
  ColdPlanner planner_{catalog_, {12, 6, 1, 0}};
  ChunkId last_chunk_id_ = 0;
};

TEST_F(ColdPlannerTest, KeepsTheOrderOfSimilarChunksWhereverTheyAre) {
  EXPECT_THAT(AddChunks(6, 100), IsEmpty());
  EXPECT_THAT(AddChunks(1, 120), IsEmpty());
  const std::vector<ColdPlan> plans = AddChunks(6, 90);
  ASSERT_THAT(plans, SizeIs(1));
  EXPECT_EQ(plans[0].members[5].chunk_id, 6U);
  EXPECT_EQ(plans[0].members[6].chunk_id, 8U);
  EXPECT_THAT(planner_.TakeRemainder().chunk_ids, ElementsAre(7));
}

TEST_F(ColdPlannerTest, LeftoversShareANarrowStripeOnlyIfThatSavesSpace) {
  AddChunks(1, 1000);
  AddChunks(3, 100);
  AddChunks(2, 70);
  const ColdPlanner::Remainder remainder = planner_.TakeRemainder();
  EXPECT_THAT(remainder.chunk_ids, ElementsAre(1));
  ASSERT_THAT(remainder.plans, SizeIs(1));
  EXPECT_THAT(remainder.plans[0].members, SizeIs(5));
}

TEST_F(ColdPlannerTest, ReplacementTakesOnlyChunksThatKeepItsSpread) {
  AddSparseStripe(7, 10);
  EXPECT_THAT(AddChunks(1, 100, {0, 1, 2}), IsEmpty());
  const std::vector<ColdPlan> plans = AddChunks(2, 100, {0, 20, 21});
  ASSERT_THAT(plans, SizeIs(1));
  EXPECT_EQ(plans[0].replaced_stripe_id, 7U);
  EXPECT_THAT(planner_.TakeRemainder().chunk_ids, ElementsAre(11));
}

TEST_F(ColdPlannerTest, RegroupsTheEmptiestStripeIntoTheOthersOnceItHasCopies) {
  for (const bool has_copies : {false, true}) {
    AddSparseStripe(1, 8);
    AddSparseStripe(2, 7, /*is_required=*/true, has_copies);
    AddSparseStripe(3, 8);
    const ColdPlanner::Remainder remainder = planner_.TakeRemainder();
    EXPECT_THAT(remainder.plans, IsEmpty());
    ASSERT_THAT(remainder.regroupings, SizeIs(1));
    const ColdPlanner::Regrouping& regrouping = remainder.regroupings.front();
    EXPECT_THAT(regrouping.stripe_ids, ElementsAre(2, 3, 1));
    EXPECT_THAT(regrouping.dissolved_stripe_ids, ElementsAre(2));
    ASSERT_THAT(regrouping.plans, SizeIs(has_copies ? 2 : 0));
    if (!has_copies) continue;
    EXPECT_THAT(regrouping.plans[0].members, SizeIs(12));
    EXPECT_THAT(regrouping.plans[1].members, SizeIs(11));
  }
}

TEST_F(ColdPlannerTest, OnlyAVacancyStartsARegrouping) {
  AddSparseStripe(1, 2, /*is_required=*/false);
  AddSparseStripe(2, 3, /*is_required=*/false);
  const ColdPlanner::Remainder remainder = planner_.TakeRemainder();
  EXPECT_THAT(remainder.regroupings, IsEmpty());
  EXPECT_THAT(remainder.plans, IsEmpty());
}

TEST_F(ColdPlannerTest, NarrowsEveryStripeWithoutSpaceForCopies) {
  AddSparseStripe(1, 8);
  AddSparseStripe(2, 2);
  const ColdPlanner::Remainder remainder = planner_.TakeRemainder(/*max_regrouped_bytes=*/999);
  EXPECT_THAT(remainder.regroupings, IsEmpty());
  EXPECT_THAT(remainder.plans, SizeIs(2));
}

TEST_F(ColdPlannerTest, LoneSparseStripeIsNarrowedHoweverFewMembersItHas) {
  for (const DiskIndex member_count : {4, 3, 1}) {
    AddSparseStripe(1, member_count);
    const ColdPlanner::Remainder remainder = planner_.TakeRemainder();
    EXPECT_THAT(remainder.plans, SizeIs(1));
    EXPECT_THAT(remainder.regroupings, IsEmpty());
  }
}

TEST_F(ColdPlannerTest, StripeThatExceedsTheCodeIsDissolved) {
  AddSparseStripe(3, 20);
  const ColdPlanner::Remainder remainder = planner_.TakeRemainder();
  ASSERT_THAT(remainder.regroupings, SizeIs(1));
  EXPECT_THAT(remainder.regroupings.front().dissolved_stripe_ids, ElementsAre(3));
}

}  // namespace
}  // namespace rackfs
