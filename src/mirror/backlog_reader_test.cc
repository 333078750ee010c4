#include "mirror/backlog_reader.h"

#include <algorithm>

#include "common/testing.h"

namespace rackfs::mirror {
namespace {

// Reads a backlog of 100 pages of 1,000 changes after the deadline.
absl::StatusOr<bool> ReadBacklog(uint64_t new_changes_per_page) {
  uint64_t read_version = 0;
  uint64_t current_version = 100'000;
  const BacklogReader reader = {.read_page = [&]() -> absl::StatusOr<BacklogReader::Page> {
                                  if (read_version > 10'000'000)
                                    return absl::InternalError("the reader does not end");
                                  current_version += new_changes_per_page;
                                  read_version = std::min(read_version + 1000, current_version);
                                  return BacklogReader::Page{read_version,
                                                             read_version < current_version};
                                },
                                .get_current_version = [&] { return current_version; }};
  return reader.ReadPages(std::chrono::steady_clock::time_point::min());
}

TEST(BacklogReaderTest, FinishesALongBacklogThatShrinks) { EXPECT_TRUE(ReadBacklog(400).value()); }

TEST(BacklogReaderTest, GivesUpIfChangesArriveAsFastAsTheyAreRead) {
  EXPECT_FALSE(ReadBacklog(1000).value());
  EXPECT_FALSE(ReadBacklog(3000).value());
}

}  // namespace
}  // namespace rackfs::mirror
