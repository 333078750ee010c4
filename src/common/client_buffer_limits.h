#pragma once

#include <algorithm>
#include <cstdint>

#include "common/constants.h"

// The most file data that the client library buffers. The S3 gateway reserves memory accordingly.

namespace rackfs {

// For one FileWriter, and for one ReadStream, apart from the memory of wide transfers.
inline constexpr uint64_t kWriteWindowBytes = 96 * kMiB;
inline constexpr uint64_t kMaxReadWindowBytes = 48 * kMiB;

// Half of it holds the largest atomic write.
inline constexpr uint64_t kMinClientMemoryBytes = 2 * kMaxAtomicWriteBytes;

// Returns the part of ClientConfig::memory_bytes that is not reserved for wide transfers.
constexpr uint64_t GetBaseMemoryBytes(uint64_t memory_bytes) {
  return std::max(memory_bytes / 4, std::min(memory_bytes, 2 * kMinClientMemoryBytes));
}

}  // namespace rackfs
