#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include <absl/status/statusor.h>

#include "common/constants.h"
#include "common/identifiers.h"
#include "common/settings.h"
#include "master/control/control_settings.h"
#include "master/control/inventory/deletion_delay_tracker.h"
#include "master/control/master_context.h"
#include "proto/administration.pb.h"
#include "proto/heartbeat.pb.h"
#include "rpc/rpc_client.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace rackfs {

class LeaderTerm;
class LivenessMonitor;

// Manages the chunkservers while this master leads: membership, inventory, placement, repair,
// deletion and scrubbing. At other times every method returns Unavailable with kNotLeader, and
// during the first milliseconds of a term Unavailable with a retry delay.
//
// Thread ownership: belongs to `runtime`. Lifetime: it and the arguments of its constructor must
// outlive Runtime::Shutdown().
class ClusterController {
 public:
  ClusterController(Runtime& runtime, RpcClient& rpc_client, MasterContext& master,
                    LivenessMonitor& liveness, BandwidthSettings bandwidths,
                    ControlSettings settings);
  ~ClusterController();

  // Starts following ReplicatedLog::GetLeadership().
  void Start();

  // Returns three writable disks in three racks, in chain order, in constant time. It uses
  // `avoided_disk_ids` only if there is no placement without them. Returns Unavailable with
  // kTooFewRacks, or ResourceExhausted with kNoSpace if full disks are the cause. `writer_rack` may
  // be empty.
  absl::StatusOr<std::array<DiskId, kReplicaCount>> ChoosePlacement(
      std::span<const DiskId> avoided_disk_ids, const std::string& writer_rack);

  // Sets every field except `leader`, `masters` and `busiest_teams`.
  absl::Status FillStatus(const proto::GetClusterStatusRequest& request,
                          proto::ClusterStatus& status);

  // Like FillStatus() with all servers, for tests that observe a master from outside its runtime.
  std::optional<proto::ClusterStatus> PeekStatus() const;

  // Starts or cancels a drain, or reports its progress. Returns NotFound for an unknown target, and
  // FailedPrecondition if fewer than three racks would remain.
  Task<absl::StatusOr<proto::DrainResponse>> Drain(proto::DrainRequest request);

  // Returns FailedPrecondition while the server may hold a replica that is needed.
  Task<absl::Status> RemoveServer(proto::RemoveServer request);

  // Postpones the death of the target's servers. Returns NotFound for an unknown target.
  Task<absl::Status> SetMaintenance(proto::AdministrationRequest::Maintenance request);

  // Ends a freeze by starting an epoch above every one that a chunkserver has seen. Also confirms
  // the history of a leader that hears only new chunkservers.
  Task<absl::Status> AcceptRestore();

  // Returns the current term if it is ready.
  absl::StatusOr<std::shared_ptr<LeaderTerm>> GetTerm();

  // Works on every master. A restore may have superseded these masters while they were stopped,
  // which only a chunkserver can show. Returns Unavailable with kNotLeader until one has been heard
  // since the start, and on the first leader until its stamp has been checked. Passes if the
  // cluster is being restored or has no chunkservers, unless one has obeyed a later restore.
  absl::Status CheckHistoryIsConfirmed() const;

 private:
  Task<> FollowLeadership();
  // Returns the latest heartbeat of each server in the table, also under a new name.
  std::vector<std::shared_ptr<const proto::Heartbeat>> ListServerHeartbeats() const;
  std::optional<ServerIndex> FindConfirmingServer() const;
  void UpdateHistoryConfirmation();
  // Returns the heartbeat with the greatest restore epoch among those of the chunkservers that have
  // obeyed a later restore, or another one with the epoch of the pending restore. Null if none has.
  std::shared_ptr<const proto::Heartbeat> FindServerOfNewerGroup() const;
  absl::Status CheckNotSuperseded() const;
  // A starting master can hear a server before it has applied the removal of that server, or the
  // feature level from which an empty stamp confirms nothing.
  bool IsConfirmationOutdated() const;
  bool IsRestorePending() const;

  // Replaces `term_` if the leadership has changed. A new term inherits no outdated confirmation.
  void UpdateTerm();

  Runtime& runtime_;
  RpcClient& rpc_client_;
  MasterContext& master_;
  LivenessMonitor& liveness_;
  const BandwidthSettings bandwidths_;
  const ControlSettings settings_;
  DeletionDelayTracker deletion_delay_tracker_{settings_.deletion_delay};
  // Each new drain must count the racks that remain after the earlier ones.
  Semaphore drain_mutex_{runtime_, 1};
  std::shared_ptr<LeaderTerm> term_;
  // Kept until their tasks have ended.
  std::vector<std::shared_ptr<LeaderTerm>> ended_terms_;
  // A registered server from which this master has received a heartbeat; see CanConfirmHistory().
  std::optional<ServerIndex> heard_server_index_;
  // The feature level of the state in which `heard_server_index_` was chosen.
  FeatureLevel heard_feature_level_ = kFeatureLevel1;
  bool is_history_confirmed_ = false;
  std::string superseding_server_name_;
};

}  // namespace rackfs
