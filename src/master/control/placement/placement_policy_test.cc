#include "master/control/placement/placement_policy.h"

#include <algorithm>
#include <set>

#include <gmock/gmock.h>

#include "common/testing.h"
#include "master/control/model/cluster_model.h"

namespace rackfs {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;
using Copysets = std::set<PlacementPolicy::Placement>;

void ChangeDisk(ClusterModel& model, DiskIndex disk, const std::function<void(DiskView&)>& change) {
  DiskView view = model.GetCatalog().GetDisk(disk);
  change(view);
  model.GetCatalog().PutDisk(disk, view);
}

Copysets SampleCopysets(ClusterModel& model, size_t chunk_count) {
  Copysets copysets;
  for (size_t count = 0; count < chunk_count; ++count) {
    PlacementPolicy::Placement placement = model.PlaceChunk(1);
    std::ranges::sort(placement);
    copysets.insert(placement);
  }
  return copysets;
}

TEST(PlacementPolicyTest, UsesThreeRacksAndOnlyWritableDisks) {
  ClusterModel model({.rack_sizes = {8, 1, 3, 2}});
  ChangeDisk(model, 0, [](DiskView& view) { view.condition = DiskCondition::kSuspect; });
  ChangeDisk(model, 1, [](DiskView& view) { view.condition = DiskCondition::kDead; });
  ChangeDisk(model, 2, [](DiskView& view) { view.is_draining = true; });
  ChangeDisk(model, 3, [](DiskView& view) { view.is_full = true; });
  for (const PlacementPolicy::Placement& copyset : SampleCopysets(model, 2000)) {
    std::set<RackIndex> racks;
    for (const DiskIndex disk : copyset) racks.insert(model.GetCatalog().GetDisk(disk).rack);
    EXPECT_EQ(racks.size(), kReplicaCount);
    EXPECT_GE(copyset.front(), 4);
  }
}

// Twelve racks of four disks. Rack N is in zone N % 3.
class ZonePlacementTest : public ::testing::Test {
 protected:
  ZonePlacementTest() {
    for (const ZoneIndex zone : {0, 1, 2})
      ChangeZone(zone, [&](DiskView& view) { view.zone = zone; });
  }

  DiskList ListDisks(ZoneIndex zone) {
    DiskList disks;
    for (DiskIndex disk = 0; disk < model_.GetCatalog().GetDiskCount(); ++disk) {
      if (model_.GetCatalog().GetDisk(disk).rack % 3 == zone) disks.push_back(disk);
    }
    return disks;
  }

  void ChangeZone(ZoneIndex zone, const std::function<void(DiskView&)>& change) {
    for (const DiskIndex disk : ListDisks(zone)) ChangeDisk(model_, disk, change);
  }

  std::set<size_t> SampleZoneCounts(const DiskList& avoided_disks = {}) {
    std::set<size_t> zone_counts;
    for (int count = 0; count < 200; ++count) {
      const CopySpread spread = model_.GetCatalog().GetSpread(
          model_.GetPlacement().ChoosePlacement(avoided_disks).value());
      EXPECT_EQ(spread.GetRackCount(), 3);
      zone_counts.insert(spread.GetZoneCount());
    }
    return zone_counts;
  }

  ClusterModel model_{{.rack_sizes = {4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4}}};
};

TEST_F(ZonePlacementTest, UsesEveryWritableZoneAndRefusesASingleOne) {
  EXPECT_THAT(SampleZoneCounts(), ElementsAre(3));
  ChangeZone(2, [](DiskView& view) { view.is_full = true; });
  EXPECT_THAT(SampleZoneCounts(), ElementsAre(2));
  ChangeZone(1, [](DiskView& view) { view.condition = DiskCondition::kOverdue; });
  EXPECT_EQ(GetReason(model_.GetPlacement().ChoosePlacement({}).status()),
            ErrorReason::kTooFewRacks);
  ChangeZone(1, [](DiskView& view) { view.is_full = true; });
  EXPECT_EQ(GetReason(model_.GetPlacement().ChoosePlacement({}).status()), ErrorReason::kNoSpace);
}

TEST_F(ZonePlacementTest, WriterCanAvoidOneZoneButNotTwo) {
  DiskList avoided_disks = ListDisks(2);
  EXPECT_THAT(SampleZoneCounts(avoided_disks), ElementsAre(2));
  for (const DiskIndex disk : ListDisks(1)) avoided_disks.push_back(disk);
  EXPECT_THAT(SampleZoneCounts(avoided_disks), ElementsAre(2));
}

TEST_F(ZonePlacementTest, SubstitutesAreInTheUnusedZoneWhileThatIsWritable) {
  const DiskList kept_disks = {ListDisks(0).front(), ListDisks(1).front()};
  const DiskList candidates = model_.GetPlacement().FindSubstituteCandidates(kept_disks);
  EXPECT_THAT(candidates, Not(IsEmpty()));
  EXPECT_THAT(candidates, ::testing::IsSubsetOf(ListDisks(2)));
  ChangeZone(2, [](DiskView& view) { view.is_full = true; });
  EXPECT_THAT(model_.GetPlacement().FindSubstitutes(kept_disks), Not(IsEmpty()));
}

TEST(PlacementPolicyTest, DistinguishesTooFewRacksFromFullDisks) {
  ClusterModel model({.rack_sizes = {2, 2, 1}});
  ChangeDisk(model, 4, [](DiskView& view) { view.is_full = true; });
  absl::Status status = model.GetPlacement().ChoosePlacement({}).status();
  EXPECT_EQ(status.code(), absl::StatusCode::kResourceExhausted);
  EXPECT_EQ(GetReason(status), ErrorReason::kNoSpace);

  ChangeDisk(model, 4, [](DiskView& view) { view.condition = DiskCondition::kSuspect; });
  status = model.GetPlacement().ChoosePlacement({}).status();
  EXPECT_EQ(status.code(), absl::StatusCode::kUnavailable);
  EXPECT_EQ(GetReason(status), ErrorReason::kTooFewRacks);
  EXPECT_THAT(std::string(status.message()), HasSubstr("writable_racks=2"));
}

TEST(PlacementPolicyTest, LackOfSpaceIsRetryableWhileADiskWithSpaceMayReturn) {
  ClusterModel model({.rack_sizes = {1, 1, 1, 1}});
  const auto get_reason = [&] {
    return GetReason(model.GetPlacement().ChoosePlacement({}).status());
  };
  ChangeDisk(model, 2, [](DiskView& view) { view.is_full = true; });
  ChangeDisk(model, 3, [](DiskView& view) { view.condition = DiskCondition::kSuspect; });
  EXPECT_EQ(get_reason(), ErrorReason::kTooFewRacks);

  ChangeDisk(model, 3, [](DiskView& view) { view.condition = DiskCondition::kDead; });
  EXPECT_EQ(get_reason(), ErrorReason::kNoSpace);
}

TEST(PlacementPolicyTest, RarelyUsesASlowDisk) {
  ClusterModel model({.rack_sizes = std::vector<size_t>(12, 6)});
  ChangeDisk(model, 7, [](DiskView& view) { view.mean_wait = 1s; });
  size_t slow_count = 0;
  for (int count = 0; count < 1000; ++count) {
    slow_count += std::ranges::count(*model.GetPlacement().ChoosePlacement({}), 7);
  }
  // An even spread would give 42.
  EXPECT_LT(slow_count, 10);
}

TEST(PlacementPolicyTest, UsesAnAvoidedDiskOnlyWhereItsRackIsNeeded) {
  ClusterModel model({.rack_sizes = {2, 1, 1}});
  for (int count = 0; count < 100; ++count) {
    ASSERT_OK_AND_ASSIGN(const auto placement,
                         model.GetPlacement().ChoosePlacement(DiskList{0, 2}));
    EXPECT_THAT(placement, ::testing::UnorderedElementsAre(1, 2, 3));
  }
}

TEST(PlacementPolicyTest, VariesTheHeadOfTheChain) {
  ClusterModel model({.rack_sizes = {1, 1, 1}});
  std::array<int, kReplicaCount> head_counts = {};
  for (int count = 0; count < 3000; ++count) ++head_counts[model.PlaceChunk(1).front()];
  EXPECT_GT(std::ranges::min(head_counts), 850);
}

TEST(PlacementPolicyTest, StartsChainsInTheRacksOfEvenlySpreadWriters) {
  ClusterModel model({.rack_sizes = std::vector<size_t>(40, 5)});
  for (DiskIndex disk = 0; disk < 200; ++disk) model.SetCapacity(disk, 1000);
  int local_count = 0;
  for (int count = 0; count < 10'000; ++count) {
    const RackIndex rack = count % 40;
    local_count += model.GetCatalog().GetDisk(model.PlaceChunk(1, rack).front()).rack == rack;
  }
  EXPECT_GT(local_count, 9500);
}

TEST(PlacementPolicyTest, RackOfTheOnlyWriterDoesNotFillFirst) {
  ClusterModel model({.rack_sizes = std::vector<size_t>(20, 5)});
  for (DiskIndex disk = 0; disk < 100; ++disk) model.SetCapacity(disk, 1000);
  for (int count = 0; count < 10'000; ++count) model.PlaceChunk(1, /*writer_rack=*/0);
  // The mean is 0.3.
  for (const DiskIndex disk : model.GetCatalog().GetWritableDisksInRack(0)) {
    EXPECT_LT(model.GetCatalog().GetDisk(disk).GetUsedFraction(), 0.33);
  }
}

TEST(PlacementPolicyTest, FillsUnequalDisksInUnequalRacksEvenly) {
  ClusterModel model({.rack_sizes = {30, 30, 20, 10, 5, 5}});
  uint64_t total_capacity = 0;
  for (DiskIndex disk = 0; disk < 100; ++disk) {
    model.SetCapacity(disk, 1000 << (disk % 3));
    total_capacity += model.GetCatalog().GetDisk(disk).capacity_bytes;
  }
  SampleCopysets(model, total_capacity / 2 / kReplicaCount);
  for (DiskIndex disk = 0; disk < 100; ++disk) {
    EXPECT_NEAR(model.GetCatalog().GetDisk(disk).GetUsedFraction(), 0.5, 0.03) << "disk=" << disk;
  }
}

TEST(PlacementPolicyTest, GivesAnEmptyDiskAtMostAboutTwiceItsShare) {
  ClusterModel model({.rack_sizes = std::vector<size_t>(10, 10)});
  for (DiskIndex disk = 1; disk < 100; ++disk) {
    ChangeDisk(model, disk, [](DiskView& view) { view.available_bytes /= 4; });
  }
  int chunk_count = 0;
  for (int count = 0; count < 10'000; ++count)
    chunk_count += std::ranges::count(model.PlaceChunk(1), 0);
  EXPECT_GT(chunk_count, 400);
  EXPECT_LT(chunk_count, 750);
}

TEST(PlacementPolicyTest, AvoidsADiskWithALongWait) {
  ClusterModel model({.rack_sizes = {2, 2, 2}});
  ChangeDisk(model, 0, [](DiskView& view) { view.mean_wait = 200ms; });
  size_t chunk_count = 0;
  for (int index = 0; index < 1000; ++index) {
    chunk_count += std::ranges::count(*model.GetPlacement().ChoosePlacement({}), 0);
  }
  // Half of the copysets contain the disk, so all four rounds choose it for one chunk in 16.
  EXPECT_LT(chunk_count, 100);
}

TEST(PlacementPolicyTest, PrefersLightlyLoadedDisks) {
  ClusterModel model({.rack_sizes = {2, 2, 2}});
  ChangeDisk(model, 0, [](DiskView& view) { view.open_chunk_count = 20; });
  int chunk_count = 0;
  for (int count = 0; count < 1000; ++count)
    chunk_count += std::ranges::count(model.PlaceChunk(1), 0);
  EXPECT_LT(chunk_count, 350);
}

TEST(PlacementPolicyTest, SpreadsABurstOfChunksEvenly) {
  ClusterModel model({.rack_sizes = std::vector<size_t>(10, 4)});
  std::vector<int> chunk_counts(40);
  for (int count = 0; count < 160; ++count) {
    ASSERT_OK_AND_ASSIGN(const auto placement, model.GetPlacement().ChoosePlacement({}));
    for (const DiskIndex disk : placement) {
      model.GetCatalog().AddLoad(disk);
      ++chunk_counts[disk];
    }
    // A refresh does not count the allocations that are not committed yet.
    ChangeDisk(model, count % 40, [](DiskView& view) { view.open_chunk_count = 0; });
  }
  // The mean is 12.
  EXPECT_LE(std::ranges::max(chunk_counts), 14);
}

TEST(PlacementPolicyTest, BoundsCopysetsAcrossLeadersAndAfterGrowth) {
  ClusterModel::Options options = {.rack_sizes = std::vector<size_t>(20, 10),
                                   .placement = {.scatter_width = 24}};
  ClusterModel first_model(options);
  Copysets copysets = SampleCopysets(first_model, 50'000);
  EXPECT_LE(copysets.size(), 200 * 24 / 6);

  options.seed = 2;
  options.rack_sizes.push_back(10);
  ClusterModel grown_model(options);
  copysets.merge(SampleCopysets(grown_model, 50'000));
  EXPECT_LE(copysets.size(), 1.15 * 210 * 24 / 6);
}

TEST(PlacementPolicyTest, OffersAFewStableSubstitutesInOtherRacks) {
  ClusterModel model({.rack_sizes = std::vector<size_t>(20, 10)});
  const DiskList substitutes = model.GetPlacement().FindSubstitutes({0, 10});
  EXPECT_THAT(substitutes, Not(IsEmpty()));
  EXPECT_LE(substitutes.size(), PlacementPolicy::Options().substitute_count);
  EXPECT_GE(std::ranges::min(substitutes), 20);
  EXPECT_EQ(model.GetPlacement().FindSubstitutes({0, 10}), substitutes);

  ChangeDisk(model, substitutes.front(), [](DiskView& view) { view.is_full = true; });
  EXPECT_THAT(model.GetPlacement().FindSubstitutes({0, 10}), Not(Contains(substitutes.front())));
}

TEST(PlacementPolicyTest, FindsTheOnlyPossibleSubstitute) {
  ClusterModel model({.rack_sizes = {500, 500, 1}});
  EXPECT_THAT(model.GetPlacement().FindSubstitutes({0, 500}), ElementsAre(1000));
  EXPECT_THAT(model.GetPlacement().FindSubstitutes({0, 500, 1000}), IsEmpty());
}

TEST(PlacementPolicyTest, DefaultScatterWidthShrinksAsTheClusterGrows) {
  const auto get_scatter_width = [](size_t rack_count) {
    return ClusterModel({.rack_sizes = std::vector<size_t>(rack_count, 30)})
        .GetPlacement()
        .GetScatterWidth();
  };
  EXPECT_EQ(get_scatter_width(20), 200);
  EXPECT_EQ(get_scatter_width(200), 120);
  EXPECT_EQ(get_scatter_width(400), 60);
  EXPECT_EQ(get_scatter_width(800), 60);
}

}  // namespace
}  // namespace rackfs
