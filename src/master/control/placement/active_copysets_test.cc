#include "master/control/placement/active_copysets.h"

#include <map>
#include <ranges>
#include <set>

#include <gmock/gmock.h>

#include "master/control/model/cluster_model.h"
#include "master/control/placement/stripe_spread.h"

namespace rackfs {
namespace {

constexpr uint64_t kChunkBytes = 256 * kMiB;

class ActiveCopysetsTest : public ::testing::Test {
 protected:
  void CreateCluster(size_t rack_count, size_t disks_per_server = 1) {
    model_.emplace(ClusterModel::Options{.rack_sizes = std::vector<size_t>(rack_count, 30),
                                         .disks_per_server = disks_per_server});
    copysets_.emplace(model_->GetCatalog(), model_->GetPlacement());
    copysets_->SetUnprotectedChunkCount(0);
  }

  // Returns the number of different server sets of `chunk_count` new chunks.
  size_t PlaceChunks(size_t chunk_count, double bytes_per_second,
                     const DiskList& avoided_disks = {}) {
    std::set<ServerSet> server_sets;
    used_disks_.clear();
    rack_replica_counts_.clear();
    for (size_t count = 0; count < chunk_count; ++count) {
      now_ += FromSeconds(kChunkBytes / bytes_per_second);
      const auto disks = copysets_->ChoosePlacement(now_, kChunkBytes, avoided_disks).value();
      EXPECT_EQ(model_->GetCatalog().GetSpread(disks).GetRackCount(), 3);
      for (const DiskIndex disk : disks) {
        model_->GetCatalog().AddLoad(disk);
        ++rack_replica_counts_[model_->GetCatalog().GetDisk(disk).rack];
      }
      used_disks_.insert(disks.begin(), disks.end());
      server_sets.insert(GetServerSet(model_->GetCatalog(), disks));
    }
    return server_sets.size();
  }

  // Returns the highest ratio of a rack's new replicas to the mean of all racks.
  double MeasureRackLoad(size_t chunk_count, double bytes_per_second) {
    PlaceChunks(chunk_count, bytes_per_second);
    const auto rack_count = static_cast<double>(model_->GetCatalog().GetWritableRacks().size());
    return std::ranges::max(rack_replica_counts_ | std::views::values) * rack_count /
           static_cast<double>(kReplicaCount * chunk_count);
  }

  void SetCondition(DiskIndex first_disk, DiskCondition condition) {
    DiskCatalog& catalog = model_->GetCatalog();
    for (DiskIndex disk = first_disk; disk < catalog.GetDiskCount(); ++disk) {
      DiskView view = catalog.GetDisk(disk);
      view.condition = condition;
      catalog.PutDisk(disk, view);
    }
  }

  void SetStoredBytes(uint64_t stored_bytes) {
    DiskCatalog& catalog = model_->GetCatalog();
    for (DiskIndex disk = 0; disk < catalog.GetDiskCount(); ++disk) {
      DiskView view = catalog.GetDisk(disk);
      view.stored_bytes = stored_bytes;
      catalog.PutDisk(disk, view);
    }
    copysets_->AdaptToStoredBytes();
  }

  std::map<RackIndex, uint32_t> rack_replica_counts_;
  std::optional<ClusterModel> model_;
  std::optional<ActiveCopysets> copysets_;
  std::set<DiskIndex> used_disks_;
  TimePoint now_;
};

TEST_F(ActiveCopysetsTest, EachBaseSetIsReplacedAfter64Chunks) {
  CreateCluster(100);
  EXPECT_EQ(PlaceChunks(size_t{256} * 64, 1e9), 256);
  const std::set<DiskIndex> previous_disks = used_disks_;
  EXPECT_EQ(PlaceChunks(1000, 1e9), 256);
  EXPECT_NE(used_disks_, previous_disks);
}

TEST_F(ActiveCopysetsTest, SetCountFollowsTheWriteRateInBothDirections) {
  CreateCluster(100);
  EXPECT_NEAR(PlaceChunks(10'000, 15e9), 1000, 10);
  now_ += 1min;
  EXPECT_EQ(PlaceChunks(2000, 1e9), 256);
}

TEST_F(ActiveCopysetsTest, NoRackGetsTwiceItsShare) {
  for (const size_t rack_count : {100, 200, 400}) {
    CreateCluster(rack_count);
    EXPECT_LT(MeasureRackLoad(1024, 1e9), 2) << "rack_count=" << rack_count;
    EXPECT_LT(MeasureRackLoad(2048, 15e9), 2) << "rack_count=" << rack_count;
  }
}

TEST_F(ActiveCopysetsTest, SetsOfTheFirstRacksEndWhenTheOthersReturn) {
  CreateCluster(100);
  SetCondition(3 * 30, DiskCondition::kSuspect);
  PlaceChunks(256, 1e9);
  SetCondition(0, DiskCondition::kHealthy);
  EXPECT_LT(MeasureRackLoad(256, 1e9), 2);
}

TEST_F(ActiveCopysetsTest, ReturnOfOneRackKeepsTheSets) {
  CreateCluster(100);
  SetCondition(99 * 30, DiskCondition::kSuspect);
  PlaceChunks(256, 1e9);
  const std::set<DiskIndex> previous_disks = used_disks_;
  SetCondition(0, DiskCondition::kHealthy);
  PlaceChunks(256, 1e9);
  EXPECT_EQ(used_disks_, previous_disks);
}

TEST_F(ActiveCopysetsTest, ServerIsInTwoSetsAtMostAlsoIfNoCopysetIsWritable) {
  CreateCluster(400);
  SetCondition(30 * 30, DiskCondition::kSuspect);
  PlaceChunks(256, 1e9);
  for (const DiskIndex disk : used_disks_) {
    EXPECT_LE(model_->GetCatalog().GetDisk(disk).open_chunk_count, 2) << "disk=" << disk;
  }
}

TEST_F(ActiveCopysetsTest, SetTakesASixteenthOfTheDataOfAMeanDisk) {
  CreateCluster(100);
  SetStoredBytes(0);
  EXPECT_GT(PlaceChunks(1024, 1e9), 1000);
  SetStoredBytes(16 * (2 * kChunkBytes));
  EXPECT_NEAR(PlaceChunks(1024, 1e9), 512, 5);
  SetStoredBytes(1024 * kGiB);
  EXPECT_EQ(copysets_->GetBytesPerDisk(), 16 * kGiB);
}

TEST_F(ActiveCopysetsTest, SetOfDenseServersUsesAllTheirDisks) {
  CreateCluster(40, 4);
  EXPECT_EQ(PlaceChunks(4096, 1e9), 256);
  std::set<ServerIndex> servers;
  for (const DiskIndex disk : used_disks_)
    servers.insert(model_->GetCatalog().GetDisk(disk).server);
  EXPECT_EQ(used_disks_.size(), 4 * servers.size());
}

TEST_F(ActiveCopysetsTest, SkipsAvoidedFullAndSlowDisks) {
  CreateCluster(100);
  PlaceChunks(256, 1e9);
  const std::vector disks(used_disks_.begin(), used_disks_.end());
  DiskCatalog& catalog = model_->GetCatalog();
  DiskView full_view = catalog.GetDisk(disks[1]);
  full_view.is_full = true;
  catalog.PutDisk(disks[1], full_view);
  DiskView slow_view = catalog.GetDisk(disks[2]);
  slow_view.mean_wait = 1s;
  catalog.PutDisk(disks[2], slow_view);

  PlaceChunks(1000, 1e9, {disks[0]});

  EXPECT_THAT(used_disks_, ::testing::Each(::testing::Gt(disks[2])));
}

TEST_F(ActiveCopysetsTest, SmallClusterAndClusterWithoutParityUseAllCopysets) {
  CreateCluster(10);
  EXPECT_GT(PlaceChunks(1000, 1e9), 900);
  CreateCluster(100);
  copysets_->SetUnprotectedChunkCount(std::nullopt);
  EXPECT_GT(PlaceChunks(1000, 1e9), 900);
}

TEST_F(ActiveCopysetsTest, BurstOfAllocationsShortensTheSearchUntilItEnds) {
  CreateCluster(100);
  copysets_->SetUnprotectedChunkCount(std::nullopt);
  const auto count_rounds = [&](size_t chunk_count, double chunks_per_second) {
    const uint64_t initial_count = model_->GetPlacement().GetRoundCount();
    PlaceChunks(chunk_count, chunks_per_second * kChunkBytes);
    return model_->GetPlacement().GetRoundCount() - initial_count;
  };
  // Afterwards every disk has open chunks, so no round finds an idle copyset.
  count_rounds(30'000, 30'000);

  EXPECT_EQ(count_rounds(1000, 30'000), 1000);
  now_ += 10s;
  EXPECT_EQ(count_rounds(100, 900), 3200);
}

TEST_F(ActiveCopysetsTest, ScatterIsWideOnlyWhileFewChunksLackParity) {
  CreateCluster(400);
  EXPECT_EQ(model_->GetPlacement().GetScatterWidth(), 1000);
  copysets_->SetUnprotectedChunkCount(120'000);
  EXPECT_EQ(model_->GetPlacement().GetScatterWidth(), 60);
  copysets_->SetUnprotectedChunkCount(std::nullopt);
  EXPECT_EQ(model_->GetPlacement().GetScatterWidth(), 60);
}

}  // namespace
}  // namespace rackfs
