#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "common/clock.h"
#include "common/identifiers.h"
#include "proto/liveness.pb.h"

namespace rackfs {

// Finds the log entries that a master applied at least the deletion delay ago, by monotonic clocks.
// It runs on every master, and they exchange their samples, so that only a restart of all of them
// restarts the delay.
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

  void EncodeSamples(TimePoint time, proto::LivenessView& view) const;
  // Adopts those samples of a peer with the same history that precede the local ones. `time` is
  // that of the arrival of `view`.
  void MergeSamples(TimePoint time, LogIndex applied_log_index, const proto::LivenessView& view);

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
    // When `due_log_index` had been applied.
    TimePoint due_sample_time;
  };

  DelayedIndex ordinary_;
  DelayedIndex short_;
};

}  // namespace rackfs
