#include <gmock/gmock.h>

#include "metadata/metadata_state.h"
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

class ParityTest : public ControlTest {
 protected:
  ParityTest() {
    options_.rack_count = 6;
    options_.master.parity_interval = 20s;
  }

  const ClusterState& GetState() {
    return cluster_->FindLeader()->master->GetState()->GetClusterState();
  }

  bool WaitUntil(const std::function<bool()>& predicate) {
    return WaitForStatus([&](const auto& /*status*/) { return predicate(); });
  }

  std::vector<ChunkId> ListChunkIds(const std::string& path = "/data/file") {
    const FileLayout layout = client_.RunTask(client_.core->LocateFile(path)).value();
    std::vector<ChunkId> chunk_ids;
    chunk_ids.reserve(layout.extents.size());
    for (const auto& extent : layout.extents) chunk_ids.push_back(extent.chunk_id);
    return chunk_ids;
  }

  bool HasPendingStripe() { return !GetState().GetStripes().GetPendingStripeIds().empty(); }

  bool WaitForPendingStripe() {
    return WaitUntil([&] { return HasPendingStripe(); });
  }

  bool WaitForParity(const std::string& path = "/data/file") {
    const std::vector<ChunkId> chunk_ids = ListChunkIds(path);
    return WaitUntil([&] {
      return !HasPendingStripe() && std::ranges::all_of(chunk_ids, [&](ChunkId chunk_id) {
        return GetState().GetStripes().FindCommittedStripe(chunk_id) != nullptr;
      });
    });
  }

  // Waits until the disks hold three files of each of `data_count` chunks and of the parity.
  bool WaitForExactFiles(size_t data_count) {
    return WaitUntil([&] {
      size_t file_count = 0;
      for (const ServerNode* node : SelectNodes()) {
        file_count += std::ranges::count_if(node->disks.front()->ListFiles(), [](const auto& path) {
          return path.starts_with("replicas/");
        });
      }
      return !HasPendingStripe() &&
             file_count ==
                 kReplicaCount * (data_count + 2 * GetState().GetStripes().GetStripeCount());
    });
  }

  Nodes ListHolders(ChunkId chunk_id) {
    Nodes nodes;
    for (const Replica replica : GetState().GetChunks().GetReplicas(chunk_id)) {
      nodes.push_back(
          &cluster_->GetNode(GetState().GetServers().GetServerOfDisk(replica.disk_index).name));
    }
    return nodes;
  }

  // Flips a bit of the same block in every file of the chunk, and returns the number of files.
  int DamageAllReplicas(ChunkId chunk_id) {
    int file_count = 0;
    for (const ServerNode* node : SelectNodes()) {
      for (const std::string& path : node->disks.front()->ListFiles()) {
        if (!path.starts_with(absl::StrFormat("replicas/%016x", chunk_id))) continue;
        EXPECT_OK(node->disks.front()->FlipBit(path, 10'000));
        ++file_count;
      }
    }
    return file_count;
  }

  Stripe GetFirstStripe() {
    const ChunkId chunk_id = ListChunkIds().front();
    return *GetState().GetStripes().FindCommittedStripe(chunk_id);
  }

  void SetRepairRate(double rate) {
    ASSERT_OK(Administer(
        [&](auto& request) { request.mutable_update_background_policy()->set_repair_rate(rate); }));
  }

  void ExpectContent() {
    ASSERT_OK_AND_ASSIGN(const Buffer bytes, client_.RunTask(client_.core->ReadFile("/data/file")));
    EXPECT_TRUE(bytes.GetView() == content_.GetView());
  }

  void UseSlowLinks() {
    options_.bandwidth.host_bandwidth = 12'500'000;
    options_.bandwidth.rack_bandwidth = 12'500'000;
  }
};

TEST_F(ParityTest, CreatesNoStripesByDefault) {
  options_.master.parity_interval = MasterSettings().parity_interval;
  StartCluster(8);
  GetWorld().RunFor(1min);
  EXPECT_EQ(GetState().GetStripes().GetStripeCount(), 0);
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
  ASSERT_GT(FetchStatus().chunks().unavailable(), 0);
  ExpectContent();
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
  EXPECT_TRUE(absl::IsDataLoss(client_.RunTask(client_.core->ReadFile("/data/file")).status()));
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

TEST_F(ParityTest, NewLeaderAbortsEncodingAndResumesRebuild) {
  UseSlowLinks();
  StartCluster(32);
  ASSERT_TRUE(WaitForPendingStripe());
  const StripeId stripe_id = *GetState().GetStripes().GetPendingStripeIds().begin();
  GetWorld().RunFor(3s);
  CutPower({cluster_->FindLeader()});
  ASSERT_TRUE(WaitForParity());
  EXPECT_EQ(GetState().GetStripes().FindStripe(stripe_id), nullptr);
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
  ASSERT_OK(client_.RunTask(client_.core->Remove("/data/other", {.purge = true})));
  EXPECT_TRUE(WaitForExactFiles(8));
  CutPower(ListHolders(ListChunkIds().front()));
  ASSERT_TRUE(WaitForRepair(3));
  ExpectFullRedundancy();
}

}  // namespace
}  // namespace rackfs
