#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <vector>

#include "rackfs/buffer.h"

namespace rackfs {

// Removes the first `byte_count` bytes of `parts`, which must have as many, and returns them.
inline std::vector<Buffer> TakePrefix(std::deque<Buffer>& parts, uint64_t byte_count) {
  std::vector<Buffer> prefix;
  while (byte_count > 0) {
    const uint64_t length = std::min<uint64_t>(byte_count, parts.front().size());
    prefix.push_back(parts.front().Slice(0, length));
    parts.front() = parts.front().Slice(length);
    if (parts.front().empty()) parts.pop_front();
    byte_count -= length;
  }
  return prefix;
}

}  // namespace rackfs
