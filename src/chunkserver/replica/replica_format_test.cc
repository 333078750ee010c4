#include "chunkserver/replica/replica_format.h"

#include <cstring>

#include <gtest/gtest.h>

#include "common/crc32c.h"

namespace rackfs {
namespace {

// Returns the header of a record of one block, with `version` and a matching checksum.
std::string EncodeHeaderWithVersion(ChunkId chunk_id, uint32_t version) {
  constexpr size_t kVersionOffset = 8;
  constexpr size_t kUsedBytes = 40;
  std::string header = EncodeRecordHeader(chunk_id, {.length = 10}, std::vector<uint32_t>{123});
  std::memcpy(&header[kVersionOffset], &version, sizeof(version));
  const uint32_t crc32c = ComputeCrc32c(header.substr(sizeof(crc32c), kUsedBytes - sizeof(crc32c)));
  std::memcpy(header.data(), &crc32c, sizeof(crc32c));
  return header;
}

TEST(ReplicaFormatTest, RefusesRecordWithUnknownVersion) {
  EXPECT_TRUE(DecodeRecordHeader(7, 0, EncodeHeaderWithVersion(7, 1)).has_value());
  EXPECT_FALSE(DecodeRecordHeader(7, 0, EncodeHeaderWithVersion(7, 2)).has_value());
}

}  // namespace
}  // namespace rackfs
