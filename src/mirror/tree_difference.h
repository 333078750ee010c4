#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "client/tree/tree_reader.h"
#include "rackfs/client.h"

namespace rackfs::mirror {

enum class ChangeKind : uint8_t { kRemoved, kAdded, kRenamed, kModified };

// The properties in which two entries of one type differ.
struct ChangedProperties {
  bool operator==(const ChangedProperties&) const = default;

  // The bytes of a file, or the target of a symbolic link.
  bool content = false;
  bool mode = false;
  // Never set for a directory, whose time changes with each of its entries.
  bool modification_time = false;
  // Those other than the mode and the target.
  bool attributes = false;
};

struct TreeChange {
  ChangeKind kind = ChangeKind::kModified;
  TreeEntryType type = TreeEntryType::kFile;
  // Relative to the roots, for which it is empty.
  std::string path;
  // Only for kRenamed.
  std::string old_path;
  // Only for kModified and kRenamed.
  ChangedProperties properties;
};

// Returns the changes that turn the stored tree or file `old_root` into `new_root`, sorted by path.
// A change of type is a removal and an addition. Only files and links are reported as renamed.
// Retention locks are ignored, because a snapshot does not inherit them.
//
// Reads the content only of files that have equal sizes and checksums but are not snapshots of each
// other. A tree that changes meanwhile is not seen as of one instant.
absl::StatusOr<std::vector<TreeChange>> ListTreeChanges(
    Client& client, const std::string& old_root, const std::string& new_root,
    const std::vector<std::string>& excluded_patterns);

}  // namespace rackfs::mirror
