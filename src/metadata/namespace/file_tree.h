#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "metadata/tables.h"

namespace rackfs::metadata {

// The elementary changes of the namespace. They cannot fail, and keep directory totals, team usage
// and pending tree snapshots consistent. Callers validate first.
//
// Lifetime: one command.
class FileTree {
 public:
  FileTree(Tables& tables, int64_t time_unix_ms) : tables_(tables), time_unix_ms_(time_unix_ms) {}

  int64_t GetTimeUnixMs() const { return time_unix_ms_; }
  int64_t GetTimeUnixNs() const { return time_unix_ms_ * 1'000'000; }

  // Attributes the following changes of files to a key with KeyOptions::forbids_purge.
  void SetNoPurgeKey() { has_no_purge_key_ = true; }
  bool HasNoPurgeKey() const { return has_no_purge_key_; }

  // Return a detached inode, which the caller must link or stage.
  InodeSlot CreateFile(ExtentList extents = {});
  InodeSlot CreateDirectory(TeamId team_id = kAdministratorTeamId);

  // These move an inode, with everything below it, from any state to another.
  void LinkInode(InodeSlot slot, InodeSlot parent, std::string_view name);
  // Creates a directory for each of `names` but the last.
  void LinkInodeWithParents(InodeSlot slot, InodeSlot parent,
                            std::span<const std::string_view> names);
  void StageFile(InodeSlot slot, std::string key, Detachment detachment);
  // `team_id` defaults to the present owner.
  void TrashInode(InodeSlot slot, std::string path, std::optional<TeamId> team_id = std::nullopt,
                  std::string renamed_path = "");
  void ReleaseInode(InodeSlot slot);

  // Returns the inode for a change that does not affect its usage.
  Inode& ModifyInode(InodeSlot slot);
  void SetAttributes(InodeSlot slot, std::string_view attributes);
  // No pending tree snapshot may still need `slot`.
  void SetLinkHistory(InodeSlot slot, std::shared_ptr<const std::string> history);

  // Lets `change` alter the extents of a file. Pending tree snapshots see the result, so unless
  // ModifyContent() is the caller, the bytes of the file must stay the same.
  void ChangeExtents(InodeSlot slot, absl::FunctionRef<void(ExtentList&)> change);

  // Lets `change` alter the extents of a linked or staged file, and advances its version and
  // modification time. `is_rewrite` tells whether existing bytes are replaced or removed.
  void ModifyContent(InodeSlot slot, bool is_rewrite, absl::FunctionRef<void(ExtentList&)> change);

  // Moves a staging file to a new inode, which it returns. The old id is invalid from then on.
  InodeSlot ReissueStagingFile(InodeSlot slot);

  // Also restarts the idle time.
  void SetStagingRole(InodeSlot slot, StagingRole role);

  // Restarts the idle time of a staging file.
  void TouchStagingFile(InodeSlot slot);

  // `slot` must be a linked file.
  void ExtendRetention(InodeSlot slot, int64_t retain_until_unix_ms);

  // Returns whether `file_id` is at or below `directory`, which must not be the root.
  bool ContainsInode(InodeSlot directory, FileId file_id) const;

 private:
  // LinkInode() without the update of the ancestors.
  void AddEntry(InodeSlot slot, InodeSlot parent, std::string_view name);
  // Also records the kind of the key for a file.
  Inode& RecordChange(InodeSlot slot);
  Inode& AdvanceChangeTime(InodeSlot slot);
  void DetachInode(InodeSlot slot);
  void AttachInode(InodeSlot slot, InodeState state);

  // Adds `change` to the ancestors of `slot` and to its team.
  void AddUsage(InodeSlot slot, const Usage& change);

  // These make an expired read-only snapshot an ordinary one, when `slot` leaves its directory or
  // changes its size.
  void EndReadOnlyTreesBelow(InodeSlot slot);
  void EndReadOnlyTreesAbove(InodeSlot slot, TeamId team_id);

  // Raises the retention date of the ancestors to that of `slot`.
  void PropagateRetention(InodeSlot slot);

  Tables& tables_;
  int64_t time_unix_ms_;
  bool has_no_purge_key_ = false;
};

}  // namespace rackfs::metadata
