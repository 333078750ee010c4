#include "client/burst_detector.h"

#include <algorithm>

namespace rackfs {
namespace {

// A burst has kMinBurstCount starts within kWindow, beyond kRateFactor times the expected number.
constexpr Duration kWindow = 40ms;
constexpr double kMinBurstCount = 4;
constexpr double kRateFactor = 4;

// A burst is most of the backlog, or began so within this time. Otherwise a client that keeps
// starting small groups of operations would never be refused.
constexpr Duration kMaxGrowthTime = 500ms;

// A closed loop returns to half of its depth within this time.
constexpr Duration kBurstLifetime = 10s;

}  // namespace

void BurstDetector::RecordStart(TimePoint now, uint64_t pending_count) {
  if (now >= window_end_time_) {
    window_end_time_ = now + kWindow;
    window_count_ = 0;
    min_burst_count_ =
        kMinBurstCount + kRateFactor * recent_starts_.GetValue(now) * ToSeconds(kWindow);
  }
  recent_starts_.AddAmount(now, 1);
  const bool is_dense = static_cast<double>(++window_count_) >= min_burst_count_;
  if (is_dense && 3 * window_count_ >= 2 * pending_count) growth_end_time_ = now + kMaxGrowthTime;
  if (is_dense && now < growth_end_time_) {
    burst_pending_count_ = std::max(IsInBurst(now) ? burst_pending_count_ : 0, pending_count);
    burst_end_time_ = now + kBurstLifetime;
  } else if (pending_count > burst_pending_count_) {
    EndBurst();
  } else if (IsInBurst(now) && 2 * pending_count >= burst_pending_count_) {
    burst_end_time_ = now + kBurstLifetime;
  }
}

}  // namespace rackfs
