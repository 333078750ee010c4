#pragma once

#include <cstdint>
#include <functional>

#include "master/control/leader_context.h"
#include "master/control/repair/bandwidth_budget.h"
#include "proto/parity.pb.h"

namespace rackfs {

// Returns the resources that the server of `destination` uses to read the sources of `layout` from
// `offset` on, and to write `output_count` members. The rate is that of `input_count` members.
ResourceList ListStripeResources(const ServerTable& servers, const BandwidthBudget& budget,
                                 const proto::StripeLayout& layout, DiskIndex destination,
                                 uint64_t offset, uint32_t input_count, uint32_t output_count);

// Reserves rates for transfers that need so many resources that copies would never leave all of
// them free at once. The first waiter holds a planned rate, which keeps new copies from taking it.
//
// Thread ownership: belongs to the runtime of `context`. Lifetime: `context` and `budget` must
// outlive it, and it must outlive its calls.
class RateQueue {
 public:
  // `get_fraction` returns the fraction of each capacity that may be used now.
  RateQueue(LeaderContext& context, BandwidthBudget& budget, std::function<double()> get_fraction)
      : context_(context),
        budget_(budget),
        get_fraction_(std::move(get_fraction)),
        mutex_(context.runtime, 1) {}

  // Returns a rate that the caller releases with BandwidthBudget::ReleaseRate(). Fails only at the
  // end of the term.
  Task<absl::StatusOr<uint64_t>> ReserveRate(ResourceList resources);

  bool HasWaiters() const { return mutex_.GetAcquiredCount() > 0; }

 private:
  LeaderContext& context_;
  BandwidthBudget& budget_;
  const std::function<double()> get_fraction_;
  Semaphore mutex_;
};

}  // namespace rackfs
