#pragma once

#include <absl/status/status.h>

#include "common/exponential_backoff.h"
#include "runtime/runtime.h"

namespace rackfs {

// Limits extra requests (retries or hedges) to a fraction of the successful ones plus a fixed rate,
// so that they cannot sustain an overload.
class RequestBudget {
 public:
  struct Limits {
    double capacity;
    double tokens_per_success;
    double tokens_per_second;
  };

  RequestBudget(Runtime& runtime, Limits limits);

  void RecordSuccess() { AddTokens(limits_.tokens_per_success); }
  bool TryConsumeToken();

  // Makes TryConsumeToken() succeed without a token, so that only backoff and timeouts limit
  // retries.
  void DisableRefusals() { may_refuse_ = false; }
  bool MayRefuse() const { return may_refuse_; }

  // The latest request for a token that found the budget draining.
  TimePoint GetShortageTime() const { return shortage_time_; }
  double GetRemainingFraction() const { return token_count_ / limits_.capacity; }

 private:
  void AddTokens(double count);

  Runtime& runtime_;
  Limits limits_;
  bool may_refuse_ = true;
  double token_count_;
  TimePoint refill_time_;
  TimePoint shortage_time_ = TimePoint::min();
};

// Jittered exponential delays between the attempts of one operation.
class Backoff {
 public:
  Backoff() = default;
  explicit Backoff(Duration max_overload_delay) : max_overload_delay_(max_overload_delay) {}

  // Returns the delay before the attempt that follows `error`: at least its retry delay.
  Duration GetNextDelay(Runtime& runtime, const absl::Status& error);

  // Sleeps for that delay. Returns false if `deadline` has passed by then.
  Task<bool> WaitForRetry(Runtime& runtime, absl::Status error, TimePoint deadline);

 private:
  Duration max_overload_delay_ = 1s;
  ExponentialBackoff backoff_;
};

// The smoothed mean and deviation of a latency, as in RFC 6298.
class LatencyEstimator {
 public:
  explicit LatencyEstimator(Duration initial_mean) : mean_(initial_mean) {}

  void RecordLatency(Duration latency);

  bool HasSample() const { return has_sample_; }
  Duration GetMean() const { return mean_; }

  // A latency that few requests exceed.
  Duration GetUpperBound() const { return mean_ + 4 * deviation_; }

 private:
  bool has_sample_ = false;
  Duration mean_;
  Duration deviation_{};
};

bool IsOverloaded(const absl::Status& status);

// Returns the retryable error of an operation that gave up after `timeout`, with the message of
// `cause`, and its reason unless that belongs to FailedPrecondition.
absl::Status MakeTimeoutError(Duration timeout, const absl::Status& cause);

}  // namespace rackfs
