#include "mirror/file_ownership.h"

#include "common/testing.h"
#include "proto/master.pb.h"

namespace rackfs::mirror {
namespace {

// The change times are equal, as they are within one millisecond.
bool IsReplaceable(const ReplaceableInstant& instant, uint64_t version, uint64_t link_sequence,
                   uint64_t directory_link_sequence) {
  PartialTree destination;
  proto::FileInfo file;
  file.set_change_time_unix_ns(instant.max_change_time_unix_ns);
  file.set_link_sequence(directory_link_sequence);
  destination.SetEntry("a", {file.SerializeAsString(), /*is_directory=*/true}, false);
  file.set_link_sequence(link_sequence);
  file.set_version(version);
  destination.SetEntry("a/b", {file.SerializeAsString()}, false);
  return FileOwnership{.replaceable_instant = instant}.IsReplaceable({}, destination, "a/b");
}

TEST(FileOwnershipTest, OrdersWritesAndMovesByTheirSequenceNumbers) {
  const ReplaceableInstant instant = {.max_version = 100, .max_change_time_unix_ns = 7};
  EXPECT_TRUE(IsReplaceable(instant, 100, 100, 100));
  EXPECT_FALSE(IsReplaceable(instant, 101, 100, 100));
  EXPECT_FALSE(IsReplaceable(instant, 100, 101, 100));
  EXPECT_FALSE(IsReplaceable(instant, 100, 100, 101));
}

TEST(FileOwnershipTest, KeepsAFileThatMayBeOfAnAbandonedHistory) {
  const ReplaceableInstant instant = {.min_version = 50, .max_version = 100};
  EXPECT_FALSE(IsReplaceable(instant, 49, 49, 49));
  EXPECT_TRUE(IsReplaceable(instant, 49, 50, 49));
}

}  // namespace
}  // namespace rackfs::mirror
