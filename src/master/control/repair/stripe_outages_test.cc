#include "master/control/repair/stripe_outages.h"

#include <gmock/gmock.h>

namespace rackfs {
namespace {

using ::testing::ElementsAre;
using ::testing::FieldsAre;
using ::testing::Pair;

TEST(StripeOutagesTest, CountsFollowTheMarginOfEachStripe) {
  StripeOutages outages;
  const auto add_member = [&](ChunkId chunk_id, StripeId stripe_id, Redundancy redundancy,
                              bool is_referenced) {
    outages.AddMember(chunk_id, {stripe_id, /*parity_count=*/2, redundancy, is_referenced});
  };
  add_member(1, 7, Redundancy::kLost, true);
  EXPECT_THAT(outages.GetCounts(), FieldsAre(1, 1, 0, 1));
  add_member(2, 7, Redundancy::kLost, false);
  EXPECT_THAT(outages.GetCounts(), FieldsAre(1, 0, 0, 1));
  add_member(3, 7, Redundancy::kNoLiveRack, true);
  EXPECT_THAT(outages.GetCounts(), FieldsAre(0, 0, 0, 1));
  outages.RemoveMember(3);
  add_member(3, 7, Redundancy::kLost, true);
  EXPECT_THAT(outages.GetCounts(), FieldsAre(0, 0, 0, 0));
  add_member(4, 8, Redundancy::kNoLiveRack, true);
  EXPECT_THAT(outages.GetCounts(), FieldsAre(1, 1, 0, 0));
  for (const ChunkId chunk_id : {1, 2, 3, 4, 5}) outages.RemoveMember(chunk_id);
  EXPECT_THAT(outages.GetCounts(), FieldsAre(0, 0, 0, 0));
  EXPECT_EQ(outages.CountAbsentMembers(7), 0);
}

TEST(StripeOutagesTest, OrdersStripesByMarginAndReportsUndecodableOnes) {
  StripeOutages outages;
  std::vector<StripeId> changed_ids;
  outages.SetListener([&](StripeId stripe_id) { changed_ids.push_back(stripe_id); });
  outages.AddMember(1, {7, /*parity_count=*/6, Redundancy::kLost, true});
  outages.AddMember(2, {8, /*parity_count=*/1, Redundancy::kLost, true});
  outages.AddMember(3, {8, /*parity_count=*/1, Redundancy::kReconciling, true});
  EXPECT_THAT(outages.GetMargins(), ElementsAre(Pair(-1, 8), Pair(5, 7)));
  EXPECT_FALSE(outages.IsUndecodable(8));
  outages.AddMember(4, {8, /*parity_count=*/1, Redundancy::kNoLiveRack, false});
  EXPECT_TRUE(outages.IsUndecodable(8));
  outages.RemoveMember(2);
  outages.RemoveMember(1);
  EXPECT_THAT(changed_ids, ElementsAre(8, 8));
  EXPECT_THAT(outages.GetMargins(), ElementsAre(Pair(-1, 8)));
  EXPECT_THAT(outages.ListAbsentMembers(8), ElementsAre(3, 4));
}

}  // namespace
}  // namespace rackfs
