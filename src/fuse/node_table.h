#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include <absl/status/statusor.h>

#include "common/mutex.h"

namespace rackfs {

// Maps the node ids that the kernel holds to file ids, and to their locations in its dentry cache.
//
// A node is a file under one name, so a lookup of a file that another client has renamed creates a
// new node. The kernel looks up the two names of a rename separately. If a remote rename in between
// made both the same node, it would report success without calling the file system.
//
// Thread ownership: thread-safe.
class NodeTable {
 public:
  // A name in the directory with the node id `first`.
  using Link = std::pair<uint64_t, std::string>;

  // Only a tracked directory follows renames. A revoked one may still exist in the cluster.
  enum class State { kTracked, kRemoved, kRevoked };

  struct Node {
    uint64_t node_id = 0;
    uint64_t file_id = 0;
    // Remains after the node is detached, when lookups of the name no longer return it.
    Link link;
    uint64_t parent_file_id = 0;
    uint64_t lookup_count = 0;
    bool is_directory = false;
    bool may_be_current_directory = false;
    State state = State::kTracked;
  };

  static constexpr uint64_t kRootNodeId = 1;
  // The directory kProbeDirectoryName. No file of the cluster has its file id.
  static constexpr uint64_t kProbeNodeId = 2;

  NodeTable(std::string root_path, uint64_t root_file_id);

  void SetRootFileId(uint64_t file_id);

  // The kernel must hold `node_id`. The other methods ignore a node that it has forgotten.
  uint64_t GetFileId(uint64_t node_id) const;
  State GetState(uint64_t node_id) const;

  std::optional<Node> FindNode(uint64_t node_id) const;

  // Returns the path in the cluster, or NotFound if the directory or an ancestor is detached.
  absl::StatusOr<std::string> GetPath(uint64_t node_id) const;
  absl::StatusOr<std::string> GetPath(const Link& link) const;

  // Returns the node and its ancestors. The root is last, unless an ancestor has been forgotten.
  std::vector<Node> ListAncestry(uint64_t node_id) const;
  // Returns the directory and those below it, each before its parent.
  std::vector<uint64_t> ListSubtree(uint64_t node_id) const;
  // Returns the file id of the directory that is attached at `link`.
  std::optional<uint64_t> FindDirectoryId(const Link& link) const;
  bool HasSubdirectory(uint64_t node_id) const;
  // Returns the tracked nodes of a directory, oldest first.
  std::vector<Node> ListDirectoryNodes(uint64_t file_id) const;
  std::set<uint64_t> ListDirectoryFileIds() const;

  // Records that a lookup found `file_id` at `link`, and returns its node id.
  uint64_t AddLookup(uint64_t file_id, const Link& link, bool is_directory = false);
  // Counts a lookup by node id. Returns false if the node has been forgotten.
  bool AddLookup(uint64_t node_id);
  // Counts a lookup of the directory that is attached at `link`. Returns its node id, or zero.
  uint64_t AddDirectoryLookup(const Link& link);
  // Returns true if the node has been removed.
  bool ForgetLookups(uint64_t node_id, uint64_t lookup_count);

  // Returns false for a directory that is not tracked, unless it may already be a current one.
  bool EnterDirectory(uint64_t node_id);
  // kRemoved is final. Returns true if the node was tracked.
  bool SetState(uint64_t node_id, State state);

  // The changes of this mount. These return the node id, or zero for an unknown link.
  uint64_t RemoveLink(const Link& link);
  uint64_t MoveLink(const Link& source, const Link& destination,
                    std::optional<uint64_t> replaced_file_id = std::nullopt);

  // Attaches the node at `destination`. Returns false, without a change, unless it is at `source`.
  bool MoveNode(uint64_t node_id, const Link& source, const Link& destination);
  // Does nothing if `node_id` is given and another node is attached at `link`.
  void DetachLink(const Link& link, std::optional<uint64_t> node_id = std::nullopt);
  // Detaches the node, and records that the kernel has kept it at `link`.
  void RestoreLink(uint64_t node_id, const Link& link);

 private:
  // Pairs of a key and the node id of a directory.
  using DirectoryIndex = std::set<std::pair<uint64_t, uint64_t>>;

  Node* FindAttachedNode(const Link& link) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Leaves the node detached.
  void SetLink(Node& node, const Link& link) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void AttachNode(Node& node, const Link& link) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::string root_path_;
  mutable Mutex mutex_;
  std::unordered_map<uint64_t, Node> nodes_ ABSL_GUARDED_BY(mutex_);
  std::map<Link, uint64_t> attached_ids_ ABSL_GUARDED_BY(mutex_);
  DirectoryIndex directories_by_parent_ ABSL_GUARDED_BY(mutex_);
  DirectoryIndex directories_by_file_id_ ABSL_GUARDED_BY(mutex_);
  uint64_t last_node_id_ ABSL_GUARDED_BY(mutex_) = kProbeNodeId;
};

}  // namespace rackfs
