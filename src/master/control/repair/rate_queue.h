#pragma once

#include <cstdint>
#include <functional>
#include <list>

#include "master/control/leader_context.h"
#include "master/control/repair/bandwidth_budget.h"

namespace rackfs {

// Reserves rates for the short requests of encoding and compaction, and for rebuilds. These need
// many resources at once, which queued copies would never leave free. A waiter therefore holds a
// planned rate, which keeps new copies from taking it. One task examines the waiters in the order
// of their arrival, within a bounded share of the event loop, and resumes only those whose wait
// ends.
//
// Thread ownership: belongs to the runtime of `context`. Lifetime: `context` and `budget` must
// outlive it, and it must outlive its calls.
class RateQueue {
 public:
  // Returns the fraction of each capacity that may be used now, or an error that ends the wait.
  using FractionSource = std::function<absl::StatusOr<double>()>;

  RateQueue(LeaderContext& context, BandwidthBudget& budget) : context_(context), budget_(budget) {}

  // Returns a rate that the caller releases with ReleaseRate(). Also fails at the end of the term.
  // The rate is at most `max_share` of what the narrowest resource allows, and at least about a
  // third of that or, if `is_urgent`, two thirds. Otherwise it yields to the RepairDemand.
  Task<absl::StatusOr<uint64_t>> ReserveRate(ResourceList resources, FractionSource get_fraction,
                                             double max_share = 1, bool is_urgent = false);
  void ReleaseRate(const ResourceList& resources, uint64_t bytes_per_second);

 private:
  struct Request {
    ResourceList resources;
    FractionSource get_fraction;
    // In bytes per second, at a fraction of 1.
    double max_rate = 0;
    bool is_urgent = false;
    uint64_t held_rate = 0;
    Promise<absl::StatusOr<uint64_t>> result;
  };

  // Sets the result of `request`, or else renews its hold. Returns the cost of that, in resources.
  size_t ExamineRequest(Request& request);
  // Runs while `waiters_` is not empty.
  Task<> ExamineWaiters();

  LeaderContext& context_;
  BandwidthBudget& budget_;
  // The planned rates of the waiters.
  RateLedger held_rates_;
  std::list<Request> waiters_;
};

}  // namespace rackfs
