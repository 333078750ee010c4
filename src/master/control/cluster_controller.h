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
#include "master/control/master_context.h"
#include "proto/administration.pb.h"
#include "rpc/rpc_client.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace rackfs {

class HistoryConfirmer;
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
                    const ControlSettings& settings);
  ~ClusterController();

  // Starts following ReplicatedLog::GetLeadership().
  void Start();

  // Returns three writable disks in three racks, in chain order, in constant time. It uses
  // `avoided_disk_ids` only if there is no placement without them. Returns Unavailable with
  // kTooFewRacks, or ResourceExhausted with kNoSpace if full disks are the cause. `writer_rack` may
  // be empty.
  absl::StatusOr<std::array<DiskId, kReplicaCount>> ChoosePlacement(
      std::span<const DiskId> avoided_disk_ids, const std::string& writer_rack);

  // Returns the error of ChooseColdCode().
  absl::Status CheckColdCodeFits();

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

  // See HistoryConfirmer.
  Task<absl::Status> AcceptRestore(proto::AdministrationRequest::AcceptRestore request);
  Task<absl::Status> WaitForBackupStamp();
  bool IsLeaderStampPending();
  Task<absl::Status> WaitForLeaderStamp();
  Task<absl::Status> WaitForRevocationStamp();

  // Returns the current term if it is ready.
  absl::StatusOr<std::shared_ptr<LeaderTerm>> GetTerm();

  // Works on every master.
  RestoreState GetRestoreState() const { return master_.GetRestoreState(); }

 private:
  Task<> FollowLeadership();

  // Replaces `term_` if the leadership has changed.
  void UpdateTerm();

  Runtime& runtime_;
  RpcClient& rpc_client_;
  MasterContext& master_;
  LivenessMonitor& liveness_;
  const BandwidthSettings bandwidths_;
  const ControlSettings& settings_;
  // Each new drain must count the racks that remain after the earlier ones.
  Semaphore drain_mutex_{runtime_, 1};
  std::shared_ptr<LeaderTerm> term_;
  // Kept until their tasks have ended.
  std::vector<std::shared_ptr<LeaderTerm>> ended_terms_;
  const std::unique_ptr<HistoryConfirmer> history_confirmer_;
};

}  // namespace rackfs
