#pragma once

#include <mutex>

#include <absl/base/thread_annotations.h>

namespace rackfs {

// std::mutex with thread-safety annotations. ThreadSanitizer does not model absl::Mutex unless
// Abseil itself is instrumented.
class ABSL_LOCKABLE Mutex : public std::mutex {};

class ABSL_SCOPED_LOCKABLE MutexLock : public std::unique_lock<std::mutex> {
 public:
  explicit MutexLock(Mutex& mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : unique_lock(mutex) {}
  ~MutexLock() ABSL_UNLOCK_FUNCTION() = default;
};

}  // namespace rackfs
