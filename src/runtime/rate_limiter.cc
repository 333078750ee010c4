#include "runtime/rate_limiter.h"

#include <algorithm>
#include <bit>

#include <absl/strings/str_format.h>

namespace rackfs {
namespace {

constexpr Duration kWindow = 1s;

}  // namespace

RateLimiter::RateLimiter(Runtime& runtime, RateLimit limit)
    : runtime_(runtime),
      limit_(limit),
      queue_mutex_(runtime, 1),
      completion_(runtime),
      next_start_time_(runtime.GetTime()),
      drain_time_(next_start_time_) {}

Task<absl::StatusOr<RateLimiter::Permit>> RateLimiter::Acquire(uint64_t bytes, TimePoint deadline) {
  if (limit_.bytes_per_second == 0) co_return Permit();
  const auto record_wait = [this, arrival_time = runtime_.GetTime()] {
    if (!limit_.records_wait_time) return;
    static const QueueWaitMetric wait_metric("background_bandwidth");
    wait_metric.RecordWait(runtime_.GetTime() - arrival_time);
  };
  const Semaphore::Permit lock = co_await queue_mutex_.Acquire(1, deadline);
  while (lock && runtime_.GetTime() < deadline) {
    const TimePoint start_time = GetStartTime(bytes);
    if (start_time > runtime_.GetTime()) {
      co_await completion_.Wait(std::min(start_time, deadline));
      continue;
    }
    StartTransfer(bytes);
    record_wait();
    co_return Permit(this, Completer{bytes});
  }
  record_wait();
  co_return absl::DeadlineExceededError(
      absl::StrFormat("deadline passed while pacing: bytes=%d bytes_per_second=%d", bytes,
                      limit_.bytes_per_second));
}

void RateLimiter::ChargeBytes(uint64_t bytes) {
  if (limit_.bytes_per_second == 0 || bytes == 0) return;
  StartTransfer(bytes);
  CompleteTransfer(bytes);
}

Task<> RateLimiter::WaitUntilIdle(TimePoint deadline) {
  co_await runtime_.SleepUntil(std::min(std::max(next_start_time_, drain_time_), deadline));
}

uint64_t RateLimiter::GetTransferBytes(uint64_t min_bytes, uint64_t max_bytes,
                                       Duration max_duration) const {
  if (limit_.bytes_per_second == 0) return max_bytes;
  return std::clamp(std::bit_floor(limit_.bytes_per_second / (1s / max_duration)), min_bytes,
                    max_bytes);
}

TimePoint RateLimiter::GetStartTime(uint64_t bytes) {
  while (!completions_.empty() && completions_.front().expiry <= runtime_.GetTime()) {
    counted_bytes_ -= completions_.front().bytes;
    completions_.pop_front();
  }
  if (limit_.max_running_bytes > 0 && running_bytes_ > 0 &&
      running_bytes_ + bytes > limit_.max_running_bytes) {
    return kNoDeadline;
  }
  if (limit_.window_bytes == 0 || counted_bytes_ == 0 ||
      counted_bytes_ + bytes <= limit_.window_bytes) {
    return next_start_time_;
  }
  return completions_.empty() ? kNoDeadline : completions_.front().expiry;
}

void RateLimiter::StartTransfer(uint64_t bytes) {
  next_start_time_ =
      std::max(next_start_time_, runtime_.GetTime() - kBurstDuration) +
      FromSeconds(static_cast<double>(bytes) / static_cast<double>(limit_.bytes_per_second));
  counted_bytes_ += bytes;
  running_bytes_ += bytes;
}

void RateLimiter::CompleteTransfer(uint64_t bytes) {
  running_bytes_ -= bytes;
  if (limit_.window_bytes > 0) {
    drain_time_ =
        std::max(drain_time_, runtime_.GetTime()) +
        FromSeconds(static_cast<double>(bytes) / static_cast<double>(limit_.window_bytes));
  }
  completions_.push_back({runtime_.GetTime() + kWindow, bytes});
  completion_.NotifyAll();
}

}  // namespace rackfs
