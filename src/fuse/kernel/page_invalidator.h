#pragma once

#include <cstdint>
#include <functional>

#include "fuse/background_tasks.h"
#include "fuse/kernel/stop_watchdog.h"

namespace rackfs {

// Drops a range of cached pages with FUSE_NOTIFY_INVAL_INODE. Unlike a probe, this needs no path to
// the mount, and does not wait for the reads of pages outside the range.
//
// It waits uninterruptibly for a read inside the range. Its threads therefore hold only the
// watchdog's clone of the device, and after SIGKILL the watchdog fails requests until they exit.
//
// Thread ownership: thread-safe, but callers must share the descriptors of the process.
// Lifetime: call Stop() after the unmount. `watchdog` must outlive it.
class PageInvalidator {
 public:
  explicit PageInvalidator(const StopWatchdog& watchdog) : watchdog_(watchdog) {}

  // A `length` of zero means all pages from `offset`. `callback` runs on a thread without the
  // descriptors of the process. Returns false, and does nothing, if there is no watchdog.
  bool StartInvalidation(
      uint64_t node_id, uint64_t offset, uint64_t length, std::function<void()> callback = [] {});

  void Stop() { tasks_.Stop(); }

 private:
  const StopWatchdog& watchdog_;
  BackgroundTasks tasks_;
};

}  // namespace rackfs
