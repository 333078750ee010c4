#pragma once

#include <atomic>
#include <cstdint>

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include "common/mutex.h"
#include "fuse/request_loop.h"

namespace rackfs {

// Decides whether each write to a file is committed before its reply. That is necessary while pages
// of the file are cached: a read of pages that waited for a write would block their removal, and so
// a recall, for which the writes of another mount wait.
//
// FUSE does not report munmap(), so the mode ends once its commits have cost about as much as it
// would to read the pages again.
//
// Thread ownership: thread-safe; only EnableMode() and TryDisableMode() block.
class WriteThroughMode {
 public:
  bool IsEnabled() const { return state_ != State::kDisabled; }
  // Returns true while EnableMode() waits for writes. No page is cached then.
  bool IsBlockingFirstPage() const { return state_ == State::kDraining; }

  // Precedes each read of pages. Returns true if the read must call EnableMode() first.
  bool RecordPageRead();
  void EnableMode(absl::FunctionRef<void()> drain_writes);

  // Follows each write that could have been buffered. Returns true if TryDisableMode() is due.
  bool RecordWrite();
  // The mode stays enabled if `drop_pages` fails or a read of pages begins during it.
  void TryDisableMode(absl::FunctionRef<absl::Status()> drop_pages);

 private:
  enum class State { kDisabled, kDraining, kEnabled };

  FifoMutex drain_mutex_;
  Mutex mutex_;
  // Leaves kEnabled only under `mutex_`, and the other states only under `drain_mutex_`.
  std::atomic<State> state_ = State::kDisabled;
  uint64_t page_read_count_ ABSL_GUARDED_BY(mutex_) = 0;
  // The value of `page_read_count_` when the mode was last disabled.
  uint64_t dropped_read_count_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t write_count_since_read_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace rackfs
