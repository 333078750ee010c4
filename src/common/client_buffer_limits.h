#pragma once

#include <cstdint>

#include "common/constants.h"

// The most file data that the client library buffers. The S3 gateway reserves memory accordingly.

namespace rackfs {

// For one FileWriter, and for one ReadStream.
inline constexpr uint64_t kWriteWindowBytes = 96 * kMiB;
inline constexpr uint64_t kMaxReadWindowBytes = 48 * kMiB;

// For all operations of one Client.
inline constexpr uint64_t kMaxClientBufferBytes = 256 * kMiB;

}  // namespace rackfs
