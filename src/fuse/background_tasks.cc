#include "fuse/background_tasks.h"

#include <thread>
#include <utility>

namespace rackfs {

void BackgroundTasks::StartTask(absl::AnyInvocable<void()> task) {
  const MutexLock lock(mutex_);
  if (is_stopping_) return;
  ++running_count_;
  std::thread([this, task = std::move(task)]() mutable {
    std::exchange(task, nullptr)();
    const MutexLock completion_lock(mutex_);
    if (--running_count_ == 0) completion_.notify_all();
  }).detach();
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

void BackgroundTasks::Stop() {
  MutexLock lock(mutex_);
  is_stopping_ = true;
  stop_request_.notify_all();
  while (running_count_ > 0) completion_.wait(lock);
}

}  // namespace rackfs
