#pragma once

#include <chrono>
#include <cstdint>
#include <functional>

#include <absl/status/statusor.h>

namespace rackfs::mirror {

// Reads the pages of a list of changes that grows meanwhile.
struct BacklogReader {
  struct Page {
    uint64_t end_version = 0;
    bool has_more = false;
  };

  // Returns true after the last page, and false if the backlog does not shrink after `deadline`.
  absl::StatusOr<bool> ReadPages(std::chrono::steady_clock::time_point deadline) const;

  std::function<absl::StatusOr<Page>()> read_page;
  std::function<absl::StatusOr<uint64_t>()> get_current_version;
};

}  // namespace rackfs::mirror
