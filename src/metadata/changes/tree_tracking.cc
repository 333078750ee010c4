#include "metadata/changes/tree_tracking.h"

#include <algorithm>
#include <vector>

#include "common/status.h"
#include "metadata/metadata_limits.h"
#include "metadata/namespace/file_tree.h"
#include "metadata/namespace/resolution.h"
#include "metadata/snapshot/state_validation.h"
#include "protocol/held_copy.h"

namespace rackfs::metadata {
namespace {

TeamId GetSessionTeam(const Tables& tables, SessionId session_id) {
  return tables.sessions.FindSession(session_id)->team_id;
}

// Use and trash together may reach twice the quota, so a trash within the quota refuses no write.
bool HasRoomForCopy(const Tables& tables, TeamId team_id, SessionId session_id, uint64_t size) {
  const Team& team = tables.teams[team_id];
  const auto& staging = tables.inodes.GetIndexes().session_staging;
  return (!staging.contains(session_id) ||
          staging.at(session_id).size() < kMaxSessionStagingFiles) &&
         (team.max_bytes == 0 || team.trashed_usage.byte_count + size <= team.max_bytes) &&
         tables.teams.CheckEntryCount(1).ok() &&
         tables.teams.CheckQuota(team_id, {}, {.byte_count = static_cast<int64_t>(size)}).ok();
}

void CopyForHold(Tables& tables, FileTree& tree, InodeSlot slot, FileId directory_id,
                 SessionId session_id) {
  const TeamId holder = GetSessionTeam(tables, session_id);
  const FileContent& file = tables.inodes[slot].GetFile();
  if (!tables.teams.HasAccess(holder, tables.inodes.LocateInode(slot).team_id,
                              proto::ACCESS_LEVEL_READ) ||
      file.extents.segments.GetCount() > kMaxImplicitCopySegments ||
      !HasRoomForCopy(tables, holder, session_id, file.extents.GetSize())) {
    return;
  }
  const uint64_t rewrite_version = tables.inodes[slot].GetRewriteVersion();
  // The version of the copy tells when its content was replaced.
  const InodeSlot copy = tree.CreateFile(tables.extents.CopyList(file.extents));
  tables.inodes.GetMutable(copy).SetField(&RareInodeFields::rewrite_version, rewrite_version);
  tree.StageFile(copy, /*key=*/"",
                 {.team_id = holder,
                  .path = GetHeldCopyPath(directory_id, tables.inodes.GetFileId(slot)),
                  .creator_team_id = holder,
                  .session_id = session_id,
                  .staging_role = StagingRole::kDuplicatePart});
}

void DiscardUnheldCopies(Tables& tables, FileTree& tree, SessionId session_id,
                         const proto::HoldTree& hold) {
  const auto& staging = tables.inodes.GetIndexes().session_staging;
  if (!staging.contains(session_id)) return;
  const std::string prefix = GetHeldCopyPrefix(hold.directory_id());
  const std::vector<InodeSlot> slots(staging.at(session_id).begin(), staging.at(session_id).end());
  for (const InodeSlot slot : slots) {
    const Inode& copy = tables.inodes[slot];
    const bool is_held = hold.held_version() != 0 &&
                         copy.GetRewriteVersion() <= hold.held_version() &&
                         copy.GetFile().version > hold.held_version();
    if (!is_held && copy.GetDetachment()->path.starts_with(prefix)) {
      tree.ReleaseInode(slot);
    }
  }
}

absl::Status CheckHoldCount(const Tables& tables, TeamId caller) {
  const auto& holds = tables.tree_tracking.holds;
  const size_t team_hold_count = std::count_if(holds.begin(), holds.end(), [&](const auto& hold) {
    return GetSessionTeam(tables, hold.first.second) == caller;
  });
  if (holds.size() < TreeTracking::kMaxHoldCount &&
      team_hold_count < TreeTracking::kMaxTeamHoldCount) {
    return absl::OkStatus();
  }
  return absl::ResourceExhaustedError(absl::StrFormat(
      "too many trees are held: team_hold_count=%d max_team_hold_count=%d hold_count=%d "
      "max_hold_count=%d",
      team_hold_count, TreeTracking::kMaxTeamHoldCount, holds.size(), TreeTracking::kMaxHoldCount));
}

}  // namespace

void RecordTreeChange(Tables& tables, InodeSlot slot, ChangeHistory::Kind kind) {
  ChangeHistory& history = tables.tree_tracking.history;
  if (history.GetTeams().empty()) return;
  const InodeLocation location = tables.inodes.LocateInode(slot);
  if (location.state != InodeState::kLinked || !history.GetTeams().contains(location.team_id)) {
    return;
  }
  ChangeHistory::Change change = {kind, tables.inodes.GetFileId(slot)};
  if (kind == ChangeHistory::Kind::kUnlinked) {
    change.file_id = tables.inodes.GetFileId(tables.inodes[slot].parent);
    change.name = std::make_unique<std::string>(tables.inodes[slot].GetName());
  }
  history.AddChange(location.team_id, tables.IssueSequence(), std::move(change));
}

void CopyHeldFile(Tables& tables, FileTree& tree, InodeSlot slot) {
  const auto& holds = tables.tree_tracking.holds;
  if (holds.empty()) return;
  for (InodeSlot directory = tables.inodes[slot].parent; directory != kRootSlot;
       directory = tables.inodes[directory].parent) {
    const FileId directory_id = tables.inodes.GetFileId(directory);
    for (auto hold = holds.lower_bound({directory_id, 0});
         hold != holds.end() && hold->first.first == directory_id; ++hold) {
      if (tables.inodes[slot].GetRewriteVersion() <= hold->second) {
        CopyForHold(tables, tree, slot, directory_id, hold->first.second);
      }
    }
  }
}

absl::Status HoldTree(Tables& tables, FileTree& tree, TeamId caller, SessionId session_id,
                      const proto::HoldTree& request) {
  auto& holds = tables.tree_tracking.holds;
  const std::pair key(request.directory_id(), session_id);
  proto::FileReference reference;
  reference.set_file_id(request.directory_id());
  const absl::StatusOr<ResolvedFile> directory =
      ResolveInode(tables, caller, reference, proto::ACCESS_LEVEL_READ);
  // A hold can end after its directory, or the access to it.
  if (request.held_version() != 0 || !holds.contains(key)) RETURN_IF_ERROR(directory.status());
  if (directory.ok() && !tables.inodes[directory->slot].IsDirectory()) {
    return MakeNotDirectoryError(DescribeFile(reference));
  }
  if (request.held_version() == 0) {
    holds.erase(key);
  } else {
    if (!holds.contains(key)) RETURN_IF_ERROR(CheckHoldCount(tables, caller));
    holds[key] = request.held_version();
  }
  if (directory.ok()) {
    tables.tree_tracking.history.TrackTeam(directory->team_id, tables.IssueSequence());
  }
  DiscardUnheldCopies(tables, tree, session_id, request);
  return absl::OkStatus();
}

void EndSessionHolds(Tables& tables, SessionId session_id) {
  absl::erase_if(tables.tree_tracking.holds,
                 [&](const auto& hold) { return hold.first.second == session_id; });
}

proto::StoredTreeTracking EncodeTreeTracking(const TreeTracking& tracking) {
  proto::StoredTreeTracking stored;
  for (const auto& [team_id, changes] : tracking.history.GetTeams()) {
    stored.add_tracked_team_ids(team_id);
  }
  for (const auto& [key, held_version] : tracking.holds) {
    proto::StoredTreeTracking::Hold& hold = *stored.add_holds();
    hold.set_session_id(key.second);
    hold.mutable_request()->set_directory_id(key.first);
    hold.mutable_request()->set_held_version(held_version);
  }
  return stored;
}

absl::Status LoadTreeTracking(const proto::StoredTreeTracking& stored, Tables& tables) {
  for (const TeamId team_id : stored.tracked_team_ids()) {
    tables.tree_tracking.history.TrackTeam(team_id, tables.last_sequence);
  }
  for (const proto::StoredTreeTracking::Hold& hold : stored.holds()) {
    if (tables.sessions.FindSession(hold.session_id()) == nullptr) {
      return MakeSnapshotError("a held tree has an unknown session");
    }
    tables.tree_tracking.holds[{hold.request().directory_id(), hold.session_id()}] =
        hold.request().held_version();
  }
  return absl::OkStatus();
}

}  // namespace rackfs::metadata
