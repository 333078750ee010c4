#include "client/write/send_window.h"

#include <algorithm>

namespace rackfs {
namespace {

constexpr uint64_t kMinWindowBytes = 4 * kMiB;
constexpr Duration kTargetLatency = 2s;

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
  const auto deliverable_bytes = static_cast<uint64_t>(
      static_cast<double>(bytes_in_flight) * ToSeconds(kTargetLatency) / ToSeconds(latency + 1us));
  // A frame that met the target gives only a lower bound.
  limit_bytes_ =
      std::max(deliverable_bytes, latency <= kTargetLatency ? limit_bytes_ : kMinWindowBytes);
}

}  // namespace rackfs
