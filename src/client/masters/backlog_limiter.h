#pragma once

#include <cstdint>
#include <limits>

#include <absl/status/status.h>

#include "client/retry.h"
#include "common/decaying_sum.h"
#include "common/status.h"
#include "runtime/runtime.h"

namespace rackfs {

// Refuses new operations of one kind, without a request, while the pending ones form a standing
// queue. A server that is short of CPU time cannot do that: reading and refusing a request costs
// nearly as much as executing it. See journal/client-backlog-limit.md.
//
// The limit is `base_count` plus the operations that complete within `target_delay`, so clients
// that share a queue converge to equal rates. An instantaneous burst, a closed loop, or a
// failover at a constant arrival rate causes no refusal.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown().
class BacklogLimiter {
 public:
  struct Limits {
    Duration target_delay;
    uint64_t base_count;
    // The first refusal needs a longer queue, so that clients beside a flood see none.
    double first_refusal_factor;
  };
  static constexpr Limits kMetadataLimits = {
      .target_delay = 150ms, .base_count = 384, .first_refusal_factor = 2};
  static constexpr Limits kDataLimits = {
      .target_delay = 300ms, .base_count = 16, .first_refusal_factor = 3};

  BacklogLimiter(Runtime& runtime, const RequestBudget& retry_budget, Limits limits);

  // Returns the result of `operation`, or an error with kOverloaded without starting it.
  template <typename T>
  Task<absl::StatusOr<T>> RunOperation(Task<absl::StatusOr<T>> operation) {
    const TimePoint start_time = runtime_.GetTime();
    if (!AdmitOperation(start_time)) co_return refusal_;
    absl::StatusOr<T> result = co_await operation;
    RecordCompletion(start_time, result.status());
    co_return result;
  }

  // True for a second after a refusal.
  bool IsRefusing(TimePoint now) const { return now < refusal_end_time_; }

 private:
  static constexpr double kUnlimited = std::numeric_limits<double>::infinity();

  bool AdmitOperation(TimePoint now);
  double ComputeQueueLimit(TimePoint now) const;
  void UpdatePeakCount(TimePoint now);
  bool IsInBurst(TimePoint now) const;
  void DecreaseRefusalLimit(TimePoint now, double min_limit);
  void RecordCompletion(TimePoint start_time, const absl::Status& status);
  void RecordSuccess(TimePoint now, Duration latency);
  void ResetIfStalled(TimePoint now);
  void ResetDelayLimit();

  Runtime& runtime_;
  const RequestBudget& retry_budget_;
  const Limits limits_;
  const absl::Status refusal_;
  uint64_t pending_count_ = 0;
  uint64_t shortage_count_ = 0;
  // The successes within target_delay at the recent rate.
  double delay_limit_ = kUnlimited;
  // Below the number of pending operations at which servers last refused too many.
  double refusal_limit_ = kUnlimited;
  TimePoint refusal_end_time_ = TimePoint::min();
  TimePoint decrease_time_ = TimePoint::min();
  TimePoint latest_completed_start_time_;
  // When the pending operations last passed the limit, and the arrivals per second until then.
  TimePoint backlog_start_time_;
  double previous_rate_ = 0;
  // The pending operations beyond base_count at that time.
  uint64_t previous_excess_count_ = 0;
  // The pending operations shortly after that time.
  uint64_t burst_count_ = 0;
  // The recent maximum of pending operations. A closed loop returns to it, and a flood exceeds it.
  uint64_t peak_count_ = 0;
  TimePoint peak_time_;
  DecayingSum recent_admissions_;
  DecayingSum recent_successes_;
  TimePoint last_success_time_;
  TimePoint interval_start_time_;
  uint64_t interval_success_count_ = 0;
};

}  // namespace rackfs
