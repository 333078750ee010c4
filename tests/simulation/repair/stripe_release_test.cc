// A stripe is removed only after what replaces it exists.
#include <ranges>

#include "metadata/tables.h"
#include "simulation/harness/slow_server_faults.h"
#include "simulation/repair/single_copy_fixture.h"

namespace rackfs {
namespace {

class StripeReleaseTest : public SingleCopyTest, public testing::WithParamInterface<FeatureLevel> {
 protected:
  StripeReleaseTest() {
    options_.master.control.initial_feature_level = GetParam();
    options_.master.control.scrub_period = 24h;
    options_.use_encryption = false;
  }

  static std::string GetPath(int file_index) { return absl::StrCat("/data/f", file_index); }

  // Each file has one chunk.
  void StartWithFiles(int file_count) {
    StartCluster(1);
    ASSERT_OK(Purge("/data/file"));
    for (int index = 0; index < file_count; ++index) {
      ASSERT_OK(WriteFile(GetPath(index)));
      chunk_ids_[GetPath(index)] = ListChunkIds(GetPath(index)).front();
    }
    GetWorld().RunFor(15s);
  }

  void StartWithColdFiles(int file_count) {
    StartWithFiles(file_count);
    ASSERT_OK(SetRule("/data"));
    ASSERT_TRUE(WaitForConversion());
    GetWorld().RunFor(15s);
  }

  void StartWithEncodedFiles(int file_count) {
    StartWithFiles(file_count);
    ASSERT_TRUE(WaitUntil([&] { return !LacksStripe() && !HasPendingStripe(); }));
    // Lets narrow stripes be merged.
    GetWorld().RunFor(3 * options_.master.parity_interval);
  }

  void PurgeFile(int file_index) {
    ASSERT_OK(Purge(GetPath(file_index)));
    chunk_ids_.erase(GetPath(file_index));
  }

  // Leaves a quarter of the chunk referenced, and returns its id once compaction has copied that.
  ChunkId CompactFile(int file_index) {
    const std::string path = GetPath(file_index);
    const ChunkId chunk_id = chunk_ids_.extract(path).mapped();
    EXPECT_OK(client_.RunTask(client_.core->Truncate(path, kMiB / 4)));
    EXPECT_TRUE(
        WaitForStatus([&](const auto&) { return ListChunkIds(path).front() != chunk_id; }, 5min));
    return chunk_id;
  }

  // True if the chunk of a file is in no committed stripe, or with `requires_cold` in no cold one.
  bool LacksStripe(bool requires_cold = false) {
    return std::ranges::any_of(chunk_ids_ | std::views::values, [&](ChunkId chunk_id) {
      return FindColdStripe(chunk_id) == nullptr &&
             (requires_cold || !GetState().GetStripes().IsCommittedMember(chunk_id));
    });
  }

  // Checks each state of the leader that an event leaves.
  bool KeepsStripes(Duration duration, bool requires_cold = false) {
    const ServerNode* leader = cluster_->FindLeader();
    LogIndex checked_index = 0;
    const auto has_gap = [&] {
      const LogIndex log_index = leader->master->GetLog()->GetAppliedIndex();
      return std::exchange(checked_index, log_index) != log_index && LacksStripe(requires_cold);
    };
    return !GetWorld().RunUntil(has_gap, duration);
  }

  size_t CountFiles(ChunkId chunk_id) {
    return std::ranges::count_if(ListReplicas(SelectNodes()), [&](const std::string& replica) {
      return replica.find(absl::StrFormat("/%016x", chunk_id)) != std::string::npos;
    });
  }

  void SetUsedPercent(const Nodes& nodes, uint64_t percent) {
    for (const ServerNode* node : nodes) {
      SimulatedDisk& disk = *node->disks.front();
      disk.GetConditions().capacity_bytes = kFullDiskBytes;
      disk.GetConditions().foreign_bytes = kFullDiskBytes * percent / 100 - disk.GetUsedBytes();
    }
    GetWorld().RunFor(5s);
  }

  void SetAvailableBytes(uint64_t byte_count) {
    for (const ServerNode* node : SelectNodes()) {
      SimulatedDisk& disk = *node->disks.front();
      disk.GetConditions().capacity_bytes = kFullDiskBytes;
      disk.GetConditions().foreign_bytes = kFullDiskBytes - disk.GetUsedBytes() - byte_count;
    }
    GetWorld().RunFor(5s);
  }

  void ChangeSetting(const std::string& key, const std::string& value) {
    ASSERT_OK(Administer([&](auto& request) {
      auto& entry = *request.mutable_update_settings()->add_entries();
      entry.set_key(key);
      entry.set_value(value);
    }));
  }

  // Drains each rack in turn, and requires `check_spread` after each drain.
  void DrainRacks(const std::function<absl::Status()>& check_spread) {
    for (size_t index = 0; index < options_.rack_count; ++index) {
      proto::DrainRequest request;
      request.set_target(SimulatedCluster::GetRackName(index));
      ASSERT_TRUE(WaitUntil([&] { return Drain(request.target())->remaining_replicas() == 0; }))
          << Drain(request.target())->ShortDebugString();
      ASSERT_OK(check_spread());
      request.set_is_cancellation(true);
      ASSERT_OK(client_.RunTask(client_.core->DrainTarget(request)));
    }
  }

  // Empties the disks of the chunk, and returns once the masters report a healthy cluster.
  void WipeHolders(ChunkId chunk_id) {
    const Nodes holders = ListHolders(chunk_id);
    CutPower(holders);
    for (ServerNode* node : holders) node->disks.front()->Wipe();
    StartNodes(holders);
    GetWorld().RunFor(5s);
    ASSERT_TRUE(WaitForRepair(0));
  }

  void ExpectFiles() {
    for (const std::string& path : chunk_ids_ | std::views::keys)
      EXPECT_TRUE(ReadText(path) == content_.GetView()) << path;
  }

  std::map<std::string, ChunkId> chunk_ids_;
};

INSTANTIATE_TEST_SUITE_P(FeatureLevels, StripeReleaseTest,
                         testing::Values(kFeatureLevel4, kFeatureLevel5));

TEST_P(StripeReleaseTest, LoggedTrashLifetimeDelaysTheReduction) {
  options_.master.trash_lifetime = 5s;
  StartCluster(kDataCount);
  ChangeSetting("trash.lifetime", "1h");
  CreateBackup();
  GetWorld().RunFor(10s);
  ASSERT_OK(SetRule("/data"));
  ASSERT_TRUE(WaitForColdStripes());
  GetWorld().RunFor(1min);
  EXPECT_EQ(CountSingleCopies(), 0U);
  CreateBackup("next");
  EXPECT_TRUE(WaitForConversion());
}

TEST_P(StripeReleaseTest, LastFileOfAColdStripeStaysCold) {
  StartWithColdFiles(12);
  for (int index = 1; index < 12; ++index) PurgeFile(index);
  EXPECT_TRUE(KeepsStripes(2min, /*requires_cold=*/true));
  EXPECT_EQ(FetchStatus().cold().overhead_bytes(), 6 * kMiB);
  ExpectFiles();
}

TEST_P(StripeReleaseTest, RegroupingDividesAStripeWithoutAGap) {
  StartWithColdFiles(36);
  for (int index = 0; index < 36; index += 3) PurgeFile(index);
  EXPECT_TRUE(KeepsStripes(2min, /*requires_cold=*/true));
  ASSERT_TRUE(WaitForConversion());
  // Without an atomic commit, each stripe is only narrowed.
  EXPECT_EQ(FetchStatus().cold().stripes(), GetParam() < kFeatureLevel5 ? 3U : 2U);
  ExpectFiles();
}

TEST_P(StripeReleaseTest, FailoverDuringARegroupingKeepsTheOldStripes) {
  UseSlowLinks();
  StartWithColdFiles(36);
  for (int index = 0; index < 36; index += 3) PurgeFile(index);
  ASSERT_TRUE(WaitUntil([&] { return GetState().GetStripes().GetPendingStripeIds().size() > 1; }));
  ASSERT_FALSE(LacksStripe(/*requires_cold=*/true));
  RestartLeader();
  EXPECT_TRUE(KeepsStripes(3min, /*requires_cold=*/true));
  ASSERT_TRUE(WaitForConversion());
  ExpectFiles();
}

TEST_P(StripeReleaseTest, NamingOfZonesDividesStripesWithoutAGap) {
  options_.rack_count = 9;
  StartWithColdFiles(24);
  CutPower(SelectNodes());
  for (ServerNode* node : SelectNodes())
    node->zone = absl::StrCat("zone", (node->host->GetRack().back() - '0') % 3);
  StartNodes(SelectNodes());
  ASSERT_TRUE(KeepsStripes(3min, /*requires_cold=*/true));
  ASSERT_TRUE(WaitForConversion());
  for (const ChunkId chunk_id : chunk_ids_ | std::views::values)
    EXPECT_EQ(FindColdStripe(chunk_id)->max_members_per_zone, 6);
  ExpectFiles();
}

TEST_P(StripeReleaseTest, ReturnToTheStandardClassHasNoGapAndDoesNotWaitForTheInterval) {
  options_.master.parity_interval = 1h;
  StartWithColdFiles(24);
  ASSERT_OK(SetRule("/data", ""));
  EXPECT_TRUE(KeepsStripes(2min));
  EXPECT_EQ(GetState().GetStripes().GetCommittedColdCount(), 0U);
  ExpectFiles();
}

TEST_P(StripeReleaseTest, ColdStripeStaysWhileTheCopiesOfAMemberAreSilent) {
  options_.master.enable_parity = false;
  options_.master.control.dead_timeout = 10min;
  StartWithColdFiles(12);
  const ChunkId chunk_id = chunk_ids_[GetPath(0)];
  SetRebalanceRate(0);
  ASSERT_OK(client_.RunTask(client_.core->Rename(GetPath(0), "/restored")));
  SetRebalanceRate(1);
  ASSERT_TRUE(WaitUntil([&] { return CountFiles(chunk_id) == kReplicaCount; }));
  SetRebalanceRate(0);
  GetWorld().RunFor(1s);
  ASSERT_NE(FindColdStripe(chunk_id), nullptr);
  CutPower(ListHolders(chunk_id));
  GetWorld().RunFor(10s);
  for (int index = 1; index < 12; ++index) PurgeFile(index);
  GetWorld().RunFor(1min);
  EXPECT_TRUE(ReadText("/restored") == content_.GetView());
}

TEST_P(StripeReleaseTest, ColdStripeIsSpreadAtItsCommitBesideADeadReplica) {
  StartCluster(1);
  ASSERT_OK(Purge("/data/file"));
  Nodes first_nodes;
  Nodes later_nodes;
  for (ServerNode* node : SelectNodes()) {
    const bool is_first = node->GetName() < "chunkserver4" && node->GetName().ends_with("-0");
    (is_first ? first_nodes : later_nodes).push_back(node);
  }
  CutPower(later_nodes);
  GetWorld().RunFor(1min);
  content_ = Buffer::CopyFrom(GetWorld().GetRandom().GetBytes(48 * kMiB));
  ASSERT_OK(WriteFile("/data/file"));
  CutPower({first_nodes.back()});
  first_nodes.pop_back();
  ASSERT_TRUE(WaitForRepair(later_nodes.size() + 1));
  StartNodes(later_nodes);
  ASSERT_TRUE(WaitForRepair(1));
  // Keeps the chunks on their servers until they become cold.
  SetRebalanceRate(0);
  ASSERT_OK(SetRule("/data"));
  GetWorld().RunFor(5s);
  SetRebalanceRate(1);
  const std::vector<ChunkId> chunk_ids = ListChunkIds();
  ASSERT_TRUE(WaitForColdStatus([&](const auto&) {
    return std::ranges::all_of(chunk_ids, [&](ChunkId id) { return FindColdStripe(id); });
  }));
  CutPower(first_nodes);
  ExpectContent();
}

TEST_P(StripeReleaseTest, RestartOfARackWithTheFreeSpaceRemovesNoStripe) {
  options_.rack_count = 5;
  options_.master.control.dead_timeout = 10min;
  StartWithEncodedFiles(60);
  SetUsedPercent(SelectNodes(), 10);
  SetUsedPercent(SelectNodes("chunkserver0-"), 97);
  SetUsedPercent(SelectNodes("chunkserver1-"), 97);
  PurgeFile(0);
  CutPower(SelectNodes("chunkserver4-"));
  EXPECT_TRUE(KeepsStripes(30s));
  StartNodes(SelectNodes("chunkserver4-"));
  EXPECT_TRUE(KeepsStripes(30s));
}

TEST_P(StripeReleaseTest, NearlyFullClusterReplacesAStripeWithOneVacancy) {
  StartWithEncodedFiles(60);
  SetUsedPercent(SelectNodes(), 91);
  const ChunkId purged_id = chunk_ids_[GetPath(0)];
  PurgeFile(0);
  EXPECT_TRUE(KeepsStripes(1min));
  EXPECT_EQ(CountFiles(purged_id), 0U);
}

TEST_P(StripeReleaseTest, ConversionThatLacksSpaceForAllItsParityProceedsInRounds) {
  options_.chunkserver.disk_reserve_bytes = kMiB;
  StartWithFiles(0);
  // The order of the chunks differs from that of the files, as after interleaved appends.
  SetRebalanceRate(0);
  for (int index = 0; index < 120; ++index) ASSERT_OK(WriteText(GetPath(index), ""));
  for (int index = 0; index < 120; ++index) {
    ASSERT_OK(AppendText(GetPath(index * 37 % 120), std::string(content_.GetView())));
  }
  SetRebalanceRate(1);
  GetWorld().RunFor(3 * options_.master.parity_interval);
  SetAvailableBytes(7 * kMiB);

  ASSERT_OK(SetRule("/data"));

  EXPECT_TRUE(WaitForConversion());
}

TEST_P(StripeReleaseTest, NearlyFullClusterReplacesASparseColdStripe) {
  options_.chunkserver.disk_reserve_bytes = kMiB;
  StartWithColdFiles(12);
  const ChunkId purged_id = chunk_ids_[GetPath(0)];
  SetAvailableBytes(3 * kMiB / 2);
  // Eight disks have room for the parity of a stripe, which exceeds an eighth of that space.
  for (const ServerNode* node : SelectNodes()) {
    if (node->GetName().ends_with("-0") && node->GetName() < "chunkserver8")
      node->disks.front()->GetConditions().foreign_bytes -= 11 * kMiB / 2;
  }
  GetWorld().RunFor(5s);

  for (int index = 0; index < 11; ++index) PurgeFile(index);

  EXPECT_TRUE(WaitUntil([&] { return CountFiles(purged_id) == 0; }));
}

TEST_P(StripeReleaseTest, ClusterWithoutSpaceRemovesOnlyTheStripesThatMakeRoom) {
  options_.rack_count = 3;
  StartWithEncodedFiles(240);
  SetUsedPercent(SelectNodes(), 97);
  SetRebalanceRate(0);
  const uint64_t stripe_count = GetState().GetStripes().GetStripeCount();
  for (int index = 0; index < 240; index += 2) PurgeFile(index);
  GetWorld().RunFor(1min);
  EXPECT_LT(GetState().GetStripes().GetStripeCount(), stripe_count);
  EXPECT_GT(GetState().GetStripes().GetStripeCount(), 0U);
  EXPECT_OK(WriteFile("/new"));
}

TEST_P(StripeReleaseTest, MembersOfARemovedStripeRegainParityInTheFreedSpace) {
  options_.chunkserver.disk_reserve_bytes = 4 * kMiB;
  StartWithEncodedFiles(12);
  const ChunkId purged_id = chunk_ids_[GetPath(0)];
  // A disk is full below twice its reserve.
  for (const ServerNode* node : SelectNodes()) {
    SimulatedDisk& disk = *node->disks.front();
    disk.GetConditions().capacity_bytes = kFullDiskBytes;
    disk.GetConditions().foreign_bytes = kFullDiskBytes - disk.GetUsedBytes() - 8 * kMiB + kKiB;
  }
  GetWorld().RunFor(5s);
  PurgeFile(0);
  ASSERT_TRUE(WaitUntil([&] { return CountFiles(purged_id) == 0; }));
  EXPECT_TRUE(WaitUntil([&] { return !LacksStripe(); }));
}

TEST_P(StripeReleaseTest, DiskWithOneFreedChunkCanEncodeBothParityMembers) {
  options_.chunkserver.disk_reserve_bytes = kMiB;
  StartWithFiles(0);
  SetRebalanceRate(0);
  for (int index = 0; index < 12; ++index) ASSERT_OK(WriteFile(GetPath(index)));
  GetWorld().RunFor(15s);
  for (const ServerNode* node : SelectNodes()) {
    SimulatedDisk& disk = *node->disks.front();
    disk.GetConditions().capacity_bytes = kFullDiskBytes;
    disk.GetConditions().foreign_bytes = kFullDiskBytes - disk.GetUsedBytes() - 29 * kMiB / 10;
  }
  GetWorld().RunFor(5s);

  SetRebalanceRate(1);

  EXPECT_TRUE(WaitForStatus([](const auto& status) { return status.parity().stripes() > 0; }));
}

TEST_P(StripeReleaseTest, ReplacementIsNotCommittedWhileACopyOfAMemberIsSilent) {
  UseSlowLinks();
  options_.master.control.dead_timeout = 10min;
  StartWithEncodedFiles(16);
  const ChunkId chunk_id = chunk_ids_[GetPath(15)];
  const StripeId stripe_id = GetState().GetStripes().FindCommittedStripe(chunk_id)->stripe_id;
  for (int index = 0; index < 8; ++index) PurgeFile(index);
  ASSERT_TRUE(WaitForPendingStripe());
  const Stripe replacement = *GetState().GetStripes().FindPendingStripe(chunk_id);
  std::set<ServerNode*> nodes;
  for (const ChunkId id : replacement.GetDataChunkIds())
    std::ranges::copy(ListHolders(id), std::inserter(nodes, nodes.end()));
  for (const ChunkId id : replacement.GetParityChunkIds()) {
    for (ServerNode* node : ListHolders(id)) nodes.erase(node);
  }
  ServerNode* const node = std::ranges::min(nodes, {}, &ServerNode::GetName);

  CutPower({node});
  GetWorld().RunFor(2min);

  EXPECT_NE(GetState().GetStripes().FindStripe(stripe_id), nullptr);
  StartNodes({node});
  EXPECT_TRUE(WaitUntil([&] { return GetState().GetStripes().FindStripe(stripe_id) == nullptr; }));
}

TEST_P(StripeReleaseTest, ReductionWaitsForTheCopiesOfAMemberThatIsNotReduced) {
  options_.master.control.dead_timeout = 10min;
  options_.master.enable_parity = false;
  StartWithFiles(12);
  CreateBackup();
  ASSERT_OK(SetRule("/data"));
  ASSERT_TRUE(WaitUntil([&] { return !LacksStripe(/*requires_cold=*/true); }));
  const ChunkId chunk_id = chunk_ids_[GetPath(0)];
  Nodes nodes = ListHolders(chunk_id);
  for (const ChunkId id : FindColdStripe(chunk_id)->GetParityChunkIds())
    std::erase(nodes, ListHolders(id).front());
  nodes.resize(1);
  CutPower(nodes);
  GetWorld().RunFor(10s);
  ASSERT_OK(client_.RunTask(client_.core->Rename(GetPath(0), "/standard")));
  GetWorld().RunFor(30s);
  const auto is_reduced = [&] {
    return GetState().GetChunks().FindChunk(chunk_ids_[GetPath(1)])->is_single_copy;
  };

  CreateBackup("next");
  GetWorld().RunFor(1min);

  EXPECT_FALSE(is_reduced());
  StartNodes(nodes);
  GetWorld().RunFor(1min);
  CreateBackup("last");
  EXPECT_TRUE(WaitUntil(is_reduced)) << FetchStatus().cold().ShortDebugString();
}

TEST_P(StripeReleaseTest, PurgeMakesRoomWhileOnlyOneZoneHasSpace) {
  options_.rack_count = 7;
  options_.zone_count = 3;
  StartWithEncodedFiles(120);
  Nodes full_nodes = SelectNodes();
  std::erase_if(full_nodes, [&](auto* node) { return node->zone == SelectNodes().front()->zone; });
  SetUsedPercent(SelectNodes(), 10);
  SetUsedPercent(full_nodes, 97);
  ASSERT_TRUE(FetchStatus().has_too_few_zones());
  for (int index = 0; index < 120; index += 2) PurgeFile(index);
  GetWorld().RunFor(1min);
  EXPECT_OK(WriteFile("/new"));
}

TEST_P(StripeReleaseTest, CompactedColdChunkOfTheBackupIsRebuilt) {
  options_.master.compaction_interval = 2s;
  StartWithColdFiles(12);
  CreateBackup();
  const ChunkId source_id = CompactFile(0);
  GetWorld().RunFor(1min);
  for (int index = 1; index < 12; ++index) PurgeFile(index);
  GetWorld().RunFor(1min);
  const Nodes holders = ListHolders(source_id);
  CutPower(holders);
  for (ServerNode* node : holders) node->disks.front()->Wipe();
  StartNodes(holders);
  GetWorld().RunFor(1min);
  EXPECT_EQ(FetchStatus().chunks().lost_for_backup(), 0U);
  RestoreBackup();
  ASSERT_OK(AcceptRestore());
  GetWorld().RunFor(30s);
  EXPECT_TRUE(ReadText(GetPath(0)) == content_.GetView());
}

TEST_P(StripeReleaseTest, CompactedFileStaysInAColdStripe) {
  if (GetParam() < kFeatureLevel5) GTEST_SKIP() << "the log accepts only open chunks";
  options_.master.compaction_interval = 2s;
  StartWithColdFiles(12);
  // The copy of this file must not share a chunk with that of the cold one.
  ASSERT_OK(WriteFile("/standard"));
  ASSERT_OK(client_.RunTask(client_.core->Truncate("/standard", kMiB / 4)));
  const ChunkId source_id = CompactFile(0);
  chunk_ids_[GetPath(0)] = ListChunkIds(GetPath(0)).front();
  ASSERT_FALSE(LacksStripe(/*requires_cold=*/true));
  EXPECT_TRUE(KeepsStripes(2min, /*requires_cold=*/true));
  EXPECT_TRUE(WaitForConversion());
  EXPECT_EQ(CountFiles(source_id), 0U);
  EXPECT_EQ(CountFiles(chunk_ids_[GetPath(0)]), 1U);
  EXPECT_TRUE(ReadText(GetPath(0)) == content_.GetView().substr(0, kMiB / 4));
}

TEST_P(StripeReleaseTest, ColdCompactionContinuesAfterTheAbortOfItsStagingFile) {
  if (GetParam() < kFeatureLevel5) GTEST_SKIP() << "the copies do not wait for parity";
  options_.master.compaction_interval = 2s;
  StartWithColdFiles(12);
  const auto& tables = cluster_->FindLeader()->master->GetState()->GetTables();
  const auto& staging_slots = tables.inodes.GetIndexes().session_staging;
  ASSERT_OK(client_.RunTask(client_.core->Truncate(GetPath(0), kMiB / 4)));
  ASSERT_TRUE(WaitUntil([&] { return !staging_slots.empty(); }));
  const uint64_t file_id = tables.inodes.GetFileId(*staging_slots.begin()->second.begin());
  ASSERT_OK(client_.RunTask(client_.core->DiscardStagingFiles({file_id})));
  EXPECT_TRUE(
      WaitUntil([&] { return ListChunkIds(GetPath(0)).front() != chunk_ids_[GetPath(0)]; }));
}

TEST_P(StripeReleaseTest, ColdCompactionWaitsForRoomForItsParity) {
  if (GetParam() < kFeatureLevel5) GTEST_SKIP() << "the copies do not wait for parity";
  options_.rack_count = 4;
  options_.chunkservers_per_rack = 4;
  options_.master.compaction_interval = 5s;
  StartWithColdFiles(120);
  // About 20 chunks remain writable.
  for (const ServerNode* node : SelectNodes()) {
    SimulatedDisk& disk = *node->disks.front();
    disk.GetConditions().capacity_bytes = disk.GetUsedBytes() * 104 / 100 + 4 * kMiB;
  }
  // All chunks become sparse before the next pass.
  SetRebalanceRate(0);
  for (const std::string& path : chunk_ids_ | std::views::keys)
    ASSERT_OK(client_.RunTask(client_.core->Truncate(path, kMiB / 3)));
  GetWorld().RunFor(15s);
  const uint64_t initial_bytes = FetchStatus().available_file_bytes();
  SetRebalanceRate(1);
  GetWorld().RunFor(1min);
  ASSERT_GE(FetchStatus().available_file_bytes(), initial_bytes * 9 / 10);

  // That makes about 60 chunks writable, which suffices for a few jobs at a time.
  for (const ServerNode* node : SelectNodes())
    node->disks.front()->GetConditions().capacity_bytes += 8 * kMiB;
  EXPECT_TRUE(WaitForStatus(
      [](const auto& status) { return status.available_file_bytes() > 85 * kMiB; }, 10min));
}

TEST_P(StripeReleaseTest, BackupKeepsItsStandardStripeAcrossTwoReplacements) {
  StartWithEncodedFiles(16);
  CreateBackup();
  const Stripe stripe = *GetState().GetStripes().FindCommittedStripe(chunk_ids_[GetPath(0)]);
  for (const auto& [first_index, end_index] : {std::pair(1, 5), std::pair(5, 16)}) {
    for (int index = first_index; index < end_index; ++index) PurgeFile(index);
    GetWorld().RunFor(1min);
    ASSERT_TRUE(GetState().GetStripes().GetVacancies().empty());
  }
  for (const ChunkId chunk_id : stripe.chunk_ids) EXPECT_EQ(CountFiles(chunk_id), kReplicaCount);
}

TEST_P(StripeReleaseTest, BackupKeepsItsStandardStripeWithALongTrashLifetime) {
  options_.master.trash_lifetime = 90 * 24h;
  StartWithEncodedFiles(16);
  CreateBackup();
  const Stripe stripe = *GetState().GetStripes().FindCommittedStripe(chunk_ids_[GetPath(0)]);
  for (int index = 1; index < 9; ++index) PurgeFile(index);
  GetWorld().RunFor(1min);
  ASSERT_EQ(GetState().GetStripes().FindStripe(stripe.stripe_id), nullptr);
  for (const ChunkId chunk_id : stripe.chunk_ids) EXPECT_EQ(CountFiles(chunk_id), kReplicaCount);
}

TEST_P(StripeReleaseTest, BackupKeepsItsStandardStripeAcrossAClassChangeAndAPurge) {
  if (GetParam() < kFeatureLevel5) GTEST_SKIP() << "the log holds only parity and vacant members";
  StartWithEncodedFiles(16);
  CreateBackup();
  const Stripe stripe = *GetState().GetStripes().FindCommittedStripe(chunk_ids_[GetPath(0)]);
  ASSERT_OK(client_.RunTask(client_.core->CreateDirectory("/archive")));
  ASSERT_OK(SetRule("/archive"));
  for (int index = 0; index < 12; ++index)
    ASSERT_OK(
        client_.RunTask(client_.core->Rename(GetPath(index), absl::StrCat("/archive/", index))));
  ASSERT_TRUE(
      WaitUntil([&] { return GetState().GetStripes().FindStripe(stripe.stripe_id) == nullptr; }));

  // The backup needs the members of both later stripes.
  for (int index = 0; index < 12; ++index) ASSERT_OK(Purge(absl::StrCat("/archive/", index)));
  for (int index = 12; index < 16; ++index) PurgeFile(index);
  GetWorld().RunFor(1min);
  for (const ChunkId chunk_id : stripe.chunk_ids) EXPECT_EQ(CountFiles(chunk_id), kReplicaCount);
  CreateBackup("next");
  EXPECT_TRUE(WaitUntil([&] { return ListReplicas(SelectNodes()).empty(); }));
}

TEST_P(StripeReleaseTest, DrainsKeepTheLimitsOfTheReplacedColdStripeOfTheBackup) {
  // Without one rack, the stripe of the backup needs every server.
  options_.rack_count = 7;
  StartWithColdFiles(12);
  CreateBackup();
  const Stripe stripe = *FindColdStripe(chunk_ids_[GetPath(0)]);
  for (int index = 6; index < 12; ++index) PurgeFile(index);
  ASSERT_TRUE(WaitForConversion());
  ASSERT_EQ(GetState().GetStripes().FindStripe(stripe.stripe_id), nullptr);
  RestartLeader();

  DrainRacks([&] {
    for (const Stripe* checked_stripe : {&stripe, FindColdStripe(chunk_ids_[GetPath(0)])}) {
      DiskList disks;
      for (const ChunkId chunk_id : checked_stripe->chunk_ids)
        disks.push_back(DiskIndex{GetState().GetChunks().GetReplicas(chunk_id).front().disk_index});
      RETURN_IF_ERROR(ValidateColdSpread(GetState().GetServers(), *checked_stripe, disks));
    }
    return absl::OkStatus();
  });

  CreateBackup("next");
  EXPECT_TRUE(WaitUntil([&] {
    return GetState().GetRetiredStripes().ListStripesOfChunk(chunk_ids_[GetPath(0)]).empty();
  }));
}

TEST_P(StripeReleaseTest, DrainsKeepTheSpreadOfTheReplacedStandardStripeOfTheBackup) {
  options_.rack_count = 4;
  StartWithEncodedFiles(16);
  CreateBackup();
  const Stripe stripe = *GetState().GetStripes().FindCommittedStripe(chunk_ids_[GetPath(0)]);
  for (int index = 2; index < 16; ++index) PurgeFile(index);
  ASSERT_TRUE(WaitUntil([&] { return GetState().GetStripes().GetVacancies().empty(); }));

  DrainRacks([&] {
    std::map<std::set<std::string>, size_t> member_counts;
    for (const ChunkId chunk_id : stripe.chunk_ids) {
      std::set<std::string> names;
      for (const Replica replica : GetState().GetChunks().GetReplicas(chunk_id))
        names.insert(GetState().GetServers().GetServerOfDisk(replica.disk_index).name);
      if (++member_counts[names] > stripe.parity_count)
        return absl::InternalError("the loss of three servers leaves the stripe undecodable");
    }
    return absl::OkStatus();
  });
}

TEST_P(StripeReleaseTest, ReplacedColdStripeOfTheBackupOutlastsSuccessiveDiskLosses) {
  StartWithColdFiles(12);
  CreateBackup();
  const Stripe stripe = *FindColdStripe(chunk_ids_[GetPath(0)]);
  for (int index = 6; index < 12; ++index) PurgeFile(index);
  ASSERT_TRUE(WaitForConversion());
  ASSERT_EQ(GetState().GetStripes().FindStripe(stripe.stripe_id), nullptr);
  RestartLeader();

  for (const ChunkId chunk_id : stripe.chunk_ids) {
    WipeHolders(chunk_id);
    ASSERT_EQ(CountFiles(chunk_id), 1U);
  }

  EXPECT_EQ(FetchStatus().chunks().lost_for_backup(), 0U);
  DiskList disks;
  for (const ChunkId chunk_id : stripe.chunk_ids)
    disks.push_back(DiskIndex{GetState().GetChunks().GetReplicas(chunk_id).back().disk_index});
  EXPECT_OK(ValidateColdSpread(GetState().GetServers(), stripe, disks));
  RestoreBackup();
  ASSERT_OK(AcceptRestore());
  ASSERT_TRUE(WaitForRepair(0));
  ExpectFiles();
  for (int index = 6; index < 12; ++index)
    EXPECT_TRUE(ReadText(GetPath(index)) == content_.GetView()) << index;
}

TEST_P(StripeReleaseTest, ReplacedStripeLetsAServerThatDropsLargePacketsBeDrained) {
  StartWithColdFiles(12);
  CreateBackup();
  const ChunkId parity_id = FindColdStripe(chunk_ids_[GetPath(0)])->chunk_ids.back();
  for (int index = 6; index < 12; ++index) PurgeFile(index);
  ASSERT_TRUE(WaitForConversion());
  ServerNode& node = *ListHolders(parity_id).front();

  InjectFault(node, SlowServerFault::kDroppedLargePackets);

  EXPECT_TRUE(WaitUntil([&] { return Drain(node.GetName())->remaining_replicas() == 0; }));
}

TEST_P(StripeReleaseTest, ReplacedStandardStripeOfTheBackupRebuildsItsMembers) {
  StartWithEncodedFiles(16);
  CreateBackup();
  const Stripe stripe = *GetState().GetStripes().FindCommittedStripe(chunk_ids_[GetPath(0)]);
  const ChunkId purged_id = chunk_ids_[GetPath(0)];
  for (int index = 0; index < 8; ++index) PurgeFile(index);
  ASSERT_TRUE(WaitUntil([&] { return GetState().GetStripes().GetVacancies().empty(); }));
  GetWorld().RunFor(15s);

  for (const ChunkId chunk_id : {purged_id, stripe.chunk_ids.back()}) {
    WipeHolders(chunk_id);
    EXPECT_EQ(CountFiles(chunk_id), kReplicaCount);
  }
}

TEST_P(StripeReleaseTest, ReplacedStripeWithDeletedMembersRebuildsTheOthers) {
  if (GetParam() >= kFeatureLevel5) GTEST_SKIP() << "the log holds all members";
  StartWithColdFiles(12);
  CreateBackup();
  const Stripe stripe = *FindColdStripe(chunk_ids_[GetPath(0)]);
  for (int index = 3; index < 12; ++index) PurgeFile(index);
  ASSERT_TRUE(WaitForConversion());
  for (int index = 0; index < 3; ++index) PurgeFile(index);
  ASSERT_TRUE(WaitUntil([&] { return GetState().GetStripes().GetStripeCount() == 0; }));

  WipeHolders(stripe.chunk_ids.back());

  EXPECT_EQ(CountFiles(stripe.chunk_ids.back()), 1U);
}

TEST_P(StripeReleaseTest, NamingOfTwoZonesRackByRackLeavesTheClusterHealthy) {
  StartWithColdFiles(24);
  for (size_t index = 0; index < options_.rack_count; ++index) {
    const Nodes nodes = SelectNodes(absl::StrCat("chunkserver", index, "-"));
    CutPower(nodes);
    for (ServerNode* node : nodes) node->zone = absl::StrCat("zone", index % 2);
    StartNodes(nodes);
    GetWorld().RunFor(30s);
    ASSERT_TRUE(WaitForStatus([](const auto& status) {
      return status.chunks().under_replicated() == 0 && status.cold().crowded_stripes() == 0;
    })) << index;
  }
  ExpectFiles();
}

TEST_P(StripeReleaseTest, ReplacementWaitsForTheRebuildOfAVacantMemberOfTheBackup) {
  options_.master.control.dead_timeout = 10min;
  StartWithEncodedFiles(16);
  CreateBackup();
  const ChunkId absent_id = chunk_ids_[GetPath(0)];
  const StripeId stripe_id = GetState().GetStripes().FindCommittedStripe(absent_id)->stripe_id;
  const Nodes holders = ListHolders(absent_id);
  const auto is_stopped = [](const ServerNode* node) { return !node->IsRunning(); };
  SetRepairRate(0);
  CutPower(holders);
  GetWorld().RunFor(15s);

  // The remaining members have all their copies.
  for (int index = 0; index < 16; ++index) {
    if (index < 8 || std::ranges::any_of(ListHolders(chunk_ids_[GetPath(index)]), is_stopped))
      PurgeFile(index);
  }
  ASSERT_FALSE(chunk_ids_.empty());
  ASSERT_TRUE(WaitForPendingStripe());
  GetWorld().RunFor(1min);

  EXPECT_NE(GetState().GetStripes().FindStripe(stripe_id), nullptr);
  StartNodes(holders);
  EXPECT_TRUE(WaitUntil([&] { return GetState().GetStripes().FindStripe(stripe_id) == nullptr; }));
}

TEST_P(StripeReleaseTest, HeldColdChunkKeepsItsStripeOnlyUntilTheNextBackup) {
  options_.master.compaction_interval = 2s;
  StartWithColdFiles(12);
  CreateBackup();
  const ChunkId source_id = CompactFile(0);
  ASSERT_OK(SetRule("/data", ""));
  ASSERT_TRUE(WaitForConversion());
  EXPECT_NE(FindColdStripe(source_id), nullptr);
  CreateBackup("next");
  EXPECT_TRUE(KeepsStripes(1min));
  EXPECT_EQ(GetState().GetStripes().GetCommittedColdCount(), 0U);
}

TEST_P(StripeReleaseTest, OutageKeepsTheStripeOfALostChunkOfTheBackup) {
  options_.master.compaction_interval = 2s;
  // No merge replaces the stripe.
  options_.master.parity_interval = 1h;
  StartWithFiles(8);
  proto::GetClusterStatusRequest request;
  request.set_starts_encoding(true);
  ASSERT_OK(client_.RunTask(client_.core->GetClusterStatus(request)).status());
  ASSERT_TRUE(WaitUntil([&] { return !LacksStripe(); }));
  CreateBackup();
  const Stripe stripe = *GetState().GetStripes().FindCommittedStripe(chunk_ids_[GetPath(0)]);
  for (int index = 0; index < 8; ++index) CompactFile(index);
  SetRepairRate(0);
  Nodes stopped_nodes = ListHolders(stripe.chunk_ids.front());
  for (const ChunkId chunk_id : stripe.GetParityChunkIds())
    std::ranges::copy(ListHolders(chunk_id), std::back_inserter(stopped_nodes));
  CutPower(stopped_nodes);
  GetWorld().RunFor(2min);
  EXPECT_NE(GetState().GetStripes().FindStripe(stripe.stripe_id), nullptr);
}

TEST_P(StripeReleaseTest, RestoreKeepsTheStripeOfALostChunkUntilMovedMembersAreFound) {
  options_.rack_count = 8;
  options_.master.control.dead_timeout = 10min;
  options_.master.control.mass_silence_fraction = 1;
  StartWithEncodedFiles(8);
  const Stripe stripe = *GetState().GetStripes().FindCommittedStripe(chunk_ids_[GetPath(0)]);
  SetRepairRate(0);
  // To a restored state, a member that has moved to an absent server looks like a deleted one.
  std::vector<ChunkId> missing_ids = {stripe.chunk_ids.front()};
  std::ranges::copy(stripe.GetParityChunkIds(), std::back_inserter(missing_ids));
  CutPower(SelectNodes());
  for (const ServerNode* node : SelectNodes()) {
    for (const std::string& path : node->disks.front()->ListFiles()) {
      for (const ChunkId chunk_id : missing_ids) {
        if (path.starts_with(absl::StrFormat("replicas/%016x", chunk_id)))
          ASSERT_OK(node->disks.front()->RemoveFile(path));
      }
    }
  }
  StartNodes(SelectNodes());
  ASSERT_TRUE(WaitForStatus([](const auto& status) { return status.chunks().lost() > 0; }));
  GetWorld().RunFor(30s);
  EXPECT_NE(GetState().GetStripes().FindStripe(stripe.stripe_id), nullptr);
}

TEST_P(StripeReleaseTest, NearlyFullDisksKeepTheCopiesOfANewStripeForTheDeletionDelay) {
  options_.master.control.deletion_delay = 5min;
  StartCluster(kDataCount);
  SetUsedPercent(SelectNodes(), 91);
  ASSERT_OK(SetRule("/data"));
  ASSERT_TRUE(WaitForConversion());
  GetWorld().RunFor(1min);
  EXPECT_EQ(CountDataFiles(), kDataCount * kReplicaCount);
  GetWorld().RunFor(5min);
  EXPECT_EQ(CountDataFiles(), kDataCount);
}

TEST_P(StripeReleaseTest, FullDiskKeepsATrimmedReplicaThatImprovesTheSpread) {
  options_.master.control.dead_replica_retention = 10s;
  StartColdCluster();
  // The only writable rack has two members already.
  std::vector<std::string> prefixes;
  for (size_t rack = 0; rack < options_.rack_count; ++rack) {
    const std::string prefix = absl::StrFormat("chunkserver%d-", rack);
    if (ListReplicas(SelectNodes(prefix)).size() == 2) prefixes.push_back(prefix);
  }
  Nodes nodes = SelectNodes();
  std::erase_if(nodes, [&](auto* node) { return node->GetName().starts_with(prefixes[0]); });
  FillDisks(nodes);
  nodes = {*std::ranges::find_if(nodes, [](auto* node) { return !ListReplicas({node}).empty(); })};
  CutPower(nodes);
  ASSERT_TRUE(WaitForRepair(1));
  const DiskIndex disk =
      GetState()
          .GetServers()
          .GetServer(*GetState().GetServers().FindServer(nodes.front()->GetName()))
          .disks.front();
  ASSERT_TRUE(WaitUntil([&] { return !GetState().GetPendingDeletions(disk).empty(); }));
  ASSERT_FALSE(CheckSpread().ok());
  StartNodes(nodes);
  GetWorld().RunFor(1min);
  EXPECT_EQ(ListReplicas(nodes).size(), 1U);
}

TEST_P(StripeReleaseTest, NewChunkGetsParityBeforeTheWaitingReplacements) {
  options_.rack_count = 3;
  StartWithEncodedFiles(160);
  SetRebalanceRate(0);
  for (int index = 0; index < 160; index += 5) PurgeFile(index);
  GetWorld().RunFor(2 * options_.master.parity_interval);
  ASSERT_OK(WriteFile("/new"));
  GetWorld().RunFor(2 * options_.master.parity_interval);
  SetRebalanceRate(1);
  ASSERT_TRUE(WaitForPendingStripe());
  const ChunkId chunk_id = ListChunkIds("/new").front();
  const StripeId first_id = *GetState().GetStripes().GetPendingStripeIds().begin();
  ASSERT_TRUE(
      WaitUntil([&] { return !GetState().GetStripes().ListStripesOfChunk(chunk_id).empty(); }));
  const StripeId new_id = GetState().GetStripes().ListStripesOfChunk(chunk_id).front();
  ASSERT_TRUE(WaitUntil([&] { return GetState().GetStripes().GetVacancies().empty(); }));
  // The id of a stripe is the log index of its start.
  std::set<StripeId> earlier_ids;
  for (const ChunkId member_id : chunk_ids_ | std::views::values) {
    const StripeId stripe_id = GetState().GetStripes().FindCommittedStripe(member_id)->stripe_id;
    if (stripe_id >= first_id && stripe_id < new_id) earlier_ids.insert(stripe_id);
  }
  EXPECT_LE(earlier_ids.size(), 1U);
}

Task<> ReadContinuously(ClientNode client, std::string path) {
  while (true) (co_await client.core->ReadFile(path)).IgnoreError();
}

TEST_P(StripeReleaseTest, NewChunkGetsParityBeforeTheReplacementsThatClientLoadHasPaused) {
  options_.rack_count = 3;
  options_.bandwidth.host_bandwidth = 6'000'000;
  StartWithEncodedFiles(48);
  SetRebalanceRate(0.2);
  for (int index = 0; index < 48; index += 3) PurgeFile(index);
  ASSERT_TRUE(WaitUntil([&] { return GetState().GetStripes().GetPendingStripeIds().size() >= 2; }));
  for (int index = 1; index < 48; index += 6) {
    const ClientNode reader = cluster_->StartClient(absl::StrCat("reader", index));
    reader.process->GetRuntime().Spawn(ReadContinuously(reader, GetPath(index)));
  }

  ASSERT_OK(WriteFile("/new"));

  const ChunkId chunk_id = ListChunkIds("/new").front();
  ASSERT_TRUE(WaitForStatus(
      [&](const auto&) { return GetState().GetStripes().FindCommittedStripe(chunk_id) != nullptr; },
      30min));
  EXPECT_FALSE(GetState().GetStripes().GetVacancies().empty());
}

}  // namespace
}  // namespace rackfs
