#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/mutex.h"

namespace rackfs {

// Recognizes the page fault of a caller that /proc does not show. After the read-ahead and the read
// of one page have failed, sendfile() and splice() return the error, but a fault reads once more.
//
// Thread ownership: thread-safe; one object for each descriptor.
class PageReadRefusals {
 public:
  // Call this for each read of pages by such a caller. Returns true if it should be served.
  bool AdmitPageRead(uint64_t offset, uint64_t length) {
    const MutexLock lock(mutex_);
    const auto contains_offset = [=](const Range& range) { return range.Contains(offset); };
    if (std::ranges::count_if(ranges_, contains_offset) >= kSpliceReadCount) return true;
    if (ranges_.size() == kMaxRangeCount) ranges_.erase(ranges_.begin());
    ranges_.push_back({offset, offset + length});
    return false;
  }

  // Call this for each other read. A program that falls back to read() can try sendfile() again.
  void RecordDirectRead(uint64_t offset) {
    const MutexLock lock(mutex_);
    std::erase_if(ranges_, [=](const Range& range) { return range.Contains(offset); });
  }

 private:
  struct Range {
    bool Contains(uint64_t offset) const { return offset >= start_offset && offset < end_offset; }

    uint64_t start_offset = 0;
    uint64_t end_offset = 0;
  };

  static constexpr int kSpliceReadCount = 2;
  static constexpr size_t kMaxRangeCount = 1024;

  Mutex mutex_;
  // The refused reads, oldest first.
  std::vector<Range> ranges_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
