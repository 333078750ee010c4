#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "runtime/disk.h"
#include "runtime/simulated/simulated_inode.h"

namespace rackfs {

// Returns the error that disk.h specifies for `error_number`.
absl::Status MakeSimulatedDiskError(int error_number, const std::string& path);

// The directory tree of a simulated disk, with its unsynced changes. Operations take no time.
class SimulatedFileSystem {
 public:
  struct Node;
  using NodePointer = std::shared_ptr<Node>;
  using Entries = std::map<std::string, NodePointer>;

  // Atomically removes `removed_name` and binds `added_name` to `node`. Either name may be empty.
  struct DirectoryChange {
    std::string removed_name;
    std::string added_name;
    NodePointer node;
    // The change survives a power cut whose survival probability exceeds this value.
    double survival_threshold = 0;
  };

  // A file, or a directory if `is_directory` is set.
  struct Node {
    bool is_directory = false;
    bool is_linked = true;
    SimulatedInode inode;
    uint64_t preallocated_end = 0;
    Entries entries;
    Entries durable_entries;
    std::deque<DirectoryChange> changes;
    uint64_t synced_change_count = 0;
  };

  explicit SimulatedFileSystem(uint64_t seed);

  // Returns an independent copy of what a power cut now is guaranteed to preserve.
  SimulatedFileSystem CopyDurableState() const;

  // Keeps each unsynced change with `survival_probability`.
  void CutPower(double survival_probability);

  absl::StatusOr<NodePointer> FindFile(const std::string& path) const;
  absl::StatusOr<NodePointer> FindDirectory(const std::string& path) const;

  // Returns AlreadyExists if `path` exists.
  absl::StatusOr<NodePointer> CreateNode(const std::string& path, bool is_directory);
  absl::Status RenameFile(const std::string& source, const std::string& destination);
  absl::Status RemoveFile(const std::string& path);

  // Removes the file `path` from the current and the durable state.
  absl::Status DestroyFile(const std::string& path);

  // Identifies the changes made to `directory` so far, for CompleteDirectorySync().
  static uint64_t GetChangeCount(const Node& directory);
  static void CompleteDirectorySync(Node& directory, uint64_t change_count);

  // Returns every file by path.
  std::map<std::string, NodePointer> ListFiles() const;

  // Changes the size of `file` and accounts for its space.
  void ResizeFile(Node& file, uint64_t size);
  uint64_t GetUsedBytes() const { return used_bytes_; }

 private:
  struct Location {
    NodePointer directory;
    std::string name;
    // Null if the directory has no such entry.
    NodePointer node;
  };

  absl::StatusOr<Location> ResolvePath(const std::string& path) const;
  absl::StatusOr<Location> ResolveFile(const std::string& path) const;
  void UnlinkNode(Node& node);
  void RecoverNode(Node& node, double survival_probability);

  SeededRandom random_;
  NodePointer root_;
  uint64_t used_bytes_ = 0;
};

}  // namespace rackfs
