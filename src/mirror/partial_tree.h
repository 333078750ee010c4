#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include <absl/container/btree_map.h>

#include "rackfs/types.h"

namespace rackfs::mirror {

// Paths are relative to the root of a tree, for which they are empty.
std::string GetParentPath(std::string_view path);
bool IsBelow(std::string_view path, std::string_view ancestor);

// Sorts the paths below a directory directly after it.
struct DepthFirstOrder {
  using is_transparent = void;
  bool operator()(std::string_view left, std::string_view right) const;
};

// What is known about some paths of a stored tree.
//
// Thread ownership: the const methods may be called concurrently.
class PartialTree {
 public:
  struct Entry {
    // The end of a read-only snapshot is no retention lock, so the result lacks it.
    std::optional<FileInfo> DecodeFile() const;
    // proto::FileInfo::link_sequence, or zero for an absent path.
    uint64_t DecodeLinkSequence() const;
    // True if a retention lock of the entry lasts beyond that time, or it is the top of a read-only
    // snapshot that does.
    bool IsImmutableAt(int64_t time_unix_ns) const;
    // True if a path below this one that the tree lacks is absent.
    bool IsComplete() const { return !is_directory || is_listed; }

    // A serialized proto::FileInfo, which takes a third of the memory. Empty for an absent path.
    std::string file;
    bool is_directory = false;
    bool is_listed = false;
  };
  using Entries = absl::btree_map<std::string, Entry, DepthFirstOrder>;

  const Entries& GetEntries() const { return entries_; }
  // Returns an entry without a file if `path` is known to be absent, and null if it is unknown.
  const Entry* FindEntry(std::string_view path) const;
  // Returns nullopt if `path` is absent or unknown.
  std::optional<FileInfo> FindFile(std::string_view path) const;

  // Keeps what is known below a directory that stays one, unless `is_replaced`.
  void SetEntry(const std::string& path, Entry entry, bool is_replaced);
  void MoveSubtree(const std::string& old_path, const std::string& new_path);

 private:
  // Returns the end of the entries below `path`.
  Entries::iterator FindSubtreeEnd(const std::string& path);

  Entries entries_;
};

}  // namespace rackfs::mirror
