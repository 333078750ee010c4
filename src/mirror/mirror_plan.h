#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>

#include "client/tree/exclusion_filter.h"
#include "mirror/mirror_attributes.h"
#include "mirror/partial_tree.h"
#include "rackfs/tree_mirror.h"

namespace rackfs::mirror {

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
  // True if a mirror from the cluster of the source has written `destination` last.
  bool IsOwnCopy(const FileInfo& destination, const FileLocation& location) const;
  // True if the source has or has had everything that `destination` holds.
  bool IsReplaceable(const FileInfo& destination, const FileLocation& location) const;

  uint64_t source_history_id = 0;
  uint64_t source_epoch_start_version = 0;
  uint64_t destination_history_id = 0;
  // The state of the mirror in the opposite direction, if there was one.
  std::optional<MirrorState> reverse_state;
};

// The directory id is zero if `tree` has no parent of `path`.
FileLocation FindLocation(const PartialTree& tree, const std::string& path);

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
  // Directories with excluded entries, at whose path the source has a file.
  std::deque<std::string> unremovable_paths;
  // The files that are replaced or deleted.
  uint64_t trashed_file_count = 0;
  // A changed or deleted file is the copy of one that precedes the last restore of the source.
  bool changes_copy_of_earlier_epoch = false;
};

// Each tree must know the paths of the other. Applies MirrorPlan::directory_renames to
// `destination`.
MirrorPlan PlanMirror(const PartialTree& source, PartialTree& destination,
                      const FileMatcher& matcher, const ExclusionFilter& filter,
                      bool deletes_extraneous);

}  // namespace rackfs::mirror
