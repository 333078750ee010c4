#pragma once

#include <cstdint>

#include "common/identifiers.h"

namespace rackfs {

// The generation is the lowest part of a chunk id.
inline constexpr int kGenerationBits = 24;
inline constexpr uint32_t kMaxGeneration = (1U << kGenerationBits) - 1;

// The epoch of the masters' state that has issued `chunk_id`.
constexpr uint32_t GetChunkEpoch(ChunkId chunk_id) {
  return static_cast<uint32_t>(chunk_id) >> kGenerationBits;
}

// From feature level 3 on, the generation of a slot starts at a random value in this range. The
// highest leaves a slot more than four million uses.
inline constexpr uint32_t kMinRandomGeneration = 1U << 22;
inline constexpr uint32_t kRandomGenerationCount = 1U << 23;

// True if the generation of `chunk_id` descends from a random one, so that another cluster has the
// same id with a probability of only 2^-23. A replica file names no cluster otherwise.
constexpr bool IsClusterSpecific(ChunkId chunk_id) {
  return (chunk_id & kMaxGeneration) >= kMinRandomGeneration;
}

}  // namespace rackfs
