#include "fuse/background_tasks.h"

#include <algorithm>
#include <system_error>
#include <utility>

namespace rackfs {
namespace {

constexpr size_t kMaxImmediateWorkerCount = 192;
constexpr size_t kMaxLongTaskCount = 512;
constexpr Duration kStallTimeout = 5ms;

}  // namespace

void BackgroundTasks::StartTask(absl::AnyInvocable<void()> task) {
  const MutexLock lock(mutex_);
  if (is_stopping_) return;
  queue_.push_back(std::move(task));
  const size_t long_task_count = std::min(long_task_count_.load(), kMaxLongTaskCount);
  if (worker_count_ < kMaxImmediateWorkerCount + long_task_count) TryStartWorker();
  if (queue_.size() > starting_count_) backlog_change_.notify_one();
}

void BackgroundTasks::StartLongTask(absl::AnyInvocable<void()> task) {
  ++long_task_count_;
  StartTask([this, task = std::move(task)]() mutable {
    task();
    --long_task_count_;
  });
}

void BackgroundTasks::TryStartWorker() {
  try {
    std::thread(&BackgroundTasks::RunWorker, this).detach();
  } catch (const std::system_error&) {
    return;
  }
  ++worker_count_;
  ++starting_count_;
}

void BackgroundTasks::RunWorker() {
  MutexLock lock(mutex_);
  --starting_count_;
  while (!queue_.empty()) {
    absl::AnyInvocable<void()> task = std::move(queue_.front());
    queue_.pop_front();
    ++dequeued_count_;
    lock.unlock();
    std::exchange(task, nullptr)();
    lock.lock();
  }
  if (--worker_count_ == 0) completion_.notify_all();
}

void BackgroundTasks::RunSupervisor() {
  MutexLock lock(mutex_);
  while (!is_stopping_ || !queue_.empty()) {
    if (!is_stopping_ && queue_.size() <= starting_count_) {
      backlog_change_.wait(lock);
      continue;
    }
    const uint64_t old_count = dequeued_count_;
    lock.unlock();
    std::this_thread::sleep_for(kStallTimeout);
    lock.lock();
    if (dequeued_count_ == old_count && !queue_.empty() && starting_count_ == 0) TryStartWorker();
  }
}

bool BackgroundTasks::Sleep(Duration duration) {
  MutexLock lock(mutex_);
  if (!is_stopping_) stop_request_.wait_for(lock, duration);
  return !is_stopping_;
}

bool BackgroundTasks::IsStopping() {
  const MutexLock lock(mutex_);
  return is_stopping_;
}

bool BackgroundTasks::HasBacklog() {
  const MutexLock lock(mutex_);
  return queue_.size() > starting_count_;
}

void BackgroundTasks::Stop() {
  MutexLock lock(mutex_);
  is_stopping_ = true;
  stop_request_.notify_all();
  backlog_change_.notify_one();
  while (worker_count_ > 0 || !queue_.empty()) completion_.wait(lock);
}

}  // namespace rackfs
