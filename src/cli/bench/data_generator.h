#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "rackfs/buffer.h"

namespace rackfs {

// Produces and checks incompressible streams at memory speed. A byte is a function of the seed, a
// stream key and its offset. Two 64 KiB segments are equal with probability 2^-42.
//
// Thread ownership: immutable and thread-safe.
class DataGenerator {
 public:
  explicit DataGenerator(uint64_t seed);

  Buffer GenerateBytes(uint64_t stream_key, uint64_t offset, size_t length) const;
  bool VerifyBytes(uint64_t stream_key, uint64_t offset, std::string_view bytes) const;

 private:
  std::vector<char> pool_;
};

}  // namespace rackfs
