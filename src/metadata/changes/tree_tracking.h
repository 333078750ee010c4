#pragma once

#include <cstdint>
#include <utility>

#include <absl/container/btree_map.h>
#include <absl/status/status.h>

#include "common/identifiers.h"
#include "metadata/changes/change_history.h"
#include "metadata/namespace/inode.h"
#include "proto/tree_changes.pb.h"

// The state behind proto/tree_changes.proto, and the hooks that maintain it.
namespace rackfs::metadata {

class FileTree;
struct Tables;

// Bounds the work of a copy that a write causes, of which one batch can have thousands. Decides the
// results of logged commands.
inline constexpr size_t kMaxImplicitCopySegments = 1024;

struct TreeTracking {
  // Bounds the copies that one write makes. Decides the results of logged commands.
  static constexpr size_t kMaxHoldCount = 1024;
  static constexpr size_t kMaxTeamHoldCount = 32;

  ChangeHistory history;
  // HoldTree.held_version by directory and session.
  absl::btree_map<std::pair<FileId, SessionId>, uint64_t> holds;
};

// Ignores an inode outside the namespace or of an untracked team. kUnlinked precedes the change,
// and kLinked follows it.
void RecordTreeChange(Tables& tables, InodeSlot slot, ChangeHistory::Kind kind);

// Precedes a write that replaces or removes bytes of the file `slot`.
void CopyHeldFile(Tables& tables, FileTree& tree, InodeSlot slot);

absl::Status HoldTree(Tables& tables, FileTree& tree, TeamId caller, SessionId session_id,
                      const proto::HoldTree& request);
// The copies are left to the release of the session's staging files.
void EndSessionHolds(Tables& tables, SessionId session_id);

absl::Status ListTreeChanges(const Tables& tables, TeamId caller,
                             const proto::ListTreeChanges& request, proto::TreeChanges& page);

proto::StoredTreeTracking EncodeTreeTracking(const TreeTracking& tracking);
// The sessions and `tables.last_sequence` must have been loaded.
absl::Status LoadTreeTracking(const proto::StoredTreeTracking& stored, Tables& tables);

}  // namespace rackfs::metadata
