#pragma once

#include <algorithm>
#include <functional>
#include <utility>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "common/exponential_backoff.h"
#include "master/control/leader_context.h"

namespace rackfs {

// Runs a handler for scheduled keys until the term ends, with bounded concurrency and at most one
// run per key at a time. A run that fails is repeated with exponential backoff. The queue holds at
// most one entry per key.
template <typename Key>
class WorkQueue {
 public:
  using Handler = std::function<Task<absl::Status>(Key)>;

  WorkQueue(LeaderContext& context, size_t max_running_count, Handler handler)
      : context_(context),
        max_running_count_(max_running_count),
        handler_(std::move(handler)),
        change_(context.runtime) {
    context_.Spawn(DispatchRuns());
  }

  // Requests a run that starts after `delay`, unless an earlier one is already scheduled. It does
  // not shorten a backoff.
  void Schedule(const Key& key, Duration delay = {}) {
    Entry& entry = entries_[key];
    const TimePoint due_time = std::max(context_.GetTime() + delay, entry.backoff_end_time);
    if (due_time >= entry.due_time) return;
    waiting_keys_.erase({entry.due_time, key});
    entry.due_time = due_time;
    if (entry.is_running) return;
    waiting_keys_.emplace(due_time, key);
    change_.NotifyOne();
  }

  // True from Schedule() until a run has succeeded and no other has been requested.
  bool Contains(const Key& key) const { return entries_.contains(key); }

  // True if the run for `key` is due, but has to wait for those of other keys.
  bool IsWaiting(const Key& key) const {
    const auto entry = entries_.find(key);
    return entry != entries_.end() && !entry->second.is_running &&
           entry->second.due_time <= context_.GetTime();
  }

  void SetMaxRunningCount(size_t max_running_count) {
    max_running_count_ = max_running_count;
    change_.NotifyOne();
  }

 private:
  static constexpr Duration kMinBackoff = 50ms;
  static constexpr Duration kMaxBackoff = 2s;
  static constexpr size_t kRunsPerStep = 8;
  // A slice waits for several turns of the event loop, which can take 10 ms each under load.
  static constexpr size_t kRunsPerSlice = 8 * kRunsPerStep;

  struct Entry {
    TimePoint due_time = kNoDeadline;
    TimePoint backoff_end_time;
    ExponentialBackoff backoff;
    bool is_running = false;
  };

  Task<> DispatchRuns() {
    const QueueWaitMetric wait_metric("leader_work");
    for (size_t run_count = 0; context_.IsActive();) {
      const bool can_start = !waiting_keys_.empty() && running_count_ < max_running_count_;
      const TimePoint due_time = can_start ? waiting_keys_.begin()->first : kNoDeadline;
      if (due_time > context_.GetTime()) {
        co_await change_.Wait(std::min(due_time, context_.GetTime() + LeaderContext::kMaxWaitTime));
        continue;
      }
      wait_metric.RecordWait(context_.GetTime() - due_time);
      const Key key = waiting_keys_.extract(waiting_keys_.begin()).value().second;
      entries_[key].is_running = true;
      entries_[key].due_time = kNoDeadline;
      ++running_count_;
      context_.Spawn(RunHandler(key));
      if (++run_count % kRunsPerSlice == 0) {
        co_await context_.EndSlice();
      } else if (run_count % kRunsPerStep == 0) {
        co_await context_.EndStep();
      }
    }
  }

  Task<> RunHandler(Key key) {
    if (!context_.IsActive()) co_return;
    const absl::Status status = co_await handler_(key);
    --running_count_;
    change_.NotifyOne();
    const Entry finished_entry = entries_.extract(key).mapped();
    if (!status.ok()) {
      Entry& entry = entries_[key];
      entry.backoff = finished_entry.backoff;
      const Duration delay = entry.backoff.AdvanceDelay(kMinBackoff, kMaxBackoff);
      entry.backoff_end_time = context_.GetTime() + context_.runtime.AddJitter(delay);
      Schedule(key);
    } else if (finished_entry.due_time != kNoDeadline) {
      Schedule(key, finished_entry.due_time - context_.GetTime());
    }
  }

  LeaderContext& context_;
  size_t max_running_count_;
  const Handler handler_;
  ConditionVariable change_;
  absl::btree_map<Key, Entry> entries_;
  absl::btree_set<std::pair<TimePoint, Key>> waiting_keys_;
  size_t running_count_ = 0;
};

}  // namespace rackfs
