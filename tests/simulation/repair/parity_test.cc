// Encoding, degraded reads, rebuilds and their reports.
#include <gmock/gmock.h>

#include "common/crc32c.h"
#include "simulation/repair/parity_fixture.h"

namespace rackfs {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::SizeIs;

TEST_F(ParityTest, CreatesNoStripesWhileDisabled) {
  options_.master.enable_parity = false;
  StartCluster(8);
  GetWorld().RunFor(1min);
  const proto::ClusterStatus::Parity parity = FetchStatus().parity();
  EXPECT_EQ(parity.stripes() + parity.pending_stripes(), 0);
  EXPECT_EQ(parity.bytes_without_parity(), 8 * kMiB);
  EXPECT_THAT(parity.inactive_reason(), HasSubstr("parity.enable"));
  EXPECT_EQ(CheckFile(/*verify_data=*/false).bytes_without_parity, 8 * kMiB);
}

TEST_F(ParityTest, CreatesNoStripesOnTooFewServers) {
  options_.rack_count = 4;
  options_.chunkservers_per_rack = 1;
  StartCluster(8);
  GetWorld().RunFor(1min);
  EXPECT_EQ(GetState().GetStripes().GetStripeCount(), 0);
  EXPECT_THAT(FetchStatus().parity().inactive_reason(), HasSubstr("too few"));
}

TEST_F(ParityTest, RequestStartsStripeThatIsNotFull) {
  options_.master.parity_interval = 1h;
  StartCluster(8);
  GetWorld().RunFor(10min);
  EXPECT_EQ(FetchStatus().parity().chunks_without_parity(), 8);
  proto::GetClusterStatusRequest request;
  request.set_starts_encoding(true);
  ASSERT_OK(client_.RunTask(client_.core->GetClusterStatus(request)).status());
  ASSERT_TRUE(WaitForParity());
  const proto::ClusterStatus::Parity parity = FetchStatus().parity();
  EXPECT_EQ(parity.bytes_without_parity(), 0);
  EXPECT_EQ(parity.bytes_with_parity(), 8 * kMiB);
  EXPECT_EQ(parity.overhead_bytes(), parity.stripes() * 2 * kMiB);
  EXPECT_EQ(CheckFile(/*verify_data=*/false).bytes_without_parity, 0);
}

TEST_F(ParityTest, AbortsStripeThatIsStartedAfterTheTimeoutOfItsProposal) {
  options_.master.parity_interval = 30s;
  StartCluster(8);
  ASSERT_EQ(GetState().GetStripes().GetStripeCount(), 0);
  const ServerNode* leader = cluster_->FindLeader();
  // The leader keeps its term, but the log cannot choose a command.
  for (const bool is_read_only : {true, false}) {
    for (const ServerNode* node : SelectNodes("master"))
      node->disks.front()->GetConditions().is_read_only = is_read_only && node != leader;
    GetWorld().RunFor(30s);
  }
  ASSERT_EQ(cluster_->FindLeader(), leader);
  EXPECT_TRUE(WaitForParity());
  EXPECT_TRUE(WaitForExactFiles(8));
}

TEST_F(ParityTest, EncodesAndRebuildsLostCopysetWithinCap) {
  UseSlowLinks();
  options_.master.parity_interval = 40s;
  StartCluster(70);
  ObserveLinks();
  ASSERT_TRUE(WaitForPendingStripe());
  ASSERT_TRUE(WaitForParity());
  EXPECT_TRUE(WaitForExactFiles(70));
  CutPower(ListHolders(ListChunkIds().front()));
  ASSERT_TRUE(WaitForRepair(3));
  EXPECT_LE(observer_.GetPeakUtilization(), 0.25);
  ExpectFullRedundancy();
}

TEST_F(ParityTest, ReadsLostChunkBeforeItIsRebuilt) {
  StartCluster(16);
  ASSERT_TRUE(WaitForParity());
  SetRepairRate(0);
  CutPower(ListHolders(ListChunkIds().front()));
  ExpectContent();
  GetWorld().RunFor(30s);
  const proto::ClusterStatus::Chunks chunks = FetchStatus().chunks();
  EXPECT_GT(chunks.recoverable(), 0);
  EXPECT_EQ(chunks.unavailable() + chunks.lost(), 0);
  ExpectContent();
  for (const bool verify_data : {false, true}) {
    const FileCheck check = CheckFile(verify_data);
    ASSERT_THAT(check.recoverable_ranges, SizeIs(testing::Gt(0)));
    EXPECT_EQ(check.recoverable_ranges.front().offset, 0);
    EXPECT_THAT(check.unavailable_ranges, IsEmpty());
    EXPECT_THAT(check.lost_ranges, IsEmpty());
  }
  ASSERT_OK_AND_ASSIGN(const FileChecksum checksum, client_.RunTask(client_.core->ComputeChecksum(
                                                        "/data/file", {1, kToEndOfFile})));
  EXPECT_EQ(checksum.crc32c, ComputeCrc32c(content_.GetView().substr(1)));
}

TEST_F(ParityTest, ReadsBlockWhoseDamageIsNotLogged) {
  options_.master.control.scrub_period = 24h;
  StartCluster(16);
  ASSERT_TRUE(WaitForParity());
  SetRepairRate(0);
  ASSERT_EQ(DamageAllReplicas(ListChunkIds()[0]), 3);
  ExpectContent();
  const FileCheck check = CheckFile(/*verify_data=*/true);
  ASSERT_THAT(check.recoverable_ranges, SizeIs(1));
  EXPECT_EQ(check.recoverable_ranges.front().length, kBlockBytes);
  EXPECT_THAT(check.lost_ranges, IsEmpty());
}

TEST_F(ParityTest, RebuildsBeforeTheHoldersAreDead) {
  options_.master.control.dead_timeout = 5min;
  options_.master.control.mass_silence_fraction = 0.5;
  StartCluster(16);
  ASSERT_TRUE(WaitForParity());
  CutPower(ListHolders(ListChunkIds().front()));
  ASSERT_TRUE(WaitForStatus([](const auto& status) { return status.chunks().recoverable() > 0; }));
  EXPECT_TRUE(WaitForStatus([](const auto& status) {
    return status.chunks().recoverable() + status.chunks().unavailable() == 0;
  }));
  EXPECT_EQ(FetchStatus().chunkservers().dead(), 0);
}

TEST_F(ParityTest, RebuildsBlockThatDataAndParityHaveLost) {
  StartCluster(16);
  ASSERT_TRUE(WaitForParity());
  const Stripe stripe = GetFirstStripe();
  ASSERT_GE(
      DamageAllReplicas(stripe.chunk_ids.front()) + DamageAllReplicas(stripe.chunk_ids.back()), 6);
  GetWorld().RunFor(1min);
  ASSERT_TRUE(WaitForRepair(0));
  ExpectFullRedundancy();
}

TEST_F(ParityTest, ReportsLossOfMoreMembersThanParity) {
  StartCluster(16);
  ASSERT_TRUE(WaitForParity());
  const Stripe stripe = GetFirstStripe();
  for (const ChunkId chunk_id : stripe.GetDataChunkIds().first(3)) DamageAllReplicas(chunk_id);
  GetWorld().RunFor(2min);
  EXPECT_EQ(FetchStatus().chunks().lost(), 3);
  EXPECT_EQ(FetchStatus().chunks().recoverable(), 0);
  const FileCheck check = CheckFile(/*verify_data=*/true);
  EXPECT_THAT(check.lost_ranges, SizeIs(3));
  EXPECT_THAT(check.recoverable_ranges, IsEmpty());
  EXPECT_TRUE(absl::IsDataLoss(client_.RunTask(client_.core->ReadFile("/data/file")).status()));
}

TEST_F(ParityTest, CountsTheMembersOfAnUndecodableStripeAsWithoutParity) {
  StartCluster(16);
  ASSERT_TRUE(WaitForParity());
  const Stripe stripe = GetFirstStripe();
  ASSERT_GT(stripe.GetDataChunkIds().size(), 3);
  for (const ChunkId chunk_id : stripe.GetDataChunkIds().first(3)) DamageAllReplicas(chunk_id);
  GetWorld().RunFor(2min);
  const uint64_t expected_bytes = stripe.GetDataChunkIds().size() * kMiB;
  const proto::ClusterStatus::Parity parity = FetchStatus().parity();
  EXPECT_EQ(parity.bytes_without_parity(), expected_bytes);
  EXPECT_EQ(parity.bytes_with_parity(), 16 * kMiB - expected_bytes);
  EXPECT_EQ(CheckFile(/*verify_data=*/false).bytes_without_parity, expected_bytes);
}

TEST_F(ParityTest, DoesNotCommitParityThatFinalDisksHaveDamaged) {
  UseSlowLinks();
  StartCluster(16);
  ASSERT_TRUE(WaitForPendingStripe());
  const Stripe stripe =
      *GetState().GetStripes().FindStripe(*GetState().GetStripes().GetPendingStripeIds().begin());
  const ChunkId parity_id = stripe.GetParityChunkIds().front();
  ASSERT_TRUE(WaitUntil([&] {
    return std::ranges::count_if(ListReplicas(SelectNodes()), [&](const std::string& replica) {
             return replica.find(absl::StrFormat("/%016x", parity_id)) != std::string::npos;
           }) == kReplicaCount;
  }));
  DamageAllReplicas(parity_id);
  ASSERT_TRUE(WaitUntil(
      [&] { return !GetState().GetStripes().GetPendingStripeIds().contains(stripe.stripe_id); }));
  EXPECT_EQ(GetState().GetStripes().FindStripe(stripe.stripe_id), nullptr);
  ASSERT_TRUE(WaitForParity());
  EXPECT_TRUE(WaitForExactFiles(16));
  ExpectFullRedundancy();
}

TEST_F(ParityTest, NewLeaderResumesEncodingAndRebuild) {
  UseSlowLinks();
  StartCluster(32);
  ASSERT_TRUE(WaitForPendingStripe());
  const StripeId stripe_id = *GetState().GetStripes().GetPendingStripeIds().begin();
  GetWorld().RunFor(3s);
  CutPower({cluster_->FindLeader()});
  ASSERT_TRUE(WaitForParity());
  EXPECT_NE(GetState().GetStripes().FindStripe(stripe_id), nullptr);
  EXPECT_TRUE(WaitForExactFiles(32));

  const ChunkId chunk_id = ListChunkIds().front();
  CutPower(ListHolders(chunk_id));
  ASSERT_TRUE(WaitUntil([&] {
    return std::ranges::any_of(GetState().GetRepairTasks(), [&](const auto& entry) {
      return std::ranges::count(entry.second.chunk_ids(), chunk_id) > 0;
    });
  }));
  GetWorld().RunFor(2s);
  CutPower({cluster_->FindLeader()});
  ASSERT_TRUE(WaitForRepair(3));
  ExpectFullRedundancy();
}

TEST_F(ParityTest, MergesNarrowStripesAndReleasesDeletedMembers) {
  StartCluster(8);
  ASSERT_TRUE(WaitForParity());
  ASSERT_OK(WriteFile("/data/other"));
  ASSERT_TRUE(WaitForParity("/data/other"));
  ASSERT_GT(GetFirstStripe().GetDataChunkIds().size(), 8);
  ASSERT_OK(Purge("/data/other"));
  EXPECT_TRUE(WaitForExactFiles(8));
  CutPower(ListHolders(ListChunkIds().front()));
  ASSERT_TRUE(WaitForRepair(3));
  ExpectFullRedundancy();
}

}  // namespace
}  // namespace rackfs
