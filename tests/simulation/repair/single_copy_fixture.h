#pragma once

#include <set>
#include <vector>

#include "metadata/cluster/cold_spread.h"
#include "simulation/repair/cold_fixture.h"

namespace rackfs {

// Follows "/data/file" through its conversions, and after them.
class SingleCopyTest : public ColdTest {
 protected:
  static constexpr size_t kDataCount = 12;
  static constexpr size_t kMemberCount = 18;

  void StartColdCluster(size_t stripe_count = 1) {
    StartCluster(stripe_count * kDataCount);
    ASSERT_OK(SetRule("/data"));
    ASSERT_TRUE(WaitForConversion());
    ASSERT_EQ(CountSingleCopies(), stripe_count * kDataCount);
    ASSERT_TRUE(WaitUntil([&] { return CountDataFiles() == stripe_count * kDataCount; }));
  }

  // Returns once the file has its cold stripe, whose reduction only waits for the next backup.
  void StartUnreducedCluster() {
    StartCluster(kDataCount);
    CreateBackup("older");
    ASSERT_OK(SetRule("/data"));
    ASSERT_TRUE(WaitForColdStatus([](const proto::ColdStatus& cold) {
      return cold.reduction_wait_reason() == "the next `rackfs master-state backup`" &&
             cold.crowded_stripes() + cold.stripes_to_spread() == 0;
    }));
  }

  bool WaitForConversion() {
    return WaitForColdStatus([](const proto::ColdStatus& cold) {
      return cold.bytes_to_encode() + cold.bytes_to_reduce() + cold.bytes_to_restore() +
                 cold.stripes_to_replace() + cold.crowded_stripes() + cold.stripes_to_spread() ==
             0;
    });
  }

  size_t CountSingleCopies() {
    return std::ranges::count_if(ListChunkIds(), [&](ChunkId chunk_id) {
      return GetState().GetChunks().FindChunk(chunk_id)->is_single_copy;
    });
  }

  size_t CountDataFiles() {
    const std::set<std::string> replicas = ListReplicas(SelectNodes());
    size_t file_count = 0;
    for (const ChunkId chunk_id : ListChunkIds()) {
      file_count += std::ranges::count_if(replicas, [&](const std::string& replica) {
        return replica.find(absl::StrFormat("/%016x", chunk_id)) != std::string::npos;
      });
    }
    return file_count;
  }

  Stripe GetColdStripe() { return *FindColdStripe(ListChunkIds().front()); }

  // The servers of the first `member_count` members of the first stripe.
  Nodes ListMemberServers(size_t member_count) {
    const Stripe stripe = GetColdStripe();
    Nodes nodes;
    for (size_t index = 0; index < member_count; ++index) {
      nodes.push_back(ListHolders(stripe.chunk_ids[index]).front());
    }
    return nodes;
  }

  // Checks that each member has one good replica on an available disk, within the code's limits.
  absl::Status CheckSpread() {
    for (const ChunkId data_id : ListChunkIds()) {
      const Stripe& stripe = *FindColdStripe(data_id);
      std::vector<DiskIndex> disks;
      for (const ChunkId chunk_id : stripe.chunk_ids) {
        const size_t old_count = disks.size();
        for (const Replica replica : GetState().GetChunks().GetReplicas(chunk_id)) {
          if (replica.state == ReplicaState::kGood &&
              GetState().GetServers().IsDiskAvailable(replica.disk_index)) {
            disks.push_back(DiskIndex{replica.disk_index});
          }
        }
        if (disks.size() != old_count + 1) {
          return absl::InternalError(absl::StrFormat("chunk_id=%016x good_replica_count=%d",
                                                     chunk_id, disks.size() - old_count));
        }
      }
      RETURN_IF_ERROR(ValidateColdSpread(GetState().GetServers(), stripe, disks));
    }
    return absl::OkStatus();
  }

  void ExpectSpread() {
    EXPECT_TRUE(WaitUntil([&] { return CheckSpread().ok(); })) << CheckSpread();
  }

  void SetRebalanceRate(double rate) {
    ASSERT_OK(Administer([&](auto& request) {
      request.mutable_update_background_policy()->set_rebalance_rate(rate);
    }));
  }

  void RestartLeader() {
    const Nodes leader = {cluster_->FindLeader()};
    CutPower(leader);
    StartNodes(leader);
    FetchStatus();
  }

  void FillDisks(const Nodes& nodes) {
    for (const ServerNode* node : nodes) {
      SimulatedDisk& disk = *node->disks.front();
      disk.GetConditions().capacity_bytes = kFullDiskBytes;
      disk.GetConditions().foreign_bytes = kFullDiskBytes * 97 / 100 - disk.GetUsedBytes();
    }
    GetWorld().RunFor(5s);
  }

  static constexpr uint64_t kFullDiskBytes = 256 * kMiB;
};

}  // namespace rackfs
