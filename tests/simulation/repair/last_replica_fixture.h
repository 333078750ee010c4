#pragma once

#include <set>
#include <tuple>

#include "simulation/harness/control_fixture.h"

namespace rackfs {

// A short repair whose concurrent copies take four copy times, and a second fault during it.
class LastReplicaTest : public ControlTest {
 protected:
  // Of one chunk at the full rate.
  static constexpr double kCopySeconds = 4;

  void StartConcurrentCopies() {
    options_.rack_count = 6;
    options_.chunkservers_per_rack = 4;
    options_.bandwidth = {.host_bandwidth = 5'000'000, .rack_bandwidth = 5'000'000};
    options_.master.chunk_bytes = 4 * kMiB;
    options_.master.control.scrub_period = 24h;
    options_.master.control.suspect_timeout = 2s;
    StartCluster(160);
    CutPower(SelectNodes("chunkserver0-"));
    ASSERT_TRUE(GetWorld().RunUntil([&] { return !GetState().GetRepairTasks().empty(); }, 1min));
    GetWorld().RunFor(100ms);
    // Each uplink carries several copies.
    ASSERT_GT(GetState().GetRepairTasks().size(), 2 * options_.rack_count);
  }

  // Kills the source of a running copy, or the other server with a replica of its chunk. Returns
  // the time until that chunk has a new replica, as a multiple of `kCopySeconds`, less one for each
  // other last replica, which may precede it.
  double MeasureLastReplicaRepair(bool kills_source) {
    const ClusterState& state = GetState();
    const ServerTable& servers = state.GetServers();
    // The last replicas that the loss of the disk causes, the disk, and the chunk.
    std::set<std::tuple<int64_t, DiskIndex, ChunkId>> choices;
    for (const auto& [task_id, task] : state.GetRepairTasks()) {
      for (const Replica& replica : state.GetChunks().GetReplicas(task.chunk_ids(0))) {
        const DiskIndex disk = replica.disk_index;
        const bool is_source = servers.FindDisk(task.source_disk_ids(0)) == disk;
        if (!servers.IsDiskAvailable(disk) || is_source != kills_source) continue;
        const auto has_replica = [&](const auto& entry) {
          return state.GetChunks().FindReplica(entry.second.chunk_ids(0), disk).has_value();
        };
        choices.emplace(std::ranges::count_if(state.GetRepairTasks(), has_replica), disk,
                        task.chunk_ids(0));
      }
    }
    const auto [last_replica_count, disk, chunk_id] = *choices.begin();
    cluster_->GetNode(servers.GetServerOfDisk(disk).name).process->Kill();
    const TimePoint start_time = GetWorld().GetTime();
    EXPECT_TRUE(GetWorld().RunUntil(
        [&] { return state.GetChunks().GetReplicas(chunk_id).size() > kReplicaCount; }, 5min));
    return ToSeconds(GetWorld().GetTime() - start_time) / kCopySeconds -
           static_cast<double>(last_replica_count - 1);
  }

  const ClusterState& GetState() {
    return cluster_->FindLeader()->master->GetState()->GetClusterState();
  }
};

}  // namespace rackfs
