#pragma once

#include <future>
#include <map>
#include <memory>
#include <string>

#include "common/mutex.h"

namespace rackfs::s3 {

// Lets the requests that have lost a race for one path retry one at a time, in the order of their
// arrival. Otherwise each success would fail all other attempts, and some requests would starve.
//
// Thread ownership: thread-safe. Lifetime: must outlive its permits.
class RetryQueue {
 public:
  // Admits the next request when it is destroyed.
  using Permit = std::shared_ptr<void>;

  // Blocks until all earlier permits for `path` have been destroyed.
  Permit AcquirePermit(const std::string& path);

 private:
  struct Queue {
    size_t request_count = 0;
    std::future<void> last_release;
  };

  Mutex mutex_;
  std::map<std::string, Queue> queues_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs::s3
