// libFuzzer target for the frame parser. Configure with -DRACKFS_BUILD_FUZZERS=ON.

#include <string>

#include "common/check.h"
#include "common/crc32c.h"
#include "common/error_proto.h"
#include "rpc/frame.h"

namespace rackfs {
namespace {

// An accepted prefix must be within the limits and have exactly one encoding.
void CheckFrame(std::string_view bytes) {
  const absl::StatusOr<FramePrefix> prefix = ParseFramePrefix(bytes);
  if (!prefix.ok()) return;
  RACKFS_CHECK(prefix->header_bytes <= kMaxFrameHeaderBytes &&
               prefix->payload_bytes <= kMaxFramePayloadBytes);
  std::string encoded_prefix(kFramePrefixBytes, '\0');
  EncodeFramePrefix(*prefix, encoded_prefix.data());
  RACKFS_CHECK(bytes.starts_with(encoded_prefix));

  const std::string_view header = bytes.substr(kFramePrefixBytes, prefix->header_bytes);
  RACKFS_CHECK(VerifyFrameHeader(*prefix, header).ok() ==
               (ComputeCrc32c(header) == prefix->header_crc32c));
  proto::Error error;
  if (error.ParseFromArray(header.data(), static_cast<int>(header.size()))) {
    RACKFS_CHECK(DecodeError(error).ok() == (error.code() == 0));
  }
}

// Mutations almost never produce a valid checksum, so each input also runs with a corrected one.
std::string CorrectPrefixChecksum(std::string bytes) {
  constexpr size_t kChecksumOffset = kFramePrefixBytes - sizeof(uint32_t);
  if (bytes.size() < kFramePrefixBytes) return bytes;
  const uint32_t crc32c = ComputeCrc32c(std::string_view(bytes).substr(0, kChecksumOffset));
  for (size_t index = 0; index < sizeof(crc32c); ++index) {
    bytes[kChecksumOffset + index] = static_cast<char>(crc32c >> (8 * index));
  }
  return bytes;
}

}  // namespace
}  // namespace rackfs

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  rackfs::CheckFrame(bytes);
  rackfs::CheckFrame(rackfs::CorrectPrefixChecksum(std::string(bytes)));
  return 0;
}
