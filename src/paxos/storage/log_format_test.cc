#include "paxos/storage/log_format.h"

#include <gmock/gmock.h>

namespace rackfs::paxos {
namespace {

using testing::ElementsAre;

constexpr uint64_t kFileId = 7;
constexpr size_t kSectorBytes = 512;

// Returns a segment with `payloads`, followed by one block of zeros.
std::string EncodeSegment(const std::vector<std::string>& payloads) {
  std::string bytes;
  for (const std::string& payload : payloads) {
    bytes += EncodeLogRecord(kFileId, bytes.size(), payload).GetView();
  }
  return bytes + std::string(Buffer::kAlignment, '\0');
}

TEST(LogFormatTest, RoundTripsPayloadsAroundSectorAndBlockBoundaries) {
  std::vector<std::string> payloads;
  for (const size_t size : {0, 1, 499, 500, 501, 3999, 4000, 4001, 100'000}) {
    payloads.emplace_back(size, static_cast<char>(size));
  }
  const std::string bytes = EncodeSegment(payloads);
  const ParsedSegment segment = ParseLogSegment(kFileId, bytes);
  EXPECT_EQ(segment.records, payloads);
  EXPECT_EQ(segment.valid_length, bytes.size() - Buffer::kAlignment);
  EXPECT_FALSE(segment.is_damaged);
}

TEST(LogFormatTest, EverySubsetOfSectorsOfLastRecordIsATornTail) {
  const std::string complete_bytes = EncodeSegment({"first", std::string(3000, 'b')});
  for (unsigned lost_sectors = 1; lost_sectors < 256; ++lost_sectors) {
    std::string bytes = complete_bytes;
    for (size_t sector = 0; sector < 8; ++sector) {
      if ((lost_sectors >> sector) % 2 == 0) continue;
      bytes.replace(Buffer::kAlignment + sector * kSectorBytes, kSectorBytes, kSectorBytes, '\0');
    }
    const ParsedSegment segment = ParseLogSegment(kFileId, bytes);
    ASSERT_THAT(segment.records, ElementsAre("first"));
    ASSERT_FALSE(segment.is_damaged) << "lost_sectors=" << lost_sectors;
  }
}

TEST(LogFormatTest, FlippedBitInAnyRecordIsDamage) {
  const std::string valid_bytes = EncodeSegment({"first", std::string(5000, 'b')});
  for (size_t offset = 0; offset < valid_bytes.size() - Buffer::kAlignment; ++offset) {
    std::string bytes = valid_bytes;
    bytes[offset] ^= 1;
    ASSERT_TRUE(ParseLogSegment(kFileId, bytes).is_damaged) << "offset=" << offset;
  }
}

TEST(LogFormatTest, ZeroedRecordBeforeAnotherIsDamage) {
  std::string bytes = EncodeSegment({"first", "second", "third"});
  bytes.replace(Buffer::kAlignment, Buffer::kAlignment, Buffer::kAlignment, '\0');
  const ParsedSegment segment = ParseLogSegment(kFileId, bytes);
  EXPECT_THAT(segment.records, ElementsAre("first"));
  EXPECT_TRUE(segment.is_damaged);
}

TEST(LogFormatTest, RecordOfAnotherFileOrOffsetIsDamage) {
  const std::string bytes = EncodeSegment({"first", "second"});
  EXPECT_TRUE(ParseLogSegment(kFileId + 1, bytes).is_damaged);
  EXPECT_TRUE(ParseLogSegment(kFileId, bytes.substr(Buffer::kAlignment)).is_damaged);
}

}  // namespace
}  // namespace rackfs::paxos
