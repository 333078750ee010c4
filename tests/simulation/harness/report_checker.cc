#include "simulation/harness/report_checker.h"

#include <algorithm>
#include <optional>
#include <set>
#include <vector>

#include <absl/strings/str_format.h>

#include "common/coverage_probe.h"
#include "master/control/cluster_controller.h"
#include "metadata/metadata_state.h"
#include "protocol/cluster_status.h"

namespace rackfs {
namespace {

// Covers the longest delay of a heartbeat, and the leader's refresh interval.
constexpr Duration kDetectionAllowance = 3s;

}  // namespace

absl::Status ReportChecker::CheckLeader() {
  for (const ServerNode& node : cluster_.GetNodes()) {
    const TimePoint now = cluster_.GetWorld().GetTime();
    const bool is_running = node.IsRunning() && !node.process->IsPaused();
    if (!is_running) stop_times_[node.GetName()] = now;
    // A server can run and send a heartbeat entirely between two samples.
    const uint64_t sent_bytes = node.host->GetInterface().egress.transferred_bytes;
    const bool has_sent = std::exchange(sent_bytes_[node.GetName()], sent_bytes) != sent_bytes;
    if (is_running || has_sent) running_times_[node.GetName()] = now;
  }
  const ServerNode* leader = cluster_.FindLeader();
  std::optional<proto::ClusterStatus> status;
  if (leader != nullptr && IsDetectable(stop_times_[leader->GetName()])) {
    status = leader->master->GetController()->PeekStatus();
  }
  if (!status) {
    // A replica can return while it is not observed.
    absence_times_.clear();
    return absl::OkStatus();
  }
  const ClusterState& state = leader->master->GetState()->GetClusterState();
  RecordAbsentReplicas(state);
  return CheckStatus(*status, state);
}

absl::Status ReportChecker::CheckStatus(const proto::ClusterStatus& status,
                                        const ClusterState& state) {
  for (const proto::ClusterStatus::Server& server : status.servers()) {
    if (server.state() == "live" && IsDetectable(running_times_[server.name()])) {
      return absl::InternalError("stopped server is reported as live: name=" + server.name());
    }
  }
  const ChunkTable& chunks = state.GetChunks();
  for (DiskIndex disk = 0; disk < state.GetServers().GetDiskCount(); ++disk) {
    for (const ChunkSlot slot : chunks.GetInventory(disk).slots) {
      const ChunkId chunk_id = chunks.GetChunkId(slot);
      if (chunks.FindChunk(chunk_id)->length == 0) continue;
      size_t rack_count = CountUsableRacks(state, chunk_id);
      if (state.GetStripes().IsCommittedMember(chunk_id, proto::STORAGE_CLASS_COLD)) {
        // It needs the replicas that it lists, which are fewer than three during a restoration.
        const size_t listed_count = std::min<size_t>(chunks.GetReplicas(chunk_id).size(),
                                                     chunks.FindChunk(chunk_id)->GetCopyCount());
        // Its stripe may still decode it, but without one of those the cluster is degraded.
        rack_count = rack_count >= listed_count ? kReplicaCount : kReplicaCount - 1;
      } else if (chunks.FindChunk(chunk_id)->is_single_copy) {
        // It is a held member of a removed stripe.
        continue;
      }
      if (rack_count < kReplicaCount) RACKFS_COVERAGE_PROBE("report.degraded_chunk");
      // No file is unreadable without a parity or vacant member, but the cluster is degraded.
      const size_t min_count = chunks.GetOwner(chunk_id) == kStripeOwner ? kReplicaCount - 1 : 0;
      if (std::max(rack_count, min_count) >= CountAssuredRacks(status.chunks())) continue;
      return absl::InternalError(absl::StrFormat(
          "status is better than the disks: chunk_id=%016x reported_racks=%d actual_racks=%d",
          chunk_id, CountAssuredRacks(status.chunks()), rack_count));
    }
  }
  return absl::OkStatus();
}

void ReportChecker::RecordAbsentReplicas(const ClusterState& state) {
  const auto previous_times = std::exchange(absence_times_, {});
  for (DiskIndex disk = 0; disk < state.GetServers().GetDiskCount(); ++disk) {
    const ServerNode& node = cluster_.GetNode(state.GetServers().GetServerOfDisk(disk).name);
    const std::vector<std::string> paths =
        node.host->FindDisk(state.GetServers().GetDisk(disk).path)->ListFiles();
    for (const ChunkSlot slot : state.GetChunks().GetInventory(disk).slots) {
      const ChunkId chunk_id = state.GetChunks().GetChunkId(slot);
      const auto previous = previous_times.find({disk, chunk_id});
      if (node.IsRunning() && previous == previous_times.end()) continue;
      const std::string prefix = absl::StrFormat("replicas/%016x", chunk_id);
      if (state.GetChunks().FindChunk(chunk_id)->length == 0 ||
          std::ranges::any_of(paths, [&](const auto& path) { return path.starts_with(prefix); })) {
        continue;
      }
      absence_times_[{disk, chunk_id}] =
          previous == previous_times.end() ? cluster_.GetWorld().GetTime() : previous->second;
    }
  }
}

bool ReportChecker::IsDetectable(TimePoint fault_time) const {
  const Duration suspect_timeout = cluster_.GetOptions().master.control.GetSuspectTimeout();
  return fault_time + suspect_timeout + kDetectionAllowance <= cluster_.GetWorld().GetTime();
}

size_t ReportChecker::CountUsableRacks(const ClusterState& state, ChunkId chunk_id) {
  std::set<std::string> racks;
  for (const Replica& replica : state.GetChunks().GetReplicas(chunk_id)) {
    const DiskIndex disk = replica.disk_index;
    const ServerNode& node = cluster_.GetNode(state.GetServers().GetServerOfDisk(disk).name);
    const auto absence = absence_times_.find({disk, chunk_id});
    if (absence != absence_times_.end() && IsDetectable(absence->second)) continue;
    if (!IsDetectable(running_times_[node.GetName()])) racks.insert(node.host->GetRack());
  }
  return racks.size();
}

}  // namespace rackfs
