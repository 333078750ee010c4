#include "runtime/synchronization.h"

#include <algorithm>

namespace rackfs {

Task<Semaphore::Permit> Semaphore::Acquire(uint64_t count, TimePoint deadline) {
  if (Permit permit = TryAcquire(count)) {
    if (wait_metric_) wait_metric_->RecordWait(Duration::zero());
    co_return permit;
  }
  const TimePoint start_time = runtime_.GetTime();
  Request request(runtime_, std::min(count, capacity_));
  requests_.push_back(request);
  co_await request.grant.Wait(deadline);
  if (wait_metric_) wait_metric_->RecordWait(runtime_.GetTime() - start_time);
  if (!request.permit) {
    // The expired request may have blocked smaller ones behind it.
    request.unlink();
    Release(0);
  }
  co_return std::move(request.permit);
}

Semaphore::Permit Semaphore::TryAcquire(uint64_t count) {
  count = std::min(count, capacity_);
  if (!requests_.empty() || acquired_count_ + count > capacity_) return nullptr;
  return CreatePermit(count);
}

void Semaphore::Release(uint64_t count) {
  acquired_count_ -= count;
  while (!requests_.empty() && acquired_count_ + requests_.front().count <= capacity_) {
    Request& request = requests_.front();
    requests_.pop_front();
    request.permit = CreatePermit(request.count);
    request.grant.NotifyOne();
  }
}

Semaphore::Permit Semaphore::CreatePermit(uint64_t count) {
  acquired_count_ += count;
  return {this, Releaser{count}};
}

void TaskGroup::Spawn(Task<> task) {
  ++running_count_;
  runtime_.Spawn(RunTask(std::move(task)));
}

Task<> TaskGroup::WaitForCapacity(size_t limit) {
  while (running_count_ >= limit) co_await completion_.Wait();
}

Task<> TaskGroup::RunTask(Task<> task) {
  co_await task;
  --running_count_;
  completion_.NotifyAll();
}

}  // namespace rackfs
