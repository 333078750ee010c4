#include "runtime/linux/adaptive_polling.h"

#include "runtime/linux/system_call.h"

namespace rackfs {
namespace {

constexpr Duration kMaxPollingDuration = 200us;
// A score rises if more than two thirds of its waits are short.
constexpr int kShortWaitReward = 1;
constexpr int kLongWaitPenalty = 2;
constexpr int kMaxScore = 7;
constexpr int kMinPollingScore = 4;
// A poll that takes longer has lost the core to a CPU-bound thread, which a wakeup would preempt.
constexpr Duration kMaxPollLatency = 250us;
// Limits such losses to 1/kSuspensionFactor of the time.
constexpr int kSuspensionFactor = 50;
constexpr Duration kMaxSuspension = 1s;
constexpr size_t kMinCoreCount = 4;

}  // namespace

AdaptivePolling::AdaptivePolling()
    : suspension_end_(GetAvailableCoreCount() >= kMinCoreCount ? TimePoint::min() : kNoDeadline) {}

Duration AdaptivePolling::GetPollingDuration() const {
  return scores_[history_] >= kMinPollingScore ? kMaxPollingDuration : Duration::zero();
}

void AdaptivePolling::RecordPoll(TimePoint start, TimePoint end) {
  if (end - start <= kMaxPollLatency) return;
  SuspendUntil(end + std::min(kSuspensionFactor * (end - start), kMaxSuspension));
}

void AdaptivePolling::RecordWait(Duration duration) {
  total_wait_time_ += duration;
  const bool is_short = duration < kMaxPollingDuration;
  uint8_t& score = scores_[history_];
  score = std::clamp(score + (is_short ? kShortWaitReward : -kLongWaitPenalty), 0, kMaxScore);
  history_ = (2 * history_ + (is_short ? 1 : 0)) % scores_.size();
}

}  // namespace rackfs
