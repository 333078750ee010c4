#include "master/control/cluster_controller.h"

#include "master/control/leader_term.h"
#include "master/control/server_administration.h"
#include "paxos/protocol.h"

namespace rackfs {
namespace {

constexpr Duration kLeadershipPollInterval = 50ms;

// The lost history may have extended the chunks that were open in the restored state. Chunkservers
// before release 0.3.0 truncate their replicas when an acceptance seals them.
absl::Status CheckServersKeepLaterBytes(const LeaderContext& context) {
  const ClusterState& state = context.GetState();
  if (!context.IsFrozen() ||
      (state.GetOpenChunks().empty() && state.GetUnconfirmedChunks().empty())) {
    return absl::OkStatus();
  }
  auto heartbeats = context.liveness.GetUnregisteredHeartbeats();
  for (ServerIndex index = 0; index < state.GetServers().GetServerCount(); ++index) {
    const ServerRecord& server = state.GetServers().GetServer(index);
    if (!server.is_removed) heartbeats.push_back(context.liveness.FindRecentHeartbeat(server.name));
  }
  for (const auto& heartbeat : heartbeats) {
    if (heartbeat == nullptr || SupportsFeatureLevel(*heartbeat, kFeatureLevel3)) continue;
    return absl::FailedPreconditionError(
        "chunkservers before release 0.3.0 would truncate replicas that a later backup may need; "
        "upgrade them all, then repeat the command: chunkserver=" +
        heartbeat->name());
  }
  return absl::OkStatus();
}

uint64_t GetStampRestoreEpoch(const proto::Heartbeat& heartbeat) {
  return paxos::GetRestoreEpoch({.round = heartbeat.highest_stamp().ballot_round()});
}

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
                                 term->GetDeletionChecker(), std::move(request));
}

Task<absl::Status> ClusterController::RemoveServer(proto::RemoveServer request) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<LeaderTerm> term, GetTerm());
  co_return co_await RemoveDrainedServer(term->GetContext(), term->GetTracker(),
                                         term->GetDeletionChecker(), std::move(request));
}

Task<absl::Status> ClusterController::SetMaintenance(
    proto::AdministrationRequest::Maintenance request) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<LeaderTerm> term, GetTerm());
  co_return co_await SetTargetMaintenance(term->GetContext(), std::move(request));
}

Task<absl::Status> ClusterController::AcceptRestore() {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<LeaderTerm> term, GetTerm());
  const auto check_precondition = [&]() -> absl::Status {
    RETURN_IF_ERROR(CheckNotSuperseded());
    return CheckServersKeepLaterBytes(term->GetContext());
  };
  CO_RETURN_IF_ERROR(co_await term->GetRollbackDetector().AcceptRestore(check_precondition));
  // The operator's decision replaces the evidence of the chunkservers, which may all be new.
  if (term->GetRollbackDetector().HasCheckedStamp()) is_history_confirmed_ = true;
  co_return absl::OkStatus();
}

absl::Status ClusterController::CheckNotSuperseded() const {
  const std::shared_ptr<const proto::Heartbeat> heartbeat = FindServerOfNewerGroup();
  if (heartbeat == nullptr) return absl::OkStatus();
  if (!IsRestorePending()) {
    return absl::FailedPreconditionError(
        "these masters were superseded by a restore; stop them, or, if the newer group is lost, "
        "run `master-state recover` on one of them: chunkserver=" +
        heartbeat->name());
  }
  // Masters and clients take the greater restore epoch for the newer group, so an acceptance must
  // not give up a group with a greater or equal one.
  return absl::FailedPreconditionError(absl::StrFormat(
      "a restore with the same or a later time has been accepted; stop these masters, or, if the "
      "masters of that restore are given up, repeat this one with --min-restore-epoch %d: "
      "chunkserver=%s",
      GetStampRestoreEpoch(*heartbeat) + 1, heartbeat->name()));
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
  const bool has_confirmation =
      is_history_confirmed_ ||
      (heard_server_index_ && (is_frozen || !master_.GetLog().GetLeadership()));
  // A query can wait for a removal or a raise to be applied, and get here before the next poll.
  if ((has_confirmation && !IsConfirmationOutdated()) || (is_frozen && IsRestorePending()) ||
      state.GetServers().GetServerCount() == 0) {
    return absl::OkStatus();
  }
  return WithReason(absl::UnavailableError("no chunkserver has confirmed the state of this master "
                                           "since its start; start the chunkservers, or, if all of "
                                           "their disks are lost, run `accept-restore`"),
                    ErrorReason::kNotLeader);
}

bool ClusterController::IsConfirmationOutdated() const {
  if (!heard_server_index_) return false;
  if (master_.GetClusterState().GetFeatureLevel() != heard_feature_level_) return true;
  const ServerTable& servers = master_.GetClusterState().GetServers();
  return *heard_server_index_ < servers.GetServerCount() &&
         servers.GetServer(*heard_server_index_).is_removed;
}

bool ClusterController::IsRestorePending() const {
  return master_.GetClusterState().GetRestoreEpoch() != master_.GetLog().GetRestoreEpoch();
}

std::shared_ptr<const proto::Heartbeat> ClusterController::FindServerOfNewerGroup() const {
  const ClusterState& state = master_.GetClusterState();
  uint64_t min_restore_epoch = master_.GetLog().GetRestoreEpoch() + (IsRestorePending() ? 0 : 1);
  std::shared_ptr<const proto::Heartbeat> result;
  for (const auto& heartbeat : ListServerHeartbeats()) {
    const proto::LeaderStamp& stamp = heartbeat->highest_stamp();
    if (stamp.history_id() == state.GetHistoryId() && stamp.epoch() > state.GetEpoch() &&
        GetStampRestoreEpoch(*heartbeat) >= min_restore_epoch) {
      min_restore_epoch = GetStampRestoreEpoch(*heartbeat) + 1;
      result = heartbeat;
    }
  }
  return result;
}

std::vector<std::shared_ptr<const proto::Heartbeat>> ClusterController::ListServerHeartbeats()
    const {
  const ServerTable& servers = master_.GetClusterState().GetServers();
  auto heartbeats = liveness_.GetUnregisteredHeartbeats();
  std::erase_if(heartbeats,
                [&](const auto& heartbeat) { return !FindKnownServer(servers, *heartbeat); });
  for (ServerIndex index = 0; index < servers.GetServerCount(); ++index) {
    if (auto heartbeat = liveness_.GetHeartbeat(index)) heartbeats.push_back(std::move(heartbeat));
  }
  return heartbeats;
}

std::optional<ServerIndex> ClusterController::FindConfirmingServer() const {
  // The heartbeat of a renamed server expires, and a confirmation by it would remain.
  if (!superseding_server_name_.empty()) return std::nullopt;
  const ClusterState& state = master_.GetClusterState();
  for (const auto& heartbeat : ListServerHeartbeats()) {
    if (CanConfirmHistory(*heartbeat, state))
      return FindKnownServer(state.GetServers(), *heartbeat);
  }
  return std::nullopt;
}

void ClusterController::UpdateHistoryConfirmation() {
  const size_t server_count = master_.GetClusterState().GetServers().GetServerCount();
  if (!heard_server_index_) {
    heard_server_index_ = FindConfirmingServer();
    heard_feature_level_ = master_.GetClusterState().GetFeatureLevel();
  }
  if (term_ == nullptr) {
    is_history_confirmed_ = heard_server_index_ && master_.GetLog().GetLeader() &&
                            master_.GetLog().GetLeader()->name != liveness_.GetMasterName();
  } else if (term_->CheckReady().ok() && !term_->GetContext().IsFrozen()) {
    is_history_confirmed_ = server_count == 0 || term_->GetRollbackDetector().HasConfirmingStamp();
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
      const std::shared_ptr<const proto::Heartbeat> heartbeat = FindServerOfNewerGroup();
      superseding_server_name_ = heartbeat == nullptr ? "" : heartbeat->name();
    }
    if (!is_history_confirmed_) UpdateHistoryConfirmation();
    std::erase_if(ended_terms_, [](const std::shared_ptr<LeaderTerm>& term) {
      return !term->GetContext().HasRunningTasks();
    });
    co_await runtime_.Sleep(kLeadershipPollInterval);
  }
}

void ClusterController::UpdateTerm() {
  if (IsConfirmationOutdated()) {
    heard_server_index_.reset();
    is_history_confirmed_ = false;
  }
  if (term_ != nullptr && !term_->GetContext().IsActive()) {
    master_.SetClusterObserver(nullptr);
    ended_terms_.push_back(std::exchange(term_, nullptr));
  }
  if (term_ != nullptr) return;
  if (const std::optional<Leadership> leadership = master_.GetLog().GetLeadership()) {
    term_ = std::make_shared<LeaderTerm>(
        ControlEnvironment{runtime_, rpc_client_, master_, liveness_, bandwidths_, settings_,
                           deletion_delay_tracker_, is_history_confirmed_},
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
