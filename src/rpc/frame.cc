#include "rpc/frame.h"

#include <cstring>
#include <memory>

#include <boost/endian/arithmetic.hpp>

#include "common/crc32c.h"
#include "common/status.h"

namespace rackfs {
namespace {

constexpr size_t kMaxInlinePayloadBytes = 2 * kKiB;
constexpr size_t kMaxBatchBytes = 1 * kMiB;

struct WirePrefix {
  uint8_t version;
  uint8_t kind;
  boost::endian::little_uint16_t method_id;
  boost::endian::little_uint32_t team_id;
  boost::endian::little_uint64_t call_id;
  boost::endian::little_uint32_t timeout_ms;
  boost::endian::little_uint32_t header_bytes;
  boost::endian::little_uint32_t payload_bytes;
  boost::endian::little_uint32_t header_crc32c;
  // Covers the fields above, so that the sizes are verified before anything is allocated.
  boost::endian::little_uint32_t prefix_crc32c;
};
static_assert(sizeof(WirePrefix) == kFramePrefixBytes);

uint32_t ComputePrefixCrc32c(const WirePrefix& wire) {
  return ComputeCrc32c({reinterpret_cast<const char*>(&wire), offsetof(WirePrefix, prefix_crc32c)});
}

absl::Status VerifyChecksum(const char* part_name, uint32_t expected, uint32_t actual) {
  if (expected == actual) return absl::OkStatus();
  return absl::DataLossError(
      absl::StrFormat("frame %s checksum mismatch: expected_crc32c=%08x actual_crc32c=%08x",
                      part_name, expected, actual));
}

}  // namespace

absl::Status ValidateFrameSizes(size_t header_bytes, size_t payload_bytes) {
  if (header_bytes <= kMaxFrameHeaderBytes && payload_bytes <= kMaxFramePayloadBytes) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      absl::StrFormat("frame is too large: header_bytes=%d (limit %d) payload_bytes=%d (limit %d)",
                      header_bytes, kMaxFrameHeaderBytes, payload_bytes, kMaxFramePayloadBytes));
}

void EncodeFramePrefix(const FramePrefix& prefix, char* output) {
  WirePrefix wire{.version = kFrameVersion,
                  .kind = static_cast<uint8_t>(prefix.kind),
                  .method_id = prefix.method_id,
                  .team_id = prefix.team_id,
                  .call_id = prefix.call_id,
                  .timeout_ms = prefix.timeout_ms,
                  .header_bytes = prefix.header_bytes,
                  .payload_bytes = prefix.payload_bytes,
                  .header_crc32c = prefix.header_crc32c};
  wire.prefix_crc32c = ComputePrefixCrc32c(wire);
  std::memcpy(output, &wire, sizeof(wire));
}

absl::StatusOr<FramePrefix> ParseFramePrefix(std::string_view bytes) {
  if (bytes.size() < kFramePrefixBytes) {
    return absl::InvalidArgumentError(
        absl::StrFormat("truncated frame prefix: expected_bytes=%d actual_bytes=%d",
                        kFramePrefixBytes, bytes.size()));
  }
  WirePrefix wire{};
  std::memcpy(&wire, bytes.data(), sizeof(wire));
  if (wire.version != kFrameVersion) {
    return absl::InvalidArgumentError(
        absl::StrFormat("unknown frame version: expected_version=%d actual_version=%d",
                        kFrameVersion, wire.version));
  }
  RETURN_IF_ERROR(VerifyChecksum("prefix", wire.prefix_crc32c, ComputePrefixCrc32c(wire)));
  const auto kind = static_cast<FrameKind>(wire.kind);
  if (kind < FrameKind::kRequest || kind > FrameKind::kClosing) {
    return absl::InvalidArgumentError(absl::StrFormat("unknown frame kind: kind=%d", wire.kind));
  }
  RETURN_IF_ERROR(ValidateFrameSizes(wire.header_bytes, wire.payload_bytes));
  return FramePrefix{.kind = kind,
                     .method_id = wire.method_id,
                     .team_id = wire.team_id,
                     .call_id = wire.call_id,
                     .timeout_ms = wire.timeout_ms,
                     .header_bytes = wire.header_bytes,
                     .payload_bytes = wire.payload_bytes,
                     .header_crc32c = wire.header_crc32c};
}

absl::Status VerifyFrameHeader(const FramePrefix& prefix, std::string_view header) {
  return VerifyChecksum("header", prefix.header_crc32c, ComputeCrc32c(header));
}

void FrameBatch::AppendFrame(FramePrefix prefix, const google::protobuf::MessageLite* header,
                             const Buffer& payload) {
  prefix.header_bytes = header == nullptr ? 0 : header->GetCachedSize();
  prefix.payload_bytes = payload.size();
  total_bytes_ += kFramePrefixBytes + prefix.header_bytes + prefix.payload_bytes;

  const size_t frame_offset = inline_bytes_.size();
  inline_bytes_.resize(frame_offset + kFramePrefixBytes + prefix.header_bytes);
  char* header_data = inline_bytes_.data() + frame_offset + kFramePrefixBytes;
  if (header != nullptr) {
    header->SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(header_data));
  }
  prefix.header_crc32c = ComputeCrc32c({header_data, prefix.header_bytes});
  EncodeFramePrefix(prefix, inline_bytes_.data() + frame_offset);

  if (payload.size() <= kMaxInlinePayloadBytes) {
    inline_bytes_.append(payload.GetView());
  } else {
    FlushInlineBytes();
    parts_.push_back(payload);
  }
}

bool FrameBatch::IsFull() const { return total_bytes_ >= kMaxBatchBytes; }

std::vector<Buffer> FrameBatch::TakeParts() {
  FlushInlineBytes();
  total_bytes_ = 0;
  return std::exchange(parts_, {});
}

void FrameBatch::FlushInlineBytes() {
  if (inline_bytes_.empty()) return;
  const auto storage = std::make_shared<std::string>(std::exchange(inline_bytes_, {}));
  parts_.emplace_back(std::shared_ptr<char>(storage, storage->data()), storage->size());
}

}  // namespace rackfs
