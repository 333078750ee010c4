#include "client/write/send_window.h"

#include <algorithm>

namespace rackfs {
namespace {

constexpr uint64_t kMinWindowBytes = 4 * kMiB;
constexpr Duration kTargetLatency = 2s;
// The window falls below kMinWindowBytes, down to one frame, rather than take longer than this.
// Otherwise its connections would each be so slow that the servers close them as stalled.
constexpr Duration kMaxLatency = 10s;
constexpr Duration kLatencyLifetime = 10s;
constexpr Duration kCongestionLifetime = 2s;

}  // namespace

Task<uint64_t> SendWindow::AcquireBytes(uint64_t byte_count) {
  const Semaphore::Permit turn = co_await order_.Acquire();
  while (acquired_bytes_ + byte_count > limit_bytes_) co_await release_.Wait();
  co_return acquired_bytes_ += byte_count;
}

void SendWindow::ReleaseBytes(uint64_t byte_count) {
  acquired_bytes_ -= byte_count;
  release_.NotifyOne();
}

void SendWindow::RecordLatency(uint64_t bytes_in_flight, Duration latency) {
  const auto get_deliverable_bytes = [&](Duration duration) {
    return static_cast<uint64_t>(static_cast<double>(bytes_in_flight) * ToSeconds(duration) /
                                 ToSeconds(latency + 1us));
  };
  if (latency <= kTargetLatency) {
    // A frame that met the target gives only a lower bound.
    limit_bytes_ = std::max(limit_bytes_, get_deliverable_bytes(kTargetLatency));
    uncongested_until_ = runtime_.GetTime() + kLatencyLifetime;
  } else {
    limit_bytes_ =
        std::max(get_deliverable_bytes(kTargetLatency),
                 std::clamp(get_deliverable_bytes(kMaxLatency), kMinChunkBytes, kMinWindowBytes));
    uncongested_until_ = TimePoint::min();
  }
}

void SendWindow::RecordCredit(bool is_congested, bool has_slow_syncs) {
  const TimePoint expiry = runtime_.GetTime() + kCongestionLifetime;
  if (is_congested) congested_until_ = expiry;
  credit_expiry_ = expiry;
  has_slow_syncs_ = has_slow_syncs;
}

void SendWindow::RecordFailure(uint64_t bytes_in_flight, Duration latency) {
  if (latency > kMaxLatency) RecordLatency(bytes_in_flight, latency);
}

}  // namespace rackfs
