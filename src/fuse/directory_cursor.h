#pragma once

#include <sys/types.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <string>

#include "rackfs/client.h"

namespace rackfs {

// Addresses the paged listing of an open directory by entry index. It keeps the entries that it has
// listed, because seekdir() must find the same ones even if the directory has changed.
//
// Thread ownership: the kernel serializes the reads of one open directory.
// Lifetime: `client` must outlive it.
class DirectoryCursor {
 public:
  struct Entry {
    std::string name;
    uint64_t file_id = 0;
    mode_t mode = 0;
  };

  explicit DirectoryCursor(Client& client) : client_(client) {}

  // Makes the next call list the directory from its start.
  void Rewind();

  // Returns null after the last entry. Rewind() invalidates the pointer.
  absl::StatusOr<const Entry*> GetEntry(const std::string& directory_path, uint64_t index);

 private:
  Client& client_;
  std::deque<Entry> entries_;
  std::optional<std::string> next_start_after_ = "";
};

}  // namespace rackfs
