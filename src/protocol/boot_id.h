#pragma once

#include <cstdint>

namespace rackfs {

// The bits of a chunkserver's boot id that are constant for the lifetime of its process.
inline constexpr uint64_t kBootIdProcessMask = 0xffff'ffff'0000'0000;

// Returns another nonzero boot id of the process that has `boot_id`.
constexpr uint64_t RenewBootId(uint64_t boot_id, uint64_t random_bits) {
  return (boot_id & kBootIdProcessMask) | (random_bits & ~kBootIdProcessMask) | 1;
}

constexpr bool IsSameProcess(uint64_t boot_id, uint64_t other_boot_id) {
  return (boot_id & kBootIdProcessMask) == (other_boot_id & kBootIdProcessMask);
}

}  // namespace rackfs
