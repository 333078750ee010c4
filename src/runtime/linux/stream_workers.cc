#include "runtime/linux/stream_workers.h"

#include <algorithm>

#include "common/status.h"

namespace rackfs {
namespace {

// Handshakes may take a quarter of the loop's time, and a quarter of the window at once.
constexpr int kHandshakeBudgetDivisor = 4;
constexpr Duration kHandshakeBudgetWindow = 4ms;

constexpr size_t kMaxHandshakeThreadCount = 8;
// Keeps the threads busy during one turn of a loaded loop.
constexpr size_t kMaxKeyExchangeCount = 64;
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
      handshake_queue_(loop.runtime, kMaxKeyExchangeCount),
      handshake_pool_(loop, "rackfs-tls",
                      std::clamp<size_t>(GetAvailableCoreCount() / 2, 1, kMaxHandshakeThreadCount)),
      transfer_pool_(loop, "rackfs-transfer", transfer_thread_count_),
      connection_threads_(loop) {}

// The threads use this object, and OpenSSL, which frees its global state when the process exits.
StreamWorkers::~StreamWorkers() {
  handshake_pool_.JoinThreads();
  transfer_pool_.JoinThreads();
}

Task<absl::Status> StreamWorkers::RunHandshake(std::shared_ptr<Socket> socket,
                                               std::shared_ptr<TlsHandshake> tls,
                                               TimePoint deadline) {
  HandshakeQueue::Permit permit;
  if (tls->IsAccepting()) {
    CO_ASSIGN_OR_RETURN(permit, co_await handshake_queue_.AcquirePermit(socket, deadline));
  }
  const auto run_step = [tls] { return tls->ContinueHandshake(); };
  while (true) {
    absl::StatusOr<std::optional<IoDirection>> direction;
    if (const TimePoint start = runtime_.GetTime(); start >= handshake_budget_time_) {
      direction = run_step();
      handshake_budget_time_ = std::max(handshake_budget_time_, start - kHandshakeBudgetWindow) +
                               kHandshakeBudgetDivisor * (runtime_.GetTime() - start);
    } else {
      direction = co_await handshake_pool_.Run(run_step);
    }
    // The first step is the key exchange. A slow peer must not keep the permit.
    permit.reset();
    CO_RETURN_IF_ERROR(socket->CheckOpen());
    if (!direction.ok() || !*direction) co_return direction.status();
    CO_RETURN_IF_ERROR(co_await socket->WaitUntilReady(**direction, deadline));
  }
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
