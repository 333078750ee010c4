#pragma once

#include <string>
#include <vector>

#include "metadata/metadata_state.h"
#include "simulation/restore/restore_fixture.h"

namespace rackfs {

// A cluster of twelve chunkservers that encodes its chunks within 20 s.
class ParityTest : public RestoreTest {
 protected:
  ParityTest() {
    options_.rack_count = 6;
    options_.master.enable_parity = true;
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

  absl::Status Purge(const std::string& path) const {
    return client_.RunTask(client_.core->Remove(path, {.purge = true}));
  }

  FileCheck CheckFile(bool verify_data) const {
    return client_.RunTask(client_.core->CheckFile("/data/file", {.verify_data = verify_data}))
        .value();
  }

  void UseSlowLinks() {
    options_.bandwidth.host_bandwidth = 12'500'000;
    options_.bandwidth.rack_bandwidth = 12'500'000;
  }
};

}  // namespace rackfs
