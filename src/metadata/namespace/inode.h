#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <type_traits>
#include <variant>

#include "common/identifiers.h"
#include "metadata/namespace/extent_store.h"
#include "metadata/namespace/inode_extras.h"
#include "metadata/namespace/inode_name.h"
#include "metadata/teams/usage.h"

namespace rackfs::metadata {

// A file id is generation (32 bits), slot (32 bits). A slot is reused under a higher generation.
using InodeSlot = uint32_t;

inline constexpr InodeSlot kRootSlot = 0;

// The indexes by directory are sharded, so that several threads can build them.
inline constexpr size_t kDirectoryShardCount = 256;

inline size_t GetDirectoryShard(InodeSlot directory) {
  // Fibonacci hashing, because directories of equal size have evenly spaced slots.
  return uint64_t{directory * 2'654'435'769U} * kDirectoryShardCount >> 32;
}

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
};

// The entries that a directory of a tree snapshot has yet to receive: those of `source` that were
// linked before `sequence` and whose sort key is above `cursor`, unless it already has that name.
struct PendingCopy {
  InodeSlot source = 0;
  uint64_t sequence = 0;
  std::string cursor;
  // From feature level 5 on. A key with KeyOptions::forbids_purge has requested the snapshot.
  bool is_by_no_purge_key = false;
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
  // From feature level 5 on, when a snapshot created the directory. Its entries have the change
  // times of their sources.
  int64_t snapshot_time_unix_ns = 0;
  std::shared_ptr<const PendingCopy> pending_copy;
};

// Keeps a DirectoryContent outside its Inode, and copies it with that.
class DirectoryPointer {
 public:
  explicit DirectoryPointer(DirectoryContent content)
      : content_(std::make_unique<DirectoryContent>(std::move(content))) {}
  DirectoryPointer(const DirectoryPointer& other) : DirectoryPointer(*other) {}
  DirectoryPointer(DirectoryPointer&&) = default;
  DirectoryPointer& operator=(DirectoryPointer other) noexcept {
    content_.swap(other.content_);
    return *this;
  }

  DirectoryContent& operator*() const { return *content_; }

 private:
  std::unique_ptr<DirectoryContent> content_;
};

// Returns the end of the millisecond `time_unix_ms`, which is an upper bound of a change in it.
inline int64_t ToChangeTimeUnixNs(int64_t time_unix_ms) {
  constexpr int64_t kNanosecondsPerMs = 1'000'000;
  return std::min(time_unix_ms + 1, INT64_MAX / kNanosecondsPerMs) * kNanosecondsPerMs;
}

// A file with one segment, a name of up to InodeName::kInlineBytes and no extras has no allocation.
struct Inode {
  bool IsDirectory() const { return std::holds_alternative<DirectoryPointer>(content); }
  const FileContent& GetFile() const { return std::get<FileContent>(content); }
  FileContent& GetFile() { return std::get<FileContent>(content); }
  const DirectoryContent& GetDirectory() const { return *std::get<DirectoryPointer>(content); }
  DirectoryContent& GetDirectory() { return *std::get<DirectoryPointer>(content); }

  // For a staging file, its key.
  std::string_view GetName() const { return name.GetView(); }

  // Returns null unless the inode is staged or trashed. Valid until SetField() replaces it.
  const Detachment* GetDetachment() const { return extras.GetFields().detachment.get(); }
  int64_t GetRetainUntilUnixMs() const { return extras.GetFields().retain_until_unix_ms; }
  uint64_t GetRewriteVersion() const { return extras.GetFields().rewrite_version; }
  TeamId GetReleasingTeamId() const { return extras.GetFields().releasing_team_id; }

  template <typename Value>
  void SetField(Value RareInodeFields::* field, std::type_identity_t<Value> value) {
    RareInodeFields fields = extras.GetFields();
    fields.*field = std::move(value);
    extras.SetFields(std::move(fields));
  }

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
    size_t byte_count = name.GetAllocatedBytes() + extras.GetAttributeMemoryBytes();
    // The indexes of the trash and of staging hold another copy of the path or key.
    if (const Detachment* detachment = GetDetachment()) {
      byte_count += kDetachmentBytes + GetName().size() + 2 * detachment->path.size() +
                    detachment->renamed_path.size();
    }
    if (const auto& history = extras.GetFields().link_history)
      byte_count += kDetachmentBytes + history->size();
    if (IsDirectory()) return kDirectoryInodeBytes + static_cast<int64_t>(byte_count);
    const SegmentList& segments = GetFile().extents.segments;
    if (segments.GetCount() > 1) byte_count += segments.GetReferences().size_bytes();
    return kFileInodeBytes + static_cast<int64_t>(byte_count);
  }

  // The units of a work budget that copying or freeing the inode takes.
  int64_t GetProcessingCost() const {
    return IsDirectory() ? 1 : 1 + std::ssize(GetFile().extents.segments.GetReferences()) / 8;
  }

  // The next three fill the padding of the variant.
  [[no_unique_address]] std::variant<FileContent, DirectoryPointer> content;
  InodeState state : 7 = InodeState::kFree;
  // See proto::FileInfo.
  bool is_changed_by_no_purge_key : 1 = false;
  InodeName name;
  InodeSlot parent = kRootSlot;
  uint32_t generation = 0;
  // Orders the linking or deletion of the inode against tree snapshots and other deletions.
  uint64_t link_sequence = 0;
  int64_t modification_time_unix_ns = 0;
  // Zero if the last change was at feature level 1.
  int64_t change_time_unix_ns = 0;
  InodeExtras extras;
};
static_assert(sizeof(Inode) == 96);

}  // namespace rackfs::metadata
