#include "master/control/repair/stripe_outages.h"

#include <gmock/gmock.h>

namespace rackfs {
namespace {

using ::testing::FieldsAre;

TEST(StripeOutagesTest, CountsFollowTheMarginOfEachStripe) {
  StripeOutages outages;
  const auto add_member = [&](ChunkId chunk_id, StripeId stripe_id, Redundancy redundancy,
                              bool is_referenced) {
    outages.AddMember(chunk_id, {stripe_id, /*parity_count=*/2, redundancy, is_referenced});
  };
  add_member(1, 7, Redundancy::kLost, true);
  EXPECT_THAT(outages.GetCounts(), FieldsAre(1, 1, 1));
  add_member(2, 7, Redundancy::kLost, false);
  EXPECT_THAT(outages.GetCounts(), FieldsAre(1, 0, 1));
  add_member(3, 7, Redundancy::kNoLiveRack, true);
  EXPECT_THAT(outages.GetCounts(), FieldsAre(0, 0, 1));
  outages.RemoveMember(3);
  add_member(3, 7, Redundancy::kLost, true);
  EXPECT_THAT(outages.GetCounts(), FieldsAre(0, 0, 0));
  add_member(4, 8, Redundancy::kNoLiveRack, true);
  EXPECT_THAT(outages.GetCounts(), FieldsAre(1, 1, 0));
  for (const ChunkId chunk_id : {1, 2, 3, 4, 5}) outages.RemoveMember(chunk_id);
  EXPECT_THAT(outages.GetCounts(), FieldsAre(0, 0, 0));
  EXPECT_EQ(outages.CountAbsentMembers(7), 0);
}

}  // namespace
}  // namespace rackfs
