#pragma once

#include "common/clock.h"

namespace prometheus {
class Histogram;
}  // namespace prometheus

namespace rackfs {

// The series of the histogram rackfs_queue_wait_seconds for one kind of queue. docs/monitoring.md
// lists the names. Construction searches the registry, and copying does not.
//
// Thread ownership: thread-safe.
class QueueWaitMetric {
 public:
  explicit QueueWaitMetric(const char* queue_name);

  // Call once for each request, including those that did not wait or that expired.
  void RecordWait(Duration wait_time) const;

 private:
  prometheus::Histogram* histogram_;
};

}  // namespace rackfs
