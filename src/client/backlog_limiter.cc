#include "client/backlog_limiter.h"

#include <algorithm>
#include <cmath>

namespace rackfs {

BacklogLimiter::BacklogLimiter(Runtime& runtime, const RequestBudget& retry_budget, Options options,
                               CreditWindow* credits)
    : runtime_(runtime),
      retry_budget_(retry_budget),
      options_(options),
      credits_(credits),
      refusal_(MakeOverloadedError(
          "the cluster is overloaded: this client starts operations faster than they complete",
          options.retry_delay)) {}

bool BacklogLimiter::AdmitOperation() {
  const TimePoint now = runtime_.GetTime();
  const auto pending_count = static_cast<double>(pending_count_);
  const double limit = ComputeLimit(now);
  if (pending_count < limit || IsInOutage(now))
    recovery_end_time_ = now + options_.recovery_duration;
  if (pending_count < limit) {
    backlog_start_ = {now, pending_count, recent_admissions_.GetValue(now)};
  } else if (may_refuse_ && (IsRefusing(now) || !IsExcessAllowed(now, limit))) {
    refusal_end_time_ = now + options_.refusal_duration;
    return false;
  }
  ++pending_count_;
  UpdatePeakCount(now);
  recent_admissions_.AddAmount(now, 1);
  return true;
}

double BacklogLimiter::ComputeLimit(TimePoint now) const {
  const uint64_t credit_count = credits_ == nullptr ? 0 : credits_->GetCreditCount(now);
  const double backlog_count = options_.count_per_credit * static_cast<double>(credit_count) +
                               recent_successes_.GetValue(now) * ToSeconds(options_.target_delay);
  if (now >= retry_budget_.GetShortageTime() + options_.refusal_duration)
    return options_.base_count + backlog_count;
  // Servers can hold less than `backlog_count`. The limit falls until successes pay for the
  // retries.
  return options_.reduced_base_count + backlog_count * retry_budget_.GetRemainingFraction();
}

bool BacklogLimiter::IsExcessAllowed(TimePoint now, double limit) const {
  const Duration age = now - backlog_start_.time;
  if (age <= options_.burst_duration || pending_count_ < peak_count_) return true;
  double max_count = options_.first_refusal_factor * limit;
  if (now < recovery_end_time_) {
    // A stall explains the backlog that the earlier arrival rate would have caused.
    const double arrival_count = (IsInOutage(now) ? options_.first_refusal_factor : 1) *
                                 backlog_start_.arrivals_per_second * ToSeconds(age);
    // Poisson arrivals vary by more than a small limit, both in the stall and in the rate's
    // estimate.
    const bool has_stalled = backlog_start_.later_completion_count == 0 ||
                             now < outage_end_time_ + options_.recovery_duration;
    const double deviation = std::sqrt(arrival_count * (1 + ToSeconds(age) / 2));
    const double margin = has_stalled ? options_.standard_deviation_count * deviation : 0;
    max_count += std::max(0.0, backlog_start_.pending_count + arrival_count + margin -
                                   backlog_start_.later_completion_count - limit);
  }
  return static_cast<double>(pending_count_) < max_count;
}

bool BacklogLimiter::IsInOutage(TimePoint now) const {
  return now - std::max(last_success_time_, backlog_start_.time) > options_.min_outage_duration;
}

void BacklogLimiter::UpdatePeakCount(TimePoint now) {
  if (IsRefusing(now)) {
    peak_count_ = 0;
  } else if (pending_count_ >= peak_count_ || now - peak_time_ > options_.recovery_duration) {
    peak_count_ = pending_count_;
    peak_time_ = now;
  }
}

// A backlog that was admitted under a much larger grant would time out at the current one. Half of
// its excess therefore completes in each round trip. A refusing client does not refill it.
void BacklogLimiter::DrainExcess(TimePoint now) {
  double excess_count = 0;
  if (IsRefusing(now)) {
    excess_count =
        static_cast<double>(pending_count_) - options_.first_refusal_factor * ComputeLimit(now);
  }
  credits_->SetMinPendingCount(static_cast<uint64_t>(std::max(0.0, excess_count / 2)));
}

void BacklogLimiter::RecordCompletion(const absl::Status& status) {
  const TimePoint now = runtime_.GetTime();
  UpdatePeakCount(now);
  --pending_count_;
  ++backlog_start_.later_completion_count;
  if (credits_ != nullptr) DrainExcess(now);
  if (IsRetryable(status)) return;
  if (last_success_time_ != TimePoint() && pending_count_ > 0 &&
      now - last_success_time_ > options_.min_outage_duration) {
    outage_end_time_ = now;
  }
  last_success_time_ = now;
  recent_successes_.AddAmount(now, 1);
}

}  // namespace rackfs
