#pragma once

#include <string>
#include <vector>

#include <absl/functional/any_invocable.h>
#include <absl/status/statusor.h>

#include "client/transfer/local_file_version.h"
#include "client/tree/parallel_jobs.h"
#include "client/tree/tree_path.h"
#include "rackfs/client.h"

namespace rackfs {

// kUnsupported is a special file, or a local entry whose status cannot be read.
enum class TreeEntryType : uint8_t { kFile, kDirectory, kSymlink, kUnsupported };

// A local or stored directory entry.
struct TreeEntry {
  static TreeEntry FromFileInfo(FileInfo file);
  static TreeEntry FromLocalStatus(std::string name, const LocalFileStatus& status);

  TreeEntryType type = TreeEntryType::kUnsupported;
  // For a local entry, the name, type, size, time and attributes that its upload would have.
  FileInfo file;
  // Only for a local entry.
  LocalFileVersion local_version;
};

// Lists the directories of one tree. Paths are relative to its root.
//
// Thread ownership: one thread starts the listings. Lifetime: must outlive its pending listings.
class TreeReader {
 public:
  // Blocks, and returns all entries of a directory or an error. Call it at most once.
  using PendingListing = absl::AnyInvocable<absl::StatusOr<std::vector<TreeEntry>>()>;

  explicit TreeReader(std::string root_path) : root_path_(std::move(root_path)) {}
  virtual ~TreeReader() = default;

  std::string GetFullPath(const std::string& path) const {
    return AppendPathComponent(root_path_, path);
  }

  // Returns NotFound if the root is absent.
  virtual absl::StatusOr<TreeEntry> GetRoot() const = 0;
  virtual PendingListing StartListing(const std::string& path,
                                      const TreeEntry& directory) const = 0;

 private:
  const std::string root_path_;
};

class LocalTreeReader final : public TreeReader {
 public:
  // With `dereference`, a link to a regular file is listed as that file, and any other link as
  // kUnsupported. A link at `root_path` is always followed.
  LocalTreeReader(std::string root_path, bool dereference)
      : TreeReader(std::move(root_path)), dereference_(dereference) {}

  absl::StatusOr<TreeEntry> GetRoot() const override;
  PendingListing StartListing(const std::string& path, const TreeEntry& directory) const override;

 private:
  absl::StatusOr<std::vector<TreeEntry>> ListEntries(const std::string& full_path) const;
  TreeEntry ReadEntry(int directory_descriptor, const char* name) const;

  const bool dereference_;
  // The status of each entry is a system call, and on a spinning disk or NFS a wait.
  mutable ParallelJobs listing_jobs_{/*thread_count=*/8};
};

// Lists each directory by its id, so that all pages are of one directory.
class StoredTreeReader final : public TreeReader {
 public:
  // `client` must outlive the reader.
  StoredTreeReader(Client& client, std::string root_path)
      : TreeReader(std::move(root_path)), client_(client) {}

  absl::StatusOr<TreeEntry> GetRoot() const override;
  PendingListing StartListing(const std::string& path, const TreeEntry& directory) const override;

 private:
  Client& client_;
};

}  // namespace rackfs
