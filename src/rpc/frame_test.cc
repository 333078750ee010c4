#include "rpc/frame.h"

#include <gmock/gmock.h>

#include "common/testing.h"
#include "proto/common.pb.h"

namespace rackfs {
namespace {

using ::testing::HasSubstr;

std::string EncodePrefix(const FramePrefix& prefix) {
  std::string bytes(kFramePrefixBytes, '\0');
  EncodeFramePrefix(prefix, bytes.data());
  return bytes;
}

std::string GetParseError(const FramePrefix& prefix) {
  return ParseFramePrefix(EncodePrefix(prefix)).status().ToString();
}

TEST(FrameTest, PrefixRoundTripsAtTheSizeLimits) {
  const FramePrefix prefix{FrameKind::kError,     0x1234,    0x89abcdef,
                           0x0123456789abcdef,    5,         kMaxFrameHeaderBytes,
                           kMaxFramePayloadBytes, 0xfedcba98};
  EXPECT_EQ(ParseFramePrefix(EncodePrefix(prefix)).value(), prefix);
  EXPECT_TRUE(EncodePrefix(prefix).starts_with("\x01\x03\x34\x12\xef\xcd\xab\x89"));
}

TEST(FrameTest, NamesTheCauseOfAnInvalidPrefix) {
  EXPECT_THAT(GetParseError({.header_bytes = kMaxFrameHeaderBytes + 1}), HasSubstr("too large"));
  EXPECT_THAT(GetParseError({.payload_bytes = kMaxFramePayloadBytes + 1}), HasSubstr("too large"));
  EXPECT_THAT(GetParseError({.kind = FrameKind{}}), HasSubstr("unknown frame kind"));
  EXPECT_THAT(ParseFramePrefix("\x02" + EncodePrefix({}).substr(1)).status().ToString(),
              HasSubstr("actual_version=2"));
  EXPECT_THAT(ParseFramePrefix("\x01").status().ToString(), HasSubstr("truncated"));
}

TEST(FrameTest, DetectsEveryFlippedBitOfThePrefixAndTheHeader) {
  proto::ReplicaLocation header;
  header.set_address("chunkserver:7000");
  ASSERT_OK(ValidateFrameSizes(header.ByteSizeLong(), 0));
  FrameBatch batch;
  batch.AppendFrame({.call_id = 1}, &header, {});
  const std::string frame(batch.TakeParts().at(0).GetView());
  const auto is_valid = [](std::string_view bytes) {
    const absl::StatusOr<FramePrefix> prefix = ParseFramePrefix(bytes);
    return prefix.ok() && VerifyFrameHeader(*prefix, bytes.substr(kFramePrefixBytes)).ok();
  };
  ASSERT_TRUE(is_valid(frame));
  for (size_t bit = 0; bit < 8 * frame.size(); ++bit) {
    std::string corrupt_frame = frame;
    corrupt_frame[bit / 8] = static_cast<char>(frame[bit / 8] ^ (1 << bit % 8));
    EXPECT_FALSE(is_valid(corrupt_frame)) << bit;
  }
}

TEST(FrameTest, CoalescesSmallFramesAndReferencesLargePayloads) {
  const Buffer large_payload = Buffer::AllocateZeroed(kMiB);
  FrameBatch batch;
  for (int index = 0; index < 100; ++index) batch.AppendFrame({}, nullptr, Buffer::CopyFrom("x"));
  EXPECT_FALSE(batch.IsFull());
  batch.AppendFrame({}, nullptr, large_payload);
  EXPECT_TRUE(batch.IsFull());

  const std::vector<Buffer> parts = batch.TakeParts();
  ASSERT_EQ(parts.size(), 2);
  EXPECT_EQ(parts[0].size(), 101 * kFramePrefixBytes + 100);
  EXPECT_EQ(static_cast<void*>(parts[1].data()), large_payload.data());
}

}  // namespace
}  // namespace rackfs
