#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace rackfs::s3 {

// The MD5 (RFC 1321) of one message. Each step depends on the previous one, so a core is much
// faster with a different message in each lane of its vectors. OpenSSL has no such interface.
class Md5State {
 public:
  static constexpr size_t kMaxLaneCount = 16;

  struct Lane {
    Md5State* state;
    std::string_view bytes;
  };

  // Returns false if AddLanes() is no faster than AddBytes() on this processor.
  static bool HasVectorLanes();

  // Adds a prefix of the bytes of each of 1 to kMaxLaneCount lanes to its state, and removes that
  // prefix from the lane. At least one lane is empty afterwards.
  static void AddLanes(std::span<Lane> lanes);

  void AddBytes(std::string_view bytes);
  // Call at most once.
  std::string FinishDigest();

 private:
  std::array<uint32_t, 4> words_ = {0x67452301, 0xefcdab89, 0x98badcfe, 0x10325476};
  uint64_t byte_count_ = 0;
  // The bytes after the last complete block.
  std::string partial_block_;
};

}  // namespace rackfs::s3
