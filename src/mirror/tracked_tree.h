#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "client/tree/exclusion_filter.h"
#include "mirror/partial_tree.h"
#include "proto/master.pb.h"
#include "rackfs/client.h"

namespace rackfs::mirror {

// The directory at one end of a mirror.
struct TreeRoot {
  // Follows renames of the directory.
  std::string GetRequestPath(const std::string& path) const {
    return MakeRelativePath(directory.file_id, path);
  }
  FileReference GetReference() const { return FileReference::FromId(directory.file_id); }
  // No file of the cluster has a higher version.
  absl::StatusOr<uint64_t> GetCurrentVersion() const;
  // Returns ErrorReason::kFileChanged unless `path` has named `directory` since its lookup.
  absl::Status CheckPathIsUnchanged() const;
  // Returns a client like `client` with its own event loop, whose changes depend on `run_id`.
  absl::StatusOr<std::unique_ptr<Client>> CopyClient() const;
  // Sends proto::HoldTree.
  absl::Status SetHold(uint64_t held_version) const;

  Client& client;
  // For messages.
  std::string path;
  FileInfo directory;
  // As in proto::TreeChanges. Zero until TrackedTree::StartTracking().
  uint64_t history_id = 0;
  uint64_t epoch_start_version = 0;
  // The MirrorState::run_id on which the changes of `client` depend, or zero.
  uint64_t run_id = 0;
};

// Reads the paths of a stored tree that have changed since a version, and further ones on demand.
// Excluded directories appear empty.
//
// Thread ownership: not thread-safe. Lifetime: the arguments of the constructor must outlive it.
class TrackedTree {
 public:
  // Makes the masters record the changes of `root`, and sets its remaining fields.
  static absl::Status StartTracking(TreeRoot& root);

  // With an `after_version` of zero, every path counts as changed.
  TrackedTree(const TreeRoot& root, uint64_t after_version, const ExclusionFilter& filter,
              std::stop_token stop_token);

  // Adds the paths that have changed since the previous call. Returns Unavailable if, after the
  // timeout of the client, they still arrive faster than they are read.
  absl::Status ReadChanges();
  // Adds the paths that `other` knows, each as of some time during the call.
  absl::Status ReadPathsOf(const PartialTree& other);
  // Like ReadChanges(), and leaves all known paths as they were at GetVersion().
  absl::Status ReachInstant();
  // Adds the unknown directories above the known paths, and the root. Returns them by path.
  absl::StatusOr<std::map<std::string, FileInfo>> ReadAncestors();

  // The value tells whether everything below the path is needed too.
  using MissingPaths = std::map<std::string, bool>;
  // Returns what ReadPathsOf() would add.
  MissingPaths FindMissingPaths(const PartialTree& other) const;

  PartialTree& GetTree() { return tree_; }
  uint64_t GetVersion() const { return version_; }
  int64_t GetMaxChangeTimeUnixNs() const { return max_change_time_unix_ns_; }

 private:
  // Returns whether more pages follow.
  absl::StatusOr<bool> ReadChangePage();
  absl::Status MakeBusyError() const;
  absl::Status LookUpPaths(const MissingPaths& paths);
  absl::Status ListDirectories();
  // Schedules the listing of a replaced directory unless `is_listed`.
  void AddEntry(const std::string& path, const proto::FileInfo* file, bool is_replaced,
                bool is_listed = false);
  bool HasExcludedAncestor(std::string path) const;

  const TreeRoot& root_;
  const ExclusionFilter& filter_;
  const std::stop_token stop_token_;
  PartialTree tree_;
  std::vector<std::string> unlisted_paths_;
  uint64_t version_;
  int64_t max_change_time_unix_ns_ = 0;
};

}  // namespace rackfs::mirror
