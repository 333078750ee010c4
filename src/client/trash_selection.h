#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "client/client_core.h"
#include "common/feature_level.h"

// The parts that the undeletion and the recovery of a tree share.

namespace rackfs {

inline constexpr size_t kMaxConcurrentUndeletions = 64;

struct TrashSelection {
  // In the order of deletion, and without attributes. For masters before release 0.5.0, `sequence`
  // is the deletion time.
  std::vector<proto::TrashEntry> entries;
  // The renames of directories before the selected time.
  std::vector<proto::TrashEntry> earlier_renames;
  // Zero for those masters.
  FeatureLevel feature_level = 0;
};

// True if `entry` has the attributes and the storage rule of a directory before their change.
inline bool IsPropertyRecord(const proto::TrashEntry& entry) {
  return entry.renamed_path() == entry.path();
}

inline bool IsRenameRecord(const proto::TrashEntry& entry) {
  return !entry.renamed_path().empty() && !IsPropertyRecord(entry);
}

// Returns what was deleted at or below `path` since the given time. `core` must outlive the task.
Task<absl::StatusOr<TrashSelection>> SelectTrashEntries(ClientCore& core, std::string path,
                                                        int64_t deleted_after_unix_ms);

absl::Status MakeNoTrashEntryError(const std::string& path, const UndeleteTreeOptions& options);

// True if an undeletion has failed because an entry has its path, or a file that of a parent.
bool IsBlockedByEntry(const absl::Status& status);

// Returns `result` with sorted lists, or `failure` with the effect that the call has had.
absl::StatusOr<UndeleteTreeResult> FinishUndeletion(UndeleteTreeResult result,
                                                    const absl::Status& failure);

}  // namespace rackfs
