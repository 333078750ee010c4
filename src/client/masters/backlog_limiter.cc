#include "client/masters/backlog_limiter.h"

#include <algorithm>
#include <cmath>

namespace rackfs {
namespace {

// The limits stay in force for this long after a refusal.
constexpr Duration kRefusalDuration = 1s;

// The time for a failover and for its backlog to drain.
constexpr Duration kMaxRecoveryDuration = 5s;

// These are multiples of the target delay. A lower latency can show that there is no queue.
constexpr double kFastLatencyFactor = 0.25;
// The interval in which the rate is sampled, and the time over which the samples are averaged.
constexpr double kIntervalFactor = 0.25;
constexpr double kSmoothingFactor = 3;
// The time without a success that is an outage, and not a gap between batches of replies.
constexpr double kStallFactor = 2.8;
// The backlog that a client keeps while servers refuse only requests that it can retry.
constexpr double kShortBacklogFactor = 3;

// A refusal by a server multiplies the limit by the first, and each interval by the second.
constexpr double kDecreaseFactor = 0.5;
constexpr double kIncreaseFactor = 1.05;
constexpr double kMinRefusalLimit = 8;

}  // namespace

BacklogLimiter::BacklogLimiter(Runtime& runtime, const RequestBudget& retry_budget, Limits limits)
    : runtime_(runtime),
      retry_budget_(retry_budget),
      limits_(limits),
      refusal_(MakeOverloadedError(
          "the cluster is overloaded: this client starts operations faster than they complete",
          limits.target_delay)) {}

bool BacklogLimiter::AdmitOperation(TimePoint now) {
  ResetIfStalled(now);
  if (!IsRefusing(now)) refusal_limit_ = kUnlimited;
  // Refusing new operations leaves the remaining retries to those that have already waited.
  const uint64_t shortage_count = retry_budget_.GetShortageCount();
  if (std::exchange(shortage_count_, shortage_count) < shortage_count && pending_count_ > 0) {
    const double short_count =
        std::max(kMinRefusalLimit, kShortBacklogFactor * ToSeconds(limits_.target_delay) *
                                       recent_successes_.GetValue(now));
    // A client beside a flood also has a few requests refused, but its backlog is short. It must
    // not enter the refusing state, whose queue limit can be below `short_count`.
    if (IsRefusing(now) || static_cast<double>(pending_count_) >= short_count) {
      DecreaseRefusalLimit(now, short_count);
    }
  }
  const double normal_count = delay_limit_ == kUnlimited ? 0 : delay_limit_;
  if (static_cast<double>(pending_count_) <
      static_cast<double>(limits_.base_count) + normal_count) {
    backlog_start_time_ = now;
    previous_excess_count_ = pending_count_ - std::min(pending_count_, limits_.base_count);
    previous_rate_ = recent_admissions_.GetValue(now);
  }
  if (static_cast<double>(pending_count_) >= std::min(refusal_limit_, ComputeQueueLimit(now))) {
    refusal_end_time_ = now + kRefusalDuration;
    return false;
  }
  ++pending_count_;
  UpdatePeakCount(now);
  recent_admissions_.AddAmount(now, 1);
  if (IsInBurst(now)) burst_count_ = pending_count_;
  return true;
}

double BacklogLimiter::ComputeQueueLimit(TimePoint now) const {
  const auto base_count = static_cast<double>(limits_.base_count);
  const bool has_completions = delay_limit_ != kUnlimited;
  if (!has_completions && IsInBurst(now)) return kUnlimited;
  if (has_completions && IsRefusing(now)) return base_count + delay_limit_;

  // The backlog of an outage grows at the earlier arrival rate, and that of a flood much faster.
  const Duration age = now - backlog_start_time_;
  const double outage_count =
      static_cast<double>(previous_excess_count_) + previous_rate_ * ToSeconds(age);
  const double factor = IsRefusing(now) ? 1 : limits_.first_refusal_factor;
  double limit = factor * (base_count + (has_completions ? delay_limit_ : outage_count));
  if (age < kMaxRecoveryDuration) limit = std::max(limit, factor * base_count + outage_count);
  return std::max(limit, static_cast<double>(std::max(burst_count_, peak_count_)));
}

void BacklogLimiter::UpdatePeakCount(TimePoint now) {
  if (IsRefusing(now)) {
    peak_count_ = 0;
  } else if (pending_count_ >= peak_count_ || now - peak_time_ > kMaxRecoveryDuration) {
    peak_count_ = pending_count_;
    peak_time_ = now;
  }
}

bool BacklogLimiter::IsInBurst(TimePoint now) const {
  return now - backlog_start_time_ <= kIntervalFactor * limits_.target_delay;
}

void BacklogLimiter::DecreaseRefusalLimit(TimePoint now, double min_limit) {
  refusal_end_time_ = now + kRefusalDuration;
  // The operations that started before the last decrease do not show its effect.
  if (latest_completed_start_time_ <= decrease_time_) return;
  decrease_time_ = now;
  refusal_limit_ = std::max(
      min_limit, kDecreaseFactor * std::min(refusal_limit_, static_cast<double>(pending_count_)));
}

void BacklogLimiter::RecordCompletion(TimePoint start_time, const absl::Status& status) {
  const TimePoint now = runtime_.GetTime();
  UpdatePeakCount(now);
  --pending_count_;
  latest_completed_start_time_ = std::max(latest_completed_start_time_, start_time);
  if (IsOverloaded(status)) {
    DecreaseRefusalLimit(now, kMinRefusalLimit);
  } else if (!IsRetryable(status)) {
    RecordSuccess(now, now - start_time);
  }
}

void BacklogLimiter::RecordSuccess(TimePoint now, Duration latency) {
  ResetIfStalled(now);
  last_success_time_ = now;
  recent_successes_.AddAmount(now, 1);
  if (!IsRefusing(now) && pending_count_ < limits_.base_count &&
      latency < kFastLatencyFactor * limits_.target_delay) {
    ResetDelayLimit();
    return;
  }
  const Duration interval = now - interval_start_time_;
  if (interval_success_count_ > 0 && interval >= kIntervalFactor * limits_.target_delay) {
    const double sample = static_cast<double>(std::exchange(interval_success_count_, 0)) *
                          ToSeconds(limits_.target_delay) / ToSeconds(interval);
    const double weight = interval / (interval + kSmoothingFactor * limits_.target_delay);
    delay_limit_ = delay_limit_ == kUnlimited ? sample : std::lerp(delay_limit_, sample, weight);
    refusal_limit_ *= kIncreaseFactor;
  }
  if (interval_success_count_++ == 0) interval_start_time_ = now;
}

void BacklogLimiter::ResetIfStalled(TimePoint now) {
  if (!IsRefusing(now) && now - last_success_time_ > kStallFactor * limits_.target_delay) {
    ResetDelayLimit();
  }
}

void BacklogLimiter::ResetDelayLimit() {
  delay_limit_ = kUnlimited;
  interval_success_count_ = 0;
}

}  // namespace rackfs
