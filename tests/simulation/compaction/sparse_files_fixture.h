// A cluster with many chunks that await compaction.
#pragma once

#include "simulation/harness/control_fixture.h"

namespace rackfs {

class SparseFilesTest : public ControlTest {
 protected:
  static constexpr int kFileCount = 100;
  static constexpr uint64_t kRetainedBytes = 10'000;

  // Leaves compaction paused by a rebalance rate of 0.
  void SetUp() override {
    options_ = {.rack_count = 5, .chunkservers_per_rack = 1};
    options_.master.compaction_interval = 1s;
    StartCluster(0);
    ASSERT_OK(SetRebalanceRate(0));
    content_ = Buffer::CopyFrom(GetWorld().GetRandom().GetBytes(kMiB));
    for (int index = 0; index < kFileCount; ++index) {
      const std::string path = absl::StrFormat("/sparse%d", index);
      ASSERT_OK(WriteFile(path));
      ASSERT_OK(client_.RunTask(client_.core->Truncate(path, kRetainedBytes)));
      initial_chunk_ids_.emplace_back(path, GetChunkId(path));
    }
    GetWorld().RunFor(1min);
  }

  absl::Status SetRebalanceRate(double rate) {
    return Administer([&](auto& request) {
      request.mutable_update_background_policy()->set_rebalance_rate(rate);
    });
  }

  ChunkId GetChunkId(const std::string& path) {
    return client_.RunTask(client_.core->LocateFile(path)).value().extents[0].chunk_id;
  }

  void IsolateServerFromPeers() {
    GetWorld().GetNetwork().Partition({"chunkserver0-0"}, {"chunkserver1-0", "chunkserver2-0",
                                                           "chunkserver3-0", "chunkserver4-0"});
  }

  std::vector<std::pair<std::string, ChunkId>> initial_chunk_ids_;
};

}  // namespace rackfs
