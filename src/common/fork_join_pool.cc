#include "common/fork_join_pool.h"

#include <pthread.h>

#include <algorithm>
#include <system_error>

namespace rackfs {

ForkJoinPool::~ForkJoinPool() {
  const MutexLock lock(mutex_);
  is_stopping_ = true;
  task_arrival_.notify_all();
}

void ForkJoinPool::RunTasks(size_t task_count, absl::FunctionRef<void(size_t index)> run_task) {
  if (task_count == 0) return;
  StartThreads(std::min(task_count - 1, max_thread_count_));
  MutexLock lock(mutex_);
  run_task_.emplace(run_task);
  task_count_ = task_count;
  started_count_ = ended_count_ = 0;
  RunRemainingTasks(lock);
  completion_.wait(lock, [&] { return ended_count_ == task_count_; });
}

void ForkJoinPool::StartThreads(size_t thread_count) {
  try {
    while (threads_.size() < thread_count) threads_.emplace_back(&ForkJoinPool::RunWorker, this);
  } catch (const std::system_error&) {
    max_thread_count_ = threads_.size();
  }
}

void ForkJoinPool::RunWorker() {
  pthread_setname_np(pthread_self(), "rackfs-fork");
  MutexLock lock(mutex_);
  while (!is_stopping_) {
    if (started_count_ < task_count_) {
      RunRemainingTasks(lock);
    } else {
      task_arrival_.wait(lock);
    }
  }
}

void ForkJoinPool::RunRemainingTasks(MutexLock& lock) {
  // Each thread wakes one more, so the caller pays for at most one system call.
  for (bool is_first = true; started_count_ < task_count_; is_first = false) {
    const size_t index = started_count_++;
    const bool needs_worker = is_first && started_count_ < task_count_;
    lock.unlock();
    if (needs_worker) task_arrival_.notify_one();
    (*run_task_)(index);  // NOLINT(bugprone-unchecked-optional-access)
    lock.lock();
    if (++ended_count_ == task_count_) completion_.notify_one();
  }
}

}  // namespace rackfs
