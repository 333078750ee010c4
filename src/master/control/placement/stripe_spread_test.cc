#include "master/control/placement/stripe_spread.h"

#include <gmock/gmock.h>

#include "master/control/model/cluster_model.h"

namespace rackfs {
namespace {

using ::testing::ElementsAre;
using ::testing::FieldsAre;
using ::testing::IsEmpty;
using ::testing::Optional;
using enum StripeSpread;

SpreadCapacity ComputeCapacity(const ClusterModel::Options& options) {
  return SpreadCapacity(ClusterModel(options).GetCatalog());
}

std::optional<StripeShape> ChooseShape(size_t rack_count, size_t servers_per_rack) {
  return ComputeCapacity({.rack_sizes = std::vector(rack_count, servers_per_rack)}).ChooseShape();
}

TEST(StripeSpreadTest, MeasuresTheWorstOverlapOfMembers) {
  using Members = std::vector<ServerSet>;
  EXPECT_EQ(MeasureStripeSpread(Members{{0, 1, 2}, {3, 4, 5}, {6}}), kDistinctServers);
  EXPECT_EQ(MeasureStripeSpread(Members{{0, 1, 2}, {0, 1, 3}, {0, 1}}), kDistinctServerSets);
  EXPECT_EQ(MeasureStripeSpread(Members{{0, 1, 2}, {3, 4, 5}, {0, 1, 2}}), kDecodableServerSets);
  EXPECT_EQ(MeasureStripeSpread(Members(3, {0, 1, 2})), kNone);
}

TEST(StripeSpreadTest, ShapeFollowsTheSizeOfTheCluster) {
  EXPECT_THAT(ChooseShape(400, 30), Optional(FieldsAre(64, kDistinctServers, kDistinctServers)));
  EXPECT_THAT(ChooseShape(20, 10), Optional(FieldsAre(31, kDistinctServers, kDistinctServers)));
  EXPECT_THAT(ChooseShape(23, 6), Optional(FieldsAre(21, kDistinctServers, kDistinctServers)));
  EXPECT_THAT(ChooseShape(13, 10),
              Optional(FieldsAre(64, kDistinctServerSets, kDistinctServerSets)));
  EXPECT_THAT(ChooseShape(5, 2), Optional(FieldsAre(38, kDistinctServerSets, kDistinctServerSets)));
  EXPECT_THAT(ChooseShape(3, 3),
              Optional(FieldsAre(38, kDecodableServerSets, kDecodableServerSets)));
  EXPECT_EQ(ChooseShape(5, 1), std::nullopt);
  EXPECT_EQ(ChooseShape(2, 100), std::nullopt);
}

TEST(StripeSpreadTest, CapacityCountsServersInDistinctRacksOrZones) {
  EXPECT_EQ(
      ComputeCapacity({.rack_sizes = {9, 9, 9}, .disks_per_server = 36}).GetDisjointSetCount(), 9);
  EXPECT_EQ(ComputeCapacity({.rack_sizes = {100, 100, 5}}).GetDisjointSetCount(), 5);
  EXPECT_EQ(ComputeCapacity({.rack_sizes = {100, 6, 6, 6}}).GetDisjointSetCount(), 9);
  EXPECT_EQ(ComputeCapacity({.rack_sizes = {9, 9, 9, 9}}).GetDisjointSetCount(), 12);
  EXPECT_EQ(ComputeCapacity({.rack_sizes = {9, 9, 9, 9}, .zone_count = 3}).GetDisjointSetCount(),
            9);
}

TEST(StripeSpreadTest, ConflictsFallBackToTheBestSpreadThatACandidateHas) {
  ClusterModel model({.rack_sizes = std::vector<size_t>(8, 1)});
  const StripeOccupancy occupancy({{0, 1, 2}, {0, 1, 2}, {0, 1, 3}, {4, 5, 6}});
  const auto find_conflicts = [&](StripeSpread target, const DiskList& candidates) {
    return FindSpreadConflicts(model.GetCatalog(), occupancy, target, {0, 1}, candidates);
  };
  EXPECT_THAT(find_conflicts(kDistinctServers, {2, 3, 4, 7}), ElementsAre(2, 3, 4));
  EXPECT_THAT(find_conflicts(kDistinctServers, {2, 3, 4}), ElementsAre(2, 3));
  EXPECT_THAT(find_conflicts(kDecodableServerSets, {2, 3, 4, 7}), ElementsAre(2));
  EXPECT_THAT(find_conflicts(kDistinctServers, {2}), IsEmpty());
}

}  // namespace
}  // namespace rackfs
