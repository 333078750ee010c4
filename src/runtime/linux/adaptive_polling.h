#pragma once

#include <sched.h>

#include <algorithm>
#include <utility>

#include "common/clock.h"

namespace rackfs {

// Lets a thread poll for work before it sleeps, because a sleep and its wakeup cost tens of
// microseconds of latency and of CPU time. It polls only while most recent waits were short and no
// other thread needed its core. journal/event-loop.md has the measurements.
//
// Thread ownership: one thread at a time.
class AdaptivePolling {
 public:
  AdaptivePolling();

  // Returns when `poll`, which must not block, has returned true, at `deadline`, or after one call
  // of `sleep`, which must block until work arrives or `deadline` passes.
  template <typename Poll, typename Sleep>
  void WaitForWork(TimePoint deadline, Poll poll, Sleep sleep) {
    const TimePoint start = GetTime();
    const TimePoint polling_end = start + GetPollingDuration();
    TimePoint now = start;
    bool is_done = false;
    while (!is_done && now < polling_end && now >= suspension_end_) {
      // The thread that produces the work may be waiting for this core.
      if (now > start) sched_yield();
      const bool has_work = poll();
      const TimePoint poll_start = std::exchange(now, GetTime());
      RecordPoll(poll_start, now);
      is_done = has_work || now >= deadline;
    }
    if (!is_done) {
      sleep();
      now = GetTime();
    }
    RecordWait(now - start);
  }

  Duration GetTotalWaitTime() const { return total_wait_time_; }

  // Disables polling until `time`.
  void SuspendUntil(TimePoint time) { suspension_end_ = std::max(suspension_end_, time); }

 private:
  static TimePoint GetTime() { return std::chrono::steady_clock::now(); }

  Duration GetPollingDuration() const;
  void RecordPoll(TimePoint start, TimePoint end);
  void RecordWait(Duration duration);

  TimePoint suspension_end_;
  // Moving average of the duration of waits.
  Duration mean_wait_;
  Duration total_wait_time_{};
};

}  // namespace rackfs
