#include "runtime/linux/adaptive_polling.h"

#include <cstdlib>

#include "runtime/linux/system_call.h"

namespace rackfs {
namespace {

constexpr Duration kMaxPollingDuration = 200us;
constexpr Duration kMaxMeanWait = 150us;
// Keeps one long pause from disabling polling for long.
constexpr Duration kMaxRecordedWait = 4 * kMaxMeanWait;
constexpr int kAveragedWaitCount = 8;
// A poll that takes longer has lost the core to a CPU-bound thread, which a wakeup would preempt.
constexpr Duration kMaxPollLatency = 250us;
// Limits such losses to 1/kSuspensionFactor of the time.
constexpr int kSuspensionFactor = 50;
constexpr Duration kMaxSuspension = 1s;
constexpr size_t kMinCoreCount = 4;

// RACKFS_DISABLE_POLLING saves CPU time at the cost of latency, so it is off by default. Set it
// where CPU time is billed or limited by a quota. See journal/event-loop.md.
bool IsPollingAllowed() {
  return GetAvailableCoreCount() >= kMinCoreCount &&
         std::getenv("RACKFS_DISABLE_POLLING") == nullptr;
}

}  // namespace

AdaptivePolling::AdaptivePolling()
    : suspension_end_(IsPollingAllowed() ? TimePoint::min() : kNoDeadline),
      mean_wait_(kMaxRecordedWait) {}

Duration AdaptivePolling::GetPollingDuration() const {
  return mean_wait_ <= kMaxMeanWait ? kMaxPollingDuration : Duration::zero();
}

void AdaptivePolling::RecordPoll(TimePoint start, TimePoint end) {
  if (end - start <= kMaxPollLatency) return;
  SuspendUntil(end + std::min(kSuspensionFactor * (end - start), kMaxSuspension));
}

void AdaptivePolling::RecordWait(Duration duration) {
  total_wait_time_ += duration;
  mean_wait_ += (std::min(duration, kMaxRecordedWait) - mean_wait_) / kAveragedWaitCount;
}

}  // namespace rackfs
