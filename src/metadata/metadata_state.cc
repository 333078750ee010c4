#include "metadata/metadata_state.h"

#include <algorithm>
#include <array>
#include <cstdlib>
#include <limits>

#include <spdlog/spdlog.h>

#include "common/error_proto.h"
#include "common/status.h"
#include "metadata/feature_level_fields.h"
#include "metadata/metadata_limits.h"
#include "metadata/mutations/client_commands.h"
#include "metadata/mutations/maintenance.h"
#include "metadata/mutations/request_checks.h"
#include "metadata/namespace/file_tree.h"
#include "metadata/namespace/resolution.h"
#include "metadata/queries/file_info.h"
#include "metadata/queries/file_prefetching.h"
#include "metadata/queries/queries.h"
#include "metadata/snapshot/state_snapshot.h"
#include "metadata/tables.h"

namespace rackfs {
namespace {

using metadata::Tables;

// Keeps conversions to nanoseconds and sums and differences of times from overflowing.
constexpr int64_t kMaxTimeMs = std::numeric_limits<int64_t>::max() / 1'000'000;

int64_t ClampTime(int64_t time_unix_ms) { return std::clamp<int64_t>(time_unix_ms, 0, kMaxTimeMs); }

absl::Status ApplyMasterCommand(Tables& tables, const proto::Command& command,
                                int64_t time_unix_ms) {
  // The history of level 3 lacks the removals that have followed an earlier lookup.
  if (command.cluster().raise_feature_level().feature_level() >= kFeatureLevel3 &&
      !tables.cluster.HasFeatureLevel(kFeatureLevel3)) {
    tables.removal_history.SetEvictedVersion(tables.last_sequence);
  }
  if (command.has_cluster()) return tables.cluster.ApplyCommand(command.cluster());
  if (command.has_maintain_namespace()) {
    metadata::MaintainNamespace(tables, time_unix_ms, command.maintain_namespace());
    return absl::OkStatus();
  }
  if (command.has_set_snapshot_charges()) {
    tables.teams.SetSnapshotCharges(command.set_snapshot_charges());
    return absl::OkStatus();
  }
  if (command.has_revoke_keys()) {
    for (const uint64_t id : command.revoke_keys().key_ids()) tables.teams.RepeatRevocation(id);
    return absl::OkStatus();
  }
  if (command.has_update_delegation_groups()) {
    const proto::UpdateDelegationGroups& update = command.update_delegation_groups();
    tables.delegation_groups.insert(update.added_groups().begin(), update.added_groups().end());
    for (const uint32_t group : update.removed_groups()) tables.delegation_groups.erase(group);
    return absl::OkStatus();
  }
  if (!command.has_expire_sessions()) {
    return absl::UnimplementedError("the command is malformed or has no known operation");
  }
  for (const SessionId session_id : command.expire_sessions().session_ids()) {
    metadata::EndSession(tables, session_id, time_unix_ms);
  }
  return absl::OkStatus();
}

// Skipping a chosen command would make this master's state differ from that of the others.
[[noreturn]] void ExitForUnknownVersion(LogIndex log_index, const proto::Command& command) {
  spdlog::critical(
      "unknown command format version, so this master needs a newer rackfs: log_index={} "
      "expected_version={} actual_version={}",
      log_index, kCommandFormatVersion, command.format_version());
  std::_Exit(EXIT_FAILURE);
}

std::string EncodeResult(const absl::Status& status, LogIndex log_index) {
  proto::CommandResult result;
  if (!status.ok()) *result.mutable_error() = EncodeError(status);
  result.set_log_index(log_index);
  return result.SerializeAsString();
}

// Extends the retention time of `file` to the end of the read-only snapshots that contain it.
void AddSnapshotRetention(const Tables& tables, proto::FileInfo& file) {
  const auto file_slot = tables.inodes.FindInode(file.file_id());
  if (!file_slot) return;
  const auto& trees = tables.teams[tables.inodes.LocateInode(*file_slot).team_id].read_only_trees;
  if (trees.empty()) return;
  for (auto slot = *file_slot; slot != metadata::kRootSlot; slot = tables.inodes[slot].parent) {
    const auto tree = trees.find(tables.inodes.GetFileId(slot));
    if (tree == trees.end()) continue;
    file.set_retain_until_unix_ms(
        std::max(file.retain_until_unix_ms(), tree->second.end_time_unix_ms));
  }
}

}  // namespace

MetadataState::MetadataState() : tables_(std::make_unique<Tables>()) {
  tables_->teams.AddTeam(
      {.name = metadata::kAdministratorTeamName, .key_ids = {kInitialAdministratorKeyId}});
  const metadata::InodeSlot root = metadata::FileTree(*tables_, 0).CreateDirectory();
  tables_->inodes.AttachInode(root, metadata::InodeState::kLinked);
}

MetadataState::~MetadataState() = default;

void MetadataState::RecordProposer(LogIndex log_index, uint64_t boot_id) {
  tables_->cluster.RecordProposer(log_index, boot_id);
}

std::string MetadataState::Apply(LogIndex log_index, std::string_view command) {
  // Holds the messages of a typical command, which then need no heap allocation.
  alignas(std::max_align_t) std::array<char, 4096> arena_block;
  google::protobuf::Arena arena(arena_block.data(), arena_block.size());
  auto& parsed = *google::protobuf::Arena::CreateMessage<proto::Command>(&arena);
  metadata::ParseLoggedMessage(command, tables_->cluster.GetFeatureLevel(), parsed);
  if (parsed.format_version() > kCommandFormatVersion) ExitForUnknownVersion(log_index, parsed);

  Tables& tables = *tables_;
  const int64_t time_unix_ms = ClampTime(parsed.time_unix_ms());
  const size_t garbage_count = metadata::GetGarbageCount(tables);
  const int64_t extent_count = tables.extents.GetStoredExtentCount();
  tables.cluster.BeginCommand(log_index, time_unix_ms,
                              std::min<uint64_t>(parsed.time_uncertainty_ms(), kMaxTimeMs));
  std::string result =
      parsed.has_client()
          ? metadata::ApplyClientCommand(tables, parsed.client(), time_unix_ms, arena)
          : EncodeResult(ApplyMasterCommand(tables, parsed, time_unix_ms), log_index);
  if (parsed.cluster().has_update_settings())
    settings_listener_(tables.cluster.GetLoggedSettings());
  // A small deletion thus needs no MaintainNamespace, and a stream of them builds no backlog.
  if (metadata::GetGarbageCount(tables) > garbage_count) {
    metadata::CollectGarbage(tables, metadata::kInlineReleaseBudget);
  }
  // A command that stores many extents frees at least as many, so no loop of them outruns
  // maintenance.
  if (const int64_t added_count = tables.extents.GetStoredExtentCount() - extent_count;
      added_count > metadata::kInlineReleaseBudget &&
      tables.cluster.HasFeatureLevel(kFeatureLevel2)) {
    metadata::CollectGarbage(tables, metadata::kInlineReleaseBudget);
    int64_t budget = added_count;
    tables.extents.ReleaseSegments(budget);
  }
  tables.cluster.EndCommand();
  return result;
}

std::unique_ptr<SnapshotReader> MetadataState::CreateSnapshotReader() {
  return metadata::CreateSnapshotReader(*tables_);
}

std::unique_ptr<SnapshotLoader> MetadataState::CreateSnapshotLoader() {
  return metadata::CreateSnapshotLoader([this](std::unique_ptr<Tables>& loaded_tables) {
    tables_.swap(loaded_tables);
    tables_->cluster.SetObserver(cluster_observer_);
    settings_listener_(tables_->cluster.GetLoggedSettings());
  });
}

absl::Status MetadataState::Authenticate(const Principal& principal) const {
  return tables_->teams.Authenticate(principal);
}

absl::StatusOr<proto::QueryResponse> MetadataState::Query(
    const Principal& principal, const proto::QueryRequest& request) const {
  proto::QueryResponse response;
  RETURN_IF_ERROR(AnswerQuery(principal, request, response));
  return response;
}

absl::Status MetadataState::AnswerQuery(const Principal& principal,
                                        const proto::QueryRequest& request,
                                        proto::QueryResponse& response) const {
  RETURN_IF_ERROR(Authenticate(principal));
  const TeamId caller = principal.is_server ? kAdministratorTeamId : principal.team_id;
  RETURN_IF_ERROR(metadata::AnswerQuery(
      *tables_, caller, tables_->teams.GetKeyOptions(principal).path(), request, response));
  if (!request.get_file_info().requires_write_access()) return absl::OkStatus();
  if (!HasWriteAccess(principal, response.file().file_id())) {
    return absl::PermissionDeniedError(absl::StrFormat(
        "permission denied: the key has no write access: file_id=%d", response.file().file_id()));
  }
  // A query has no clock, so the client decides whether the retention has ended.
  if (!response.file().is_directory()) AddSnapshotRetention(*tables_, *response.mutable_file());
  return absl::OkStatus();
}

bool MetadataState::IsMoveBetweenTeams(TeamId caller, const proto::Rename& rename) const {
  const auto source =
      metadata::ResolvePath(*tables_, caller, rename.source(), proto::ACCESS_LEVEL_WRITE);
  const auto destination =
      metadata::ResolvePath(*tables_, caller, rename.destination(), proto::ACCESS_LEVEL_WRITE);
  return source.ok() && destination.ok() && source->team_id != destination->team_id;
}

absl::Status MetadataState::LimitAllocation(TeamId caller, proto::MutationRequest& request) const {
  return metadata::LimitAllocation(*tables_, caller, request);
}

void MetadataState::PrefetchFiles(std::span<const proto::FileReference* const> files) const {
  metadata::PrefetchFiles(*tables_, files);
}

const ClusterState& MetadataState::GetClusterState() const { return tables_->cluster; }

void MetadataState::SetClusterObserver(ClusterObserver* observer) {
  cluster_observer_ = observer;
  tables_->cluster.SetObserver(observer);
}

std::optional<TeamId> MetadataState::FindSessionTeam(SessionId session_id) const {
  const metadata::Session* session = tables_->sessions.FindSession(session_id);
  if (session == nullptr) return std::nullopt;
  return session->team_id;
}

bool MetadataState::IsSessionOwner(const Principal& principal, SessionId session_id) const {
  const metadata::Session* session = tables_->sessions.FindSession(session_id);
  return session != nullptr && session->team_id == principal.team_id &&
         metadata::MatchesSessionKey(*tables_, *session, principal);
}

size_t MetadataState::CountSessionResources(SessionId session_id) const {
  const metadata::Session* session = tables_->sessions.FindSession(session_id);
  if (session == nullptr) return 0;
  const auto& staging = tables_->inodes.GetIndexes().session_staging;
  return (staging.contains(session_id) ? staging.at(session_id).size() : 0) +
         tables_->cluster.CountSessionChunks(session_id) + session->locks.size() +
         session->results.size();
}

std::vector<SessionId> MetadataState::ListSessionIds() const {
  return tables_->sessions.ListSessionIds();
}

std::span<const uint64_t> MetadataState::GetRevokedKeyIds() const {
  return tables_->teams.GetRevokedKeyIds();
}

const absl::btree_set<uint32_t>& MetadataState::GetDelegationGroups() const {
  return tables_->delegation_groups;
}

std::string MetadataState::GetAbsolutePath(const std::string& path) const {
  return metadata::ExpandRelativePath(*tables_, kAdministratorTeamId, path).value_or(path);
}

FileId MetadataState::FindDeepestEntry(const std::string& path) const {
  const auto entry =
      metadata::ResolvePath(*tables_, kAdministratorTeamId, path, proto::ACCESS_LEVEL_READ);
  return entry.ok() ? tables_->inodes.GetFileId(entry->slot) : 0;
}

bool MetadataState::HasWriteAccess(const Principal& principal, FileId file_id) const {
  const auto slot = tables_->inodes.FindInode(file_id);
  return slot && !IsReadOnlyKey(principal.key_id) &&
         tables_->teams.HasAccess(principal.team_id, tables_->inodes.LocateInode(*slot).team_id,
                                  proto::ACCESS_LEVEL_WRITE);
}

bool MetadataState::HasTeamWriteAccess(TeamId caller, TeamId owner) const {
  return tables_->teams.HasAccess(caller, owner, proto::ACCESS_LEVEL_WRITE);
}

proto::LockBlocker MetadataState::FindLockBlocker(TeamId caller, SessionId session_id,
                                                  const proto::SetLock& request) const {
  return metadata::FindLockBlocker(*tables_, caller, session_id, request);
}

metadata::ReadScopeChange MetadataState::FindReadScopeChange(
    TeamId caller, const proto::MutationRequest& mutation) const {
  return metadata::FindReadScopeChange(*tables_, caller, mutation);
}

std::vector<std::string> MetadataState::ListReadRightNames(const Principal& holder,
                                                           FileId file_id) const {
  return metadata::ListReadRightNames(*tables_, holder, file_id);
}

bool MetadataState::MayExpire(FileId file_id, int64_t deletion_unix_ms) const {
  return metadata::MayExpire(*tables_, file_id, deletion_unix_ms);
}

std::vector<TeamId> MetadataState::ListGrantees(TeamId team_id) const {
  std::vector<TeamId> grantee_ids;
  for (const auto& [grantee_id, level] : tables_->teams[team_id].grants) {
    grantee_ids.push_back(grantee_id);
  }
  return grantee_ids;
}

std::string MetadataState::GetTeamName(TeamId team_id) const {
  return team_id < tables_->teams.GetTeamCount() ? tables_->teams[team_id].name : "";
}

bool MetadataState::VisitExtents(
    FileId file_id, uint64_t file_offset,
    absl::FunctionRef<bool(uint64_t file_offset, const proto::Extent&)> visitor) const {
  const std::optional<metadata::InodeSlot> slot = metadata::FindLiveInode(*tables_, file_id);
  if (!slot || tables_->inodes[*slot].IsDirectory()) return false;
  tables_->extents.VisitExtents(tables_->inodes[*slot].GetFile().extents, file_offset,
                                kMaxFileBytes,
                                [&](uint64_t offset, const metadata::Extent& extent) {
                                  proto::Extent encoded;
                                  extent.Encode(encoded);
                                  return visitor(offset, encoded);
                                });
  return true;
}

uint32_t MetadataState::GetShareCount(FileId file_id, uint64_t file_offset) const {
  const std::optional<metadata::InodeSlot> slot = metadata::FindLiveInode(*tables_, file_id);
  if (!slot) return 0;
  return tables_->extents.GetShareCount(tables_->inodes[*slot].GetFile().extents, file_offset);
}

uint64_t MetadataState::ScanFiles(uint64_t cursor, size_t slot_count,
                                  absl::FunctionRef<void(const proto::FileInfo&)> visitor) const {
  const metadata::InodeTable& inodes = tables_->inodes;
  for (; slot_count > 0 && cursor < inodes.GetSlotCount(); --slot_count, ++cursor) {
    const auto slot = static_cast<metadata::InodeSlot>(cursor);
    if (inodes[slot].IsDirectory() || !metadata::FindLiveInode(*tables_, inodes.GetFileId(slot))) {
      continue;
    }
    proto::FileInfo info;
    metadata::FillFileInfo(*tables_, kAdministratorTeamId, slot, info);
    visitor(info);
  }
  return cursor < inodes.GetSlotCount() ? cursor : 0;
}

uint64_t MetadataState::GetStorageRuleVersion() const { return tables_->storage_rule_version; }

bool MetadataState::HasCollectableGarbage() const {
  return metadata::GetGarbageCount(*tables_) > 0 && tables_->copier.GetPendingSnapshotCount() == 0;
}

bool MetadataState::NeedsMaintenance(int64_t time_unix_ms,
                                     const proto::MaintainNamespace& command) const {
  return metadata::NeedsMaintenance(*tables_, ClampTime(time_unix_ms), command);
}

}  // namespace rackfs
