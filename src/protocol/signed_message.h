#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "rpc/credentials.h"

namespace rackfs {

inline constexpr uint32_t kHeartbeatFormatVersion = 1;
inline constexpr uint32_t kChunkTokenFormatVersion = 1;

// Returns the Protobuf message inside `signed_message` (a chunk token, heartbeat or heartbeat
// reply), or nullopt if the signature or the encoding is invalid.
template <typename MessageType>
std::optional<MessageType> ParseSignedMessage(const ClusterKeys& keys, SignaturePurpose purpose,
                                              std::string_view signed_message) {
  const std::optional<std::string_view> bytes = keys.Verify(purpose, signed_message);
  MessageType message;
  if (!bytes || !message.ParseFromArray(bytes->data(), static_cast<int>(bytes->size()))) {
    return std::nullopt;
  }
  return message;
}

}  // namespace rackfs
