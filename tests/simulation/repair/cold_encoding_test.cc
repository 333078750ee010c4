// Which chunks get cold stripes, and how those are replaced and removed.
#include "master/control/placement/cold_layout.h"
#include "simulation/repair/cold_fixture.h"

namespace rackfs {
namespace {

class ColdEncodingTest : public ColdTest {
 protected:
  size_t CountColdMembers(const std::string& path = "/data/file") {
    return std::ranges::count_if(ListChunkIds(path),
                                 [&](ChunkId id) { return FindColdStripe(id) != nullptr; });
  }

  size_t CountStandardMembers(const std::string& path = "/data/file") {
    return std::ranges::count_if(ListChunkIds(path), [&](ChunkId id) {
      return GetState().GetStripes().FindCommittedStripe(id) != nullptr;
    });
  }

  // True if each member of the stripe has a replica within the limits of its code.
  bool HasLayout(const Stripe& stripe) {
    const ServerTable& servers = GetState().GetServers();
    DiskCatalog catalog;
    for (DiskIndex disk = 0; disk < servers.GetDiskCount(); ++disk) {
      const ServerRecord& server = servers.GetServerOfDisk(disk);
      catalog.PutDisk(disk, {.rack = server.rack_index,
                             .zone = server.zone_index,
                             .server = servers.GetDisk(disk).server_index});
    }
    ColdLayout layout(catalog, stripe);
    return std::ranges::all_of(stripe.chunk_ids, [&](ChunkId chunk_id) {
      DiskList disks;
      for (const Replica replica : GetState().GetChunks().GetReplicas(chunk_id)) {
        if (replica.state == ReplicaState::kGood) disks.push_back(DiskIndex{replica.disk_index});
      }
      return layout.AddMember(disks);
    });
  }

  bool WaitForLayouts() {
    const std::vector<ChunkId> chunk_ids = ListChunkIds();
    return WaitUntil([&] {
      return std::ranges::all_of(chunk_ids,
                                 [&](ChunkId id) { return HasLayout(*FindColdStripe(id)); });
    });
  }

  // The members of all cold stripes for each referenced one.
  double MeasureSpace() {
    const proto::ColdStatus cold = FetchStatus().cold();
    return 1 + static_cast<double>(cold.overhead_bytes()) /
                   static_cast<double>(cold.cold_bytes() + cold.bytes_to_reduce());
  }

  static std::string GetPath(int file_index) { return absl::StrCat("/data/f", file_index); }

  // Each file has four chunks.
  void StartWithFiles(int file_count) {
    StartCluster(4);
    ASSERT_OK(Purge("/data/file"));
    for (int index = 0; index < file_count; ++index) ASSERT_OK(WriteFile(GetPath(index)));
    GetWorld().RunFor(15s);
    ASSERT_OK(SetRule("/data"));
    ASSERT_TRUE(WaitForColdStripes());
  }
};

TEST_F(ColdEncodingTest, ChunksMoveFromStandardToColdStripesInFileOrderAndBack) {
  StartCluster(24);
  ASSERT_OK(WriteFile("/other"));
  ASSERT_TRUE(WaitForParity("/other"));
  ASSERT_TRUE(WaitForParity());
  ASSERT_OK(SetRule("/data"));
  ASSERT_TRUE(WaitForColdStripes());
  const std::vector<ChunkId> chunk_ids = ListChunkIds();
  for (const size_t start : {0, 12}) {
    const Stripe& stripe = *FindColdStripe(chunk_ids[start]);
    EXPECT_TRUE(
        std::ranges::equal(stripe.GetDataChunkIds(), std::span(chunk_ids).subspan(start, 12)));
    EXPECT_EQ(stripe.parity_count, 6);
    EXPECT_EQ(stripe.max_members_per_rack, 2);
  }
  EXPECT_TRUE(WaitUntil([&] { return CountStandardMembers() == 0; }));
  EXPECT_TRUE(WaitForLayouts());
  EXPECT_EQ(CountStandardMembers("/other"), 24U);
  EXPECT_EQ(CountColdMembers("/other"), 0U);
  EXPECT_EQ(FetchStatus().parity().chunks_without_parity(), 0U);

  ASSERT_OK(SetRule("/data", ""));
  ASSERT_TRUE(WaitForColdStripes());
  EXPECT_EQ(GetState().GetStripes().GetCommittedColdCount(), 0U);
  EXPECT_TRUE(WaitForParity());
  ExpectContent();
}

TEST_F(ColdEncodingTest, MovesReplicasOfChunksThatWereWrittenOnFewServers) {
  StartCluster(1);
  Nodes stopped_nodes;
  for (ServerNode* node : SelectNodes()) {
    if (node->GetName() > "chunkserver3" || !node->GetName().ends_with("-0"))
      stopped_nodes.push_back(node);
  }
  ASSERT_OK(Purge("/data/file"));
  CutPower(stopped_nodes);
  GetWorld().RunFor(1min);
  content_ = Buffer::CopyFrom(GetWorld().GetRandom().GetBytes(12 * kMiB));
  ASSERT_OK(WriteFile("/data/file"));
  ASSERT_EQ(CountCopysets(), 1U);
  StartNodes(stopped_nodes);
  ASSERT_TRUE(WaitForRepair(0));
  ASSERT_OK(SetRule("/data"));
  ASSERT_TRUE(WaitForColdStripes());
  EXPECT_TRUE(WaitForLayouts());
  ExpectContent();
}

TEST_F(ColdEncodingTest, StandardFileKeepsItsChunksStandardButTheTrashDoesNot) {
  StartCluster(12);
  ASSERT_OK(client_.RunTask(client_.core->CreateSnapshot("/data/file", "/copy")));
  ASSERT_OK(SetRule("/data"));
  ASSERT_TRUE(WaitForColdStripes());
  EXPECT_EQ(CountColdMembers(), 0U);
  ASSERT_OK(client_.RunTask(client_.core->Remove("/copy")));
  ASSERT_TRUE(WaitForColdStripes());
  EXPECT_EQ(CountColdMembers(), 12U);
  ASSERT_OK(client_.RunTask(client_.core->CreateSnapshot("/data", "/snapshot")));
  ASSERT_TRUE(WaitForColdStripes());
  EXPECT_EQ(CountColdMembers(), 12U);
  ASSERT_OK(client_.RunTask(client_.core->Rename("/snapshot/file", "/moved")));
  ASSERT_TRUE(WaitForColdStripes());
  EXPECT_EQ(CountColdMembers(), 0U);
}

TEST_F(ColdEncodingTest, WaitsForTheAgeOfTheRuleAndResumesAfterAFailover) {
  UseSlowLinks();
  StartCluster(12);
  ASSERT_OK(SetRule("/data", "storage_class: STORAGE_CLASS_COLD min_age_seconds: 120"));
  GetWorld().RunFor(90s);
  EXPECT_EQ(FetchStatus().cold().bytes_to_encode() + FetchStatus().cold().stripes(), 0U);
  ASSERT_TRUE(WaitForPendingStripe());
  CutPower({cluster_->FindLeader()});
  GetWorld().RunFor(10s);
  EXPECT_TRUE(WaitUntil([&] { return CountColdMembers() == 12; }));
}

TEST_F(ColdEncodingTest, NarrowStripeDoesNotWaitForAChangeTimeFarInTheFuture) {
  options_.master.parity_interval = 2s;
  StartCluster(6);
  const auto shift_clocks = [&](Duration offset) {
    for (ServerNode* node : SelectNodes("master")) node->host->ShiftWallClock(offset);
    GetWorld().RunFor(5s);
  };
  shift_clocks(24h);
  ASSERT_OK(client_.RunTask(client_.core->Rename("/data/file", "/data/renamed")));
  shift_clocks(-24h);
  ASSERT_OK(SetRule("/data"));
  EXPECT_TRUE(WaitUntil([&] { return CountColdMembers("/data/renamed") == 6; }));
}

TEST_F(ColdEncodingTest, FewChunksStayStandard) {
  StartCluster(3);
  ASSERT_OK(SetRule("/data"));
  ASSERT_TRUE(WaitForColdStripes());
  EXPECT_EQ(FetchStatus().cold().remainder_bytes(), 3 * kMiB);
  EXPECT_TRUE(WaitForParity());
}

TEST_F(ColdEncodingTest, SpaceStaysBoundedWhileEveryFileIsReplaced) {
  constexpr int kFileCount = 24;
  StartWithFiles(kFileCount);
  EXPECT_DOUBLE_EQ(MeasureSpace(), 1.5);
  for (int step = 0; step < kFileCount; ++step) {
    const std::string path = GetPath(step * 7 % kFileCount);
    ASSERT_OK(Purge(path));
    ASSERT_OK(WriteFile(path));
    if (step % 3 != 2) continue;
    GetWorld().RunFor(15s);
    ASSERT_TRUE(WaitForColdStripes());
    EXPECT_LE(MeasureSpace(), 1.65) << "step " << step;
  }
}

TEST_F(ColdEncodingTest, MassDeletionMergesTheSparseStripes) {
  constexpr int kFileCount = 18;
  StartWithFiles(kFileCount);
  for (int index = 0; index < kFileCount; index += 3) ASSERT_OK(Purge(GetPath(index)));
  ASSERT_TRUE(WaitForColdStripes());
  EXPECT_LE(MeasureSpace(), 1.65);
  for (int index = 0; index < kFileCount; ++index) {
    if (index % 3 != 0) EXPECT_EQ(ReadText(GetPath(index)), content_.GetView());
  }
}

TEST_F(ColdEncodingTest, KeepsTheLimitOfAZone) {
  options_.zone_count = 5;
  StartCluster(24);
  ASSERT_OK(SetRule("/data"));
  ASSERT_TRUE(WaitForColdStripes());
  EXPECT_EQ(FindColdStripe(ListChunkIds().front())->max_members_per_zone, 4);
  EXPECT_TRUE(WaitForLayouts());
}

TEST_F(ColdEncodingTest, IsSpreadOverLaterZonesOnlyAfterANewEncoding) {
  StartCluster(12);
  ASSERT_OK(SetRule("/data"));
  ASSERT_TRUE(WaitForColdStatus([](const auto& cold) { return cold.cold_bytes() == 12 * kMiB; }));
  const auto name_zones = [&](int zone_count) {
    CutPower(SelectNodes());
    for (ServerNode* node : SelectNodes()) {
      node->zone = absl::StrCat("zone", (node->host->GetRack().back() - '0') % zone_count);
    }
    StartNodes(SelectNodes());
    GetWorld().RunFor(5s);
  };
  const auto is_spread = [](const auto& status) { return status.is_spread_over_zones(); };
  name_zones(2);
  EXPECT_FALSE(WaitForStatus(is_spread, 1min));
  EXPECT_EQ(FetchStatus().cold().stripes_to_replace(), 1U);

  name_zones(5);
  ASSERT_TRUE(WaitForStatus(is_spread, 10min));
  CutPower(SelectNodes("chunkserver0-"));
  CutPower(SelectNodes("chunkserver5-"));
  ExpectContent();
  ASSERT_TRUE(WaitForColdStripes());
  EXPECT_EQ(FindColdStripe(ListChunkIds().front())->max_members_per_zone, 4);
}

TEST_F(ColdEncodingTest, DrainMustLeaveRoomForTheStripes) {
  StartCluster(12);
  ASSERT_OK(SetRule("/data"));
  ASSERT_TRUE(WaitForColdStripes());
  ASSERT_OK(Drain("rack0"));
  GetWorld().RunFor(5s);
  EXPECT_OK(Drain("chunkserver1-0"));
  GetWorld().RunFor(5s);
  EXPECT_TRUE(absl::IsFailedPrecondition(Drain("chunkserver1-1").status()));
  ASSERT_OK(SetRule("/data", ""));
  ASSERT_TRUE(WaitForColdStripes());
  EXPECT_OK(Drain("chunkserver1-1"));
}

TEST_F(ColdEncodingTest, StripeThatNoLongerFitsTheRacksIsEncodedAgain) {
  options_.master.control.dead_replica_retention = 10s;
  StartCluster(12);
  ASSERT_OK(SetRule("/data"));
  ASSERT_TRUE(WaitForColdStripes());
  CutPower(SelectNodes("chunkserver8-"));
  CutPower(SelectNodes("chunkserver9-"));
  GetWorld().RunFor(3min);
  ASSERT_TRUE(WaitForColdStripes());
  EXPECT_EQ(FindColdStripe(ListChunkIds().front())->max_members_per_rack, 3);
  EXPECT_TRUE(WaitForLayouts());
  ExpectContent();
}

TEST_F(ColdEncodingTest, RefusesColdIfNoCodeFits) {
  options_.rack_count = 4;
  StartCluster(1);
  EXPECT_TRUE(absl::IsFailedPrecondition(SetRule("/data")));
  EXPECT_OK(SetRule("/data", ""));
}

}  // namespace
}  // namespace rackfs
