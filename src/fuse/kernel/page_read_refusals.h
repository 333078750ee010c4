#pragma once

#include <unistd.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "common/mutex.h"

namespace rackfs {

// Recognizes the page fault of a caller that /proc does not show. After the read-ahead and the read
// of one page have failed, sendfile() and splice() return the error, but a fault reads that page
// once more. The read-ahead can be that of another descriptor.
//
// Thread ownership: thread-safe; one object for each open file.
class PageReadRefusals {
 public:
  // Call this for each read of pages by such a caller. Returns true if it should be served.
  bool AdmitPageRead(uint64_t handle_id, uint64_t offset, uint64_t length) {
    const MutexLock lock(mutex_);
    const auto contains_offset = [=](const Read& read) { return read.Contains(offset); };
    const auto is_repeated = [=](const Read& read) {
      return read.handle_id == handle_id && read.offset == offset && read.length == length;
    };
    if (std::cmp_less_equal(length, getpagesize()) && std::ranges::any_of(reads_, is_repeated) &&
        std::ranges::count_if(reads_, contains_offset) >= kSpliceReadCount) {
      return true;
    }
    if (reads_.size() == kMaxReadCount) reads_.erase(reads_.begin());
    reads_.push_back({handle_id, offset, length});
    return false;
  }

  // Call this for each other read. A program that falls back to read() can try sendfile() again.
  void RecordDirectRead(uint64_t handle_id, uint64_t offset) {
    const MutexLock lock(mutex_);
    std::erase_if(reads_, [=](const Read& read) {
      return read.handle_id == handle_id && read.Contains(offset);
    });
  }

 private:
  struct Read {
    bool Contains(uint64_t other_offset) const {
      return other_offset >= offset && other_offset < offset + length;
    }

    uint64_t handle_id = 0;
    uint64_t offset = 0;
    uint64_t length = 0;
  };

  static constexpr int kSpliceReadCount = 2;
  static constexpr size_t kMaxReadCount = 1024;

  Mutex mutex_;
  // The refused reads, oldest first.
  std::vector<Read> reads_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
