#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "common/clock.h"
#include "common/identifiers.h"

namespace rackfs {

// Finds the log entries that this process applied at least the deletion delay ago, by its monotonic
// clock. It runs on every master, so that a failover does not restart the delay.
class DeletionDelayTracker {
 public:
  // The delay of a surplus replica on a disk that is nearly full, unless the ordinary one is
  // shorter.
  static constexpr Duration kShortDelay = 3s;

  // `deletion_delay` must outlive this object, and may change.
  explicit DeletionDelayTracker(const Duration& deletion_delay)
      : ordinary_{deletion_delay}, short_{kShortDelay} {}

  // Records that the entries up to `applied_log_index` have been applied by `time`.
  void RecordAppliedIndex(TimePoint time, LogIndex applied_log_index);

  // Deletions that were scheduled at or before this index are due.
  LogIndex GetDueIndex() const { return ordinary_.due_log_index; }
  // The same for kShortDelay. It is not lower.
  LogIndex GetShortDueIndex() const { return std::max(short_.due_log_index, GetDueIndex()); }

  // GetDueIndex() lags by at most this time, if indexes are recorded at least twice as often.
  Duration GetPollInterval() const { return ordinary_.GetPollInterval(); }

 private:
  struct DelayedIndex {
    void RecordAppliedIndex(TimePoint time, LogIndex applied_log_index);
    Duration GetPollInterval() const;

    const Duration& delay;
    // The applied log index at times within the delay, oldest first.
    std::deque<std::pair<TimePoint, LogIndex>> log_samples;
    LogIndex due_log_index = 0;
  };

  DelayedIndex ordinary_;
  DelayedIndex short_;
};

}  // namespace rackfs
