#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "rackfs/client.h"

namespace rackfs {

// Addresses the paged listing of an open directory by entry index, holding two pages at a time.
//
// Thread ownership: the kernel serializes the reads of one open directory.
// Lifetime: `client` must outlive it.
class DirectoryCursor {
 public:
  explicit DirectoryCursor(Client& client) : client_(client) {}

  // Discards the page, so that the next call lists the directory from its start.
  void Rewind() { page_.reset(); }

  // Returns null after the last entry. The next call invalidates the pointer.
  absl::StatusOr<const FileInfo*> GetEntry(const std::string& directory_path, uint64_t index);

 private:
  Client& client_;
  std::optional<ListPage> page_;
  uint64_t first_index_ = 0;
  // The kernel asks again for entries that did not fit in the caller's buffer.
  std::vector<FileInfo> previous_entries_;
};

}  // namespace rackfs
