#pragma once

#include <deque>
#include <utility>

#include "common/clock.h"
#include "common/identifiers.h"

namespace rackfs {

// Finds the log entries that this process applied at least the deletion delay ago, by its monotonic
// clock. It runs on every master, so that a failover does not restart the delay.
class DeletionDelayTracker {
 public:
  // `deletion_delay` must outlive this object, and may change.
  explicit DeletionDelayTracker(const Duration& deletion_delay) : deletion_delay_(deletion_delay) {}

  // Records that the entries up to `applied_log_index` have been applied by `time`.
  void RecordAppliedIndex(TimePoint time, LogIndex applied_log_index);

  // Deletions that were scheduled at or before this index are due.
  LogIndex GetDueIndex() const { return due_log_index_; }

  // GetDueIndex() lags by at most this time, if indexes are recorded at least twice as often.
  Duration GetPollInterval() const;

 private:
  const Duration& deletion_delay_;
  // The applied log index at times within the delay, oldest first.
  std::deque<std::pair<TimePoint, LogIndex>> log_samples_;
  LogIndex due_log_index_ = 0;
};

}  // namespace rackfs
