// Encoding beside failovers and repairs.
#include "simulation/repair/parity_fixture.h"

namespace rackfs {
namespace {

class EncodingProgressTest : public ParityTest {
 protected:
  EncodingProgressTest() { options_.use_encryption = false; }

  // Starts a cluster whose file of `chunk_count` chunks is not encoded before StartEncoding().
  void StartWithoutEncoding(uint64_t chunk_count) {
    options_.master.parity_interval = 10min;
    StartCluster(chunk_count);
  }

  void StartEncoding() {
    proto::GetClusterStatusRequest request;
    request.set_starts_encoding(true);
    ASSERT_OK(client_.RunTask(client_.core->GetClusterStatus(request)).status());
    ASSERT_TRUE(WaitForPendingStripe());
  }

  Stripe GetPendingStripe() {
    return *GetState().GetStripes().FindStripe(
        *GetState().GetStripes().GetPendingStripeIds().begin());
  }

  bool IsCommitted(StripeId stripe_id) {
    const Stripe* stripe = GetState().GetStripes().FindStripe(stripe_id);
    return stripe != nullptr && !stripe->IsPending();
  }

  size_t CountSealedFiles(ChunkId chunk_id) {
    return std::ranges::count_if(ListReplicas(SelectNodes()), [&](const std::string& replica) {
      return replica.find(absl::StrFormat("/%016x", chunk_id)) != std::string::npos;
    });
  }

  void RestartLeader() {
    ServerNode* leader = cluster_->FindLeader();
    CutPower({leader});
    ASSERT_TRUE(WaitUntil([&] { return cluster_->FindLeader() != nullptr; }));
    StartNodes({leader});
  }

  // Each phase of the only stripe then takes about 18 s.
  void StartSlowEncoding() {
    options_.bandwidth.host_bandwidth = 2'000'000;
    StartCluster(1);
    ASSERT_TRUE(WaitForParity());
    content_ = Buffer::CopyFrom(GetWorld().GetRandom().GetBytes(8 * kMiB));
    ASSERT_OK(WriteFile("/data/new"));
    ASSERT_TRUE(WaitUntil(
        [&] { return HasPendingStripe() && GetPendingStripe().GetDataChunkIds().size() >= 4; }));
  }
};

TEST_F(EncodingProgressTest, StripeIsCommittedAfterAFailoverInEachPhase) {
  StartSlowEncoding();
  const Stripe stripe = GetPendingStripe();
  GetWorld().RunFor(3s);
  RestartLeader();
  for (const ChunkId chunk_id : stripe.GetParityChunkIds()) {
    ASSERT_TRUE(WaitUntil([&] { return CountSealedFiles(chunk_id) >= kReplicaCount; }));
    RestartLeader();
  }
  EXPECT_TRUE(WaitUntil([&] { return IsCommitted(stripe.stripe_id); }));
  ASSERT_TRUE(WaitForParity("/data/new"));
  EXPECT_TRUE(WaitForExactFiles(9));
  CutPower(ListHolders(ListChunkIds("/data/new").front()));
  ASSERT_TRUE(WaitForRepair(3));
  ASSERT_OK_AND_ASSIGN(const Buffer bytes, client_.RunTask(client_.core->ReadFile("/data/new")));
  EXPECT_TRUE(bytes.GetView() == content_.GetView());
}

TEST_F(EncodingProgressTest, NewLeaderDoesNotCommitDamagedParityOfItsPredecessor) {
  StartSlowEncoding();
  const Stripe stripe = GetPendingStripe();
  GetWorld().RunFor(3s);
  ASSERT_EQ(DamageAllReplicas(stripe.GetParityChunkIds().front()), 1);
  RestartLeader();
  ASSERT_TRUE(WaitUntil(
      [&] { return !GetState().GetStripes().GetPendingStripeIds().contains(stripe.stripe_id); }));
  EXPECT_FALSE(IsCommitted(stripe.stripe_id));
  ASSERT_TRUE(WaitForParity("/data/new"));
  EXPECT_TRUE(WaitForExactFiles(9));
}

TEST_F(EncodingProgressTest, EncodingAdvancesWhileRepairsWaitForOtherServers) {
  options_.rack_count = 12;
  options_.chunkservers_per_rack = 1;
  options_.master.control.scatter_width = 2;
  StartWithoutEncoding(24);
  SetRepairRate(0.001);
  const auto count_replicas = [](ServerNode* node) { return ListReplicas({node}).size(); };
  CutPower({std::ranges::max(SelectNodes(), {}, count_replicas)});
  ASSERT_TRUE(
      WaitForStatus([](const auto& status) { return status.repair().running_tasks() > 0; }));
  GetWorld().RunFor(3s);
  StartEncoding();
  const ChunkId parity_id = GetPendingStripe().GetParityChunkIds().front();
  ASSERT_TRUE(WaitUntil([&] { return CountSealedFiles(parity_id) > 0; }));
  const proto::ClusterStatus status = FetchStatus();
  EXPECT_GT(status.chunks().under_replicated(), status.repair().running_tasks());
}

TEST_F(EncodingProgressTest, EncodingLeavesTheSourcesOfWaitingRepairsAlone) {
  UseSlowLinks();
  StartWithoutEncoding(64);
  SetRepairRate(0.001);
  CutPower(SelectNodes("chunkserver0-"));
  ASSERT_TRUE(
      WaitForStatus([](const auto& status) { return status.repair().running_tasks() > 0; }));
  GetWorld().RunFor(3s);
  StartEncoding();
  GetWorld().RunFor(20s);
  EXPECT_EQ(FetchStatus().parity().bytes_with_parity(), 0);
  SetRepairRate(1);
  ASSERT_TRUE(WaitForRepair(2));
  EXPECT_TRUE(WaitForStatus([](const auto& status) { return status.parity().stripes() > 0; }));
}

TEST_F(EncodingProgressTest, IdleServersShareTheVerification) {
  constexpr uint64_t kFileMebibytes = 5 * 16 + 5;
  options_.master.chunk_bytes = 16 * kMiB;
  options_.bandwidth.host_bandwidth = 12'500'000;
  StartWithoutEncoding(kFileMebibytes);
  StartEncoding();
  const Stripe stripe = GetPendingStripe();
  const ChunkId parity_id = stripe.GetParityChunkIds().back();
  ASSERT_TRUE(WaitUntil([&] { return CountSealedFiles(parity_id) >= kReplicaCount; }));
  std::vector<uint64_t> received_bytes;
  for (const ServerNode* node : SelectNodes())
    received_bytes.push_back(node->host->GetInterface().ingress.transferred_bytes);
  ASSERT_TRUE(WaitUntil([&] { return IsCommitted(stripe.stripe_id); }));
  size_t verifier_count = 0;
  for (size_t index = 0; const ServerNode* node : SelectNodes()) {
    const uint64_t byte_count = node->host->GetInterface().ingress.transferred_bytes;
    if (byte_count - received_bytes[index++] > 17 * kMiB) ++verifier_count;
  }
  EXPECT_EQ(verifier_count, 2);
}

}  // namespace
}  // namespace rackfs
