#include "common/queue_wait_metric.h"

#include "common/metrics.h"

namespace rackfs {

QueueWaitMetric::QueueWaitMetric(const char* queue_name)
    : histogram_(&GetLatencyHistogram("rackfs_queue_wait_seconds",
                                      "Time that requests wait in a queue.",
                                      {{"queue", queue_name}})) {}

void QueueWaitMetric::RecordWait(Duration wait_time) const {
  histogram_->Observe(ToSeconds(wait_time));
}

}  // namespace rackfs
