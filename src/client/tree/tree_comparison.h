#pragma once

#include <functional>
#include <stop_token>
#include <string>

#include <absl/status/statusor.h>

#include "client/tree/exclusion_filter.h"
#include "client/tree/tree_reader.h"

namespace rackfs {

// The entries that two trees have at one path. At most one is null. They are valid during the call
// that receives them.
struct EntryPair {
  // Relative to the roots, for which it is empty.
  std::string path;
  const TreeEntry* source = nullptr;
  const TreeEntry* destination = nullptr;
};

inline bool IsDirectory(const TreeEntry* entry) {
  return entry != nullptr && entry->type == TreeEntryType::kDirectory;
}

class TreePairVisitor {
 public:
  virtual ~TreePairVisitor() = default;

  // Returns true if the entries below `pair` are to be visited, should either side be a directory.
  virtual absl::StatusOr<bool> VisitPair(const EntryPair& pair) = 0;
  // Replaces VisitPair() for an excluded path.
  virtual void VisitExcludedPair(const EntryPair& /*pair*/) {}
  // Follows the entries below `pair`.
  virtual void LeaveDirectory(const EntryPair& /*pair*/) {}
};

// A walk over two trees at once, each of which is local or stored. It reads no file content, and
// holds only the listings of the directories on the current path.
struct TreeComparison {
  // Visits `pair` and every path below it in either tree, depth first. The paths that the source
  // has come first, in the order of its listing. Any error ends the walk, so a null entry always
  // means that a complete listing lacked it.
  absl::Status VisitTrees(const EntryPair& pair, TreePairVisitor& visitor) const;

  const TreeReader& source;
  const TreeReader& destination;
  ExclusionFilter filter;
  std::stop_token stop_token;
};

}  // namespace rackfs
