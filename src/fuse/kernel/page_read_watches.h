#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "common/mutex.h"

namespace rackfs {

// Detects the reads into the page cache that overlap a write in progress, and so can have cached
// the old content.
//
// Thread ownership: thread-safe.
class PageReadWatches {
 public:
  struct Watch {
    uint64_t offset;
    uint64_t length;
    std::atomic<bool> has_read = false;
  };

  // The watch ends when the result is destroyed.
  std::shared_ptr<const Watch> WatchRange(uint64_t offset, uint64_t length) {
    const auto watch = std::make_shared<Watch>(offset, length);
    const MutexLock lock(mutex_);
    std::erase_if(watches_, [](const std::weak_ptr<Watch>& entry) { return entry.expired(); });
    watches_.push_back(watch);
    return watch;
  }

  // Must precede the selection of the version that is read.
  void RecordRead(uint64_t offset, uint64_t length) {
    const MutexLock lock(mutex_);
    for (const std::weak_ptr<Watch>& entry : watches_) {
      const std::shared_ptr<Watch> watch = entry.lock();
      if (watch && offset < watch->offset + watch->length && watch->offset < offset + length) {
        watch->has_read = true;
      }
    }
  }

 private:
  Mutex mutex_;
  std::vector<std::weak_ptr<Watch>> watches_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
