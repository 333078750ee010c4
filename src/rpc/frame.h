#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>
#include <google/protobuf/message_lite.h>

#include "common/constants.h"
#include "rackfs/buffer.h"

// The wire format: a fixed prefix, a Protobuf header and a raw payload. See docs/design/rpc.md.

namespace rackfs {

inline constexpr uint8_t kFrameVersion = 1;
inline constexpr size_t kFramePrefixBytes = 36;
inline constexpr size_t kMaxFrameHeaderBytes = 8 * kMiB;
// Leaves room for a range of kMaxFrameBytes that is extended to block boundaries.
inline constexpr size_t kMaxFramePayloadBytes = kMaxFrameBytes + 4 * kBlockBytes;

enum class FrameKind : uint8_t {
  kRequest = 1,
  kReply = 2,
  // The header is a proto::Error.
  kError = 3,
  // The last frame of a server, which executes no request with a larger `call_id`.
  kClosing = 4,
};

struct FramePrefix {
  FrameKind kind = FrameKind::kRequest;
  uint16_t method_id = 0;
  // In the request of a server, CallOptions::team_id. A client is identified by its key, and sends
  // its highest feature level here, or zero before release 0.4.0.
  uint32_t team_id = 0;
  // Increases with each request of a connection.
  uint64_t call_id = 0;
  uint32_t timeout_ms = 0;
  uint32_t header_bytes = 0;
  uint32_t payload_bytes = 0;
  uint32_t header_crc32c = 0;

  bool operator==(const FramePrefix&) const = default;
};

// Returns InvalidArgument if a size exceeds its limit.
absl::Status ValidateFrameSizes(size_t header_bytes, size_t payload_bytes);

// Writes kFramePrefixBytes bytes to `output`.
void EncodeFramePrefix(const FramePrefix& prefix, char* output);

// Decodes the prefix at the start of `bytes`. Returns DataLoss for a checksum mismatch, and
// InvalidArgument for a truncated prefix, an unknown version or kind, or a size above its limit.
absl::StatusOr<FramePrefix> ParseFramePrefix(std::string_view bytes);

// Returns DataLoss unless `header` has the checksum that `prefix` states.
absl::Status VerifyFrameHeader(const FramePrefix& prefix, std::string_view header);

// Encodes frames for one Stream::Write(). Prefixes, headers and small payloads are copied into
// contiguous parts; large payloads are referenced.
class FrameBatch {
 public:
  // Sets the sizes and the checksum of `prefix`. `header` may be null. Otherwise the caller must
  // have validated its ByteSizeLong(), and not modified it since.
  void AppendFrame(FramePrefix prefix, const google::protobuf::MessageLite* header,
                   const Buffer& payload);

  // True once coalescing more frames would gain nothing and commit them earlier than necessary.
  bool IsFull() const;

  std::vector<Buffer> TakeParts();

 private:
  void FlushInlineBytes();

  std::vector<Buffer> parts_;
  std::string inline_bytes_;
  size_t total_bytes_ = 0;
};

}  // namespace rackfs
