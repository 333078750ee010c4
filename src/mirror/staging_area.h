#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "mirror/tracked_tree.h"

namespace rackfs::mirror {

// The staging files of the mirror into one directory. They outlive a run, and only the team that
// has created them can find them.
//
// Thread ownership: thread-safe. Lifetime: `destination` must outlive it.
class StagingArea {
 public:
  explicit StagingArea(const TreeRoot& destination) : destination_(destination) {}

  // Creates or takes over the file `name`, which is intended for `path` in the destination. One
  // that `replaces_data` is charged as trash, where the replaced data will be.
  absl::StatusOr<FileInfo> OpenFile(const std::string& name, const std::string& path,
                                    bool replaces_data) const;
  absl::StatusOr<std::optional<FileInfo>> FindFile(const std::string& name) const;
  // Returns the files whose names `selects_file` accepts, or without it all.
  absl::StatusOr<std::vector<uint64_t>> ListFileIds(
      const std::function<bool(const std::string&)>& selects_file = {}) const;
  // Leaves the files of another key, which one with `forbids_purge` cannot discard.
  absl::Status DiscardFiles(const std::vector<uint64_t>& file_ids) const;

 private:
  std::string GetKeyPrefix() const;
  // Follows a name that another access key has taken.
  std::string GetKeySuffix() const;

  const TreeRoot& destination_;
};

}  // namespace rackfs::mirror
