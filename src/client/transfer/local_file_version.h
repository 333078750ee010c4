#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include <absl/status/statusor.h>

#include "client/transfer/local_file.h"

// The definitions of "the same local file" and of "an unchanged local file".

namespace rackfs {

struct LocalFileIdentity {
  // An unknown creation time equals any other.
  bool operator==(const LocalFileIdentity& other) const;

  uint64_t inode_number = 0;
  // Distinguishes the files that reuse an inode number. Zero if it is unknown or can change.
  int64_t creation_time_unix_ns = 0;
};

// One state of a local file.
struct LocalFileVersion {
  // The result has no creation time.
  static LocalFileVersion FromAttributes(const struct stat& attributes);

  // True if the file is unchanged. Unlike the modification time, the change time cannot be set.
  // The earlier version covers every write only after EnableChangeDetection().
  bool operator==(const LocalFileVersion&) const = default;

  // True if both are versions of one file. FAT and some FUSE file systems renumber evicted inodes,
  // so an equal size and equal times suffice too.
  bool IsSameFile(const LocalFileVersion& other) const;

  // Ignores the change time, which a rename and the removal of any hard link advance.
  bool HasSameSizeAndTime(const LocalFileVersion& other) const {
    return size == other.size && modification_time_unix_ns == other.modification_time_unix_ns;
  }

  // Returns the text that a resumable upload stores.
  std::string FormatFingerprint() const;

  LocalFileIdentity identity;
  uint64_t size = 0;
  int64_t modification_time_unix_ns = 0;
  int64_t change_time_unix_ns = 0;
};

struct LocalFileStatus {
  LocalFileVersion version;
  // The type and the permissions.
  mode_t mode = 0;
  uint32_t link_count = 0;
};

// `path` is relative to `directory_descriptor`. If it is empty, it selects that descriptor's file.
absl::StatusOr<LocalFileStatus> GetLocalFileStatusAt(int directory_descriptor, const char* path,
                                                     bool follows_symlink);
absl::StatusOr<LocalFileStatus> GetLocalFileStatus(const std::string& path, bool follows_symlink);

// Does not follow a symbolic link.
std::optional<LocalFileIdentity> FindFileIdentity(const std::filesystem::path& path);
std::optional<LocalFileIdentity> FindFileIdentity(const FileDescriptor& descriptor);

// Opens the parent of `path` with O_PATH, or returns FailedPrecondition if it is not `expected`.
absl::StatusOr<FileDescriptor> OpenParentDirectory(const std::filesystem::path& path,
                                                   const LocalFileVersion& expected);

// Makes every later change of a regular file, which has `version`, change its version, or returns
// false.
bool EnableChangeDetection(const LocalFile& file, const LocalFileVersion& version);
bool EnableChangeDetection(const std::string& path, const LocalFileVersion& version);

// Returns the version of `path`, if that exists, and enables the change detection of a regular
// file. Does not follow a symbolic link.
std::optional<LocalFileVersion> StartChangeDetection(const std::string& path);

// On tmpfs, a store through a mapping changes no time. Returns a CRC32C of a readable regular file
// there, and otherwise nullopt. Does not follow a symbolic link.
std::optional<uint32_t> ComputeCrc32cOnTmpfs(const std::string& path);

// True if a process has the regular file `path` open or mapped for writing. The kernel tells that
// only on a local file system, and only to the owner of the file and to root.
bool HasOpenWriter(const std::string& path);

// Versions are comparable only within one mount, because two file system images can agree in all
// their fields. Returns a text that is equal only for files of one mount during one boot. Before
// Linux 6.8, which reuses mount ids, every call returns another text.
std::string GetMountIdentity(const LocalFile& file);

}  // namespace rackfs
