#include "master/control/repair/rate_queue.h"

#include <algorithm>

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
constexpr Duration kHolderPollInterval = 20ms;
constexpr Duration kPollInterval = 100ms;

}  // namespace

Task<absl::StatusOr<uint64_t>> RateQueue::ReserveRate(ResourceList resources,
                                                      FractionSource get_fraction, double max_share,
                                                      bool is_urgent) {
  const double capacity = max_share * GetMinCapacity(resources);
  const double factor = is_urgent ? kUrgentRateFactor : 1;
  while (true) {
    CO_RETURN_IF_ERROR(context_.CheckActive());
    CO_ASSIGN_OR_RETURN(const double fraction, get_fraction());
    const auto min_rate = static_cast<uint64_t>(capacity * fraction * factor * kMinRateFraction);
    const uint64_t rate = std::min(budget_.GetAvailableRate(resources, fraction),
                                   static_cast<uint64_t>(capacity * fraction));
    if (rate > min_rate) {
      budget_.ReserveRate(resources, rate);
      co_return rate;
    }
    const auto held_rate = static_cast<uint64_t>(capacity * fraction * factor * kHeldRateFraction);
    if (held_rates_.GetAvailableRate(resources, fraction * kMaxHeldFraction) <= held_rate) {
      co_await context_.Sleep(kPollInterval);
      continue;
    }
    held_rates_.ReserveRate(resources, held_rate);
    budget_.GetPlannedRates().ReserveRate(resources, held_rate);
    co_await context_.Sleep(kHolderPollInterval);
    budget_.GetPlannedRates().ReleaseRate(resources, held_rate);
    held_rates_.ReleaseRate(resources, held_rate);
  }
}

}  // namespace rackfs
