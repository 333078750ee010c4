#include "runtime/linux/connection_threads.h"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <condition_variable>
#include <system_error>
#include <thread>

namespace rackfs {
namespace {

constexpr size_t kMaxThreadCount = 6;
constexpr size_t kCoresPerThread = 4;
// Fewer streams batch their own frames as the load grows.
constexpr size_t kMinStreamCount = 8;
// Transfers leave the loop if it would be this busy with them, and they would take this much of it.
constexpr double kMinLoopUtilization = 0.75;
constexpr double kMinTransferUtilization = 0.2;
// The threads are sized to be this busy.
constexpr double kThreadUtilization = 0.6;

}  // namespace

// A thread that runs batches. It needs no descriptor, because it starts under heavy load.
class ConnectionThreads::Worker {
 public:
  explicit Worker(ConnectionThreads& owner) : owner_(owner) {}
  ~Worker() {
    // An empty batch ends the thread.
    SubmitBatch({});
    thread_.join();
  }

  void SubmitBatch(Batch batch) {
    {
      const MutexLock lock(mutex_);
      batches_.push_back(std::move(batch));
      has_batches_ = true;
    }
    condition_.notify_one();
  }

 private:
  void RunBatches() {
    pthread_setname_np(pthread_self(), "rackfs-socket");
    AdaptivePolling polling;
    const auto poll = [this] { return has_batches_.load(); };
    const auto sleep = [&] {
      MutexLock lock(mutex_);
      condition_.wait(lock, poll);
    };
    while (true) {
      polling.WaitForWork(kNoDeadline, poll, sleep);
      for (Batch& batch : TakeBatches()) {
        if (batch.empty()) return;
        owner_.RunBatch(std::move(batch));
      }
    }
  }

  std::vector<Batch> TakeBatches() {
    const MutexLock lock(mutex_);
    has_batches_ = false;
    return std::exchange(batches_, {});
  }

  ConnectionThreads& owner_;
  Mutex mutex_;
  std::condition_variable condition_;
  std::vector<Batch> batches_ ABSL_GUARDED_BY(mutex_);
  std::atomic<bool> has_batches_ = false;
  std::thread thread_{&Worker::RunBatches, this};
};

ConnectionThreads::ConnectionThreads(EventLoop loop)
    : loop_(std::move(loop)),
      max_thread_count_(std::min(GetAvailableCoreCount() / kCoresPerThread, kMaxThreadCount)),
      batches_(max_thread_count_) {}

ConnectionThreads::~ConnectionThreads() = default;

void ConnectionThreads::StartWindow(TimePoint now) {
  const Duration idle_time = loop_.reactor.GetIdleTime();
  const auto get_utilization = [&](Duration time) {
    return ToSeconds(time) / ToSeconds(now - window_.start);
  };
  const double transfer_utilization = get_utilization(window_.inline_time + window_.offloaded_time);
  const double loop_utilization =
      1 + get_utilization(window_.offloaded_time - (idle_time - window_.initial_idle_time));
  active_thread_count_ = 0;
  if (!window_.has_bulk_transfers && window_.streams.count() >= kMinStreamCount &&
      loop_utilization >= kMinLoopUtilization && transfer_utilization >= kMinTransferUtilization) {
    active_thread_count_ =
        std::min(static_cast<size_t>(std::ceil(transfer_utilization / kThreadUtilization)),
                 max_thread_count_);
  }
  try {
    while (workers_.size() < active_thread_count_)
      workers_.push_back(std::make_unique<Worker>(*this));
  } catch (const std::system_error&) {
    active_thread_count_ = workers_.size();
  }
  window_ = {.start = now, .initial_idle_time = idle_time};
}

void ConnectionThreads::QueueOperation(uint64_t stream_id, std::shared_ptr<Operation> operation) {
  batches_[stream_id % active_thread_count_].push_back(std::move(operation));
  // The task starts after the coroutines that are runnable now have added their operations.
  if (!std::exchange(is_submission_scheduled_, true)) loop_.runtime.Spawn(SubmitBatches());
}

Task<> ConnectionThreads::SubmitBatches() {
  is_submission_scheduled_ = false;
  for (size_t index = 0; index < workers_.size(); ++index) {
    if (!batches_[index].empty()) workers_[index]->SubmitBatch(std::exchange(batches_[index], {}));
  }
  co_return;
}

void ConnectionThreads::RunBatch(Batch batch) {
  const TimePoint start = std::chrono::steady_clock::now();
  for (const std::shared_ptr<Operation>& operation : batch) operation->RunTransfer();
  const Duration duration = std::chrono::steady_clock::now() - start;
  loop_.callback_queue->Post([this, duration, batch = std::move(batch)] {
    window_.offloaded_time += duration;
    for (const std::shared_ptr<Operation>& operation : batch) operation->completion.NotifyOne();
  });
}

}  // namespace rackfs
