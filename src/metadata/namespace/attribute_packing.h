#pragma once

#include <string>
#include <string_view>

// A lossless compression of the encoded attributes of one inode, which are too short for a general
// compressor. The result is only held in memory, so the encoding can change with any release.
namespace rackfs::metadata {

// Replaces the keys and common values of the gateways and the client with one byte each, and stores
// long numbers and hexadecimal digests with 4 bits a digit, and Base64 digests with 6. A byte above
// 0x7F takes two.
std::string PackAttributes(std::string_view bytes);

// `packed_bytes` must be a result of PackAttributes().
std::string UnpackAttributes(std::string_view packed_bytes);

}  // namespace rackfs::metadata
