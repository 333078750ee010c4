#include "cli/local_cluster/cluster_readiness.h"

#include <algorithm>
#include <set>
#include <thread>

#include <absl/strings/str_cat.h>

#include "cli/output.h"
#include "client/administration.h"
#include "common/status.h"
#include "metadata/cluster/redundancy_policy.h"

namespace rackfs {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kStatusTimeout = 2s;
constexpr Duration kJoinTimeout = 5s;

bool HasJoined(const NodeConfig& node, const proto::ClusterStatus& status) {
  const auto is_online = [](const auto& disk) { return disk.state() == "online"; };
  const auto is_joined_master = [&](const auto& master) {
    return master.name() == node.name && master.is_reachable() && master.is_recovered();
  };
  const auto is_joined_chunkserver = [&](const auto& server) {
    return server.name() == node.name && server.state() == "live" &&
           std::ranges::any_of(server.disks(), is_online);
  };
  return std::ranges::any_of(status.masters(), is_joined_master) ||
         std::ranges::any_of(status.servers(), is_joined_chunkserver);
}

// Returns an error that names the log of the first node that has not joined.
absl::Status CheckNodesJoined(const std::vector<LocalNode>& nodes,
                              const proto::ClusterStatus& status) {
  for (const LocalNode& node : nodes) {
    if (HasJoined(node.config, status)) continue;
    return absl::FailedPreconditionError(
        absl::StrCat(node.config.name, " has not joined the cluster; see ", node.log_path));
  }
  return absl::OkStatus();
}

bool IsWritable(const proto::ClusterStatus& status) {
  return !status.is_awaiting_server_quorum() &&
         kStandardRedundancy.HasEnoughRacks(status.writable_racks());
}

absl::Status MakeTimeoutError(const std::vector<LocalNode>& nodes,
                              const absl::StatusOr<proto::ClusterStatus>& status) {
  std::string cause = "fewer than 3 racks are writable; see `rackfs status --servers`";
  if (status.ok() && status->is_awaiting_server_quorum()) {
    cause = "too few chunkservers have confirmed the masters; see `rackfs accept-restore`";
  }
  const absl::Status join_status = CheckNodesJoined(nodes, status.value_or(proto::ClusterStatus()));
  if (!join_status.ok()) cause = std::string(join_status.message());
  if (!status.ok()) absl::StrAppend(&cause, " (", status.status().message(), ")");
  return absl::FailedPreconditionError("the cluster is not ready after --timeout: " + cause);
}

}  // namespace

bool CanAcceptWrites(const std::vector<LocalNode>& nodes) {
  std::set<std::string> racks;
  size_t master_count = 0;
  for (const LocalNode& node : nodes) {
    if (node.config.role == NodeRole::kMaster) {
      ++master_count;
    } else {
      racks.insert(node.config.rack);
    }
  }
  return kStandardRedundancy.HasEnoughRacks(racks.size()) &&
         2 * master_count > nodes.front().config.masters.size();
}

absl::Status WaitForCluster(const ClusterDirectory& directory, const std::vector<LocalNode>& nodes,
                            TimePoint deadline) {
  ASSIGN_OR_RETURN(ClientConfig config, LoadClientConfig(directory.GetClientConfigPath()));
  config.timeout = kStatusTimeout;
  ASSIGN_OR_RETURN(const std::unique_ptr<Client> client, Client::Create(config));
  proto::GetClusterStatusRequest request;
  request.set_include_servers(true);
  const bool expects_writes = CanAcceptWrites(nodes);

  TimePoint join_deadline = deadline;
  while (true) {
    const absl::StatusOr<proto::ClusterStatus> status = GetClusterStatus(*client, request).Get();
    if (!status.ok() && !IsRetryable(status.status())) return status.status();
    if (status.ok() && !status->freeze_reason().empty()) {
      return absl::FailedPreconditionError(absl::StrCat(
          "the cluster is frozen: ", status->freeze_reason(), "; see `rackfs accept-restore`"));
    }
    const TimePoint now = std::chrono::steady_clock::now();
    if (status.ok() && (!expects_writes || IsWritable(*status))) {
      join_deadline = std::min(join_deadline, now + kJoinTimeout);
      const absl::Status join_status = CheckNodesJoined(nodes, *status);
      if (join_status.ok()) return absl::OkStatus();
      if (now >= join_deadline) {
        PrintError(absl::StrCat("warning: ", join_status.message()));
        return absl::OkStatus();
      }
    }
    if (now >= deadline) return MakeTimeoutError(nodes, status);
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace rackfs
