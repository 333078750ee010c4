#pragma once

#include <cstdint>

#include "common/identifiers.h"

namespace rackfs {

// The digest of a disk is the XOR of this hash over its sealed replicas. Part of the wire format.
constexpr uint64_t HashReplica(ChunkId chunk_id, uint64_t length) {
  // The finalizer of SplitMix64.
  constexpr auto mix_bits = [](uint64_t value) {
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  };
  return mix_bits(mix_bits(chunk_id) + length);
}

}  // namespace rackfs
