#include "master/control/cluster_controller.h"

#include "master/control/leader_term.h"
#include "master/control/server_administration.h"
#include "paxos/protocol.h"

namespace rackfs {
namespace {

constexpr Duration kLeadershipPollInterval = 50ms;

}  // namespace

ClusterController::ClusterController(Runtime& runtime, RpcClient& rpc_client, MasterContext& master,
                                     LivenessMonitor& liveness, BandwidthSettings bandwidths,
                                     ControlSettings settings)
    : runtime_(runtime),
      rpc_client_(rpc_client),
      master_(master),
      liveness_(liveness),
      bandwidths_(bandwidths),
      settings_(settings) {}

ClusterController::~ClusterController() = default;

void ClusterController::Start() { runtime_.Spawn(FollowLeadership()); }

absl::StatusOr<std::array<DiskId, kReplicaCount>> ClusterController::ChoosePlacement(
    std::span<const DiskId> avoided_disk_ids, const std::string& writer_rack) {
  ASSIGN_OR_RETURN(const std::shared_ptr<LeaderTerm> term, GetTerm());
  return term->ChoosePlacement(avoided_disk_ids, writer_rack);
}

absl::Status ClusterController::FillStatus(const proto::GetClusterStatusRequest& request,
                                           proto::ClusterStatus& status) {
  ASSIGN_OR_RETURN(const std::shared_ptr<LeaderTerm> term, GetTerm());
  term->FillStatus(request, status);
  return absl::OkStatus();
}

std::optional<proto::ClusterStatus> ClusterController::PeekStatus() const {
  if (term_ == nullptr || !term_->GetContext().IsActive() || !term_->CheckReady().ok()) {
    return std::nullopt;
  }
  proto::GetClusterStatusRequest request;
  request.set_include_servers(true);
  proto::ClusterStatus status;
  term_->FillStatus(request, status);
  return status;
}

Task<absl::StatusOr<proto::DrainResponse>> ClusterController::Drain(proto::DrainRequest request) {
  Semaphore::Permit lock;
  if (!request.is_poll()) lock = co_await drain_mutex_.Acquire();
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<LeaderTerm> term, GetTerm());
  co_return co_await DrainTarget(term->GetContext(), term->GetMonitor(), term->GetTracker(),
                                 term->GetReleaseChecker(), std::move(request));
}

Task<absl::Status> ClusterController::RemoveServer(proto::RemoveServer request) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<LeaderTerm> term, GetTerm());
  co_return co_await RemoveDrainedServer(term->GetContext(), term->GetTracker(),
                                         term->GetReleaseChecker(), std::move(request));
}

Task<absl::Status> ClusterController::SetMaintenance(
    proto::AdministrationRequest::Maintenance request) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<LeaderTerm> term, GetTerm());
  co_return co_await SetTargetMaintenance(term->GetContext(), std::move(request));
}

Task<absl::Status> ClusterController::AcceptRestore(bool overrides_later_restore) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<LeaderTerm> term, GetTerm());
  co_return co_await term->GetRollbackDetector().AcceptRestore(
      std::bind_front(&ClusterController::CheckNotSuperseded, this, overrides_later_restore));
}

absl::Status ClusterController::CheckNotSuperseded(bool overrides_later_restore) const {
  const std::string name = FindServerOfNewerGroup();
  if (name.empty()) return absl::OkStatus();
  if (!IsRestorePending()) {
    return absl::FailedPreconditionError(
        "these masters were superseded by a restore; stop them, or, if the newer group is lost, "
        "run `master-state recover` on one of them: chunkserver=" +
        name);
  }
  // The order of two restores depends on the clocks of their hosts.
  if (overrides_later_restore) return absl::OkStatus();
  return absl::FailedPreconditionError(
      "a restore with a later time has been accepted; stop these masters, or, if the masters of "
      "that restore are given up, pass --override-later-restore: chunkserver=" +
      name);
}

absl::Status ClusterController::CheckHistoryIsConfirmed() const {
  if (!superseding_server_name_.empty()) {
    return WithReason(
        absl::UnavailableError("these masters were superseded by a restore: chunkserver=" +
                               superseding_server_name_),
        ErrorReason::kNotLeader);
  }
  const ClusterState& state = master_.GetClusterState();
  const bool is_frozen = !state.GetFreezeReason().empty();
  if (is_history_confirmed_ || (is_frozen && IsRestorePending()) ||
      state.GetServers().GetServerCount() == 0 ||
      (has_heard_server_ && (is_frozen || !master_.GetLog().GetLeadership()))) {
    return absl::OkStatus();
  }
  return WithReason(absl::UnavailableError("no chunkserver has confirmed the state of this master "
                                           "since its start; start the chunkservers"),
                    ErrorReason::kNotLeader);
}

bool ClusterController::IsRestorePending() const {
  return master_.GetClusterState().GetRestoreEpoch() != master_.GetLog().GetRestoreEpoch();
}

std::string ClusterController::FindServerOfNewerGroup() const {
  const ClusterState& state = master_.GetClusterState();
  for (ServerIndex index = 0; index < state.GetServers().GetServerCount(); ++index) {
    const std::shared_ptr<const proto::Heartbeat> heartbeat = liveness_.GetHeartbeat(index);
    if (heartbeat == nullptr) continue;
    const proto::LeaderStamp& stamp = heartbeat->highest_stamp();
    if (stamp.history_id() == state.GetHistoryId() && stamp.epoch() > state.GetEpoch() &&
        paxos::GetRestoreEpoch({.round = stamp.ballot_round()}) >
            master_.GetLog().GetRestoreEpoch()) {
      return heartbeat->name();
    }
  }
  return "";
}

void ClusterController::UpdateHistoryConfirmation() {
  const size_t server_count = master_.GetClusterState().GetServers().GetServerCount();
  for (ServerIndex index = 0; index < server_count && !has_heard_server_; ++index) {
    has_heard_server_ = liveness_.GetHeartbeat(index) != nullptr;
  }
  if (term_ == nullptr) {
    is_history_confirmed_ = has_heard_server_ && master_.GetLog().GetLeader() &&
                            master_.GetLog().GetLeader()->name != liveness_.GetMasterName();
  } else if (term_->CheckReady().ok() && !term_->GetContext().IsFrozen()) {
    is_history_confirmed_ = server_count == 0 || term_->GetRollbackDetector().HasCheckedStamp();
  }
}

Task<> ClusterController::FollowLeadership() {
  while (true) {
    deletion_delay_tracker_.RecordAppliedIndex(runtime_.GetTime(),
                                               master_.GetLog().GetAppliedIndex());
    UpdateTerm();
    // A leader that hears such a server later freezes the cluster.
    if (!is_history_confirmed_ || !superseding_server_name_.empty() ||
        !master_.GetClusterState().GetFreezeReason().empty()) {
      superseding_server_name_ = FindServerOfNewerGroup();
    }
    if (!is_history_confirmed_) UpdateHistoryConfirmation();
    std::erase_if(ended_terms_, [](const std::shared_ptr<LeaderTerm>& term) {
      return !term->GetContext().HasRunningTasks();
    });
    co_await runtime_.Sleep(kLeadershipPollInterval);
  }
}

void ClusterController::UpdateTerm() {
  if (term_ != nullptr && !term_->GetContext().IsActive()) {
    master_.SetClusterObserver(nullptr);
    ended_terms_.push_back(std::exchange(term_, nullptr));
  }
  if (term_ != nullptr) return;
  if (const std::optional<Leadership> leadership = master_.GetLog().GetLeadership()) {
    term_ = std::make_shared<LeaderTerm>(
        ControlEnvironment{runtime_, rpc_client_, master_, liveness_, bandwidths_, settings_,
                           deletion_delay_tracker_},
        *leadership);
    master_.SetClusterObserver(term_.get());
  }
}

absl::StatusOr<std::shared_ptr<LeaderTerm>> ClusterController::GetTerm() {
  UpdateTerm();
  if (term_ == nullptr) {
    return WithReason(absl::UnavailableError("this master is not the leader"),
                      ErrorReason::kNotLeader);
  }
  RETURN_IF_ERROR(term_->CheckReady());
  return term_;
}

}  // namespace rackfs
