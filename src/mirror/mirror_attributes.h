#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "mirror/partial_tree.h"
#include "rackfs/types.h"

// What a mirror stores in the attributes of its destination. Each is written in the same mutation
// as the change that it describes, so no kill separates them.

namespace rackfs::mirror {

// Where a file of the destination is. A rename of its directory does not change that.
struct FileLocation {
  uint32_t ComputeCrc32c() const;

  uint64_t directory_id = 0;
  std::string name;
};

// The directory id is zero if `tree` has no parent of `path`.
FileLocation FindLocation(const PartialTree& tree, const std::string& path);

// The attribute `mirror.origin` of a file: the source file of which it is a copy. A directory has
// one, with only the last two fields, from its rename until the end of that run.
struct FileOrigin {
  // Returns nullopt without the attribute, or if the file has been rewritten since it was set.
  // Otherwise the first `size` bytes of `file` are the content of the source at `version`.
  static std::optional<FileOrigin> FindInFile(const FileInfo& file);

  // False if someone else has appended to the file, or changed its time or attributes.
  bool IsUnchanged(const FileInfo& file) const;

  // False if someone else has moved the file, or made it as a snapshot of the copy.
  bool HasLocation(const FileLocation& location) const;

  // True if it was set while the destination had this MirrorState::settled_version.
  bool IsWrittenAt(uint64_t settled_version) const;

  uint64_t history_id = 0;
  uint64_t file_id = 0;
  uint64_t version = 0;
  uint64_t rewrite_version = 0;
  uint64_t size = 0;
  // The remaining fields describe the copy.
  uint64_t own_rewrite_version = 0;
  uint64_t property_crc32c = 0;
  uint64_t location_crc32c = 0;
  // The attribute is set before a rename, so the file can still be at the location whose CRC is in
  // the lower half. The upper half is the CRC of MirrorState::settled_version.
  uint64_t placement_crc32cs = 0;
};

// The attribute `mirror.state` of the destination directory. A path that has changed in neither
// tree after the two versions is equal in both.
struct MirrorState {
  static std::optional<MirrorState> FindInDirectory(const FileInfo& directory);
  Attributes EncodeAttribute() const;
  bool operator==(const MirrorState&) const = default;

  uint64_t source_history_id = 0;
  uint64_t source_epoch_start_version = 0;
  uint64_t source_directory_id = 0;
  // Zero until a pass has succeeded.
  uint64_t source_version = 0;
  uint64_t source_max_change_time_unix_ns = 0;
  // A snapshot of the destination has the attribute too, but another id.
  uint64_t destination_directory_id = 0;
  uint64_t destination_version = 0;
  // The options that decide what is equal.
  uint64_t exclusion_crc32c = 0;
  uint64_t deletes_extraneous = 0;
  // Nonzero if the source has displaced another one without deleting its files: the number of files
  // that the destination had before, up to UINT32_MAX.
  uint64_t earlier_file_count = 0;
  // At this version of the destination, each of its files was where the source had it.
  uint64_t settled_version = 0;
  // The version of the destination when the last run began to copy, or zero if it has succeeded.
  uint64_t run_id = 0;
  // Nonzero while the tree is no instant of the source: the source's version that it is changing
  // to.
  uint64_t publishing_version = 0;
};

// Returns the attributes that a copy of `source` must have, without those of the mirror. A
// publication would revalidate the digests of a rewritten file, so those are invalidated.
Attributes SelectMirroredAttributes(const FileInfo& source);

// Compares the modification times and the mirrored attributes.
bool HasEqualProperties(const FileInfo& source, const FileInfo& destination);

// Returns the update that gives `destination` the properties of `source`, except for its retention
// lock.
FileUpdate MakePropertyUpdate(const FileInfo& source, const FileInfo& destination);

// Also sets the FileOrigin that is valid once `destination` has the content of `source`. The file
// is at `location`, and may then be renamed to `final_location`.
FileUpdate MakeFileUpdate(const MirrorState& state, const FileInfo& source,
                          const FileInfo& destination, const FileLocation& location,
                          const FileLocation& final_location);

// Returns the update that precedes the rename of a directory to `final_location`.
FileUpdate MakeDirectoryRenameUpdate(const MirrorState& state, const FileLocation& location,
                                     const FileLocation& final_location);

}  // namespace rackfs::mirror
