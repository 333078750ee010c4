#include "client/send_window.h"

#include <cmath>

#include "common/constants.h"

namespace rackfs {
namespace {

constexpr uint64_t kMinWindowBytes = 4 * kMiB;
constexpr double kDecaySeconds = 1;

}  // namespace

Task<> SendWindow::AcquireBytes(uint64_t byte_count) {
  const Semaphore::Permit turn = co_await order_.Acquire();
  while (acquired_bytes_ + byte_count > kMinWindowBytes + static_cast<uint64_t>(GetRecentBytes())) {
    co_await release_.Wait();
  }
  acquired_bytes_ += byte_count;
}

void SendWindow::ReleaseBytes(uint64_t byte_count) {
  acquired_bytes_ -= byte_count;
  release_.NotifyOne();
}

void SendWindow::RecordDelivery(uint64_t byte_count) {
  recent_bytes_ = GetRecentBytes() + static_cast<double>(byte_count);
}

double SendWindow::GetRecentBytes() {
  const TimePoint now = runtime_.GetTime();
  recent_bytes_ *= std::exp(-ToSeconds(now - std::exchange(decay_time_, now)) / kDecaySeconds);
  return recent_bytes_;
}

}  // namespace rackfs
