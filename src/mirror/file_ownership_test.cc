#include "mirror/file_ownership.h"

#include "common/testing.h"
#include "mirror/mirror_attributes.h"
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

TEST(FileOwnershipTest, NoticesOtherPropertiesThanThoseOfTheCopy) {
  const auto is_replaceable = [](int64_t modification_time_unix_ns, uint64_t copied_history_id) {
    proto::FileInfo file;
    file.set_file_id(3);
    file.set_version(50);
    proto::FileInfo copy;
    const FileUpdate update =
        MakeFileUpdate({.source_history_id = 9}, {.file_id = 3, .version = 50}, {}, {}, {});
    for (const auto& [key, value] : update.set_attributes) {
      proto::Attribute& attribute = *copy.add_attributes();
      attribute.set_key(key);
      attribute.set_value(value);
    }
    file.set_modification_time_unix_ns(modification_time_unix_ns);
    PartialTree source;
    PartialTree destination;
    source.SetEntry("a", {copy.SerializeAsString()}, false);
    destination.SetEntry("a", {file.SerializeAsString()}, false);
    const ReplaceableInstant instant = {.max_version = 100, .copied_history_id = copied_history_id};
    return FileOwnership{.replaceable_instant = instant}.IsReplaceable(source, destination, "a");
  };
  EXPECT_TRUE(is_replaceable(0, 9));
  EXPECT_FALSE(is_replaceable(1, 9));
  EXPECT_TRUE(is_replaceable(1, 0));
}

TEST(FileOwnershipTest, KeepsAFileThatMayBeOfAnAbandonedHistory) {
  const ReplaceableInstant instant = {.min_version = 50, .max_version = 100};
  EXPECT_FALSE(IsReplaceable(instant, 49, 49, 49));
  EXPECT_TRUE(IsReplaceable(instant, 49, 50, 49));
}

}  // namespace
}  // namespace rackfs::mirror
