#pragma once

#include <cstdint>

#include <absl/status/status.h>

#include "client/masters/credit_window.h"
#include "client/retry.h"
#include "common/decaying_sum.h"
#include "common/status.h"
#include "runtime/runtime.h"

namespace rackfs {

// Refuses new operations of one kind, without a request, while too many are pending. A server that
// is short of CPU time cannot do that: reading and refusing a request costs nearly as much as
// executing it. An instantaneous burst, a closed loop, or an outage at a constant arrival rate
// causes no refusal. See journal/client-backlog-limit.md and journal/master-credits.md.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown().
class BacklogLimiter {
 public:
  struct Options {
    // The limit is `base_count`, plus `count_per_credit` for each credit, plus the operations that
    // complete within `target_delay`.
    double base_count = 0;
    double count_per_credit = 0;
    Duration target_delay{};
    // Replaces `base_count` while servers refuse requests of this client, which leaves the retries
    // to the operations that have already waited.
    double reduced_base_count = 3;
    // The first refusal needs this multiple of the limit, so that clients beside a flood see none.
    double first_refusal_factor = 3;
    // The limit then applies without exception until this long after the last refusal.
    Duration refusal_duration = 1s;
    Duration retry_delay = 200ms;
    // The operations that start within this time of passing the limit are one burst.
    Duration burst_duration = 40ms;
    // A longer time without a success is an outage.
    Duration min_outage_duration = 500ms;
    // The time for the backlog of an outage or a burst to drain.
    Duration recovery_duration = 5s;
    // The backlog of a stall may exceed its expected size by this many standard deviations.
    double standard_deviation_count = 5;
  };

  static Options GetMetadataOptions() { return {.base_count = 8, .count_per_credit = 1.25}; }
  static Options GetTransferOptions() { return {.base_count = 16, .target_delay = 300ms}; }
  // Small records and files share frames, so each costs about as much as a mutation.
  static Options GetSmallWriteOptions() { return {.base_count = 384, .target_delay = 150ms}; }

  // `credits` is null for operations that no server grants credits for, and must outlive the
  // limiter.
  BacklogLimiter(Runtime& runtime, const RequestBudget& retry_budget, Options options,
                 CreditWindow* credits = nullptr);

  // Returns the result of `operation`, or an error with kOverloaded without starting it.
  template <typename T>
  Task<absl::StatusOr<T>> RunOperation(Task<absl::StatusOr<T>> operation) {
    if (!AdmitOperation()) co_return refusal_;
    absl::StatusOr<T> result = co_await operation;
    RecordCompletion(result.status());
    co_return result;
  }

  void DisableRefusals() { may_refuse_ = false; }
  bool IsRefusing(TimePoint now) const { return now < refusal_end_time_; }

 private:
  // The state at the latest arrival below the limit.
  struct BacklogStart {
    TimePoint time;
    double pending_count = 0;
    double arrivals_per_second = 0;
    double later_completion_count = 0;
  };

  bool AdmitOperation();
  double ComputeLimit(TimePoint now) const;
  // True if a backlog above `limit` can have another cause than overload.
  bool IsExcessAllowed(TimePoint now, double limit) const;
  bool IsInOutage(TimePoint now) const;
  void UpdatePeakCount(TimePoint now);
  void DrainExcess(TimePoint now);
  void RecordCompletion(const absl::Status& status);

  Runtime& runtime_;
  const RequestBudget& retry_budget_;
  const Options options_;
  CreditWindow* const credits_;
  const absl::Status refusal_;
  bool may_refuse_ = true;
  uint64_t pending_count_ = 0;
  TimePoint refusal_end_time_ = TimePoint::min();
  BacklogStart backlog_start_;
  TimePoint recovery_end_time_;
  // The recent maximum of pending operations. A closed loop returns to it, and a flood exceeds it.
  uint64_t peak_count_ = 0;
  TimePoint peak_time_;
  DecayingSum recent_admissions_;
  DecayingSum recent_successes_;
  TimePoint last_success_time_;
  TimePoint outage_end_time_ = TimePoint::min();
};

}  // namespace rackfs
