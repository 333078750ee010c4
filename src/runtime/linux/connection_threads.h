#pragma once

#include <bitset>
#include <memory>
#include <optional>
#include <type_traits>
#include <vector>

#include "runtime/linux/event_loop.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Runs the system calls and the encryption of small transfers. They stay on the loop until those of
// many streams saturate it, and then pass to other threads and back in batches.
// journal/connection-threads.md has the measurements.
//
// Thread ownership: belongs to its loop. Lifetime: must outlive Runtime::Shutdown().
class ConnectionThreads {
 public:
  explicit ConnectionThreads(EventLoop loop);
  ~ConnectionThreads();

  // Returns the result of `transfer`, which must not block and must own the data that it accesses.
  template <typename Transfer, typename Result = std::invoke_result_t<Transfer>>
  Task<Result> RunTransfer(uint64_t stream_id, Transfer transfer) {
    const TimePoint start = loop_.runtime.GetTime();
    if (start - window_.start >= kMeasurementWindow) StartWindow(start);
    window_.streams.set(stream_id % window_.streams.size());
    if (active_thread_count_ == 0) {
      Result result = transfer();
      window_.inline_time += loop_.runtime.GetTime() - start;
      co_return result;
    }
    const auto operation =
        std::make_shared<TypedOperation<Transfer>>(loop_.runtime, std::move(transfer));
    QueueOperation(stream_id, operation);
    co_await operation->completion.Wait();
    co_return *std::move(operation->result);
  }

  // Keeps the next window on the loop: the threads poll, which bulk transfers do not repay.
  void RecordBulkTransfer() { window_.has_bulk_transfers = true; }

 private:
  static constexpr Duration kMeasurementWindow = 10ms;

  struct Operation {
    explicit Operation(Runtime& runtime) : completion(runtime) {}
    virtual ~Operation() = default;
    virtual void RunTransfer() = 0;

    ConditionVariable completion;
  };

  template <typename Transfer>
  struct TypedOperation : Operation {
    TypedOperation(Runtime& runtime, Transfer function)
        : Operation(runtime), transfer(std::move(function)) {}
    void RunTransfer() override { result.emplace(transfer()); }

    Transfer transfer;
    std::optional<std::invoke_result_t<Transfer>> result;
  };

  struct Window {
    TimePoint start;
    Duration initial_idle_time{};
    Duration inline_time{};
    Duration offloaded_time{};
    // The streams with a transfer, by their id modulo the size.
    std::bitset<64> streams;
    bool has_bulk_transfers = false;
  };

  using Batch = std::vector<std::shared_ptr<Operation>>;
  class Worker;

  // Chooses the number of threads from the window that ends at `now`.
  void StartWindow(TimePoint now);
  void QueueOperation(uint64_t stream_id, std::shared_ptr<Operation> operation);
  Task<> SubmitBatches();
  // Runs on a worker.
  void RunBatch(Batch batch);

  EventLoop loop_;
  size_t max_thread_count_;
  size_t active_thread_count_ = 0;
  Window window_;
  // The operations that have not been submitted, for each worker.
  std::vector<Batch> batches_;
  bool is_submission_scheduled_ = false;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace rackfs
