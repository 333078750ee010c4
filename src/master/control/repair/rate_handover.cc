#include "master/control/repair/rate_handover.h"

namespace rackfs {

Task<bool> RateHandover::ActivateRate(const RepairTask& task) {
  RateLedger& active_rates = budget_.GetActiveRates();
  const auto is_rate_free = [&] {
    return active_rates.GetAvailableRate(task.resources, task.rate_fraction) >=
           task.bytes_per_second;
  };
  const TimePoint deadline = runtime_.GetTime() + options_.timeout;
  while (!is_rate_free()) {
    if (co_await active_rate_release_.Wait(deadline)) continue;
    ReleasePlannedRate(task);
    co_return false;
  }
  active_rates.ReserveRate(task.resources, task.bytes_per_second);
  co_return true;
}

void RateHandover::ReleasePlannedRate(const RepairTask& task) {
  budget_.GetPlannedRates().ReleaseRate(task.resources, task.bytes_per_second);
  on_rate_released_();
}

void RateHandover::ReleaseRates(const RepairTask& task) {
  budget_.GetActiveRates().ReleaseRate(task.resources, task.bytes_per_second);
  active_rate_release_.NotifyAll();
  ReleasePlannedRate(task);
}

}  // namespace rackfs
