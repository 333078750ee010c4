#include "master/service/administration_service.h"

#include <functional>
#include <map>
#include <set>

#include <spdlog/spdlog.h>

#include "master/control/leader_term.h"
#include "master/service/audit_log.h"
#include "metadata/cluster/redundancy_policy.h"
#include "metadata/lineage.h"
#include "protocol/cluster_status.h"
#include "protocol/link_check_methods.h"
#include "protocol/master_methods.h"

namespace rackfs {
namespace {

constexpr Duration kMigrationPollInterval = 50ms;

absl::Status ValidatePolicy(const proto::BackgroundPolicy& policy) {
  for (const double rate : {policy.repair_rate(), policy.rebalance_rate(), policy.scrub_rate(),
                            policy.deletion_rate()}) {
    if (rate >= 0 && rate <= 1) continue;
    return absl::InvalidArgumentError(
        absl::StrFormat("a background rate must be a fraction from 0 to 1: rate=%g", rate));
  }
  return absl::OkStatus();
}

absl::Status CheckBackup(const ClusterState& state, const proto::FinishBackup& backup) {
  return metadata::CheckBackupIsLatest(backup.log_index(),
                                       state.GetBackupHolds().GetProgress().finished_log_index());
}

// Returns the zone of each rack, or nothing if too few zones exist to tolerate the outage of one.
std::map<std::string, std::string> MapRacksToZones(const ServerTable& servers) {
  std::map<std::string, std::string> zones_by_rack;
  std::set<std::string_view> zones;
  for (ServerIndex index = 0; index < servers.GetServerCount(); ++index) {
    const ServerRecord& server = servers.GetServer(index);
    if (server.is_removed || server.zone.empty()) continue;
    zones_by_rack.try_emplace(server.rack, server.zone);
    zones.insert(server.zone);
  }
  if (!RedundancyPolicy::CanTolerateZoneOutage(zones.size())) return {};
  return zones_by_rack;
}

bool AllowsMigration(RestoreState state) {
  return state == RestoreState::kMigrating || state == RestoreState::kFrozen;
}

absl::Status MakeConcurrentChangeError() {
  return absl::DeadlineExceededError(
      "another change of the members or the feature level is in progress");
}

}  // namespace

AdministrationService::AdministrationService(Runtime& runtime, RpcServer& rpc_server,
                                             CommandLog& log, ClusterController& controller,
                                             const LivenessMonitor& liveness,
                                             TeamLoadTracker& team_load,
                                             const LiveSettings& settings)
    : log_(log),
      controller_(controller),
      liveness_(liveness),
      team_load_(team_load),
      settings_(settings),
      level_checker_(log, liveness),
      group_change_mutex_(runtime, 1),
      refusal_auditor_(runtime) {
  runtime.Spawn(MigrateCluster(runtime));
  rpc_server.RegisterHandler(kGetClusterStatusMethod,
                             std::bind_front(&AdministrationService::HandleStatusRequest, this));
  rpc_server.RegisterHandler(kCheckLinksMethod,
                             std::bind_front(&AdministrationService::HandleLinkReport, this));
  rpc_server.RegisterHandler(kDrainMethod,
                             std::bind_front(&AdministrationService::HandleDrain, this));
  rpc_server.RegisterHandler(kAdministerMethod,
                             std::bind_front(&AdministrationService::HandleAdministration, this));
}

Task<absl::StatusOr<Message<proto::ClusterStatus>>> AdministrationService::HandleStatusRequest(
    RequestContext context, Message<proto::GetClusterStatusRequest> request) {
  CO_RETURN_IF_ERROR(co_await Authorize(context));
  proto::ClusterStatus status;
  CO_RETURN_IF_ERROR(controller_.FillStatus(request.header, status));
  status.set_leader(log_.GetLog().GetLeader().value_or(Member()).name);
  status.set_feature_level(log_.GetClusterState().GetFeatureLevel());
  auto zones_by_rack = MapRacksToZones(log_.GetClusterState().GetServers());
  for (const MemberStatus& member : log_.GetLog().GetMemberStatuses()) {
    proto::ClusterStatus::Master& master = *status.add_masters();
    master.set_name(member.member.name);
    master.set_address(member.member.address);
    master.set_rack(member.member.rack);
    master.set_zone(zones_by_rack[member.member.rack]);
    master.set_is_reachable(member.is_reachable);
    master.set_is_recovered(member.IsUpToDate() &&
                            !liveness_.IsPeerUnconfirmed(member.member.name));
    master.set_durable_log_index(member.durable_log_index);
    master.set_release_version(liveness_.GetMasterVersion(member.member.name));
    if (!member.has_failed_snapshot) continue;
    proto::ClusterStatus::Fault& fault = *status.add_faults();
    fault.set_server(member.member.name);
    fault.set_state(kSnapshotFailureState);
  }
  if (request.header.include_settings()) {
    settings_.FillStatus(log_.GetClusterState().GetLoggedSettings(), status);
  }
  team_load_.AddBusiestTeams(log_.GetState(), status);
  co_return Message<proto::ClusterStatus>{std::move(status)};
}

Task<absl::StatusOr<Message<proto::CheckLinksResponse>>> AdministrationService::HandleLinkReport(
    RequestContext context, Message<proto::CheckLinksRequest> request) {
  CO_RETURN_IF_ERROR(log_.AdmitLeaderRequest(context));
  CO_RETURN_IF_ERROR(log_.GetState().Authenticate(context.principal));
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<LeaderTerm> term, controller_.GetTerm());
  co_return Message<proto::CheckLinksResponse>{term->GetLinkChecker().CheckLinks(request.header)};
}

Task<absl::StatusOr<Message<proto::DrainResponse>>> AdministrationService::HandleDrain(
    RequestContext context, Message<proto::DrainRequest> request) {
  CO_RETURN_IF_ERROR(co_await AuthorizeChange(context, request.header));
  if (!request.header.is_poll()) {
    CO_RETURN_IF_ERROR(CheckAllowsChanges());
    WriteAuditRecord(log_.GetState(), context.principal, request.header);
  }
  absl::StatusOr<proto::DrainResponse> response = co_await controller_.Drain(request.header);
  if (response.ok()) co_return Message<proto::DrainResponse>{*std::move(response)};
  WriteAuditRecord(log_.GetState(), context.principal, request.header, response.status());
  co_return response.status();
}

Task<absl::StatusOr<Message<proto::AdministrationResponse>>>
AdministrationService::HandleAdministration(RequestContext context,
                                            Message<proto::AdministrationRequest> request) {
  CO_RETURN_IF_ERROR(co_await AuthorizeChange(context, request.header));
  WriteAuditRecord(log_.GetState(), context.principal, request.header);
  const auto waiting_request = log_.TrackWaitingRequest();
  const absl::Status status = co_await ExecuteOperation(request.header, context.deadline);
  if (status.ok()) co_return Message<proto::AdministrationResponse>();
  WriteAuditRecord(log_.GetState(), context.principal, request.header, status);
  co_return status;
}

Task<absl::Status> AdministrationService::Authorize(RequestContext context) {
  CO_RETURN_IF_ERROR(log_.AdmitLeaderRequest(context));
  CO_RETURN_IF_ERROR(co_await log_.WaitForReadIndex(context.deadline));
  CO_RETURN_IF_ERROR(log_.GetState().Authenticate(context.principal));
  if (context.principal.team_id != kAdministratorTeamId) {
    co_return absl::PermissionDeniedError("this command requires the administrator's key");
  }
  co_return log_.CheckLeadership();
}

Task<absl::Status> AdministrationService::AuthorizeChange(
    RequestContext context, const google::protobuf::Message& request) {
  const absl::Status status = co_await Authorize(context);
  if (absl::IsPermissionDenied(status))
    refusal_auditor_.RecordRefusal(log_.GetState(), context.principal, request, status);
  co_return status;
}

absl::Status AdministrationService::CheckAllowsChanges() const {
  const RestoreState state = log_.GetRestoreState();
  if (state != RestoreState::kFrozen) return CheckAdmitsCommands(state);
  return absl::FailedPreconditionError(
      "the cluster is frozen and refuses changes; check it, then run `rackfs accept-restore`");
}

absl::Status AdministrationService::CheckAllowsBackup() const {
  const RestoreState state = log_.GetRestoreState();
  RETURN_IF_ERROR(CheckAdmitsCommands(state));
  // A frozen cluster passes the check above at any level.
  if (log_.NeedsMigration()) return CheckAdmitsCommands(RestoreState::kMigrating);
  if (state != RestoreState::kFrozen || log_.GetClusterState().IsBackupBeforeFreezeRecorded()) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      "the cluster froze below feature level 4, so a backup would hide from `accept-restore` that "
      "a later one exists; accept the restore first");
}

Task<absl::Status> AdministrationService::ReplaceMaster(std::string old_name, Member new_member,
                                                        TimePoint deadline) {
  CO_RETURN_IF_ERROR(co_await level_checker_.CheckNewMaster(new_member));
  const FeatureLevel checked_level = log_.GetClusterState().GetFeatureLevel();
  const Semaphore::Permit lock = co_await group_change_mutex_.Acquire(1, deadline);
  if (!lock) co_return MakeConcurrentChangeError();
  if (log_.GetClusterState().GetFeatureLevel() != checked_level) {
    CO_RETURN_IF_ERROR(co_await level_checker_.CheckNewMaster(new_member));
  }
  if (log_.GetClusterState().HasFeatureLevel(kFeatureLevel3))
    new_member.predecessor_name = old_name;
  co_return co_await log_.GetLog().ReplaceMember(std::move(old_name), std::move(new_member),
                                                 deadline);
}

Task<absl::Status> AdministrationService::RaiseFeatureLevel(FeatureLevel level,

                                                            TimePoint deadline) {
  const auto check_state = [&] {
    const bool is_migration =
        level == kMinServedFeatureLevel && AllowsMigration(log_.GetRestoreState());
    return is_migration ? absl::OkStatus() : CheckAllowsChanges();
  };
  CO_RETURN_IF_ERROR(check_state());
  // Without the lock, so that the attempts of a request wait for a silent master concurrently.
  CO_RETURN_IF_ERROR(co_await level_checker_.CheckNewLevel(level));
  const Semaphore::Permit lock = co_await group_change_mutex_.Acquire(1, deadline);
  if (!lock) co_return MakeConcurrentChangeError();
  CO_RETURN_IF_ERROR(log_.CheckLeadership());
  CO_RETURN_IF_ERROR(check_state());
  CO_RETURN_IF_ERROR(co_await level_checker_.CheckNewLevel(level));
  proto::ClusterCommand command;
  command.mutable_raise_feature_level()->set_feature_level(level);
  co_return (co_await log_.ProposeCommand(std::move(command))).status();
}

Task<> AdministrationService::MigrateCluster(Runtime& runtime) {
  absl::Status logged_status;
  while (log_.NeedsMigration()) {
    co_await runtime.Sleep(kMigrationPollInterval);
    // The state has no history id before the log has been loaded.
    if (log_.GetClusterState().GetHistoryId() == 0 || !log_.NeedsMigration() ||
        !log_.GetLog().GetLeadership() || !AllowsMigration(log_.GetRestoreState())) {
      continue;
    }
    const absl::Status status = co_await RaiseFeatureLevel(kMinServedFeatureLevel, kNoDeadline);
    if (status.ok()) {
      spdlog::info("migrated the cluster: feature_level={}", kMinServedFeatureLevel);
    } else if (std::exchange(logged_status, status) != status) {
      spdlog::warn("cannot migrate the cluster yet: {}", status.ToString());
    }
  }
}

Task<absl::Status> AdministrationService::ExecuteOperation(proto::AdministrationRequest request,
                                                           TimePoint deadline) {
  proto::ClusterCommand command;
  switch (request.operation_case()) {
    case proto::AdministrationRequest::kMaintenance:
      CO_RETURN_IF_ERROR(CheckAllowsChanges());
      co_return co_await controller_.SetMaintenance(request.maintenance());
    case proto::AdministrationRequest::kAcceptRestore:
      co_return co_await controller_.AcceptRestore(request.accept_restore());
    case proto::AdministrationRequest::kReplaceMaster: {
      const auto& change = request.replace_master();
      Member member{change.new_name(), change.new_address(), change.new_rack()};
      co_return co_await ReplaceMaster(change.old_name(), std::move(member), deadline);
    }
    case proto::AdministrationRequest::kRaiseFeatureLevel:
      co_return co_await RaiseFeatureLevel(request.raise_feature_level().feature_level(), deadline);
    case proto::AdministrationRequest::kRemoveServer:
      CO_RETURN_IF_ERROR(CheckAllowsChanges());
      co_return co_await controller_.RemoveServer(request.remove_server());
    case proto::AdministrationRequest::kUpdateBackgroundPolicy:
      CO_RETURN_IF_ERROR(CheckAllowsChanges());
      CO_RETURN_IF_ERROR(ValidatePolicy(request.update_background_policy()));
      *command.mutable_update_background_policy() = request.update_background_policy();
      break;
    case proto::AdministrationRequest::kUpdateSettings:
      CO_RETURN_IF_ERROR(CheckAllowsChanges());
      CO_RETURN_IF_ERROR(ValidateSettingsUpdate(request.update_settings()));
      *command.mutable_update_settings() = request.update_settings();
      break;
    case proto::AdministrationRequest::kStartBackup:
      CO_RETURN_IF_ERROR(CheckAllowsBackup());
      command.mutable_start_backup();
      break;
    case proto::AdministrationRequest::kFinishBackup:
      *command.mutable_finish_backup() = request.finish_backup();
      CO_RETURN_IF_ERROR((co_await log_.ProposeCommand(std::move(command))).status());
      CO_RETURN_IF_ERROR(CheckBackup(log_.GetClusterState(), request.finish_backup()));
      co_return co_await controller_.WaitForBackupStamp();
    case proto::AdministrationRequest::kCheckBackup:
      co_return CheckBackup(log_.GetClusterState(), request.check_backup());
    case proto::AdministrationRequest::OPERATION_NOT_SET:
      co_return absl::UnimplementedError("administration request has no known operation");
  }
  co_return (co_await log_.ProposeCommand(std::move(command))).status();
}

}  // namespace rackfs
