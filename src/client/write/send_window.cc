#include "client/write/send_window.h"

#include "common/constants.h"

namespace rackfs {
namespace {

constexpr uint64_t kMinWindowBytes = 4 * kMiB;

}  // namespace

Task<> SendWindow::AcquireBytes(uint64_t byte_count) {
  const Semaphore::Permit turn = co_await order_.Acquire();
  while (acquired_bytes_ + byte_count >
         kMinWindowBytes + static_cast<uint64_t>(recent_bytes_.GetValue(runtime_.GetTime()))) {
    co_await release_.Wait();
  }
  acquired_bytes_ += byte_count;
}

void SendWindow::ReleaseBytes(uint64_t byte_count) {
  acquired_bytes_ -= byte_count;
  release_.NotifyOne();
}

void SendWindow::RecordDelivery(uint64_t byte_count) {
  recent_bytes_.AddAmount(runtime_.GetTime(), static_cast<double>(byte_count));
}

}  // namespace rackfs
