#include "master/control/repair/rate_queue.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace rackfs {
namespace {

// A transfer starts only with this fraction of the rate that its narrowest resource allows.
constexpr double kMinRateFraction = 0.3;
// A waiter holds more, because a running transfer takes all the rest for its next request.
constexpr double kHeldRateFraction = 1.0 / 3;
// Multiplies both. A rebuild keeps its rate, and less urgent copies take the rest meanwhile.
constexpr double kUrgentRateFactor = 2;
// All waiters together hold at most this fraction of a resource, so they cannot block each other.
constexpr double kMaxHeldFraction = 0.7;
constexpr Duration kRoundInterval = 20ms;
// A slice takes about a tenth of the pause that follows it.
constexpr size_t kResourcesPerSlice = 2000;
constexpr size_t kRequestCostInResources = 16;

}  // namespace

Task<absl::StatusOr<uint64_t>> RateQueue::ReserveRate(ResourceList resources,
                                                      FractionSource get_fraction, double max_share,
                                                      bool is_urgent) {
  const double max_rate = max_share * GetMinCapacity(resources);
  const Promise<absl::StatusOr<uint64_t>> result(context_.runtime);
  Request request = {.resources = std::move(resources),
                     .get_fraction = std::move(get_fraction),
                     .max_rate = max_rate,
                     .is_urgent = is_urgent,
                     .result = result};
  ExamineRequest(request);
  if (!result.IsSet()) {
    waiters_.push_back(std::move(request));
    if (waiters_.size() == 1) context_.Spawn(ExamineWaiters());
  }
  co_return (co_await result.TakeValue()).value_or(absl::CancelledError());
}

void RateQueue::ReleaseRate(const ResourceList& resources, uint64_t bytes_per_second) {
  budget_.GetPlannedRates().SubtractRate(resources, bytes_per_second);
  budget_.GetActiveRates().SubtractRate(resources, bytes_per_second);
}

size_t RateQueue::ExamineRequest(Request& request) {
  const ResourceList& resources = request.resources;
  RateLedger& planned_rates = budget_.GetPlannedRates();
  RateLedger& active_rates = budget_.GetActiveRates();
  if (const uint64_t held_rate = std::exchange(request.held_rate, 0); held_rate > 0) {
    planned_rates.SubtractRate(resources, held_rate);
    held_rates_.SubtractRate(resources, held_rate);
  }
  const absl::StatusOr<double> fraction =
      context_.IsActive() ? request.get_fraction() : context_.CheckActive();
  if (!fraction.ok()) request.result.SetValue(fraction.status());
  if (!fraction.ok() || *fraction == 0) return kRequestCostInResources;

  const double max_rate = request.max_rate * *fraction;
  const double scaled_rate = max_rate * (request.is_urgent ? kUrgentRateFactor : 1);
  auto rate = static_cast<uint64_t>(max_rate);
  bool yields_to_repair = false;
  for (const Resource& resource : resources) {
    const double usable_fraction =
        request.is_urgent ? 1 : budget_.GetRepairDemand().GetUsableFraction(resource);
    yields_to_repair |= usable_fraction < 1;
    const double limit = std::min(*fraction, usable_fraction);
    rate = std::min({rate, planned_rates.GetFreeRate(resource, limit),
                     active_rates.GetFreeRate(resource, limit)});
  }
  const auto held_rate = static_cast<uint64_t>(scaled_rate * kHeldRateFraction);
  if (rate > static_cast<uint64_t>(scaled_rate * kMinRateFraction)) {
    planned_rates.AddRate(resources, rate);
    active_rates.AddRate(resources, rate);
    request.result.SetValue(rate);
  } else if (!yields_to_repair &&
             held_rates_.GetAvailableRate(resources, *fraction * kMaxHeldFraction) > held_rate) {
    request.held_rate = held_rate;
    planned_rates.AddRate(resources, held_rate);
    held_rates_.AddRate(resources, held_rate);
  }
  return kRequestCostInResources + resources.size();
}

Task<> RateQueue::ExamineWaiters() {
  while (!waiters_.empty()) {
    co_await context_.Sleep(kRoundInterval);
    size_t slice_cost = 0;
    for (auto waiter = waiters_.begin(); waiter != waiters_.end();) {
      if (slice_cost >= kResourcesPerSlice) {
        slice_cost = 0;
        co_await context_.EndSlice();
      }
      slice_cost += ExamineRequest(*waiter);
      waiter = waiter->result.IsSet() ? waiters_.erase(waiter) : std::next(waiter);
    }
  }
}

}  // namespace rackfs
