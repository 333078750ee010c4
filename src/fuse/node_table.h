#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include <absl/status/statusor.h>

#include "common/mutex.h"

namespace rackfs {

// Maps the node ids that the kernel holds to file ids, and to the paths by which a cluster at
// feature level 1 names directories.
//
// A node is a file under one name, so a file that another client renames becomes a new node. The
// kernel looks up the two names of a rename separately. If a remote rename in between made both the
// same node, it would report success without calling the file system.
//
// Thread ownership: thread-safe.
class NodeTable {
 public:
  // A name in the directory with the node id `first`.
  using Link = std::pair<uint64_t, std::string>;

  // A file, and the directory in which the kernel holds it.
  struct Ancestry {
    uint64_t file_id;
    uint64_t parent_node_id;
    uint64_t parent_file_id;
  };

  static constexpr uint64_t kRootNodeId = 1;
  // The directory kProbeDirectoryName. No file of the cluster has its file id.
  static constexpr uint64_t kProbeNodeId = 2;

  NodeTable(std::string root_path, uint64_t root_file_id);

  // The kernel must hold `node_id`.
  uint64_t GetFileId(uint64_t node_id) const;

  // Returns NotFound if the directory or an ancestor has been removed or replaced.
  absl::StatusOr<std::string> GetPath(uint64_t node_id) const;
  absl::StatusOr<std::string> GetPath(const Link& link) const;

  // Returns false if the kernel cannot reach `node_id` through "..".
  bool MayHaveSubdirectory(uint64_t node_id) const;
  // Returns the steps from `node_id` up to `ancestor_id`, or none if that is not an ancestor.
  std::vector<Ancestry> ListAncestry(uint64_t node_id, uint64_t ancestor_id) const;

  // Records that a lookup found `file_id` at `link`, and returns its node id.
  uint64_t AddLookup(uint64_t file_id, const Link& link, bool is_directory = false);
  // Counts a lookup by node id. Returns false if the node has been forgotten.
  bool AddLookup(uint64_t node_id);
  // Returns true if the node has been removed.
  bool ForgetLookups(uint64_t node_id, uint64_t lookup_count);

  // These ignore links that are not in the table.
  void RemoveLink(const Link& link);
  void MoveLink(const Link& source, const Link& destination);

 private:
  struct Node {
    uint64_t file_id = 0;
    // The parent is zero after removal.
    Link link;
    uint64_t lookup_count = 0;
    // Unlike `link`, this remains when another client reuses the name.
    uint64_t parent_node_id = 0;
    bool may_have_subdirectory = false;
  };

  void AttachLink(uint64_t node_id, const Link& link) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  // Returns the node id that `link` named, or zero.
  uint64_t DetachLink(const Link& link) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::string root_path_;
  mutable Mutex mutex_;
  std::unordered_map<uint64_t, Node> nodes_ ABSL_GUARDED_BY(mutex_);
  std::map<Link, uint64_t> node_ids_ ABSL_GUARDED_BY(mutex_);
  uint64_t last_node_id_ ABSL_GUARDED_BY(mutex_) = kProbeNodeId;
};

}  // namespace rackfs
