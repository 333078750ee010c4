#include "mirror/backlog_reader.h"

#include "common/status.h"

namespace rackfs::mirror {

absl::StatusOr<bool> BacklogReader::ReadPages(
    std::chrono::steady_clock::time_point deadline) const {
  // Each round reads the changes that were made during the previous one, so rounds must shrink.
  size_t max_page_count = SIZE_MAX;
  ASSIGN_OR_RETURN(Page page, read_page());
  while (page.has_more) {
    ASSIGN_OR_RETURN(const uint64_t end_version, get_current_version());
    size_t page_count = 0;
    do {
      if (++page_count > max_page_count && std::chrono::steady_clock::now() > deadline)
        return false;
      ASSIGN_OR_RETURN(page, read_page());
    } while (page.has_more && page.end_version < end_version);
    max_page_count = page_count - 1;
  }
  return true;
}

}  // namespace rackfs::mirror
