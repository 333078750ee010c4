#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <variant>

#include "common/identifiers.h"
#include "metadata/namespace/extent_store.h"
#include "metadata/teams/usage.h"

namespace rackfs::metadata {

// A file id is generation (32 bits), slot (32 bits). A slot is reused under a higher generation.
using InodeSlot = uint32_t;

inline constexpr InodeSlot kRootSlot = 0;

// Values are part of the snapshot format.
enum class InodeState : uint8_t {
  kFree = 0,
  // The root, or an entry of `parent`, which may itself be in any state.
  kLinked = 1,
  kStaged = 2,
  kTrashed = 3,
  // Purged, and waiting to be freed with everything below it.
  kReleased = 4,
  // Between two of the states above, within one command.
  kDetached = 5,
};

struct FileContent {
  ExtentList extents;
  uint64_t version = 0;
  uint64_t rewrite_version = 0;
};

// The entries that a directory of a tree snapshot has yet to receive: those of `source` that were
// linked before `sequence` and whose sort key is above `cursor`, unless it already has that name.
struct PendingCopy {
  InodeSlot source = 0;
  uint64_t sequence = 0;
  std::string cursor;
};

// The maximums over the relative paths below a directory, each with a leading "/".
struct PathBounds {
  bool operator==(const PathBounds&) const = default;

  uint16_t max_depth = 0;
  uint16_t max_path_bytes = 0;
};

struct DirectoryContent {
  // Of everything below, including entries that are yet to be copied. Zero for the root.
  Usage usage;
  // Nonzero only for the top-level directory of a team.
  TeamId team_id = kAdministratorTeamId;
  PathBounds path_bounds;
  // When the directory was last linked together with entries, at feature level 3 or above.
  int64_t move_time_unix_ns = 0;
  std::shared_ptr<const PendingCopy> pending_copy;
};

// How a staging file is charged. Values are part of the snapshot format.
enum class StagingRole : uint8_t {
  kFile = 0,
  // The next two need feature level 3. Only the bytes count.
  kPart = 1,
  // Only the bytes count, and as trash.
  kDuplicatePart = 2,
};

// What a staged or trashed inode has instead of a parent.
struct Detachment {
  // The team to whose quota the inode is charged.
  TeamId team_id = kAdministratorTeamId;
  // The time of deletion, or of the last use of a staging file with a key.
  int64_t time_unix_ms = 0;
  // The path at deletion, or the target of a file that was staged at feature level 2 or above.
  std::string path;
  TeamId creator_team_id = kAdministratorTeamId;
  // The owner of a staging file without a key.
  SessionId session_id = 0;
  StagingRole staging_role = StagingRole::kFile;
};

struct Inode {
  bool IsDirectory() const { return std::holds_alternative<DirectoryContent>(content); }
  const FileContent& GetFile() const { return std::get<FileContent>(content); }
  FileContent& GetFile() { return std::get<FileContent>(content); }
  const DirectoryContent& GetDirectory() const { return std::get<DirectoryContent>(content); }
  DirectoryContent& GetDirectory() { return std::get<DirectoryContent>(content); }

  // True for a directory of a tree snapshot that lacks entries.
  bool IsIncomplete() const { return IsDirectory() && GetDirectory().pending_copy != nullptr; }

  // Includes the inode itself.
  Usage GetUsage() const {
    if (IsDirectory())
      return GetDirectory().usage + Usage{.directory_count = 1, .memory_bytes = GetMemoryBytes()};
    return {.byte_count = static_cast<int64_t>(GetFile().extents.GetSize()),
            .file_count = 1,
            .memory_bytes = GetMemoryBytes()};
  }
  // Excludes entries and segments. Includes what copies share, because any change can unshare it.
  int64_t GetMemoryBytes() const {
    size_t byte_count = name.size() + (attributes ? attributes->size() : 0);
    // The indexes of the trash and of staging hold another copy of the path or key.
    if (detachment) byte_count += kInodeBytes + name.size() + 2 * detachment->path.size();
    if (!IsDirectory()) byte_count += GetFile().extents.segments.GetReferences().size_bytes();
    return kInodeBytes + static_cast<int64_t>(byte_count);
  }

  // The units of a work budget that copying or freeing the inode takes.
  int64_t GetProcessingCost() const {
    return IsDirectory() ? 1 : 1 + std::ssize(GetFile().extents.segments.GetReferences()) / 8;
  }

  // For a staging file, its key.
  std::string name;
  InodeSlot parent = kRootSlot;
  uint32_t generation = 0;
  InodeState state = InodeState::kFree;
  // The team that is charged for the memory of a released inode. Not stored.
  TeamId releasing_team_id = kAdministratorTeamId;
  // Orders the linking or deletion of the inode against tree snapshots and other deletions.
  uint64_t link_sequence = 0;
  int64_t modification_time_unix_ns = 0;
  // Zero if the last change was at feature level 1.
  int64_t change_time_unix_ns = 0;
  // For a directory, the latest date of any file that is or was below it.
  int64_t retain_until_unix_ms = 0;
  std::variant<FileContent, DirectoryContent> content;
  // A serialized proto::FileInfo that has only attributes, or null.
  std::shared_ptr<const std::string> attributes;
  std::shared_ptr<const Detachment> detachment;
};

}  // namespace rackfs::metadata
