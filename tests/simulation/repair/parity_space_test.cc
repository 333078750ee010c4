// The space that stripes keep, and stripes in restored masters.
#include "simulation/repair/parity_fixture.h"

namespace rackfs {
namespace {

class ParitySpaceTest : public ParityTest {
 protected:
  // Returns the chunk of a small file that shares a stripe with more than 16 others, so that its
  // deletion alone causes no replacement.
  ChunkId StartWithWideStripe() {
    options_.master.parity_interval = 1min;
    StartCluster(40);
    // The chunk is full, and so sealed at once.
    for (int index = 0; index < 4; ++index)
      EXPECT_OK(WriteText(absl::StrCat("/small", index), std::string(kMiB, 'a')));
    EXPECT_TRUE(WaitForParity());
    for (int index = 0; index < 4; ++index) {
      small_path_ = absl::StrCat("/small", index);
      EXPECT_TRUE(WaitForParity(small_path_));
      const ChunkId chunk_id = ListChunkIds(small_path_).front();
      if (GetState().GetStripes().FindCommittedStripe(chunk_id)->GetDataChunkIds().size() > 16)
        return chunk_id;
    }
    ADD_FAILURE() << "no small file is in a wide stripe";
    return 0;
  }

  size_t CountFiles(ChunkId chunk_id) {
    return std::ranges::count_if(ListReplicas(SelectNodes()), [&](const std::string& replica) {
      return replica.find(absl::StrFormat("/%016x", chunk_id)) != std::string::npos;
    });
  }

  void FillDisks() {
    // The deletion of the staging replicas of the last stripes would make room.
    GetWorld().RunFor(10s);
    for (const ServerNode* node : SelectNodes()) {
      SimulatedDisk& disk = *node->disks.front();
      disk.GetConditions().capacity_bytes = disk.GetUsedBytes() * 100 / 97;
    }
    GetWorld().RunFor(5s);
  }

  void AdvanceClocks(Duration duration) {
    for (ServerNode& node : cluster_->GetNodes()) node.host->ShiftWallClock(duration);
  }

  // Replaces the stripes of "/data/file", by deleting a file that they share.
  void ReplaceStripes() {
    ASSERT_OK(Purge("/data/other"));
    const StripeId stripe_id = GetFirstStripe().stripe_id;
    ASSERT_TRUE(WaitUntil([&] { return GetState().GetStripes().GetVacancies().empty(); }));
    ASSERT_NE(GetFirstStripe().stripe_id, stripe_id);
    GetWorld().RunFor(10s);
  }

  void StartWithSharedStripes() {
    options_.master.parity_interval = 40s;
    StartCluster(8);
    ASSERT_OK(WriteFile("/data/other"));
    ASSERT_TRUE(WaitForParity("/data/other"));
    ASSERT_TRUE(WaitForParity());
  }

  void ExpectProtectionAfterRestore() {
    ASSERT_OK(AcceptOlderRestore());
    ASSERT_OK(Purge("/data/other"));
    GetWorld().RunFor(2min);
    ASSERT_TRUE(WaitForRepair(0));
    ASSERT_TRUE(WaitForParity());
    CutPower(ListHolders(ListChunkIds().front()));
    ASSERT_TRUE(WaitForRepair(3));
    ExpectFullRedundancy();
  }

  std::string small_path_;
};

TEST_F(ParitySpaceTest, DeletedMemberIsNotChargedAndStaysAtMost90Days) {
  const ChunkId chunk_id = StartWithWideStripe();
  ASSERT_OK(Purge(small_path_));
  GetWorld().RunFor(3min);
  EXPECT_EQ(CountFiles(chunk_id), kReplicaCount);
  EXPECT_EQ(GetState().GetChunks().GetOverhead(kAdministratorTeamId).unreferenced_bytes, 0);
  // Without bandwidth for a replacement, the stripe has to be removed.
  ASSERT_OK(Administer(
      [](auto& request) { request.mutable_update_background_policy()->set_rebalance_rate(0); }));
  AdvanceClocks(89 * 24h);
  EXPECT_TRUE(WaitUntil([&] { return CountFiles(chunk_id) == 0; }));
}

TEST_F(ParitySpaceTest, OldVacancyEndsWithoutGapInProtection) {
  const ChunkId chunk_id = StartWithWideStripe();
  ASSERT_OK(Purge(small_path_));
  GetWorld().RunFor(5s);
  AdvanceClocks(81 * 24h);
  EXPECT_TRUE(WaitForStatus([&](const auto& status) {
    EXPECT_EQ(status.parity().bytes_without_parity(), 0);
    return CountFiles(chunk_id) == 0;
  }));
}

TEST_F(ParitySpaceTest, PurgeFreesNearlyFullClusterWithoutGapInProtection) {
  const ChunkId chunk_id = StartWithWideStripe();
  FillDisks();
  // These servers are too few for new stripes, but have room for one replacement.
  for (const char* name : {"chunkserver0-0", "chunkserver1-0", "chunkserver2-0", "chunkserver3-0"})
    cluster_->GetNode(name).disks.front()->GetConditions().capacity_bytes += 4 * kMiB;
  GetWorld().RunFor(5s);
  ASSERT_FALSE(FetchStatus().parity().inactive_reason().empty());
  ASSERT_OK(Purge(small_path_));
  EXPECT_TRUE(WaitForStatus([&](const auto& status) {
    EXPECT_EQ(status.parity().bytes_without_parity(), 0);
    return CountFiles(chunk_id) == 0;
  }));
}

TEST_F(ParitySpaceTest, PurgeFreesFullClusterAfterDeletionDelay) {
  const ChunkId chunk_id = StartWithWideStripe();
  FillDisks();
  ASSERT_EQ(FetchStatus().available_file_bytes(), 0U);
  ASSERT_OK(Purge(small_path_));
  GetWorld().RunFor(options_.master.control.deletion_delay + 3s);
  EXPECT_EQ(CountFiles(chunk_id), 0);
  ExpectContent();
}

TEST_F(ParitySpaceTest, FullClusterKeepsStripeThatAFileNeeds) {
  const ChunkId chunk_id = StartWithWideStripe();
  SetRepairRate(0);
  const std::vector<ChunkId> member_ids =
      GetState().GetStripes().FindCommittedStripe(chunk_id)->chunk_ids;
  const std::vector<ChunkId> file_ids = ListChunkIds();
  DamageAllReplicas(*std::ranges::find_first_of(file_ids, member_ids));
  GetWorld().RunFor(1min);
  FillDisks();
  ASSERT_OK(Purge(small_path_));
  GetWorld().RunFor(30s);
  ExpectContent();
}

TEST_F(ParitySpaceTest, BackupKeepsItsStripesAfterTheirReplacement) {
  StartWithSharedStripes();
  const Stripe stripe = GetFirstStripe();
  CreateBackup();
  ReplaceStripes();
  for (const ChunkId chunk_id : stripe.chunk_ids) EXPECT_EQ(CountFiles(chunk_id), kReplicaCount);
  CreateBackup("next");
  EXPECT_TRUE(WaitForExactFiles(8));
}

TEST_F(ParitySpaceTest, HoldsStayWithinAnEighthOfTheWritableSpace) {
  StartWithSharedStripes();
  const Stripe stripe = GetFirstStripe();
  CreateBackup();
  for (const ServerNode* node : SelectNodes()) {
    SimulatedDisk& disk = *node->disks.front();
    disk.GetConditions().capacity_bytes = disk.GetUsedBytes() + 10 * kMiB;
  }
  ReplaceStripes();
  EXPECT_EQ(CountFiles(stripe.chunk_ids.back()), 0);
}

TEST_F(ParitySpaceTest, RestoredStripeWithoutItsMembersIsReplaced) {
  StartWithSharedStripes();
  CreateBackup();
  CreateBackup("next");
  ReplaceStripes();
  CreateBackup("last");
  ASSERT_TRUE(WaitForExactFiles(8));
  RestoreBackup();
  ExpectProtectionAfterRestore();
}

TEST_F(ParitySpaceTest, RecoveredMastersKeepStripesAndAbortPendingOnes) {
  UseSlowLinks();
  StartWithSharedStripes();
  ASSERT_OK(WriteFile("/data/third"));
  ASSERT_TRUE(WaitForPendingStripe());
  GetWorld().RunFor(1s);
  RecoverFrom(*cluster_->FindLeader());
  ExpectProtectionAfterRestore();
}

}  // namespace
}  // namespace rackfs
