#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "common/path.h"
#include "metadata/tables.h"

// Translates the paths and file ids of a request into inodes, and checks the caller's access. A
// PermissionDenied error does not depend on whether a path exists.
namespace rackfs::metadata {

struct ResolvedPath {
  bool IsPresent() const { return present_count == components.size(); }
  std::string GetCanonicalPath() const { return JoinPath(components); }

  // They point into the request, or into `expanded_path` if the request has a relative path.
  PathComponents components;
  std::shared_ptr<const std::string> expanded_path;
  // The team that owns the path.
  TeamId team_id = kAdministratorTeamId;
  // The inode of the longest prefix that exists, and the number of its components.
  InodeSlot slot = kRootSlot;
  size_t present_count = 0;
};

struct ResolvedFile {
  InodeSlot slot = kRootSlot;
  // kLinked, kStaged or kTrashed.
  InodeState state = InodeState::kLinked;
  TeamId team_id = kAdministratorTeamId;
};

// Returns the absolute form of "@ID/name", or NotFound if the directory ID has been deleted.
absl::StatusOr<std::string> ExpandRelativePath(const Tables& tables, TeamId caller,
                                               std::string_view path);

// The path need not exist. Every caller may read the root. Returns FailedPrecondition if a parent
// is a file, and Unavailable if one is incomplete.
absl::StatusOr<ResolvedPath> ResolvePath(const Tables& tables, TeamId caller, std::string_view path,
                                         proto::AccessLevel level);

// Also returns NotFound.
absl::StatusOr<ResolvedPath> ResolvePresentPath(const Tables& tables, TeamId caller,
                                                std::string_view path, proto::AccessLevel level);

// Resolves a file or directory. A trashed one can be written only with `allows_deleted`.
absl::StatusOr<ResolvedFile> ResolveInode(const Tables& tables, TeamId caller,
                                          const proto::FileReference& reference,
                                          proto::AccessLevel level);

// Also refuses directories.
absl::StatusOr<ResolvedFile> ResolveFile(const Tables& tables, TeamId caller,
                                         const proto::FileReference& reference,
                                         proto::AccessLevel level);

// Resolves a staging file for writing.
absl::StatusOr<ResolvedFile> ResolveStagingFile(const Tables& tables, TeamId caller,
                                                FileId file_id);

// Returns the inode of `file_id` unless it has been purged. Checks no access.
std::optional<InodeSlot> FindLiveInode(const Tables& tables, FileId file_id);

// The trash entries that were deleted at or below a path.
struct TrashRange {
  bool Contains(const TrashKey& key) const {
    return is_whole_trash || (key.team_id == start.team_id && key.path.starts_with(start.path));
  }

  TrashKey start;
  bool is_whole_trash = false;
};

// Returns the ranges in key order, with that of the current owner of `path` last. The administrator
// also gets its own entries from before `path` belonged to a team. For a team, "/" stands for its
// own directory.
absl::StatusOr<std::vector<TrashRange>> ResolveTrashRanges(const Tables& tables, TeamId caller,
                                                           std::string_view path,
                                                           proto::AccessLevel level);

// Names a file in an error message as the caller did.
std::string DescribeFile(const proto::FileReference& reference);

absl::Status MakeIsDirectoryError(std::string_view path);
absl::Status MakeNotDirectoryError(std::string_view path);
absl::Status MakeIncompleteError(std::string_view path);

}  // namespace rackfs::metadata
