#include "master/delegation/delegation_service.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <set>
#include <vector>

#include "common/check.h"
#include "common/error_proto.h"
#include "metadata/changes/directory_history.h"
#include "protocol/delegation_limits.h"
#include "protocol/master_methods.h"
#include "protocol/request_batch.h"

namespace rackfs {
namespace {

constexpr Duration kMaintenanceInterval = 100ms;
// The delegations or groups that maintenance visits without yielding.
constexpr size_t kMaintenanceBatchCount = 1024;
// Keeps a program that reopens files from causing two log entries for each open.
constexpr Duration kGroupIdleTimeout = 10s;
// Bounds the work for a path that is renamed continuously. The client repeats the mutation.
constexpr int kMaxResolutionCount = 8;
constexpr Duration kRebindingTimeout = 1s;
// A sweep without a request finds the files that are about to expire from the trash.
constexpr Duration kSweepInterval = 3s;
// Covers that interval, the sweep and the lifetime of a delegation.
constexpr Duration kExpiryMargin = 1min;
constexpr size_t kSweepBatchCount = 128;
constexpr Duration kSweepBatchDelay = 2ms;

void AddFile(uint64_t delegation_id, const absl::StatusOr<proto::FileInfo>& file,
             proto::DelegationResponse& response) {
  proto::DelegationResponse::File& result = *response.add_files();
  result.set_delegation_id(delegation_id);
  if (!file.ok()) {
    *result.mutable_error() = EncodeError(file.status());
    return;
  }
  result.set_version(file->version());
  result.set_rewrite_version(file->rewrite_version());
  result.set_size(file->size());
}

}  // namespace

DelegationService::DelegationService(Runtime& runtime, RpcServer& rpc_server, CommandLog& log)
    : runtime_(runtime), log_(log) {
  rpc_server.RegisterHandler(kDelegateMethod,
                             std::bind_front(&DelegationService::HandleRequest, this));
  runtime.Spawn(RunMaintenance());
}

Task<absl::StatusOr<Message<proto::DelegationResponse>>> DelegationService::HandleRequest(
    RequestContext context, Message<proto::DelegationRequest> message) {
  const proto::DelegationRequest& request = message.header;
  if (std::max(request.confirmations_size(), request.released_ids_size()) > kMaxDelegationItems) {
    co_return absl::InvalidArgumentError(
        absl::StrFormat("a list of the request is too long: limit=%d", kMaxDelegationItems));
  }
  CO_RETURN_IF_ERROR(log_.CheckLeadership());
  ObserveLeadership();
  const std::optional<Leadership> leadership = leadership_;
  // Proves that no other master was elected before the holder sent the request.
  CO_RETURN_IF_ERROR(co_await log_.WaitForReadIndex(context.deadline));
  CO_RETURN_IF_ERROR(log_.AdmitQuery(context));
  CO_RETURN_IF_ERROR(log_.GetState().Authenticate(context.principal));
  // A frozen cluster admits queries at any level.
  if (log_.NeedsMigration()) co_return CheckAdmitsCommands(RestoreState::kMigrating);
  CO_RETURN_IF_ERROR(co_await LogGroups(context, request));
  CO_RETURN_IF_ERROR(CheckLeadership(leadership));

  const HolderKey key = {context.principal.team_id, request.holder_id(), context.principal.key_id,
                         context.principal.is_server};
  CO_ASSIGN_OR_RETURN(
      const uint64_t epoch,
      table_.RenewHolder(key, request.session_id(), runtime_.GetRandom() | 1, runtime_.GetTime()));
  proto::DelegationResponse response;
  response.set_epoch(epoch);
  for (const uint64_t id : request.released_ids()) table_.ReleaseDelegation(key, id);
  for (const auto& confirmation : request.confirmations()) {
    const auto file = ApplyConfirmation(context.principal, key, confirmation);
    AddFile(confirmation.delegation_id(), file, response);
    response.mutable_files()->rbegin()->set_has_read_right(
        file.ok() && MayGrantReadRight(context.principal, *file));
  }
  NotifyHolder(key);
  if (request.poll().epoch() == epoch) {
    co_await AnswerPoll(context.principal, key, request.poll(), response);
  }
  response.set_history_version(log_.GetHistoryVersion());
  co_return Message<proto::DelegationResponse>{std::move(response)};
}

Task<absl::Status> DelegationService::LogGroups(RequestContext context,
                                                const proto::DelegationRequest& request) {
  std::set<uint32_t> groups;
  proto::Command command;
  for (const auto& confirmation : request.confirmations()) {
    const uint32_t group = GetDelegationGroup(confirmation.file_id());
    if (groups.contains(group) || !GetFileInfo(context.principal, confirmation.file_id()).ok()) {
      continue;
    }
    groups.insert(group);
    GroupUse& use = group_uses_[group];
    ++use.pending_count;
    if (!use.is_logged) command.mutable_update_delegation_groups()->add_added_groups(group);
  }
  const std::optional<Leadership> leadership = leadership_;
  absl::Status status;
  if (command.has_update_delegation_groups()) {
    status = (co_await log_.ProposeInternalCommand(std::move(command))).status();
  }
  for (const uint32_t group : groups) {
    GroupUse& use = group_uses_.at(group);
    --use.pending_count;
    use.use_time = runtime_.GetTime();
    use.is_logged |= status.ok() && leadership == leadership_;
  }
  // The command is idempotent, so an unknown outcome is retryable.
  co_return status.ok() || IsRetryable(status) ? status : absl::UnavailableError(status.message());
}

absl::StatusOr<proto::FileInfo> DelegationService::GetFileInfo(const Principal& principal,
                                                               FileId file_id) const {
  proto::QueryRequest request;
  proto::FileReference& reference = *request.mutable_get_file_info()->mutable_file();
  if (metadata::IsRootId(file_id)) {
    reference.set_path("/");
  } else {
    reference.set_file_id(file_id);
  }
  ASSIGN_OR_RETURN(proto::QueryResponse response, log_.GetState().Query(principal, request));
  if (!response.file().is_directory()) return std::move(*response.mutable_file());
  proto::FileInfo tree;
  tree.set_file_id(metadata::GetTreeId(response.file().file_id(), principal.team_id));
  request.mutable_list_directory_changes()->set_directory_id(response.file().file_id());
  request.mutable_list_directory_changes()->set_after_version(std::numeric_limits<uint64_t>::max());
  ASSIGN_OR_RETURN(response, log_.GetState().Query(principal, request));
  tree.set_version(response.directory_changes().tree_version());
  return tree;
}

absl::StatusOr<proto::FileInfo> DelegationService::ApplyConfirmation(
    const Principal& principal, HolderKey key,
    const proto::DelegationRequest::Confirmation& confirmation) {
  ASSIGN_OR_RETURN(proto::FileInfo file, GetFileInfo(principal, confirmation.file_id()));
  if (const auto use = group_uses_.find(GetDelegationGroup(file.file_id()));
      use == group_uses_.end() || !use->second.is_logged) {
    return absl::UnavailableError("the file became readable during the request");
  }
  const bool is_first_grant =
      confirmation.version() == 0 && !table_.HasDelegation(key, confirmation.delegation_id());
  RETURN_IF_ERROR(table_.ConfirmVersion(
      key, confirmation.delegation_id(), file.file_id(),
      is_first_grant ? file.version() : confirmation.version(), MayGrantReadRight(principal, file),
      log_.GetState().HasWriteAccess(principal, confirmation.file_id())));
  return file;
}

bool DelegationService::MayGrantReadRight(const Principal& principal,
                                          const proto::FileInfo& file) const {
  return !pending_changes_.HasChange(file) &&
         ListPendingScopes(principal, file.file_id()).empty() && !MayExpireSoon(file.file_id());
}

std::vector<std::string> DelegationService::ListPendingScopes(const Principal& principal,
                                                              FileId file_id) const {
  if (!pending_changes_.HasScopes()) return {};
  return pending_changes_.ListScopes(log_.GetState().ListReadRightNames(principal, file_id));
}

bool DelegationService::MayExpireSoon(FileId file_id) const {
  return log_.GetState().MayExpire(
      file_id, log_.GetCommandTimeMs() - ToMilliseconds(log_.GetTrashLifetime() - kExpiryMargin));
}

Task<> DelegationService::AnswerPoll(Principal principal, HolderKey key,
                                     proto::DelegationRequest::Poll poll,
                                     proto::DelegationResponse& response) {
  const TimePoint deadline = runtime_.GetTime() + (poll.waits() ? kDelegationPollDelay : 0s);
  while (table_.GetEpoch(key) == poll.epoch()) {
    const auto recalls = table_.ListRecalls(key, poll.recall_sequence(), kMaxDelegationItems);
    if (recalls.empty() && runtime_.GetTime() < deadline) {
      co_await WaitForHolder(key, deadline);
      continue;
    }
    for (const DelegationTable::Recall& recall : recalls) {
      AddFile(recall.delegation_id, GetFileInfo(principal, recall.file_id), response);
    }
    response.set_recall_sequence(recalls.empty() ? poll.recall_sequence()
                                                 : recalls.back().sequence);
    response.set_is_renewal(std::ssize(recalls) < kMaxDelegationItems);
    break;
  }
}

Task<absl::StatusOr<DelegationService::PendingChange>> DelegationService::RevokeReadRights(
    const Principal& principal, const proto::MutationRequest& mutation, FairQueue::Permit& permit) {
  if (!HasGroups()) co_return PendingChange();
  std::vector<Target> targets;
  AddTargets(mutation, targets);
  CO_ASSIGN_OR_RETURN(auto records, co_await RecallTargets(principal, std::move(targets), permit));
  CO_RETURN_IF_ERROR(co_await RecallScopes(principal, mutation, records, permit));
  PendingChanges::Record rebinding = pending_changes_.AddRebinding(principal, mutation);
  PendingChanges::Record move = metadata::IsMove(mutation) ? pending_changes_.AddMove() : nullptr;
  co_return PendingChange(this,
                          [this, records = std::move(records), rebinding = std::move(rebinding),
                           move = std::move(move)](void*) mutable {
                            records.clear();
                            if (std::exchange(rebinding, nullptr)) rebinding_end_.NotifyAll();
                            if (std::exchange(move, nullptr)) move_end_.NotifyAll();
                          });
}

// A batch has no rebindings, moves or changes of readability.
Task<absl::StatusOr<DelegationService::PendingChange>> DelegationService::RevokeReadRights(
    const Principal& principal, std::span<const std::string_view> mutations,
    FairQueue::Permit& permit) {
  if (!HasGroups()) co_return PendingChange();
  std::vector<Target> targets;
  proto::MutationRequest mutation;
  for (const std::string_view bytes : mutations) {
    if (mutation.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      AddTargets(mutation, targets);
    }
  }
  CO_ASSIGN_OR_RETURN(auto records, co_await RecallTargets(principal, std::move(targets), permit));
  co_return PendingChange(std::make_shared<decltype(records)>(std::move(records)));
}

void DelegationService::AddTargets(const proto::MutationRequest& mutation,
                                   std::vector<Target>& targets) {
  const proto::Commit& commit = mutation.commit();
  const bool is_write = commit.has_append() || commit.has_record_append() || commit.has_write_at();
  if (is_write || mutation.has_truncate()) {
    const proto::FileReference& file = is_write ? commit.file() : mutation.truncate().file();
    // The writer cannot tell which of its own delegations a path affects, so none is exempt.
    targets.push_back({file, file.file_id() == 0 ? 0 : mutation.session_id()});
  }
  if (mutation.has_append_staging_file()) {
    targets.emplace_back(Target{{}, mutation.session_id()})
        .file.set_file_id(mutation.append_staging_file().file_id());
  }
  if (const FileId file_id = mutation.concatenate().staging_file_id(); file_id != 0) {
    targets.emplace_back().file.set_file_id(file_id);
  }
}

FileId DelegationService::ResolveTarget(const Principal& principal,
                                        const proto::FileReference& file) const {
  FileId file_id = file.file_id();
  if (file_id == 0) {
    proto::QueryRequest query;
    *query.mutable_get_file_info()->mutable_file() = file;
    const auto response = log_.GetState().Query(principal, query);
    if (!response.ok()) return 0;
    file_id = response->file().file_id();
  }
  return log_.GetState().HasWriteAccess(principal, file_id) ? file_id : 0;
}

bool DelegationService::HasRebinding(const Principal& principal,
                                     const proto::FileReference& file) const {
  // Another team must not delay the write with renames that cannot replace the file.
  return file.file_id() == 0 &&
         pending_changes_.HasRebinding(file.path(), [&](const Principal& author) {
           const FileId file_id = ResolveTarget(principal, file);
           return file_id == 0 || log_.GetState().HasWriteAccess(author, file_id);
         });
}

Task<absl::StatusOr<std::vector<PendingChanges::Record>>> DelegationService::RecallTargets(
    Principal principal, std::vector<Target> targets, FairQueue::Permit& permit) {
  std::vector<PendingChanges::Record> records;
  for (const Target& target : targets) {
    if (target.file.file_id() == 0) records.push_back(pending_changes_.AddPath(target.file.path()));
  }
  const auto is_resolution_final = [&] {
    return std::ranges::none_of(
        targets, [&](const Target& target) { return HasRebinding(principal, target.file); });
  };
  const std::optional<Leadership> leadership = log_.GetLog().GetLeadership();
  std::set<std::pair<FileId, SessionId>> recalled_files;
  // During each wait, a path can get another file, and a file its first delegation.
  for (int count = 0; count < kMaxResolutionCount; ++count) {
    std::vector<Change> changes;
    for (const Target& target : targets) {
      const FileId file_id = ResolveTarget(principal, target.file);
      if (file_id == 0 || !MayBeDelegated(file_id) ||
          !recalled_files.emplace(file_id, target.session_id).second) {
        continue;
      }
      records.push_back(pending_changes_.AddFile(file_id));
      changes.push_back({.file_id = file_id, .session_id = target.session_id});
    }
    if (!changes.empty()) {
      co_await RecallFiles(changes, permit);
    } else if (is_resolution_final()) {
      co_return records;
    } else {
      permit.reset();
      co_await rebinding_end_.WaitUntil(is_resolution_final,
                                        runtime_.GetTime() + kRebindingTimeout);
    }
    CO_RETURN_IF_ERROR(CheckLeadership(leadership));
  }
  co_return WithReason(absl::UnavailableError("the path of the write is being renamed repeatedly"),
                       ErrorReason::kOverloaded);
}

Task<absl::Status> DelegationService::RecallScopes(Principal principal,
                                                   const proto::MutationRequest& mutation,
                                                   std::vector<PendingChanges::Record>& records,
                                                   FairQueue::Permit& permit) {
  if (IsReadOnlyKey(principal.key_id)) co_return absl::OkStatus();
  const MetadataState& state = log_.GetState();
  const TeamId caller = principal.is_server ? kAdministratorTeamId : principal.team_id;
  const auto is_writable = [&](TeamId team_id) {
    return team_id == kAdministratorTeamId || state.HasTeamWriteAccess(caller, team_id);
  };
  metadata::ReadScopeChange change = state.FindReadScopeChange(caller, mutation);
  if (change.scopes.empty() ||
      (!change.ending_team_id && !pending_changes_.HasEndingTeam(is_writable))) {
    co_return absl::OkStatus();
  }
  const std::optional<Leadership> leadership = log_.GetLog().GetLeadership();
  std::set<std::string> recalled_names;
  for (int count = 0; count < kMaxResolutionCount; ++count) {
    if (change.ending_team_id) {
      records.push_back(pending_changes_.AddEndingTeam(*change.ending_team_id));
    }
    // Later moves recall their own files.
    const uint64_t move_number = pending_changes_.GetLastMoveNumber();
    while (pending_changes_.HasMoveUpTo(move_number)) co_await move_end_.Wait();
    change = state.FindReadScopeChange(caller, mutation);
    std::vector<Change> files;
    std::vector<metadata::ReadScope> large_scopes;
    for (const metadata::ReadScope& scope : change.scopes) {
      // A relative path gets another name if its directory has moved during a wait.
      if (!recalled_names.insert(scope.name).second) continue;
      records.push_back(pending_changes_.AddScope(scope.name));
      if (scope.has_many_files) large_scopes.push_back(scope);
      if (scope.file_id != 0 && MayBeDelegated(scope.file_id)) files.push_back({scope.file_id});
    }
    if (!files.empty()) co_await RecallFiles(files, permit);
    if (!large_scopes.empty()) co_await RecallLargeScopes(std::move(large_scopes), permit);
    CO_RETURN_IF_ERROR(CheckLeadership(leadership));
    change = state.FindReadScopeChange(caller, mutation);
    if (std::ranges::all_of(change.scopes, [&](const metadata::ReadScope& scope) {
          return recalled_names.contains(scope.name);
        })) {
      co_return absl::OkStatus();
    }
  }
  co_return WithReason(absl::UnavailableError("the path is being renamed repeatedly"),
                       ErrorReason::kOverloaded);
}

std::set<TeamId> DelegationService::ListHolderTeams(
    std::span<const metadata::ReadScope> scopes) const {
  std::set<TeamId> team_ids = {kAdministratorTeamId};
  for (const metadata::ReadScope& scope : scopes) {
    const std::vector<TeamId> reader_ids =
        scope.team_id ? log_.GetState().ListGrantees(*scope.team_id) : table_.ListTeams();
    team_ids.insert(reader_ids.begin(), reader_ids.end());
    if (scope.team_id) team_ids.insert(*scope.team_id);
  }
  std::erase_if(team_ids, [this](TeamId team_id) { return !table_.HasTeam(team_id); });
  return team_ids;
}

Task<> DelegationService::RecallLargeScopes(std::vector<metadata::ReadScope> scopes,
                                            FairQueue::Permit& permit) {
  permit.reset();
  std::vector<std::shared_ptr<const Sweep>> sweeps;
  for (const TeamId team_id : ListHolderTeams(scopes)) sweeps.push_back(RequestTeamSweep(team_id));
  std::vector<DelegationTable::Conflict> conflicts;
  for (const std::shared_ptr<const Sweep>& sweep : sweeps) {
    while (!sweep->is_complete) co_await sweep_end_.Wait();
    for (const metadata::ReadScope& scope : scopes) {
      const auto entry = sweep->scope_conflicts.find(scope.name);
      if (entry == sweep->scope_conflicts.end()) continue;
      conflicts.insert(conflicts.end(), entry->second.begin(), entry->second.end());
    }
  }
  co_await WaitForConflicts(conflicts, permit);
}

Task<> DelegationService::RecallDelegations(SessionId session_id,
                                            const proto::MutationResponse& response,
                                            FairQueue::Permit& permit) {
  if (!HasGroups()) co_return;
  std::vector<Change> changes;
  if (response.is_content_change() && MayBeDelegated(response.file().file_id())) {
    changes.push_back({response.file().file_id(), response.file().version(), session_id});
  }
  for (const FileId tree_id : response.changed_tree_ids()) {
    if (!MayBeDelegated(tree_id)) continue;
    changes.push_back({tree_id, response.tree_version(), session_id});
    if (!metadata::IsRootId(tree_id)) continue;
    for (const TeamId team_id : log_.GetState().ListGrantees(metadata::GetRootTreeTeam(tree_id))) {
      changes.push_back(
          {metadata::GetTreeId(tree_id, team_id), response.tree_version(), session_id});
    }
  }
  if (!changes.empty()) co_await RecallFiles(changes, permit);
}

Task<> DelegationService::RecallDelegations(SessionId session_id,
                                            const proto::BatchResponse& response,
                                            FairQueue::Permit& permit) {
  if (!HasGroups()) co_return;
  const auto results = SplitBatch(response.responses());
  RACKFS_CHECK(results.ok());
  std::vector<Change> changes;
  proto::MutationResponse result;
  for (const std::string_view bytes : *results) {
    RACKFS_CHECK(result.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
    if (result.is_content_change() && MayBeDelegated(result.file().file_id())) {
      changes.push_back({result.file().file_id(), result.file().version(), session_id});
    }
  }
  if (!changes.empty()) co_await RecallFiles(changes, permit);
}

bool DelegationService::ChangesReadability(TeamId caller,
                                           const proto::MutationRequest& mutation) const {
  return mutation.remove().purge() || mutation.has_purge_trash() || mutation.has_set_grant() ||
         mutation.has_revoke_access_key() ||
         (mutation.has_rename() && HasGroups() &&
          log_.GetState().IsMoveBetweenTeams(caller, mutation.rename()));
}

std::vector<metadata::ReadScope> DelegationService::ListPurgedScopes(
    TeamId caller, const proto::MutationRequest& mutation) const {
  const std::string& path =
      mutation.remove().purge() ? mutation.remove().path() : mutation.purge_trash().path();
  // The directory of a relative path can move to another team.
  if (!path.starts_with('/')) return {};
  return log_.GetState().FindReadScopeChange(caller, mutation).scopes;
}

Task<> DelegationService::RecallUnreadableFiles(std::vector<metadata::ReadScope> purged_scopes,
                                                FairQueue::Permit& permit) {
  if (!HasGroups()) co_return;
  permit.reset();
  std::vector<std::shared_ptr<const Sweep>> sweeps;
  if (purged_scopes.empty()) {
    sweeps.push_back(RequestSweep());
  } else {
    for (const TeamId team_id : ListHolderTeams(purged_scopes))
      sweeps.push_back(RequestTeamSweep(team_id));
  }
  std::vector<DelegationTable::Conflict> conflicts;
  for (const std::shared_ptr<const Sweep>& sweep : sweeps) {
    while (!sweep->is_complete) co_await sweep_end_.Wait();
    conflicts.insert(conflicts.end(), sweep->conflicts.begin(), sweep->conflicts.end());
  }
  co_await WaitForConflicts(conflicts, permit);
}

bool DelegationService::HasGroups() const {
  return !group_uses_.empty() || !log_.GetState().GetDelegationGroups().empty();
}

// The first grant in any other group follows a log entry, and so every earlier proposal.
bool DelegationService::MayBeDelegated(FileId file_id) const {
  const uint32_t group = GetDelegationGroup(file_id);
  return group_uses_.contains(group) || log_.GetState().GetDelegationGroups().contains(group);
}

Task<> DelegationService::RecallFiles(std::span<const Change> changes, FairQueue::Permit& permit) {
  std::vector<DelegationTable::Conflict> conflicts;
  for (const Change& change : changes) {
    for (const auto& conflict :
         table_.RecallFile(change.file_id, change.version, change.session_id)) {
      NotifyHolder(conflict.holder);
      conflicts.push_back(conflict);
    }
  }
  co_await WaitForConflicts(conflicts, permit);
}

Task<> DelegationService::WaitForConflicts(std::span<const DelegationTable::Conflict> conflicts,
                                           FairQueue::Permit& permit) {
  static const QueueWaitMetric wait_metric("delegation_recall");
  const TimePoint start_time = runtime_.GetTime();
  ObserveLeadership();
  // Every renewal from now on carries the recall.
  const TimePoint expiry_time = runtime_.GetTime() + kDelegationLifetime;
  // A master that has lost its leadership may not have observed the start of it.
  const TimePoint grace_end_time = leadership_ ? grace_end_time_ : expiry_time;
  if (!conflicts.empty() || runtime_.GetTime() < grace_end_time) permit.reset();
  for (const auto& conflict : conflicts) {
    while (runtime_.GetTime() < table_.GetConflictEnd(conflict)) {
      if (runtime_.GetTime() >= expiry_time) {
        table_.MarkExpired(conflict);
        break;
      }
      co_await WaitForHolder(conflict.holder,
                             std::min(expiry_time, table_.GetConflictEnd(conflict)));
    }
  }
  if (runtime_.GetTime() < grace_end_time) co_await runtime_.SleepUntil(grace_end_time);
  wait_metric.RecordWait(runtime_.GetTime() - start_time);
}

Task<> DelegationService::WaitForHolder(HolderKey key, TimePoint deadline) {
  std::shared_ptr<ConditionVariable>& entry = holder_changes_[key];
  if (entry == nullptr) entry = std::make_shared<ConditionVariable>(runtime_);
  std::shared_ptr<ConditionVariable> change = entry;
  co_await change->Wait(deadline);
  change.reset();
  if (holder_changes_.at(key).use_count() == 1) holder_changes_.erase(key);
}

void DelegationService::NotifyHolder(HolderKey key) {
  if (const auto entry = holder_changes_.find(key); entry != holder_changes_.end()) {
    entry->second->NotifyAll();
  }
}

absl::Status DelegationService::CheckLeadership(const std::optional<Leadership>& expected) const {
  if (log_.GetLog().GetLeadership() == expected) return log_.CheckLeadership();
  return WithReason(absl::UnavailableError("the leadership changed during the request"),
                    ErrorReason::kNotLeader);
}

void DelegationService::ObserveLeadership() {
  const std::optional<Leadership> leadership = log_.GetLog().GetLeadership();
  if (leadership == leadership_) return;
  leadership_ = leadership;
  grace_end_time_ = runtime_.GetTime() + kDelegationLifetime;
  // Another leader may have removed the groups.
  for (auto& [group, use] : group_uses_) use.is_logged = false;
  std::erase_if(group_uses_, [](const auto& entry) { return entry.second.pending_count == 0; });
}

Task<> DelegationService::RunMaintenance() {
  while (true) {
    co_await runtime_.Sleep(kMaintenanceInterval);
    while (table_.RemoveExpired(runtime_.GetTime(), kMaintenanceBatchCount)) {
      co_await runtime_.Yield();
    }
    if (runtime_.GetTime() >= next_sweep_time_ && table_.FindNextDelegation({})) RequestSweep();
    ObserveLeadership();
    if (leadership_ && runtime_.GetTime() >= grace_end_time_) co_await RemoveIdleGroups();
  }
}

std::shared_ptr<const DelegationService::Sweep> DelegationService::RequestSweep() {
  if (next_sweep_ == nullptr) next_sweep_ = std::make_shared<Sweep>();
  std::shared_ptr<const Sweep> sweep = next_sweep_;
  if (!std::exchange(is_sweeping_, true)) runtime_.Spawn(RunSweeps());
  return sweep;
}

void DelegationService::VisitDelegation(const DelegationTable::Entry& entry, Sweep& sweep) {
  const HolderKey& key = entry.holder;
  const Principal principal = {key.is_server, key.team_id, key.key_id};
  const auto file = GetFileInfo(principal, entry.file_id);
  const std::vector<std::string> scopes = ListPendingScopes(principal, entry.file_id);
  const bool ends_read_right = !file.ok() || !scopes.empty() || MayExpireSoon(entry.file_id);
  const DelegationTable::Conflict conflict = {key, entry.delegation_id,
                                              ends_read_right ? 0 : file->version()};
  // A new grant adds the directory changes of the grantor to the tree of the root.
  if ((ends_read_right || metadata::IsRootId(entry.file_id)) && table_.RecallDelegation(conflict)) {
    NotifyHolder(key);
    if (!file.ok()) sweep.conflicts.push_back(conflict);
    for (const std::string& scope : scopes) sweep.scope_conflicts[scope].push_back(conflict);
  }
}

std::shared_ptr<const DelegationService::Sweep> DelegationService::RequestTeamSweep(
    TeamId team_id) {
  const auto [entry, is_new] = next_team_sweeps_.try_emplace(team_id);
  if (entry->second == nullptr) entry->second = std::make_shared<Sweep>();
  std::shared_ptr<const Sweep> sweep = entry->second;
  if (is_new) runtime_.Spawn(RunTeamSweeps(team_id));
  return sweep;
}

Task<> DelegationService::RunTeamSweeps(TeamId team_id) {
  while (const std::shared_ptr<Sweep> sweep = std::exchange(next_team_sweeps_[team_id], nullptr)) {
    std::optional<DelegationTable::Entry> entry;
    do {
      const Semaphore::Permit turn = co_await team_sweep_turn_.Acquire();
      size_t count = 0;
      for (; count < kSweepBatchCount; ++count) {
        entry = table_.FindNextTeamDelegation(team_id, entry);
        if (!entry) break;
        VisitDelegation(*entry, *sweep);
      }
      co_await runtime_.Sleep(kSweepBatchDelay * count / kSweepBatchCount);
    } while (entry);
    sweep->is_complete = true;
    sweep_end_.NotifyAll();
  }
  next_team_sweeps_.erase(team_id);
}

Task<> DelegationService::RunSweeps() {
  // The count continues, so that the pace also holds for many short sweeps.
  size_t count = 0;
  while (const std::shared_ptr<Sweep> sweep = std::exchange(next_sweep_, nullptr)) {
    next_sweep_time_ = runtime_.GetTime() + kSweepInterval;
    for (auto entry = table_.FindNextDelegation({}); entry;
         entry = table_.FindNextDelegation(*entry)) {
      VisitDelegation(*entry, *sweep);
      if (++count % kSweepBatchCount == 0) co_await runtime_.Sleep(kSweepBatchDelay);
    }
    sweep->is_complete = true;
    sweep_end_.NotifyAll();
  }
  is_sweeping_ = false;
}

Task<> DelegationService::RemoveIdleGroups() {
  const auto& groups = log_.GetState().GetDelegationGroups();
  proto::Command command;
  auto group = groups.lower_bound(group_cursor_);
  for (size_t count = 0; count < kMaintenanceBatchCount && group != groups.end();
       ++count, ++group) {
    const auto use = group_uses_.find(*group);
    if (table_.HasDelegationInGroup(*group) ||
        (use != group_uses_.end() &&
         (use->second.pending_count > 0 ||
          runtime_.GetTime() < use->second.use_time + kGroupIdleTimeout))) {
      continue;
    }
    // A later grant logs the group again, after this command.
    group_uses_.erase(*group);
    command.mutable_update_delegation_groups()->add_removed_groups(*group);
  }
  group_cursor_ = group == groups.end() ? 0 : *group;
  if (!command.has_update_delegation_groups()) co_return;
  // After a failure, the next pass finds the groups again.
  (co_await log_.ProposeInternalCommand(std::move(command))).IgnoreError();
}

}  // namespace rackfs
