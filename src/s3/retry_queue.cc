#include "s3/retry_queue.h"

#include <utility>

namespace rackfs::s3 {

RetryQueue::Permit RetryQueue::AcquirePermit(const std::string& path) {
  const auto release = std::make_shared<std::promise<void>>();
  std::future<void> previous_release;
  {
    const MutexLock lock(mutex_);
    Queue& queue = queues_[path];
    ++queue.request_count;
    previous_release = std::exchange(queue.last_release, release->get_future());
  }
  if (previous_release.valid()) previous_release.wait();
  return {this, [this, path, release](void* /*unused*/) {
            const MutexLock lock(mutex_);
            if (--queues_[path].request_count == 0) queues_.erase(path);
            release->set_value();
          }};
}

}  // namespace rackfs::s3
