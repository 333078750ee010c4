#pragma once

#include <cstdint>
#include <string_view>

namespace rackfs {

// Returns the standard CRC32C (Castagnoli) of the bytes with checksum `crc`, followed by `bytes`.
// The CRC32C of no bytes is 0.
uint32_t ExtendCrc32c(uint32_t crc, std::string_view bytes);

inline uint32_t ComputeCrc32c(std::string_view bytes) { return ExtendCrc32c(0, bytes); }

// Returns the CRC32C of the concatenation of two byte ranges, in O(popcount(second_length)).
uint32_t CombineCrc32c(uint32_t first_crc, uint32_t second_crc, uint64_t second_length);

// Returns the CRC32C of `length` zero bytes.
uint32_t ComputeZerosCrc32c(uint64_t length);

}  // namespace rackfs
