// When the copies of a cold chunk may be dropped, and what survives each step.
#include <array>
#include <ranges>

#include "simulation/repair/single_copy_fixture.h"

namespace rackfs {
namespace {

class CopyReductionTest : public SingleCopyTest {
 protected:
  // Changes with each logged step of a conversion.
  std::array<size_t, 6> GetProgress(const std::vector<ChunkId>& chunk_ids) {
    const ClusterState& state = GetState();
    std::array<size_t, 6> counts = {state.GetStripes().GetPendingStripeIds().size(),
                                    state.GetStripes().GetCommittedColdCount()};
    for (const ChunkId chunk_id : chunk_ids) {
      counts[2] += state.GetStripes().IsCommittedMember(chunk_id) ? 1 : 0;
      counts[3] += state.GetChunks().FindChunk(chunk_id)->is_single_copy ? 1 : 0;
      counts[4] += state.GetChunks().GetReplicas(chunk_id).size();
      counts[5] += state.FindUnlistedReplicas(chunk_id).size();
    }
    return counts;
  }

  // Cuts the power of all hosts when the progress first reaches each of its values, until a minute
  // passes without a new one. Returns the number of cuts.
  int CutPowerAtEachStep() {
    const std::vector<ChunkId> chunk_ids = ListChunkIds();
    std::set<std::array<size_t, 6>> seen_steps = {GetProgress(chunk_ids)};
    const auto has_new_step = [&] {
      return cluster_->FindLeader() != nullptr && seen_steps.insert(GetProgress(chunk_ids)).second;
    };
    int cut_count = 0;
    for (; GetWorld().RunUntil(has_new_step, 1min) && !HasFailure(); ++cut_count) {
      Nodes nodes = SelectNodes();
      std::ranges::copy(SelectNodes("master"), std::back_inserter(nodes));
      CutPower(nodes);
      StartNodes(nodes);
      ExpectContent();
    }
    return cut_count;
  }
};

TEST_F(CopyReductionTest, PowerCutAtEachStepOfBothConversionsLosesNothing) {
  StartCluster(kDataCount);
  ASSERT_TRUE(WaitForParity());
  ASSERT_OK(SetRule("/data"));
  EXPECT_GE(CutPowerAtEachStep(), 5);
  EXPECT_EQ(CountDataFiles(), kDataCount);
  EXPECT_OK(CheckSpread());
  ExpectFullRedundancy();

  ASSERT_OK(SetRule("/data", ""));
  EXPECT_GE(CutPowerAtEachStep(), 5);
  EXPECT_EQ(CountDataFiles(), kDataCount * kReplicaCount);
  EXPECT_EQ(GetState().GetStripes().GetCommittedColdCount(), 0U);
  ExpectFullRedundancy();
}

TEST_F(CopyReductionTest, WaitsForEveryMaster) {
  StartCluster(kDataCount);
  Nodes followers = SelectNodes("master");
  std::erase(followers, cluster_->FindLeader());
  followers.resize(1);
  CutPower(followers);
  ASSERT_OK(SetRule("/data"));
  ASSERT_TRUE(WaitForColdStatus(
      [](const auto& cold) { return cold.reduction_wait_reason() == "a master is behind"; }));
  GetWorld().RunFor(30s);
  EXPECT_EQ(CountSingleCopies(), 0U);
  StartNodes(followers);
  ASSERT_TRUE(WaitForConversion());
  EXPECT_EQ(CountSingleCopies(), kDataCount);
}

TEST_F(CopyReductionTest, LatestBackupSurvivesTheServersOfSixKeptReplicas) {
  StartUnreducedCluster();
  GetWorld().RunFor(30s);
  EXPECT_EQ(CountSingleCopies(), 0U);
  CreateBackup();
  ASSERT_TRUE(WaitUntil([&] { return CountDataFiles() == kDataCount; }));
  const Nodes lost_nodes = ListMemberServers(6);
  CutPower(lost_nodes);
  for (ServerNode* node : lost_nodes) node->disks.front()->Wipe();
  RestoreBackup();
  StartNodes(lost_nodes);
  ASSERT_OK(AcceptRestore());
  GetWorld().RunFor(30s);
  ASSERT_TRUE(WaitForRepair(0));
  ExpectFullRedundancy();

  // Another backup may still be restored.
  GetWorld().RunFor(30s);
  EXPECT_EQ(CountSingleCopies(), 0U);
  CreateBackup("newest");
  ASSERT_TRUE(WaitForConversion());
  EXPECT_EQ(CountSingleCopies(), kDataCount);
  ExpectContent();
}

TEST_F(CopyReductionTest, OlderBackupCopiesTheOneReplicaThatItFinds) {
  StartUnreducedCluster();
  CreateBackup();
  ASSERT_TRUE(WaitUntil([&] { return CountDataFiles() == kDataCount; }));
  RestoreBackup("older");
  ASSERT_OK(AcceptOlderRestore());
  GetWorld().RunFor(30s);
  ASSERT_TRUE(WaitForRepair(0));
  ExpectFullRedundancy();
}

TEST_F(CopyReductionTest, RestoreFindsSingleCopiesThatHaveMovedSinceTheBackup) {
  StartColdCluster();
  CreateBackup();
  // More members move than the stripe has parity.
  std::set<std::string> racks;
  for (const ServerNode* node : ListMemberServers(kMemberCount)) {
    if (racks.size() == 8 || !racks.insert(node->host->GetRack()).second) continue;
    ASSERT_TRUE(WaitUntil([&] { return Drain(node->GetName())->remaining_replicas() == 0; }));
    GetWorld().RunFor(10s);
  }
  RestoreBackup();
  ASSERT_OK(AcceptRestore());
  GetWorld().RunFor(30s);
  ASSERT_TRUE(WaitForRepair(0));
  ExpectContent();
}

TEST_F(CopyReductionTest, BackupKeepsMembersThatLeaveItsStripeAndArePurged) {
  StartCluster(kDataCount / 2);
  ASSERT_OK(WriteFile("/data/other"));
  GetWorld().RunFor(15s);
  ASSERT_OK(SetRule("/data"));
  ASSERT_TRUE(WaitForConversion());
  ASSERT_EQ(GetColdStripe().chunk_ids.size(), kMemberCount);
  const ChunkId held_parity_id = GetColdStripe().chunk_ids.back();
  CreateBackup();
  ASSERT_OK(client_.RunTask(client_.core->Rename("/data/other", "/other")));
  ASSERT_TRUE(WaitUntil([&] { return GetColdStripe().chunk_ids.size() < kMemberCount; }));
  ASSERT_OK(Purge("/other"));
  GetWorld().RunFor(1min);
  // One of the servers has a parity member that only the backup needs.
  Nodes lost_nodes = ListHolders(held_parity_id);
  lost_nodes.push_back(ListMemberServers(1).front());
  CutPower(lost_nodes);
  EXPECT_TRUE(
      WaitForStatus([](const auto& status) { return status.chunks().lost_for_backup() > 0; }));
  RestoreBackup();
  ASSERT_OK(AcceptRestore());
  GetWorld().RunFor(30s);
  ExpectContent();
}

TEST_F(CopyReductionTest, BackupOlderThanTheTrashLifetimeDelaysNothing) {
  options_.master.trash_lifetime = 2min;
  StartUnreducedCluster();
  ASSERT_TRUE(WaitForConversion());
  EXPECT_EQ(CountSingleCopies(), kDataCount);
}

TEST_F(CopyReductionTest, KeepsNoReplicaThatIsSilentlyDamaged) {
  options_.master.control.scrub_period = 1000h;
  StartUnreducedCluster();
  GetWorld().RunFor(10s);
  for (size_t index = 0; index < kDataCount; ++index) {
    const auto files = FindReplicaFiles(index);
    for (const auto& [disk, path] : files | std::views::drop(1)) {
      ASSERT_OK(disk->FlipBit(path, 10'000));
    }
  }
  CreateBackup();
  ASSERT_TRUE(WaitUntil([&] { return CountDataFiles() == kDataCount; }));
  ExpectFullRedundancy();
}

TEST_F(CopyReductionTest, DeletionWaitsWhileTheStripeLacksAMember) {
  options_.master.control.deletion_delay = 20s;
  StartUnreducedCluster();
  GetWorld().RunFor(1min);
  CreateBackup();
  ASSERT_TRUE(WaitUntil([&] { return CountSingleCopies() == kDataCount; }));
  SetRepairRate(0);
  CutPower(ListHolders(GetColdStripe().chunk_ids.back()));
  GetWorld().RunFor(1min);
  EXPECT_EQ(CountDataFiles(), kDataCount * kReplicaCount);
  SetRepairRate(1);
  EXPECT_TRUE(WaitUntil([&] { return CountDataFiles() < 2 * kDataCount; }));
  ExpectFullRedundancy();
}

TEST_F(CopyReductionTest, UndeletedCopiesRescueAStripeThatLosesSevenMembers) {
  options_.master.control.deletion_delay = 1h;
  StartCluster(kDataCount);
  ASSERT_OK(SetRule("/data"));
  ASSERT_TRUE(WaitForConversion());
  const std::vector<ChunkId> chunk_ids = ListChunkIds();
  for (const ChunkId chunk_id : chunk_ids | std::views::take(7)) {
    SimulatedDisk& disk = *ListHolders(chunk_id).front()->disks.front();
    for (const std::string& path : disk.ListFiles()) {
      if (path.starts_with(absl::StrFormat("replicas/%016x", chunk_id))) {
        ASSERT_OK(disk.FlipBit(path, 10'000));
      }
    }
  }
  GetWorld().RunFor(2min);
  ASSERT_TRUE(WaitForRepair(0));
  ExpectContent();
}

}  // namespace
}  // namespace rackfs
