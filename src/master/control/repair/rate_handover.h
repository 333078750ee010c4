#pragma once

#include <functional>
#include <optional>
#include <utility>

#include "master/control/repair/repair_scheduler.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Passes rates from ending tasks to their successors. A task releases its planned rate shortly
// before its end, so that the successors are scheduled and logged while it still transfers. They
// start when it releases its active rate. journal/repair-handover.md has the measurements.
//
// Thread ownership: belongs to `runtime`. Lifetime: `budget` must outlive it, and it its calls.
class RateHandover {
 public:
  struct Options {
    // The remaining transfer time at which a task releases its planned rate. It covers a reply, a
    // scheduling pass and a log command.
    Duration lead_time = 150ms;
    // The longest time for which a successor blocks its other resources while it waits.
    Duration timeout = 750ms;
  };

  // Calls `on_rate_released` whenever a planned rate is released.
  RateHandover(Runtime& runtime, BandwidthBudget& budget, Options options,
               std::function<void()> on_rate_released)
      : runtime_(runtime),
        budget_(budget),
        options_(options),
        on_rate_released_(std::move(on_rate_released)),
        active_rate_release_(runtime) {}

  Duration GetLeadTime() const { return options_.lead_time; }

  // Waits until the predecessors of `task` have ended, and reserves its active rate. At the timeout
  // it releases the planned rate instead and returns false.
  Task<bool> ActivateRate(const RepairTask& task);

  void ReleasePlannedRate(const RepairTask& task);

  // Releases the planned and the active rate of `task`.
  void ReleaseRates(const RepairTask& task);

  // Releases the planned rate of `task` now, and its active rate once `transfer` has returned. From
  // the timeout on, the rate is planned again, so that no further successor waits for it.
  template <typename Result>
  Task<Result> ReleaseRatesAfter(const RepairTask& task, Task<Result> transfer) {
    const Promise<Result> promise = StartTask(runtime_, std::move(transfer));
    ReleasePlannedRate(task);
    std::optional<Result> result =
        co_await promise.TakeValue(runtime_.GetTime() + options_.timeout);
    budget_.GetPlannedRates().ReserveRate(task.resources, task.bytes_per_second);
    while (!result) result = co_await promise.TakeValue();
    ReleaseRates(task);
    co_return *std::move(result);
  }

 private:
  Runtime& runtime_;
  BandwidthBudget& budget_;
  const Options options_;
  const std::function<void()> on_rate_released_;
  ConditionVariable active_rate_release_;
};

}  // namespace rackfs
