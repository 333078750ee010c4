#include "master/control/inventory/deletion_delay_tracker.h"

#include <algorithm>

namespace rackfs {

void DeletionDelayTracker::RecordAppliedIndex(TimePoint time, LogIndex applied_log_index) {
  if (log_samples_.empty() || time >= log_samples_.back().first + GetPollInterval() / 2) {
    log_samples_.emplace_back(time, applied_log_index);
  }
  while (!log_samples_.empty() && log_samples_.front().first + deletion_delay_ <= time) {
    due_log_index_ = log_samples_.front().second;
    log_samples_.pop_front();
  }
}

Duration DeletionDelayTracker::GetPollInterval() const {
  return std::clamp<Duration>(deletion_delay_ / 16, 100ms, 1min);
}

}  // namespace rackfs
