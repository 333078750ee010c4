#pragma once

#include <condition_variable>
#include <cstddef>
#include <optional>
#include <thread>
#include <vector>

#include <absl/functional/function_ref.h>

#include "common/mutex.h"

namespace rackfs {

// Runs short tasks on the calling thread and on worker threads. The caller does nothing else
// meanwhile, so the tasks may read its data without a lock.
//
// Thread ownership: one thread calls RunTasks().
class ForkJoinPool {
 public:
  // The threads start on first use. Without any, the caller runs all tasks.
  explicit ForkJoinPool(size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  ~ForkJoinPool();

  // Calls `run_task(index)` once for each index below `task_count`, and starts them in ascending
  // order. Returns when all have ended. It never waits for a worker that has not started a task.
  void RunTasks(size_t task_count, absl::FunctionRef<void(size_t index)> run_task);

 private:
  void StartThreads(size_t thread_count);
  void RunWorker();
  // Releases `lock` during each task.
  void RunRemainingTasks(MutexLock& lock);

  size_t max_thread_count_;
  // Guards the next five members.
  Mutex mutex_;
  std::optional<absl::FunctionRef<void(size_t)>> run_task_;
  size_t task_count_ = 0;
  size_t started_count_ = 0;
  size_t ended_count_ = 0;
  bool is_stopping_ = false;
  std::condition_variable task_arrival_;
  std::condition_variable completion_;
  std::vector<std::jthread> threads_;
};

}  // namespace rackfs
