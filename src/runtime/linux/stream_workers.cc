#include "runtime/linux/stream_workers.h"

#include <algorithm>

namespace rackfs {
namespace {

constexpr size_t kMaxHandshakeThreadCount = 2;
constexpr size_t kMaxTransferThreadCount = 8;

constexpr Duration kMeasurementWindow = 10ms;
// The fraction of one thread's time above which large transfers leave the loop.
constexpr double kOffloadUtilization = 0.6;

}  // namespace

StreamWorkers::StreamWorkers(const EventLoop& loop)
    : runtime_(loop.runtime),
      reactor_(loop.reactor),
      transfer_thread_count_(
          std::min<size_t>(GetAvailableCoreCount() / 2, kMaxTransferThreadCount)),
      handshake_pool_(loop, "rackfs-tls", kMaxHandshakeThreadCount),
      transfer_pool_(loop, "rackfs-transfer", transfer_thread_count_),
      connection_threads_(loop) {}

// The threads use this object, and OpenSSL, which frees its global state when the process exits.
StreamWorkers::~StreamWorkers() {
  handshake_pool_.JoinThreads();
  transfer_pool_.JoinThreads();
}

bool StreamWorkers::ShouldOffloadTransfer(uint64_t stream_id) {
  const TimePoint now = runtime_.GetTime();
  // Bulk transfers are pipelined, so polling would cost CPU time and gain no throughput.
  reactor_.SuspendPolling(now + kMeasurementWindow);
  connection_threads_.RecordBulkTransfer();
  if (now - window_start_ >= kMeasurementWindow) {
    const double utilization =
        ToSeconds(Duration(window_busy_ns_.exchange(0))) / ToSeconds(now - window_start_);
    is_offloading_ = transfer_thread_count_ > 1 && window_has_several_streams_ &&
                     utilization >= kOffloadUtilization;
    window_start_ = now;
    window_first_stream_id_ = stream_id;
    window_has_several_streams_ = false;
  }
  window_has_several_streams_ |= stream_id != window_first_stream_id_;
  return is_offloading_;
}

}  // namespace rackfs
