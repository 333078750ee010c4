#include "protocol/block_checksums.h"

#include <string>

#include <gtest/gtest.h>

#include "common/crc32c.h"

namespace rackfs {
namespace {

constexpr ChunkId kChunkId = 7;
constexpr uint64_t kFrameOffset = kBlockBytes - 10;

class VerifyReadReplyTest : public testing::Test {
 protected:
  VerifyReadReplyTest() : payload_(Buffer::Allocate(10 + kBlockBytes + 5)) {
    for (size_t index = 0; index < payload_.size(); ++index) {
      payload_.data()[index] = static_cast<char>(index * 31);
    }
    reply_.set_chunk_id(kChunkId);
    reply_.set_offset(kFrameOffset);
    for (const uint32_t length : {10U, uint32_t{kBlockBytes}, 5U}) reply_.add_block_lengths(length);
    for (const uint32_t crc : ComputeBlockChecksums(kFrameOffset, payload_.GetView())) {
      reply_.add_block_crc32cs(crc);
    }
  }

  Buffer payload_;
  proto::ReadChunkResponse reply_;
};

TEST_F(VerifyReadReplyTest, ReturnsRequestedRangeWithItsChecksum) {
  const uint64_t length = payload_.size() - 5;
  const VerifiedRange range = VerifyReadReply(reply_, payload_, kChunkId, kFrameOffset + 3, length);
  EXPECT_FALSE(range.is_corrupt);
  EXPECT_EQ(range.data.GetView(), payload_.GetView().substr(3, length));
  EXPECT_EQ(range.crc32c, ComputeCrc32c(range.data.GetView()));
}

TEST_F(VerifyReadReplyTest, StopsBeforeDamagedBlock) {
  payload_.data()[100] ^= 1;
  const VerifiedRange range = VerifyReadReply(reply_, payload_, kChunkId, kFrameOffset, 1000);
  EXPECT_TRUE(range.is_corrupt);
  EXPECT_EQ(range.data.size(), 10U);
}

TEST_F(VerifyReadReplyTest, RejectsAnotherChunkAndShortPayload) {
  EXPECT_TRUE(VerifyReadReply(reply_, payload_, kChunkId + 1, kFrameOffset, 10).data.empty());
  EXPECT_TRUE(VerifyReadReply(reply_, payload_.Slice(0, 9), kChunkId, kFrameOffset, 9).is_corrupt);
}

}  // namespace
}  // namespace rackfs
