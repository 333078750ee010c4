#pragma once

#include <atomic>
#include <cstdint>

namespace rackfs {

// Counts the written bytes of all files that the client's memory budget does not cover yet.
//
// Thread ownership: thread-safe.
class WriteBudget {
 public:
  explicit WriteBudget(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  void ReplaceCharge(uint64_t old_bytes, uint64_t new_bytes) {
    used_bytes_ += new_bytes - old_bytes;
  }
  bool IsExceeded() const { return used_bytes_ > capacity_bytes_; }

 private:
  const uint64_t capacity_bytes_;
  std::atomic<uint64_t> used_bytes_ = 0;
};

}  // namespace rackfs
