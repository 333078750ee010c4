#include "client/retry.h"

#include <algorithm>

#include "common/status.h"
#include "common/units.h"

namespace rackfs {
namespace {

constexpr double kShortageTokenCount = 4;

constexpr Duration kMinDelay = 10ms;

// Bounds the time that it takes to notice a new leader or a recovered server.
constexpr Duration kMaxFailureDelay = 200ms;

}  // namespace

RequestBudget::RequestBudget(Runtime& runtime, Limits limits)
    : runtime_(runtime),
      limits_(limits),
      token_count_(limits.capacity),
      refill_time_(runtime.GetTime()) {}

bool RequestBudget::TryConsumeToken() {
  const TimePoint now = runtime_.GetTime();
  AddTokens(ToSeconds(now - std::exchange(refill_time_, now)) * limits_.tokens_per_second);
  if (token_count_ < limits_.capacity - kShortageTokenCount) shortage_time_ = now;
  if (token_count_ < 1) return !may_refuse_;
  --token_count_;
  return true;
}

void RequestBudget::AddTokens(double count) {
  token_count_ = std::min(limits_.capacity, token_count_ + count);
}

Duration Backoff::GetNextDelay(Runtime& runtime, const absl::Status& error) {
  const Duration delay = backoff_.AdvanceDelay(
      kMinDelay, IsOverloaded(error) ? max_overload_delay_ : kMaxFailureDelay);
  return GetRetryDelay(error).value_or(0s) + runtime.AddJitter(delay);
}

Task<bool> Backoff::WaitForRetry(Runtime& runtime, absl::Status error, TimePoint deadline) {
  co_await runtime.SleepUntil(std::min(deadline, runtime.GetTime() + GetNextDelay(runtime, error)));
  co_return runtime.GetTime() < deadline;
}

void LatencyEstimator::RecordLatency(Duration latency) {
  if (!std::exchange(has_sample_, true)) {
    mean_ = latency;
    deviation_ = latency / 2;
    return;
  }
  deviation_ += (std::chrono::abs(latency - mean_) - deviation_) / 8;
  mean_ += (latency - mean_) / 16;
}

bool IsOverloaded(const absl::Status& status) {
  return GetReason(status) == ErrorReason::kOverloaded;
}

absl::Status MakeTimeoutError(Duration timeout, const absl::Status& cause) {
  const absl::Status error = absl::UnavailableError(absl::StrFormat(
      "no progress within timeout=%s: %s", FormatDuration(timeout), cause.message()));
  const ErrorReason reason = GetReason(cause);
  return reason == ErrorReason::kNone || absl::IsFailedPrecondition(cause)
             ? error
             : WithReason(error, reason);
}

}  // namespace rackfs
