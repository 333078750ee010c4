#include "metadata/teams/team_table.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "common/status.h"
#include "metadata/metadata_limits.h"

namespace rackfs::metadata {
namespace {

absl::Status MakeQuotaError(const std::string& message) {
  return WithReason(absl::ResourceExhaustedError(message), ErrorReason::kQuotaExceeded);
}

// Checks one member of Usage against `quota`.
absl::Status CheckQuantity(const Team& team, std::string_view unit, int64_t Usage::* quantity,
                           uint64_t quota, const Usage& active_change, const Usage& trash_change) {
  if (quota == 0) return absl::OkStatus();
  const auto limit = static_cast<int64_t>(std::min<uint64_t>(quota, kMaxTeamBytes));
  const int64_t used = team.GetChargedUsage().*quantity;
  const int64_t growth = active_change.*quantity;
  if (growth > 0 && used + growth > limit) {
    return MakeQuotaError(absl::StrFormat(
        "quota of team %s exceeded: %d %s are in use, the request adds %d, the limit is %d",
        team.name, used, unit, growth, limit));
  }
  const int64_t trashed = team.trashed_usage.*quantity;
  const int64_t total_growth = growth + trash_change.*quantity;
  if (total_growth > 0 && used + trashed + total_growth > 2 * limit) {
    return MakeQuotaError(absl::StrFormat(
        "quota of team %s exceeded: %d %s are in use and %d in the trash, the request adds %d, the "
        "limit including the trash is %d; purge the trash",
        team.name, used, unit, trashed, total_growth, 2 * limit));
  }
  return absl::OkStatus();
}

// Returns the largest growth that CheckQuantity() accepts for a nonzero `quota`.
uint64_t GetAvailableQuantity(const Team& team, int64_t Usage::* quantity, uint64_t quota) {
  const auto limit = static_cast<int64_t>(std::min<uint64_t>(quota, kMaxTeamBytes));
  const int64_t active_limit = std::min(limit, 2 * limit - team.trashed_usage.*quantity);
  return std::max<int64_t>(active_limit - team.GetChargedUsage().*quantity, 0);
}

}  // namespace

void DescribeKeys(const Team& team, google::protobuf::RepeatedPtrField<proto::DescribedKey>& keys) {
  for (const auto& [key_id, options] : team.key_options) {
    proto::DescribedKey& key = *keys.Add();
    key.set_key_id(key_id);
    *key.mutable_options() = options;
  }
}

std::optional<TeamId> TeamTable::FindTeam(const std::string& name) const {
  const auto entry = ids_by_name_.find(name);
  if (entry == ids_by_name_.end()) return std::nullopt;
  return entry->second;
}

absl::StatusOr<TeamId> TeamTable::FindAdministeredTeam(TeamId caller,
                                                       const std::string& name) const {
  const std::optional<TeamId> team_id = FindTeam(name);
  if (team_id != caller) RETURN_IF_ERROR(CheckAdministrator(caller, "administering another team"));
  if (!team_id) {
    return absl::NotFoundError(
        absl::StrFormat("team %s does not exist", name.substr(0, kMaxNameBytes)));
  }
  return *team_id;
}

absl::Status TeamTable::Authenticate(const Principal& principal) const {
  if (principal.is_server || (principal.team_id < teams_.GetSize() &&
                              teams_[principal.team_id].key_ids.contains(principal.key_id))) {
    return absl::OkStatus();
  }
  return absl::UnauthenticatedError(
      absl::StrFormat("the access key is revoked or unknown: team_id=%d key_id=%d",
                      principal.team_id, principal.key_id));
}

const proto::KeyOptions& TeamTable::GetKeyOptions(const Principal& principal) const {
  if (!principal.is_server && principal.team_id < teams_.GetSize()) {
    const auto& options = teams_[principal.team_id].key_options;
    if (const auto key = options.find(principal.key_id); key != options.end()) return key->second;
  }
  return proto::KeyOptions::default_instance();
}

void TeamTable::SetKeyOptions(TeamId team_id, uint64_t key_id, const proto::KeyOptions& options) {
  GetMutable(team_id).key_options[key_id] = options;
  if (options.expiry_time_unix_ms() != 0) {
    key_expiries_.emplace(options.expiry_time_unix_ms(), team_id, key_id);
  }
}

void TeamTable::RevokeKey(TeamId team_id, uint64_t key_id) {
  EraseKey(team_id, key_id);
  if (cluster_.HasFeatureLevel(kFeatureLevel5)) RecordRevocation(key_id);
}

void TeamTable::RepeatRevocation(uint64_t key_id) {
  for (const auto& [name, team_id] : ids_by_name_) {
    if (teams_[team_id].key_ids.contains(key_id)) EraseKey(team_id, key_id);
  }
  RecordRevocation(key_id);
}

void TeamTable::RecordRevocation(uint64_t key_id) {
  std::erase(revoked_key_ids_, key_id);
  revoked_key_ids_.push_back(key_id);
  if (revoked_key_ids_.size() > kMaxRevokedKeyCount) {
    revoked_key_ids_.erase(revoked_key_ids_.begin());
  }
}

void TeamTable::EraseKey(TeamId team_id, uint64_t key_id) {
  key_expiries_.erase({GetKeyOptions({.team_id = team_id, .key_id = key_id}).expiry_time_unix_ms(),
                       team_id, key_id});
  GetMutable(team_id).key_options.erase(key_id);
  GetMutable(team_id).key_ids.erase(key_id);
}

std::optional<Principal> TeamTable::FindExpiredKey(int64_t time_unix_ms) const {
  if (key_expiries_.empty()) return std::nullopt;
  const auto [expiry_time_unix_ms, team_id, key_id] = *key_expiries_.begin();
  if (expiry_time_unix_ms > time_unix_ms) return std::nullopt;
  return Principal{.team_id = team_id, .key_id = key_id};
}

bool TeamTable::HasAccess(TeamId caller, TeamId owner, proto::AccessLevel level) const {
  if (caller == kAdministratorTeamId || caller == owner) return true;
  const auto& grants = teams_[owner].grants;
  const auto grant = grants.find(caller);
  return grant != grants.end() && grant->second >= level;
}

absl::Status TeamTable::CheckQuota(TeamId team_id, const Usage& active_change,
                                   const Usage& trash_change) const {
  const Team& team = teams_[team_id];
  const Usage growth = active_change + trash_change;
  RETURN_IF_ERROR(CheckEntryCount(growth.GetEntryCount()));
  RETURN_IF_ERROR(CheckTotalBytes(team_id, growth.byte_count));
  RETURN_IF_ERROR(CheckQuantity(team, "bytes", &Usage::byte_count, team.max_bytes, active_change,
                                trash_change));
  RETURN_IF_ERROR(CheckQuantity(team, "files", &Usage::file_count, team.max_files, active_change,
                                trash_change));
  // Enough for every file to have a path of its own, but a bound on the memory of the masters.
  const uint64_t max_directories =
      std::min<uint64_t>(team.max_files, kMaxEntryCount) * kMaxPathDepth;
  return CheckQuantity(team, "directories", &Usage::directory_count, max_directories, active_change,
                       trash_change);
}

absl::Status TeamTable::CheckTotalBytes(TeamId team_id, int64_t added_bytes) const {
  const Team& team = teams_[team_id];
  if ((team.GetActiveUsage() + team.trashed_usage).byte_count + added_bytes <= kMaxTeamBytes) {
    return absl::OkStatus();
  }
  return MakeQuotaError(absl::StrFormat("the files of team %s would exceed the limit of %d bytes",
                                        team.name, kMaxTeamBytes));
}

absl::Status TeamTable::CheckUnscannedBytes(TeamId team_id, int64_t added_bytes) const {
  const Team& team = teams_[team_id];
  if (team.max_bytes == 0) return absl::OkStatus();
  int64_t unscanned_bytes = 0;
  for (const auto& [file_id, tree] : team.read_only_trees) {
    if (tree.is_unscanned) unscanned_bytes += tree.size;
  }
  if (unscanned_bytes == 0 || std::cmp_less_equal(unscanned_bytes + added_bytes, team.max_bytes)) {
    return absl::OkStatus();
  }
  return MakeOverloadedError(
      absl::StrFormat("earlier read-only snapshots of team %s await the scan for their charge: "
                      "unscanned_bytes=%d added_bytes=%d max_bytes=%d",
                      team.name, unscanned_bytes, added_bytes, team.max_bytes),
      kRetryDelay);
}

absl::Status TeamTable::CheckEntryCount(int64_t added_count) const {
  const int64_t max_count =
      cluster_.HasFeatureLevel(kFeatureLevel4) ? kMaxEntryCount : kMaxLevel3EntryCount;
  if (added_count <= 0 || entry_count_ + added_count <= max_count) return absl::OkStatus();
  return MakeQuotaError(absl::StrFormat(
      "the namespace would exceed its limit of %d files and directories", max_count));
}

proto::QuotaBalance TeamTable::GetQuotaBalance(TeamId team_id) const {
  const Team& team = teams_[team_id];
  proto::QuotaBalance balance;
  balance.set_max_bytes(team.max_bytes);
  balance.set_available_bytes(GetAvailableQuantity(team, &Usage::byte_count, team.max_bytes));
  balance.set_max_files(team.max_files);
  balance.set_available_files(GetAvailableQuantity(team, &Usage::file_count, team.max_files));
  return balance;
}

absl::StatusOr<int64_t> TeamTable::CountAllocatableChunks(
    TeamId team_id, const ChunkOverhead& overhead, const proto::AllocateChunks& request) const {
  const Team& team = teams_[team_id];
  if (team.max_bytes == 0 || request.chunk_bytes() == 0) return request.placements_size();
  const auto clamp_size = [](uint64_t size) {
    return static_cast<int64_t>(std::min<uint64_t>(size, kMaxTeamBytes));
  };
  int64_t limit = 2 * clamp_size(team.max_bytes) + clamp_size(request.overhead_allowance_bytes());
  // A write in place adds no size, but the read-only snapshots keep what it replaces.
  if (cluster_.HasFeatureLevel(kFeatureLevel4)) {
    const int64_t excess = team.GetChargedUsage().byte_count - clamp_size(team.max_bytes);
    limit -= std::clamp<int64_t>(excess, 0, limit);
  }
  const int64_t chunk_count =
      (limit - overhead.unreferenced_bytes) / clamp_size(request.chunk_bytes()) -
      overhead.open_chunk_count;
  if (chunk_count > 0) return chunk_count;
  return MakeQuotaError(absl::StrFormat(
      "quota of team %s exceeded: it has %d open chunks of %d bytes, and %d overwritten or deleted "
      "bytes that are not compacted yet, the limit for both is %d bytes; use fewer writers, or "
      "wait for compaction",
      team.name, overhead.open_chunk_count, request.chunk_bytes(), overhead.unreferenced_bytes,
      limit));
}

void TeamTable::VisitReadableTeams(TeamId caller,
                                   absl::FunctionRef<void(const Team&)> visitor) const {
  if (caller == kAdministratorTeamId) {
    for (const auto& [name, team_id] : ids_by_name_) visitor(teams_[team_id]);
    return;
  }
  visitor(teams_[caller]);
  for (const TeamId team_id : GetGrantors(caller)) visitor(teams_[team_id]);
}

void TeamTable::SetGrant(TeamId team_id, TeamId grantee_id, proto::AccessLevel level) {
  auto& grants = teams_.GetMutable(team_id).grants;
  if (level == proto::ACCESS_LEVEL_NONE) {
    grants.erase(grantee_id);
    grantors_[grantee_id].erase(team_id);
  } else {
    grants[grantee_id] = level;
    grantors_[grantee_id].insert(team_id);
  }
}

void TeamTable::SetReadOnlyTree(TeamId team_id, FileId file_id, const ReadOnlyTree& tree) {
  Team& team = GetMutable(team_id);
  const ReadOnlyTree previous = std::exchange(team.read_only_trees[file_id], tree);
  team.uncharged_bytes +=
      (tree.size - tree.charged_bytes) - (previous.size - previous.charged_bytes);
}

void TeamTable::RemoveReadOnlyTree(TeamId team_id, FileId file_id) {
  if (!teams_[team_id].read_only_trees.contains(file_id)) return;
  DistributeCharge(team_id, EraseReadOnlyTree(team_id, file_id));
}

void TeamTable::RemoveReadOnlyTrees(
    TeamId team_id, absl::FunctionRef<bool(FileId, const ReadOnlyTree&)> predicate) {
  std::vector<FileId> file_ids;
  for (const auto& [file_id, tree] : teams_[team_id].read_only_trees) {
    if (predicate(file_id, tree)) file_ids.push_back(file_id);
  }
  uint64_t removed_bytes = 0;
  for (const FileId file_id : file_ids) removed_bytes += EraseReadOnlyTree(team_id, file_id);
  DistributeCharge(team_id, removed_bytes);
}

void TeamTable::SetSnapshotCharges(const proto::SetSnapshotCharges& command) {
  if (command.team_id() >= teams_.GetSize()) return;
  uint64_t removed_bytes = 0;
  for (const proto::SetSnapshotCharges::Charge& charge : command.charges()) {
    const auto& trees = teams_[command.team_id()].read_only_trees;
    const auto entry = trees.find(charge.file_id());
    if (entry == trees.end()) {
      removed_bytes += charge.bytes();
      continue;
    }
    ReadOnlyTree tree = entry->second;
    tree.charged_bytes = static_cast<int64_t>(std::min<uint64_t>(charge.bytes(), tree.size));
    tree.is_unscanned = false;
    SetReadOnlyTree(command.team_id(), charge.file_id(), tree);
  }
  DistributeCharge(command.team_id(), removed_bytes);
}

uint64_t TeamTable::EraseReadOnlyTree(TeamId team_id, FileId file_id) {
  Team& team = GetMutable(team_id);
  const ReadOnlyTree tree = team.read_only_trees.extract(file_id).mapped();
  team.uncharged_bytes -= tree.size - tree.charged_bytes;
  return tree.charged_bytes;
}

void TeamTable::DistributeCharge(TeamId team_id, uint64_t byte_count) {
  if (byte_count == 0) return;
  Team& team = GetMutable(team_id);
  // The result of a running scan replaces the charges of the other snapshots.
  for (const bool is_unscanned : {true, false}) {
    for (auto& [file_id, tree] : team.read_only_trees) {
      if (tree.is_unscanned != is_unscanned) continue;
      const auto added_bytes =
          static_cast<int64_t>(std::min<uint64_t>(byte_count, tree.size - tree.charged_bytes));
      tree.charged_bytes += added_bytes;
      team.uncharged_bytes -= added_bytes;
      byte_count -= added_bytes;
    }
  }
}

TeamId TeamTable::AddTeam(Team team) {
  const auto team_id = static_cast<TeamId>(teams_.AddElement());
  if (!team.name.empty()) ids_by_name_.emplace(team.name, team_id);
  grantors_.try_emplace(team_id);
  for (const auto& [grantee_id, level] : team.grants) grantors_[grantee_id].insert(team_id);
  teams_.GetMutable(team_id) = std::move(team);
  return team_id;
}

void TeamTable::RemoveTeam(TeamId team_id) {
  while (!teams_[team_id].key_ids.empty()) RevokeKey(team_id, *teams_[team_id].key_ids.begin());
  for (const TeamId grantor_id : std::exchange(grantors_.at(team_id), {})) {
    teams_.GetMutable(grantor_id).grants.erase(team_id);
  }
  const Team team = std::exchange(teams_.GetMutable(team_id), {});
  for (const auto& [grantee_id, level] : team.grants) grantors_.at(grantee_id).erase(team_id);
  ids_by_name_.erase(team.name);
}

void TeamTable::AddUsage(const InodeLocation& location, const Usage& change) {
  Team& team = teams_.GetMutable(location.team_id);
  if (location.state == InodeState::kLinked) {
    team.linked_usage += change;
  } else if (location.state == InodeState::kStaged) {
    const StagingCharge charge = GetStagingCharge(location.staging_role, change);
    team.staged_usage += charge.active;
    team.trashed_usage += charge.trashed;
  } else if (location.state == InodeState::kTrashed) {
    team.trashed_usage += change;
  } else {
    return;
  }
  entry_count_ += change.GetEntryCount();
}

StagingCharge GetStagingCharge(StagingRole role, const Usage& usage) {
  if (role == StagingRole::kFile) return {.active = usage};
  const Usage bytes = {.byte_count = usage.byte_count};
  return role == StagingRole::kPart ? StagingCharge{.active = bytes}
                                    : StagingCharge{.trashed = bytes};
}

absl::Status CheckAdministrator(TeamId caller, std::string_view operation) {
  if (caller == kAdministratorTeamId) return absl::OkStatus();
  return absl::PermissionDeniedError(
      absl::StrFormat("permission denied: %s requires the administrator's key", operation));
}

}  // namespace rackfs::metadata
