#include "master/control/cluster_controller.h"

#include "master/control/leader_term.h"
#include "master/control/liveness/history_confirmer.h"
#include "master/control/placement/cold_code.h"
#include "master/control/server_administration.h"

namespace rackfs {
namespace {

constexpr Duration kLeadershipPollInterval = 50ms;

}  // namespace

ClusterController::ClusterController(Runtime& runtime, RpcClient& rpc_client, MasterContext& master,
                                     LivenessMonitor& liveness, BandwidthSettings bandwidths,
                                     const ControlSettings& settings)
    : runtime_(runtime),
      rpc_client_(rpc_client),
      master_(master),
      liveness_(liveness),
      bandwidths_(bandwidths),
      settings_(settings),
      history_confirmer_(std::make_unique<HistoryConfirmer>(master, liveness)) {}

ClusterController::~ClusterController() = default;

void ClusterController::Start() { runtime_.Spawn(FollowLeadership()); }

absl::StatusOr<std::array<DiskId, kReplicaCount>> ClusterController::ChoosePlacement(
    std::span<const DiskId> avoided_disk_ids, const std::string& writer_rack) {
  ASSIGN_OR_RETURN(const std::shared_ptr<LeaderTerm> term, GetTerm());
  return term->ChoosePlacement(avoided_disk_ids, writer_rack);
}

absl::Status ClusterController::CheckColdCodeFits() {
  ASSIGN_OR_RETURN(const std::shared_ptr<LeaderTerm> term, GetTerm());
  return ChooseColdCode(term->GetContext().GetCatalog()).status();
}

absl::Status ClusterController::FillStatus(const proto::GetClusterStatusRequest& request,
                                           proto::ClusterStatus& status) {
  ASSIGN_OR_RETURN(const std::shared_ptr<LeaderTerm> term, GetTerm());
  if (request.starts_encoding()) {
    term->GetEncodingState().is_pass_requested = true;
    term->GetChunkClasses().request_time = term->GetContext().GetTime();
  }
  term->GetSafetyCensus().CatchUp();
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

Task<absl::Status> ClusterController::AcceptRestore(
    proto::AdministrationRequest::AcceptRestore request) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<LeaderTerm> term, GetTerm());
  co_return co_await history_confirmer_->AcceptRestore(*term, std::move(request));
}

Task<absl::Status> ClusterController::WaitForBackupStamp() {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<LeaderTerm> term, GetTerm());
  co_return co_await history_confirmer_->WaitForBackupStamp(*term);
}

bool ClusterController::IsLeaderStampPending() {
  UpdateTerm();
  return history_confirmer_->IsLeaderStampPending();
}

Task<absl::Status> ClusterController::WaitForLeaderStamp() {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<LeaderTerm> term, GetTerm());
  co_return co_await history_confirmer_->WaitForLeaderStamp(*term);
}

Task<absl::Status> ClusterController::WaitForRevocationStamp() {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<LeaderTerm> term, GetTerm());
  co_return co_await history_confirmer_->WaitForRevocationStamp(*term);
}

Task<> ClusterController::FollowLeadership() {
  while (true) {
    liveness_.GetDeletionDelayTracker().RecordAppliedIndex(runtime_.GetTime(),
                                                           master_.GetLog().GetAppliedIndex());
    UpdateTerm();
    history_confirmer_->UpdateEvidence(term_.get());
    std::erase_if(ended_terms_, [](const std::shared_ptr<LeaderTerm>& term) {
      return !term->GetContext().HasRunningTasks();
    });
    co_await runtime_.Sleep(kLeadershipPollInterval);
  }
}

void ClusterController::UpdateTerm() {
  if (term_ != nullptr && !term_->GetContext().IsActive()) {
    master_.SetClusterObserver(nullptr);
    history_confirmer_->EndTerm();
    ended_terms_.push_back(std::exchange(term_, nullptr));
  }
  if (term_ != nullptr) return;
  if (const std::optional<Leadership> leadership = master_.GetLog().GetLeadership()) {
    term_ = std::make_shared<LeaderTerm>(
        ControlEnvironment{runtime_, rpc_client_, master_, liveness_, bandwidths_, settings_,
                           liveness_.GetDeletionDelayTracker()},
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
