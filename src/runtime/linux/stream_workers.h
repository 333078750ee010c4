#pragma once

#include <atomic>
#include <type_traits>

#include "common/constants.h"
#include "runtime/linux/connection_threads.h"
#include "runtime/linux/handshake_queue.h"
#include "runtime/linux/thread_pool.h"
#include "runtime/linux/tls_handshake.h"

namespace rackfs {

// The threads that the streams of one loop share. journal/socket-threads.md has the measurements.
//
// Thread ownership: belongs to its loop. Lifetime: must outlive the operations of the streams.
class StreamWorkers {
 public:
  explicit StreamWorkers(const EventLoop& loop);
  ~StreamWorkers();

  // Completes the handshake of `tls` on `socket`. Steps beyond a share of the loop's time run on
  // other threads, so that neither a mass reconnection nor refused keys delay its requests.
  Task<absl::Status> RunHandshake(std::shared_ptr<Socket> socket, std::shared_ptr<TlsHandshake> tls,
                                  TimePoint deadline);

  // Runs the non-blocking `transfer` of about `length` bytes for the stream `stream_id`. A handoff
  // costs CPU time and latency, so it runs on another thread only while the transfers of several
  // streams would saturate the loop. A small one does so only if `is_client_stream` is set.
  template <typename Transfer, typename Result = std::invoke_result_t<Transfer>>
  Task<Result> RunTransfer(uint64_t stream_id, bool is_client_stream, size_t length,
                           Transfer transfer) {
    if (length >= kMinBulkBytes) return RunBulkTransfer(stream_id, std::move(transfer));
    if (is_client_stream) return connection_threads_.RunTransfer(stream_id, std::move(transfer));
    return RunOnLoop(std::move(transfer));
  }

  uint64_t AllocateStreamId() { return ++last_stream_id_; }

 private:
  static constexpr size_t kMinBulkBytes = 128 * kKiB;

  template <typename Transfer>
  static Task<std::invoke_result_t<Transfer>> RunOnLoop(Transfer transfer) {
    co_return transfer();
  }

  template <typename Transfer, typename Result = std::invoke_result_t<Transfer>>
  Task<Result> RunBulkTransfer(uint64_t stream_id, Transfer transfer) {
    const auto measure_transfer = [this, transfer = std::move(transfer)] {
      const TimePoint start = std::chrono::steady_clock::now();
      Result result = transfer();
      window_busy_ns_ += Duration(std::chrono::steady_clock::now() - start).count();
      return result;
    };
    if (!ShouldOffloadTransfer(stream_id)) co_return measure_transfer();
    co_return co_await transfer_pool_.Run(measure_transfer);
  }

  bool ShouldOffloadTransfer(uint64_t stream_id);

  Runtime& runtime_;
  Reactor& reactor_;
  uint64_t last_stream_id_ = 0;
  // Until then, the loop has spent its share of time on handshakes.
  TimePoint handshake_budget_time_;
  bool is_offloading_ = false;

  // The large transfers of the current measurement window.
  TimePoint window_start_;
  std::atomic<int64_t> window_busy_ns_ = 0;
  uint64_t window_first_stream_id_ = 0;
  bool window_has_several_streams_ = false;

  size_t transfer_thread_count_;
  HandshakeQueue handshake_queue_;
  ThreadPool handshake_pool_;
  ThreadPool transfer_pool_;
  ConnectionThreads connection_threads_;
};

}  // namespace rackfs
