#include "master/control/inventory/deletion_delay_tracker.h"

#include <algorithm>

namespace rackfs {

void DeletionDelayTracker::RecordAppliedIndex(TimePoint time, LogIndex applied_log_index) {
  ordinary_.RecordAppliedIndex(time, applied_log_index);
  short_.RecordAppliedIndex(time, applied_log_index);
}

void DeletionDelayTracker::DelayedIndex::RecordAppliedIndex(TimePoint time,
                                                            LogIndex applied_log_index) {
  if (log_samples.empty() || time >= log_samples.back().first + GetPollInterval() / 2) {
    log_samples.emplace_back(time, applied_log_index);
  }
  while (!log_samples.empty() && log_samples.front().first + delay <= time) {
    due_log_index = log_samples.front().second;
    log_samples.pop_front();
  }
}

Duration DeletionDelayTracker::DelayedIndex::GetPollInterval() const {
  return std::clamp<Duration>(delay / 16, 100ms, 1min);
}

}  // namespace rackfs
