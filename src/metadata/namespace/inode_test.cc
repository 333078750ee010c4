#include "metadata/namespace/inode.h"

#include <random>

#include "metadata/namespace/attribute_packing.h"
#include "metadata/state_fixture.h"

namespace rackfs::metadata {
namespace {

std::string EncodeObjectAttributes(const std::string& checksum) {
  return ParseText<proto::FileInfo>(
             "attributes {key: 's3.digest' value: '1 4194304 1799500000123000000 "
             "b5cfa9d6c8febd618f91ac2843d50a1c " +
             checksum +
             "'} attributes {key: 's3.header.content-type' value: 'application/octet-stream'}")
      .SerializeAsString();
}

TEST(AttributePackingTest, RestoresAnyBytes) {
  const std::array<std::string, 8> pieces = {
      "0", "19 ", "af", "application/", "octet-stream", " crc32", "c ", EncodeObjectAttributes("")};
  std::mt19937 random(1);
  for (int round = 0; round < 5000; ++round) {
    std::string bytes;
    for (size_t count = random() % 40; count > 0; --count) {
      const std::string& piece = pieces[random() % (round % pieces.size() + 1)];
      bytes += random() % 16 == 0 ? std::string(1, static_cast<char>(random())) : piece;
    }
    ASSERT_EQ(UnpackAttributes(PackAttributes(bytes)), bytes);
  }
}

TEST(AttributePackingTest, RestoresAttributesWithAnyValueAndAnyDamagedByte) {
  proto::FileInfo file;
  for (const auto& [key, value] : std::vector<std::pair<std::string, std::string>>{
           {"digest.md5", "1B2M2Y8AsgTpgAmY7PhCfg== EUdAah== EUdAag=="},
           {"posix.gid", ""},
           {"posix.symlink", std::string(200, '\xFE')},
           {"posix.uid", "12345a"},
           {"unknown", "12345"},
           {"s3.parts", "z7Yq3PwLkQs="}}) {
    proto::Attribute& attribute = *file.add_attributes();
    attribute.set_key(key);
    attribute.set_value(value);
  }
  const std::string bytes = file.SerializeAsString();
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    ASSERT_EQ(UnpackAttributes(PackAttributes(bytes.substr(0, offset))), bytes.substr(0, offset));
    for (int value = 0; value < 256; ++value) {
      std::string changed_bytes = bytes;
      changed_bytes[offset] = static_cast<char>(value);
      ASSERT_EQ(UnpackAttributes(PackAttributes(changed_bytes)), changed_bytes);
    }
  }
}

TEST(AttributePackingTest, SmallS3ObjectWithACrc32TakesAtMost42BytesForAnyDigest) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 5000; ++round) {
    const std::string bytes =
        ParseText<proto::FileInfo>(
            absl::StrFormat(
                "attributes {key: 's3.digest' value: '1 %d 1799500000123000000 %016x%016x crc32 "
                "EUdAag=='}"
                "attributes {key: 's3.header.content-type' value: 'binary/octet-stream'}",
                (random() % 10'000'000) >> (round % 20), random(), random()))
            .SerializeAsString();
    ASSERT_LE(PackAttributes(bytes).size(), 42) << bytes;
  }
}

TEST(InodeExtrasTest, AttributesOfAnS3ObjectTakeAtMost64Bytes) {
  for (const char* checksum : {"crc32 EUdAag==", "crc64nvme z7Yq3PwLkQs="}) {
    const InodeExtras extras(EncodeObjectAttributes(checksum), {});
    EXPECT_EQ(extras.GetAttributes(), EncodeObjectAttributes(checksum));
    EXPECT_LE(extras.GetAttributeMemoryBytes(), 64);
  }
}

TEST(InodeExtrasTest, BinaryAttributesAreNotExpanded) {
  const std::string bytes(InodeExtras::kMaxAttributesBytes, '\xF0');
  const InodeExtras extras(bytes, {});
  EXPECT_EQ(extras.GetAttributes(), bytes);
  EXPECT_LE(extras.GetAttributeMemoryBytes(), bytes.size() + 8);
}

TEST(InodeTest, ChangesDoNotAffectACopyOrTheOtherFields) {
  for (const size_t name_size : {size_t{0}, InodeName::kInlineBytes, InodeName::kInlineBytes + 1}) {
    const std::string name(name_size, 'n');
    Inode inode{.state = InodeState::kLinked, .name = InodeName(name)};
    inode.content = FileContent{.extents = {.extent_count = 2}, .version = 3};
    inode.GetFile().extents.segments.AppendReference({10, 1});
    inode.GetFile().extents.segments.AppendReference({20, 2});
    inode.extras.SetAttributes("old");
    const Inode copy = inode;

    inode.GetFile().extents.segments.GetMutableLast().end_offset = 30;
    inode.SetField(&RareInodeFields::retain_until_unix_ms, 5);
    EXPECT_EQ(inode.extras.GetAttributes(), "old");
    inode.extras.SetAttributes("");
    inode.content = DirectoryPointer({.team_id = 7});

    EXPECT_EQ(inode.state, InodeState::kLinked);
    EXPECT_EQ(inode.GetName(), name);
    EXPECT_EQ(inode.GetRetainUntilUnixMs(), 5);
    EXPECT_FALSE(inode.extras.HasAttributes());
    EXPECT_EQ(copy.GetName(), name);
    EXPECT_EQ(copy.GetFile().extents.GetSize(), 20);
    EXPECT_EQ(copy.GetFile().extents.extent_count, 2);
    EXPECT_EQ(copy.GetRetainUntilUnixMs(), 0);
    EXPECT_EQ(copy.extras.GetAttributes(), "old");
  }
}

}  // namespace
}  // namespace rackfs::metadata
