// The operations of Mutation that administer teams.
#include <algorithm>

#include <absl/strings/ascii.h>

#include "common/status.h"
#include "metadata/metadata_limits.h"
#include "metadata/mutations/mutation.h"

namespace rackfs::metadata {
namespace {

constexpr size_t kMaxKeyLabelBytes = 255;

absl::Status ValidateTeamName(const std::string& name) {
  if (name.size() <= kMaxTeamNameBytes && name.find('/') == std::string::npos && !name.empty() &&
      std::ranges::none_of(name, absl::ascii_iscntrl)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      absl::StrFormat(R"(a team name must have 1 to %d bytes, without "/" or control characters)",
                      kMaxTeamNameBytes));
}

}  // namespace

absl::Status Mutation::CreateTeam(const proto::CreateTeam& request) {
  RETURN_IF_ERROR(CheckAdministrator(caller_, "creating a team"));
  RETURN_IF_ERROR(ValidateTeamName(request.name()));
  if (tables_.teams.FindTeam(request.name())) {
    return absl::AlreadyExistsError(absl::StrFormat("team %s already exists", request.name()));
  }
  // Below level 3, removed teams count too.
  const size_t team_count = tables_.cluster.HasFeatureLevel(kFeatureLevel3)
                                ? tables_.teams.GetIdsByName().size()
                                : tables_.teams.GetTeamCount();
  if (team_count >= kMaxTeamCount) {
    return absl::ResourceExhaustedError(
        absl::StrFormat("the cluster has reached its limit of %d teams", kMaxTeamCount));
  }
  const std::string directory_path = "/" + request.name();
  ASSIGN_OR_RETURN(ResolvedPath path, ResolveWritablePath(directory_path));
  ASSIGN_OR_RETURN(const Destination destination,
                   PlanDestination(std::move(path), std::nullopt, /*overwrite=*/false,
                                   /*create_parents=*/false));

  const TeamId team_id = tables_.teams.AddTeam({.name = request.name()});
  LinkInode(tree_.CreateDirectory(team_id), destination);
  IssueAccessKey(team_id, /*is_read_only=*/false);
  return absl::OkStatus();
}

absl::Status Mutation::RemoveTeam(const proto::RemoveTeam& request) {
  RETURN_IF_ERROR(CheckAdministrator(caller_, "removing a team"));
  ASSIGN_OR_RETURN(const TeamId team_id,
                   tables_.teams.FindAdministeredTeam(caller_, request.name()));
  if (team_id == kAdministratorTeamId) {
    return absl::InvalidArgumentError("the administrator cannot be removed");
  }
  const std::string directory_path = "/" + request.name();
  ASSIGN_OR_RETURN(const ResolvedPath directory,
                   ResolvePresentPath(tables_, caller_, directory_path, proto::ACCESS_LEVEL_WRITE));
  RETURN_IF_ERROR(CheckEmpty(directory));
  if (tables_.teams[team_id].trashed_usage.GetEntryCount() > 0) {
    return absl::FailedPreconditionError(
        absl::StrFormat("the trash of team %s is not empty; purge it first", request.name()));
  }
  const auto& uploads = tables_.inodes.GetIndexes().visible_staging;
  if (const auto upload = uploads.lower_bound({team_id, 0});
      upload != uploads.end() && upload->first == team_id) {
    return absl::FailedPreconditionError(
        absl::StrFormat("team %s has unfinished uploads; abort them first", request.name()));
  }

  RecordDirectoryChange(directory);
  tree_.ReleaseInode(directory.slot);
  // Only a directory in the root may have a team.
  tables_.inodes.GetMutable(directory.slot).GetDirectory().team_id = kAdministratorTeamId;
  tables_.teams.RemoveTeam(team_id);
  return absl::OkStatus();
}

absl::Status Mutation::SetQuota(const proto::SetQuota& request) {
  RETURN_IF_ERROR(CheckAdministrator(caller_, "setting a quota"));
  ASSIGN_OR_RETURN(const TeamId team_id,
                   tables_.teams.FindAdministeredTeam(caller_, request.team()));
  Team& team = tables_.teams.GetMutable(team_id);
  if (request.has_max_bytes()) team.max_bytes = request.max_bytes();
  if (request.has_max_files()) team.max_files = request.max_files();
  return absl::OkStatus();
}

absl::Status Mutation::SetGrant(const proto::SetGrant& request) {
  ASSIGN_OR_RETURN(const TeamId team_id,
                   tables_.teams.FindAdministeredTeam(caller_, request.team()));
  ASSIGN_OR_RETURN(const TeamId grantee_id,
                   tables_.teams.FindAdministeredTeam(kAdministratorTeamId, request.grantee()));
  if (!proto::AccessLevel_IsValid(request.level())) {
    return absl::InvalidArgumentError(
        absl::StrFormat("unknown access level %d", static_cast<int>(request.level())));
  }
  if (team_id == kAdministratorTeamId || grantee_id == kAdministratorTeamId ||
      team_id == grantee_id) {
    return absl::InvalidArgumentError(
        "a grant needs two different teams, neither of which is the administrator");
  }
  tables_.teams.SetGrant(team_id, grantee_id, request.level());
  if (request.level() == proto::ACCESS_LEVEL_NONE) {
    tables_.directory_history.RecordWithdrawal(grantee_id, tables_.last_sequence);
  }
  return absl::OkStatus();
}

absl::Status Mutation::CreateAccessKey(const std::string& team, bool is_read_only) {
  ASSIGN_OR_RETURN(const TeamId team_id, tables_.teams.FindAdministeredTeam(caller_, team));
  if (is_read_only && team_id == kAdministratorTeamId) {
    return absl::InvalidArgumentError(
        "the administrator cannot have a read-only key; grant read access to a team instead");
  }
  if (tables_.teams[team_id].key_ids.size() >= kMaxTeamKeys) {
    return absl::ResourceExhaustedError(
        absl::StrFormat("team %s has reached its limit of %d access keys", team, kMaxTeamKeys));
  }
  IssueAccessKey(team_id, is_read_only);
  return absl::OkStatus();
}

absl::Status Mutation::CreateKeyWithOptions(const proto::CreateKeyWithOptions& request) {
  ASSIGN_OR_RETURN(const TeamId team_id,
                   tables_.teams.FindAdministeredTeam(caller_, request.team()));
  proto::KeyOptions options;
  options.set_forbids_purge(request.options().forbids_purge());
  options.set_label(request.options().label());
  if (options.label().size() > kMaxKeyLabelBytes) {
    return absl::InvalidArgumentError(absl::StrFormat("the label has %d bytes, the limit is %d",
                                                      options.label().size(), kMaxKeyLabelBytes));
  }
  if (!request.options().path().empty()) {
    ASSIGN_OR_RETURN(const PathComponents components, SplitPath(request.options().path()));
    options.set_path(JoinPath(components));
    RETURN_IF_ERROR(
        ResolvePath(tables_, team_id, options.path(), proto::ACCESS_LEVEL_READ).status());
  }
  if (request.lifetime_ms() != 0)
    options.set_expiry_time_unix_ms(GetTimeAfter(request.lifetime_ms()));
  if (team_id == kAdministratorTeamId && IsRestricted(options)) {
    return absl::InvalidArgumentError("a key of the administrator cannot have restrictions");
  }
  RETURN_IF_ERROR(CreateAccessKey(request.team(), request.is_read_only()));
  tables_.teams.SetKeyOptions(team_id, response_.access_key().key_id(), options);
  return absl::OkStatus();
}

absl::Status Mutation::RevokeAccessKey(const proto::RevokeAccessKey& request) {
  ASSIGN_OR_RETURN(const TeamId team_id,
                   tables_.teams.FindAdministeredTeam(caller_, request.team()));
  const auto& key_ids = tables_.teams[team_id].key_ids;
  if (!key_ids.contains(request.key_id())) {
    return absl::NotFoundError(
        absl::StrFormat("team %s has no key with id %d", request.team(), request.key_id()));
  }
  if (team_id == kAdministratorTeamId && key_ids.size() == 1) {
    return absl::FailedPreconditionError("the last key of the administrator cannot be revoked");
  }
  tables_.teams.RevokeKey(team_id, request.key_id());
  return absl::OkStatus();
}

void Mutation::IssueAccessKey(TeamId team_id, bool is_read_only) {
  const uint64_t key_id = tables_.IssueSequence() | (is_read_only ? kReadOnlyKeyFlag : 0);
  tables_.teams.GetMutable(team_id).key_ids.insert(key_id);
  response_.mutable_access_key()->set_team_id(team_id);
  response_.mutable_access_key()->set_key_id(key_id);
}

}  // namespace rackfs::metadata
