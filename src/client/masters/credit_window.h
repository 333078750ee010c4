#pragma once

#include <cstdint>
#include <memory>

#include <absl/container/inlined_vector.h>

#include "common/decaying_sum.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Limits the queries, or the mutations, that a client has pending at the masters to the credits
// that their replies grant. One operation takes one credit, and the last batch may exceed the
// limit.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown() and permits.
class CreditWindow {
  struct Releaser {
    void operator()(CreditWindow* window) const;
    uint64_t count;
  };

 public:
  struct Options {
    // The most credits without a valid grant.
    uint64_t default_count = 256;
    Duration grant_lifetime = 1s;
    // A master that sends no grants (release 0.1.0) gets `default_count` operations plus those that
    // complete within this time.
    Duration default_delay = 150ms;
  };

  // Returns its credits on destruction.
  using Permit = std::unique_ptr<CreditWindow, Releaser>;

  CreditWindow(Runtime& runtime, Options options)
      : runtime_(runtime), options_(options), queue_mutex_(runtime, 1), change_(runtime) {}

  // Waits until a credit is free or `deadline` has passed. Calls return in order. The caller must
  // call TakeCredits() before it suspends.
  Task<> WaitForCredit(TimePoint deadline);
  Permit TakeCredits(uint64_t count);

  // Replaces the previous grant of that master. A `count` of zero stands for a reply without one.
  void RecordGrant(size_t master_index, uint64_t count);

  // Lets `count` operations be pending even if the grants are smaller.
  void SetMinPendingCount(uint64_t count) { min_pending_count_ = count; }

  // Includes the credits in use.
  uint64_t GetCreditCount(TimePoint now) const;

  // True if a call has waited for a credit within the lifetime of a grant.
  bool HasRecentShortage(TimePoint now) const {
    return now < shortage_time_ + options_.grant_lifetime;
  }

 private:
  struct Grant {
    uint64_t count = 0;
    TimePoint expiry;
  };

  Runtime& runtime_;
  const Options options_;
  // By master index.
  absl::InlinedVector<Grant, 5> grants_;
  // Applies once all grants have expired. Silence must not raise a small grant.
  uint64_t fallback_count_ = options_.default_count;
  uint64_t min_pending_count_ = 0;
  uint64_t used_count_ = 0;
  DecayingSum completion_rate_;
  // From then on one call needs no credit, so that calls that wait for a lease at a master do not
  // block the others.
  TimePoint probe_time_;
  TimePoint shortage_time_ = TimePoint::min();
  Semaphore queue_mutex_;
  ConditionVariable change_;
};

}  // namespace rackfs
