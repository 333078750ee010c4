#pragma once

#include <cstdint>
#include <limits>
#include <set>
#include <string>
#include <vector>

#include "client/client_core.h"

namespace rackfs {

// A file or directory that a tree has now, or that the trash has of it.
struct EntryVersion {
  static constexpr uint64_t kLiveSequence = std::numeric_limits<uint64_t>::max();

  bool IsLive() const { return deletion_sequence == kLiveSequence; }
  bool IsRenamed() const { return !renamed_path.empty(); }
  const std::string& GetLastPath() const { return IsRenamed() ? renamed_path : path; }

  // The path before a key renamed directories that the tree had at the recovery time.
  std::string path;
  // The last path, if that differs.
  std::string renamed_path;
  uint64_t file_id = 0;
  uint64_t version = 0;
  int64_t modification_time_unix_ns = 0;
  // For a restored file, this and `is_changed_by_no_purge_key` are as of its first deletion since
  // the recovery time.
  int64_t change_time_unix_ms = 0;
  // The time to which a recovery has restored it, if positive.
  int64_t recovery_time_unix_ms = 0;
  // The trash entry that contains it, or that its removal would create.
  uint64_t trash_id = 0;
  uint64_t deletion_sequence = kLiveSequence;
  // When a rename or the deletion took it from `path`.
  uint64_t departure_sequence = kLiveSequence;
  bool is_directory = false;
  // It has not changed since the recovery time. For a directory, such an entry below it suffices.
  bool is_original = false;
  // An original directory that has changed, and counts as one only by the entries below it.
  bool is_inferred = false;
  // It was in a renamed directory, even if that rename is not undone.
  bool has_renamed_ancestor = false;
  // A rename has brought it into the recovered tree, and `path` is the one that it has there.
  bool is_from_other_tree = false;
  // A recovery to the same time has restored it.
  bool is_recovered = false;
  // It was in the trash at the recovery time, and a recovery to another time has restored it since.
  bool was_in_trash = false;
  // It is no original, and a plain undeletion has restored it since the recovery time.
  bool is_undeleted = false;
  // See IsPropertyRecord().
  bool is_property_record = false;
  bool is_changed_by_no_purge_key = false;
};

struct TreeHistory {
  // Omits the live entries whose paths no trash entry concerns.
  std::vector<EntryVersion> versions;
  std::set<std::string> live_directory_paths;
  // The FileInfo::version of each omitted file.
  std::vector<uint64_t> omitted_versions;
  // Includes the omitted files.
  std::vector<std::string> recovered_paths;
};

// Lists the trash `entries` of the canonical path `root` with all that they contain, and the live
// tree at `live_root` as if it were at `root`. `core` and `entries` must outlive the task.
Task<absl::StatusOr<TreeHistory>> ReadTreeHistory(ClientCore& core, std::string root,
                                                  std::string live_root,
                                                  const std::vector<proto::TrashEntry>& entries,
                                                  int64_t recovery_time_unix_ms);

// The time that selects all entries. Zero would be an unset proto::Undelete.recovery_time_unix_ms.
inline constexpr int64_t kEarliestRecoveryTimeUnixMs = 1;

// Returns the parent of a canonical path, or an empty string for a top-level one.
inline std::string GetParentPath(const std::string& path) {
  return path.substr(0, path.rfind('/'));
}

inline bool IsAtOrBelow(const std::string& path, const std::string& directory) {
  return directory == "/" || path == directory || path.starts_with(directory + "/");
}

// True if one of the canonical `paths` is below `directory`.
inline bool HasPathBelow(const std::set<std::string>& paths, const std::string& directory) {
  const auto next = paths.lower_bound(directory + "/");
  return next != paths.end() && next->starts_with(directory + "/");
}

}  // namespace rackfs
