#include "master/command_log.h"

#include "common/check.h"
#include "common/error_proto.h"
#include "common/status.h"

namespace rackfs {
namespace {

constexpr Duration kInternalCommandTimeout = 10s;

template <typename Result>
Task<absl::StatusOr<Result>> ParseResult(Task<absl::StatusOr<std::string>> proposal) {
  CO_ASSIGN_OR_RETURN(const std::string bytes, co_await proposal);
  Result result;
  RACKFS_CHECK(result.ParseFromString(bytes));
  co_return result;
}

template <typename Result>
Task<absl::StatusOr<Result>> RefuseWithoutClusterTime() {
  co_return MakeOverloadedError("the clocks of a majority of the masters are not known yet", 100ms);
}

}  // namespace

CommandLog::CommandLog(Runtime& runtime, ReplicatedLog& log, MetadataState& state,
                       const LivenessMonitor& liveness, const Duration& trash_lifetime)
    : runtime_(runtime),
      log_(log),
      state_(state),
      liveness_(liveness),
      trash_lifetime_(trash_lifetime) {}

bool CommandLog::IsRestorePending() const {
  const ClusterState& state = GetClusterState();
  return state.GetHistoryId() != 0 && state.GetRestoreEpoch() != log_.GetRestoreEpoch();
}

bool CommandLog::IsRestoreRecent() const {
  return GetClusterState().GetEpoch() != 0 && !HasBackupOfEpoch() && IsEpochRecent();
}

bool CommandLog::IsLostHistoryExpired() const {
  return GetClusterState().HasFeatureLevel(kFeatureLevel5) && HasBackupOfEpoch() &&
         !IsEpochRecent();
}

bool CommandLog::HasBackupOfEpoch() const {
  const ClusterState& state = GetClusterState();
  return state.GetBackupHolds().GetProgress().finished_log_index() > state.GetEpochStartLogIndex();
}

bool CommandLog::IsEpochRecent() const {
  const ClusterState& state = GetClusterState();
  // An acceptance below level 3 stored no time. The restore epoch is the second of the restore.
  const int64_t start_unix_ms = state.GetEpochStartUnixMs() != 0
                                    ? state.GetEpochStartUnixMs()
                                    : static_cast<int64_t>(state.GetRestoreEpoch() + 1) * 1000;
  return GetCommandTimeMs() - start_unix_ms < ToMilliseconds(trash_lifetime_);
}

bool CommandLog::NeedsMigration() const {
  return !GetClusterState().HasFeatureLevel(
      std::min(kMinServedFeatureLevel, liveness_.GetSettings().initial_feature_level));
}

RestoreState CommandLog::GetRestoreState() const {
  return ComputeRestoreState({.history_version = GetHistoryVersion(),
                              .is_restore_pending = IsRestorePending(),
                              .is_frozen = !GetClusterState().GetFreezeReason().empty(),
                              .is_restore_recent = IsRestoreRecent(),
                              .needs_migration = NeedsMigration()},
                             restore_evidence_);
}

uint64_t CommandLog::GetHistoryVersion() const {
  // The acceptance changes no file, so a pending rollback already has the next epoch.
  const bool is_pending = IsRestorePending() || !GetClusterState().GetFreezeReason().empty();
  const uint64_t epoch = GetClusterState().GetEpoch() + (is_pending ? 1 : 0);
  return log_.GetRestoreEpoch() << 32 | epoch;
}

bool CommandLog::HasClientState() const {
  return !state_.ListSessionIds().empty() || state_.HasCollectableGarbage();
}

uint64_t CommandLog::GetClientRequestCount() const {
  return client_request_count_ += waiting_request_count_;
}

absl::Status CommandLog::AdmitLeaderRequest(const RequestContext& context) {
  // The masters' own dashboards and relayed requests show no route from a client.
  if (!context.principal.is_server && !context.is_relayed) ++client_request_count_;
  RETURN_IF_ERROR(CheckLeadership());
  return CheckClientRelease(context);
}

absl::Status CommandLog::CheckClientRelease(const RequestContext& context) {
  if (!context.lacks_feature_level) return absl::OkStatus();
  return absl::FailedPreconditionError("upgrade this client to release 0.4.0 or later");
}

absl::Status CommandLog::AdmitQuery(const RequestContext& context) const {
  RETURN_IF_ERROR(CheckAdmitsQueries(GetRestoreState(), NeedsMigration()));
  return CheckClientRelease(context);
}

absl::Status CommandLog::CheckLeadership() const {
  if (const std::string name = log_.GetRestoredMemberName(); !name.empty()) {
    return WithReason(
        absl::UnavailableError("these masters were superseded by a restore: master=" + name),
        ErrorReason::kNotLeader);
  }
  if (log_.GetLeadership()) return absl::OkStatus();
  const std::optional<Member> leader = log_.GetLeader();
  const absl::Status error =
      WithReason(absl::UnavailableError(leader ? "this master is not the leader"
                                               : "the masters have no leader"),
                 ErrorReason::kNotLeader);
  return leader ? WithLeaderHint(error, leader->address) : error;
}

// Not a coroutine, so that `command` is freed while it is still in the cache.
template <typename Result>
Task<absl::StatusOr<Result>> CommandLog::Propose(proto::Command command, TimePoint deadline) {
  if (!liveness_.HasClusterTime()) return RefuseWithoutClusterTime<Result>();
  command.set_format_version(std::max({state_.GetClusterState().GetFeatureLevel(),
                                       command.cluster().initialize_cluster().feature_level(),
                                       command.cluster().raise_feature_level().feature_level()}));
  const ClusterTime time = liveness_.GetClusterTime();
  command.set_time_unix_ms(time.earliest_ms);
  command.set_time_uncertainty_ms(time.latest_ms - time.earliest_ms);
  return ParseResult<Result>(log_.Propose(command.SerializeAsString(), deadline));
}

Task<absl::StatusOr<proto::MutationResponse>> CommandLog::ProposeClientCommand(
    proto::ClientCommand command, TimePoint deadline) {
  proto::Command envelope;
  *envelope.mutable_client() = std::move(command);
  return Propose<proto::MutationResponse>(std::move(envelope), deadline);
}

Task<absl::StatusOr<proto::BatchResponse>> CommandLog::ProposeClientBatch(
    proto::ClientCommand command, TimePoint deadline) {
  proto::Command envelope;
  *envelope.mutable_client() = std::move(command);
  return Propose<proto::BatchResponse>(std::move(envelope), deadline);
}

Task<absl::StatusOr<LogIndex>> CommandLog::ProposeInternalCommand(proto::Command command) {
  auto proposal = Propose<proto::CommandResult>(std::move(command),
                                                runtime_.GetTime() + kInternalCommandTimeout);
  CO_ASSIGN_OR_RETURN(const proto::CommandResult result, co_await proposal);
  CO_RETURN_IF_ERROR(DecodeError(result.error()));
  co_return result.log_index();
}

Task<absl::StatusOr<LogIndex>> CommandLog::ProposeCommand(proto::ClusterCommand command) {
  proto::Command envelope;
  *envelope.mutable_cluster() = std::move(command);
  return ProposeInternalCommand(std::move(envelope));
}

Task<absl::Status> CommandLog::RevokeKeys(std::vector<uint64_t> key_ids) {
  proto::Command command;
  command.mutable_revoke_keys()->mutable_key_ids()->Add(key_ids.begin(), key_ids.end());
  co_return (co_await ProposeInternalCommand(std::move(command))).status();
}

}  // namespace rackfs
