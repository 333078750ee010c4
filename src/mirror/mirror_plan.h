#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>

#include "client/tree/exclusion_filter.h"
#include "mirror/file_ownership.h"
#include "mirror/mirror_attributes.h"
#include "mirror/partial_tree.h"
#include "rackfs/tree_mirror.h"

namespace rackfs::mirror {

// A pass is repeated if a concurrent change has invalidated a part of its plan.
inline constexpr int kMaxPassCount = 8;

// Decides which content the files of two clusters share, and which files are the mirror's own.
struct FileMatcher {
  struct SharedPrefix {
    uint64_t length = 0;
    // False if a program could have attached the FileOrigin to other content.
    bool is_certain = false;
  };

  // Returns nullopt unless both files are known to begin with the same bytes.
  std::optional<SharedPrefix> FindSharedPrefix(const FileInfo& source,
                                               const FileInfo& destination) const;
  bool HasEqualContent(const FileInfo& source, const FileInfo& destination) const;

  uint64_t source_history_id = 0;
  uint64_t source_epoch_start_version = 0;
  uint64_t destination_history_id = 0;
  // Locks that end before this time have expired.
  int64_t destination_time_unix_ns = 0;
  FileOwnership ownership;
  // A file that equals its source becomes an own copy, even if someone else has put it there.
  bool adopts_equal_files = false;
};

struct PlannedRename {
  std::string old_path;
  std::string path;
};

struct PlannedFile {
  std::string path;
  MirrorAction action = MirrorAction::kCreate;
  // If `base_path` is not empty, that file of the destination has a prefix of the content.
  std::string base_path;
  FileMatcher::SharedPrefix prefix;
  // The file at `base_path` is changed in place, and then renamed if the paths differ.
  bool changes_base = false;
  // The staged content includes the prefix. The plan may replace, change or delete the base before
  // this copy, or the base is an unchanged file, whose lost ranges the source must then supply.
  bool stages_base = false;
  // Only the retention lock is changed.
  bool only_locks = false;
  uint64_t copied_bytes = 0;
};

// The changes of the destination, in the order of their execution. Each list is depth first. The
// paths after `directory_renames` are those that result from them.
struct MirrorPlan {
  bool IsEmpty() const;
  // Omits the updates of directories whose entries change.
  void VisitChanges(const PartialTree& destination,
                    const std::function<void(const MirrorChange&)>& visit_change) const;

  std::deque<PlannedRename> directory_renames;
  // Renamed directories whose files move one by one. The new one takes over the storage rule.
  std::deque<PlannedRename> directory_successors;
  // The entries at and below a path where the source has another type.
  std::deque<std::string> blocking_paths;
  std::deque<std::string> created_directories;
  std::deque<PlannedFile> files;
  std::deque<std::string> deleted_paths;
  // Includes the directories whose time the other changes advance.
  std::deque<std::string> updated_directories;
  // Those of them that have no such change.
  std::deque<std::string> directories_with_other_properties;

  // Files that the plan changes or deletes, although someone else has written them.
  std::deque<std::string> conflicting_paths;
  // Locked files and read-only snapshots of someone else, which the source lacks.
  std::deque<std::string> kept_paths;
  // Directories with excluded or kept entries, at whose path the source has a file.
  std::deque<std::string> unremovable_paths;
  // The files that are replaced or deleted.
  uint64_t trashed_file_count = 0;
  // Those of them that are deleted.
  uint64_t deleted_file_count = 0;
  // The further files that the plan would delete without a conflict, if it deleted extraneous ones.
  uint64_t extraneous_file_count = 0;
  // One of the other extraneous files is a copy that someone else has moved or changed.
  bool leaves_foreign_copy = false;
  // A changed or deleted file is the copy of one that precedes the last restore of the source.
  bool changes_copy_of_earlier_epoch = false;
};

// Each tree must know the paths of the other, and `destination` also their ancestors. Applies
// MirrorPlan::directory_renames to `destination`.
MirrorPlan PlanMirror(const PartialTree& source, PartialTree& destination,
                      const FileMatcher& matcher, const ExclusionFilter& filter,
                      bool deletes_extraneous);

}  // namespace rackfs::mirror
