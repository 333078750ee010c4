#pragma once

#include <cstdint>
#include <string>

#include <absl/container/btree_map.h>

#include "common/identifiers.h"
#include "metadata/metadata_state.h"
#include "paxos/replicated_log.h"
#include "proto/administration.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "runtime/runtime.h"

namespace rackfs {

// Measures the recent load of each team. Followers answer queries too, so each one reports its
// busiest teams to the leader.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown().
class TeamLoadTracker {
 public:
  TeamLoadTracker(Runtime& runtime, RpcServer& rpc_server, RpcClient& rpc_client,
                  const ReplicatedLog& log, std::string master_name);

  void Start();

  void RecordRequests(TeamId team_id, uint64_t request_count, uint64_t committed_bytes,
                      uint64_t requested_read_bytes);

  // Adds the teams with the most bytes, and then requests, in each master's last complete window.
  void AddBusiestTeams(const MetadataState& state, proto::ClusterStatus& status) const;

 private:
  struct ReceivedReport {
    TimePoint time;
    proto::TeamLoadReport report;
  };

  Task<> PublishReports();
  Task<absl::StatusOr<Message<proto::AdministrationResponse>>> HandleReport(
      RequestContext context, Message<proto::TeamLoadReport> request);

  Runtime& runtime_;
  RpcClient& rpc_client_;
  const ReplicatedLog& log_;
  const std::string master_name_;
  absl::btree_map<TeamId, proto::TeamLoadReport::Load> current_loads_;
  // By master name, this master included.
  absl::btree_map<std::string, ReceivedReport> reports_;
};

}  // namespace rackfs
