// What Mutation does for read-only snapshots.
#include <algorithm>

#include <absl/time/time.h>

#include "common/status.h"
#include "metadata/mutations/mutation.h"
#include "metadata/teams/key_path.h"

namespace rackfs::metadata {
namespace {

// For each team. Decides the results of logged commands.
constexpr ptrdiff_t kMaxReadOnlyTreeCount = 4096;

}  // namespace

bool Mutation::IsReadOnlyTree(InodeSlot slot, TeamId team_id) const {
  const auto& trees = tables_.teams[team_id].read_only_trees;
  const auto tree = trees.find(tables_.inodes.GetFileId(slot));
  return tree != trees.end() && tree->second.end_time_unix_ms > tree_.GetTimeUnixMs();
}

absl::Status Mutation::CheckNotReadOnly(InodeSlot slot, TeamId team_id) const {
  if (tables_.teams[team_id].read_only_trees.empty()) return absl::OkStatus();
  for (; slot != kRootSlot; slot = tables_.inodes[slot].parent) {
    if (!IsReadOnlyTree(slot, team_id)) continue;
    const absl::Time end_time = absl::FromUnixMillis(tables_.inodes[slot].GetRetainUntilUnixMs());
    return WithReason(absl::PermissionDeniedError(absl::StrFormat(
                          "%s is a read-only snapshot until %s", GetInodePath(tables_, slot),
                          absl::FormatTime(end_time, absl::UTCTimeZone()))),
                      ErrorReason::kRetentionLocked);
  }
  return absl::OkStatus();
}

absl::Status Mutation::CheckNoReadOnlyTreeBelow(const ResolvedPath& path) const {
  const Inode& inode = tables_.inodes[path.slot];
  if (!inode.IsDirectory() || inode.GetRetainUntilUnixMs() == 0) return absl::OkStatus();
  for (const auto& [file_id, tree] : tables_.teams[path.team_id].read_only_trees) {
    if (tree.end_time_unix_ms <= tree_.GetTimeUnixMs() || !tree_.ContainsInode(path.slot, file_id))
      continue;
    return WithReason(
        absl::PermissionDeniedError(absl::StrFormat(
            "%s contains a snapshot with a retention lock until %s", path.GetCanonicalPath(),
            absl::FormatTime(absl::FromUnixMillis(tree.end_time_unix_ms), absl::UTCTimeZone()))),
        ErrorReason::kRetentionLocked);
  }
  return absl::OkStatus();
}

absl::Status Mutation::CheckReadOnlyTreeCount(TeamId team_id) const {
  const auto& trees = tables_.teams[team_id].read_only_trees;
  const ptrdiff_t count = std::count_if(trees.begin(), trees.end(), [&](const auto& tree) {
    return tree.second.end_time_unix_ms > tree_.GetTimeUnixMs();
  });
  if (count < kMaxReadOnlyTreeCount) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      absl::StrFormat("team %s has reached its limit of %d read-only snapshots",
                      tables_.teams[team_id].name, kMaxReadOnlyTreeCount));
}

void Mutation::LinkReadOnlyTree(InodeSlot slot, const Destination& destination,
                                const ReadOnlyTree& tree) {
  const auto set_retention = [&](int64_t time_unix_ms) {
    tables_.inodes.GetMutable(slot).SetField(&RareInodeFields::retain_until_unix_ms, time_unix_ms);
  };
  // The link passes the date to the ancestors, which keep it even if the administrator removes the
  // snapshot. They thus get one that has passed, and that only marks them as possible ancestors.
  set_retention(1);
  LinkInode(slot, destination);
  set_retention(tree.end_time_unix_ms);
  const TeamId team_id = destination.path.team_id;
  if (std::ssize(tables_.teams[team_id].read_only_trees) >= kMaxReadOnlyTreeCount) {
    tables_.teams.RemoveReadOnlyTrees(team_id, [&](FileId, const ReadOnlyTree& other) {
      return other.end_time_unix_ms <= tree_.GetTimeUnixMs();
    });
  }
  tables_.teams.SetReadOnlyTree(team_id, tables_.inodes.GetFileId(slot), tree);
  SetResultFile(slot);
}

void Mutation::EndReadOnlyTree(InodeSlot slot, TeamId team_id) {
  tables_.teams.RemoveReadOnlyTree(team_id, tables_.inodes.GetFileId(slot));
  tree_.ModifyInode(slot).SetField(&RareInodeFields::retain_until_unix_ms, 0);
}

}  // namespace rackfs::metadata
