#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include <absl/functional/any_invocable.h>

#include "common/clock.h"
#include "runtime/simulated/seeded_random.h"

namespace rackfs {

// The virtual clock, the pending events and the random generator of one simulation.
class EventQueue {
 public:
  using Callback = absl::AnyInvocable<void()>;

  static constexpr TimePoint kStartTime = TimePoint(1000h);

  explicit EventQueue(uint64_t seed) : random_(seed) {}

  TimePoint GetTime() const { return now_; }
  SeededRandom& GetRandom() { return random_; }

  // Events with equal times run in the order of these calls. A past `time` means now.
  void ScheduleAt(TimePoint time, Callback callback);
  void ScheduleAfter(Duration delay, Callback callback) {
    ScheduleAt(now_ + delay, std::move(callback));
  }

  // Runs the earliest event. If none is due by `deadline`, advances the clock to `deadline` and
  // returns false.
  bool RunNextEvent(TimePoint deadline);

  // Destroys the pending events without running them.
  void DiscardEvents();

  // A hash of the times of all past events and of the values passed to AddToTrace().
  uint64_t GetTraceHash() const { return trace_hash_; }
  void AddToTrace(uint64_t value) { trace_hash_ = SeededRandom(trace_hash_ ^ value).GetBits(); }

  // The name of the host whose code the current event runs, or empty. For log messages.
  std::string_view GetRunningHostName() const { return running_host_name_; }
  void SetRunningHostName(std::string_view name) { running_host_name_ = name; }

 private:
  struct Event {
    bool operator>(const Event& other) const {
      return time != other.time ? time > other.time : sequence_number > other.sequence_number;
    }

    TimePoint time;
    uint64_t sequence_number;
    // Callbacks are stored outside the heap, which then moves only trivially copyable values.
    size_t callback_index;
  };

  SeededRandom random_;
  TimePoint now_ = kStartTime;
  std::vector<Event> heap_;
  std::vector<Callback> callbacks_;
  std::vector<size_t> free_callback_indexes_;
  uint64_t next_sequence_number_ = 0;
  uint64_t trace_hash_ = 0;
  std::string_view running_host_name_;
};

}  // namespace rackfs
