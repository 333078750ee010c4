#include "metadata/teams/memory_budget.h"

#include <algorithm>
#include <optional>

#include "common/status.h"
#include "common/units.h"
#include "metadata/metadata_limits.h"
#include "metadata/mutations/client_commands.h"
#include "metadata/namespace/resolution.h"
#include "metadata/tables.h"
#include "protocol/request_batch.h"

namespace rackfs::metadata {
namespace {

using Request = proto::MutationRequest;

// A team without headroom can still purge while its sessions use less than this part of the budget.
constexpr int64_t kSessionAllowanceDivisor = 64;

// True for the requests that a team needs in order to free metadata or to stop one of its clients.
bool IsCleanupRequest(const Request& request) {
  switch (request.operation_case()) {
    case Request::kOpenSession:
    case Request::kReleaseChunks:
    case Request::kDiscardStagingFiles:
    case Request::kPurgeTrash:
    case Request::kRemoveTeam:
    case Request::kSetQuota:
    case Request::kSetGrant:
    case Request::kCreateAccessKey:
    case Request::kCreateKeyWithOptions:
    case Request::kRevokeAccessKey:
      return true;
    case Request::kRemove:
      return request.remove().purge();
    case Request::kTruncate:
      return request.truncate().size() == 0 && request.truncate().set_attributes().empty();
    case Request::kHoldTree:
      return request.hold_tree().held_version() == 0;
    case Request::kSetLock:
      return request.set_lock().lock().mode() == proto::FileLock::MODE_UNLOCKED;
    default:
      return false;
  }
}

// Returns the team that owns what `request` creates or changes, or `caller` if there is none.
TeamId FindChargedTeam(const Tables& tables, TeamId caller, const Request& request) {
  const auto find_by_path = [&](std::string_view path) {
    const auto resolved = ResolvePath(tables, caller, path, proto::ACCESS_LEVEL_WRITE);
    return resolved.ok() ? resolved->team_id : caller;
  };
  const auto find_by_id = [&](FileId file_id) {
    const std::optional<InodeSlot> slot = tables.inodes.FindInode(file_id);
    const TeamId owner = slot ? tables.inodes.LocateInode(*slot).team_id : caller;
    return tables.teams.HasAccess(caller, owner, proto::ACCESS_LEVEL_WRITE) ? owner : caller;
  };
  const auto find_by_reference = [&](const proto::FileReference& file) {
    return file.file_id() != 0 ? find_by_id(file.file_id()) : find_by_path(file.path());
  };
  switch (request.operation_case()) {
    case Request::kCommit:
      return request.commit().has_create() ? find_by_path(request.commit().create().path())
                                           : find_by_reference(request.commit().file());
    case Request::kOpenOrCreateFile:
      return find_by_path(request.open_or_create_file().path());
    case Request::kCreateStagingFile:
      return find_by_path(request.create_staging_file().target().path());
    case Request::kPublishStagingFile:
      return find_by_path(request.publish_staging_file().target().path());
    case Request::kConcatenate:
      return request.concatenate().has_target()
                 ? find_by_path(request.concatenate().target().path())
                 : find_by_id(request.concatenate().staging_file_id());
    case Request::kTruncate:
      return find_by_reference(request.truncate().file());
    case Request::kAppendStagingFile:
      return find_by_id(request.append_staging_file().file_id());
    case Request::kCreateDirectory:
      return find_by_path(request.create_directory().path());
    case Request::kRename:
      return find_by_path(request.rename().destination());
    case Request::kRemove:
      return find_by_path(request.remove().path());
    case Request::kUndelete:
      if (!request.undelete().destination().empty())
        return find_by_path(request.undelete().destination());
      return request.undelete().trash_id() != 0 ? find_by_id(request.undelete().trash_id())
                                                : find_by_path(request.undelete().path());
    case Request::kCreateSnapshot:
      return find_by_path(request.create_snapshot().destination());
    case Request::kUpdateFile:
      return find_by_reference(request.update_file().file());
    default:
      return caller;
  }
}

// Returns the memory of the tree that `request` copies to `owner`, or moves there from another
// team.
int64_t GetReceivedBytes(const Tables& tables, TeamId caller, TeamId owner,
                         const Request& request) {
  if (!request.has_create_snapshot() && !request.has_rename()) return 0;
  const auto source = ResolvePresentPath(
      tables, caller,
      request.has_rename() ? request.rename().source() : request.create_snapshot().source(),
      proto::ACCESS_LEVEL_READ);
  if (!source.ok() || (request.has_rename() && source->team_id == owner)) return 0;
  return tables.inodes[source->slot].GetUsage().memory_bytes;
}

// From feature level 4 on, a chunk is charged for its stripe entries from its allocation, so that
// encoding puts no team over its budget.
int64_t GetChunkBytes(const ClusterState& cluster) {
  // The member list, the index by slot, and a 64th of a stripe record and of two parity members.
  constexpr int64_t kStripeMemberBytes = 20;
  return kChunkBytes + (cluster.HasFeatureLevel(kFeatureLevel4) ? kStripeMemberBytes : 0);
}

}  // namespace

int64_t MemoryBudget::GetClusterBytes() const {
  const auto chunk_count = static_cast<int64_t>(tables_.cluster.GetChunks().GetChunkCount());
  const auto removed_team_count =
      static_cast<int64_t>(tables_.teams.GetTeamCount() - tables_.teams.GetIdsByName().size());
  return kRemovedTeamBytes * removed_team_count + tables_.inode_memory.GetTotalBytes() +
         tables_.extents.GetMemory().GetTotalBytes() +
         tables_.sessions.GetMemory().GetTotalBytes() +
         GetChunkBytes(tables_.cluster) *
             (chunk_count + std::ssize(tables_.cluster.GetOpenChunks()));
}

int64_t MemoryBudget::GetTeamBytes(TeamId team_id) const {
  const ChunkOverhead chunks = tables_.cluster.GetChunks().GetOverhead(team_id);
  return tables_.inode_memory.GetTeamBytes(team_id) +
         tables_.extents.GetMemory().GetTeamBytes(team_id) +
         tables_.sessions.GetMemory().GetTeamBytes(team_id) +
         GetChunkBytes(tables_.cluster) * (chunks.chunk_count + chunks.open_chunk_count);
}

int64_t MemoryBudget::GetHeadroom(TeamId team_id) const {
  const int64_t free_bytes = limits_.cluster_bytes - GetClusterBytes();
  if (team_id == kAdministratorTeamId) return free_bytes;
  const int64_t team_bytes = GetTeamBytes(team_id);
  return static_cast<int64_t>(limits_.team_share * static_cast<double>(free_bytes + team_bytes)) -
         team_bytes;
}

absl::StatusOr<int64_t> MemoryBudget::CheckCommand(const proto::ClientCommand& command) const {
  const TeamId caller = GetCaller(command);
  if (!command.has_batch()) return CheckRequest(caller, command.request());
  int64_t headroom = GetHeadroom(caller);
  // A batch that can only charge its caller needs no parsing. The administrator has no grantors.
  if (headroom > 0 && tables_.teams.GetGrantors(caller).empty()) return headroom;
  ASSIGN_OR_RETURN(const auto messages, SplitBatch(command.batch()));
  Request request;
  for (const std::string_view bytes : messages) {
    if (!request.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) continue;
    ASSIGN_OR_RETURN(const int64_t request_headroom, CheckRequest(caller, request));
    headroom = std::min(headroom, request_headroom);
  }
  return headroom;
}

absl::Status MemoryBudget::CheckOwner(TeamId caller, const Request& request) const {
  if (tables_.teams.GetGrantors(caller).empty() || GetHeadroom(caller) <= 0)
    return absl::OkStatus();
  return CheckRequest(caller, request).status();
}

bool MemoryBudget::CanCompleteCopies() const {
  return tables_.copier.GetPendingSnapshotCount() == 0 ||
         GetClusterBytes() <= limits_.cluster_bytes * 3 / 2;
}

absl::StatusOr<int64_t> MemoryBudget::CheckRequest(TeamId caller, const Request& request) const {
  const bool may_clean_up =
      caller == kAdministratorTeamId || tables_.sessions.GetMemory().GetTeamBytes(caller) <
                                            limits_.cluster_bytes / kSessionAllowanceDivisor;
  if (request.has_close_session() || (may_clean_up && IsCleanupRequest(request)) ||
      HasRecordedResult(tables_, request)) {
    return GetHeadroom(caller);
  }
  const TeamId owner = FindChargedTeam(tables_, caller, request);
  const int64_t received_bytes = GetReceivedBytes(tables_, caller, owner, request);
  if (caller == kAdministratorTeamId)
    return CheckGrowth(caller, request.has_rename() ? 0 : received_bytes);
  ASSIGN_OR_RETURN(const int64_t caller_headroom, CheckGrowth(caller, 0));
  ASSIGN_OR_RETURN(const int64_t owner_headroom, CheckGrowth(owner, received_bytes));
  if (request.has_create_snapshot() &&
      tables_.copier.CountPendingSnapshots(owner) >= kMaxPendingSnapshots / 2) {
    return MakeOverloadedError(
        absl::StrFormat("%d tree snapshots of team %s are still being copied",
                        kMaxPendingSnapshots / 2, tables_.teams[owner].name),
        kRetryDelay);
  }
  return std::min(caller_headroom, owner_headroom);
}

absl::StatusOr<int64_t> MemoryBudget::CheckGrowth(TeamId team_id, int64_t added_bytes) const {
  const int64_t headroom = GetHeadroom(team_id);
  if (headroom > added_bytes) return headroom - added_bytes;
  const int64_t team_bytes = GetTeamBytes(team_id);
  return WithReason(absl::ResourceExhaustedError(absl::StrFormat(
                        "metadata budget of team %s exceeded: it needs %s of the masters' memory, "
                        "its limit is %s, "
                        "and all teams use %s of %s; this limit follows from the setting "
                        "metadata.budget, not from the quota",
                        tables_.teams[team_id].name, FormatSize(team_bytes + added_bytes),
                        FormatSize(std::max<int64_t>(team_bytes + headroom, 0)),
                        FormatSize(GetClusterBytes()), FormatSize(limits_.cluster_bytes))),
                    ErrorReason::kQuotaExceeded);
}

bool IsCopyCommand(const proto::ClientCommand& command) {
  return command.request().has_create_snapshot() || command.request().has_concatenate();
}

int64_t GetMaxAddedBytes(const proto::ClientCommand& command, size_t request_count) {
  // Every parent of a path, and as much again for attributes, a trash entry and rebuilt segments.
  constexpr size_t kMaxBytesPerRequest = 2 * kMaxPathDepth * kDirectoryInodeBytes;
  constexpr size_t kMaxBytesPerRequestByte = 2;
  constexpr size_t kMaxConcatenationBytes =
      kMaxFileSegments * sizeof(SegmentReference) + kMaxCopiedExtents * 2 * sizeof(Extent);
  return static_cast<int64_t>(request_count * kMaxBytesPerRequest +
                              command.ByteSizeLong() * kMaxBytesPerRequestByte +
                              (command.request().has_concatenate() ? kMaxConcatenationBytes : 0));
}

}  // namespace rackfs::metadata
