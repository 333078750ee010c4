#include "runtime/linux/thread_pool.h"

#include <pthread.h>

#include <chrono>
#include <condition_variable>
#include <deque>
#include <system_error>

namespace rackfs {

class ThreadPool::WorkQueue {
 public:
  // Returns false if no idle thread is available for `work`.
  bool PushWork(absl::AnyInvocable<void()> work) {
    bool has_idle_thread = false;
    {
      const MutexLock lock(mutex_);
      items_.push_back(std::move(work));
      has_idle_thread = items_.size() <= idle_thread_count_;
    }
    condition_.notify_one();
    return has_idle_thread;
  }

  // Blocks until work is available. Returns null once the queue is closed and empty.
  absl::AnyInvocable<void()> PopWork() {
    MutexLock lock(mutex_);
    ++idle_thread_count_;
    while (items_.empty() && !is_closed_) condition_.wait(lock);
    --idle_thread_count_;
    if (items_.empty()) return nullptr;
    absl::AnyInvocable<void()> work = std::move(items_.front());
    items_.pop_front();
    return work;
  }

  void Close() {
    const MutexLock lock(mutex_);
    is_closed_ = true;
    condition_.notify_all();
  }

 private:
  Mutex mutex_;
  std::condition_variable condition_;
  std::deque<absl::AnyInvocable<void()>> items_ ABSL_GUARDED_BY(mutex_);
  size_t idle_thread_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_closed_ ABSL_GUARDED_BY(mutex_) = false;
};

ThreadPool::ThreadPool(EventLoop loop, const char* thread_name, size_t max_thread_count,
                       std::optional<QueueWaitMetric> wait_metric)
    : loop_(std::move(loop)),
      thread_name_(thread_name),
      max_thread_count_(max_thread_count),
      wait_metric_(wait_metric),
      queue_(std::make_shared<WorkQueue>()) {}

ThreadPool::~ThreadPool() {
  // In this order, because a thread must not exit during pthread_detach() (glibc bug 19951).
  for (std::thread& thread : threads_) thread.detach();
  queue_->Close();
}

void ThreadPool::Submit(absl::AnyInvocable<void()> work) {
  if (wait_metric_) {
    work = [metric = *wait_metric_, start_time = std::chrono::steady_clock::now(),
            inner_work = std::move(work)]() mutable {
      metric.RecordWait(std::chrono::steady_clock::now() - start_time);
      inner_work();
    };
  }
  if (queue_->PushWork(std::move(work)) || threads_.size() >= max_thread_count_) return;
  try {
    threads_.emplace_back([queue = queue_, name = thread_name_] {
      pthread_setname_np(pthread_self(), name);
      while (absl::AnyInvocable<void()> next_work = queue->PopWork()) next_work();
    });
  } catch (const std::system_error&) {
    // At the process's limit of threads, the existing ones or the caller do the work.
    if (threads_.empty()) queue_->PopWork()();
  }
}

void ThreadPool::JoinThreads() {
  queue_->Close();
  for (std::thread& thread : std::exchange(threads_, {})) thread.join();
}

}  // namespace rackfs
