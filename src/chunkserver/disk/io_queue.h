#pragma once

#include <memory>

#include "chunkserver/disk/disk_scheduler.h"
#include "common/decaying_sum.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Suspends coroutines until a DiskScheduler starts their requests.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive its slots and waiting callers,
// and Runtime::Shutdown() if a caller passes a deadline.
class IoQueue {
  struct Releaser {
    void operator()(IoQueue* queue) const { queue->ReleaseSlot(grant); }
    DiskScheduler::Grant grant;
  };

 public:
  // Its destruction marks the completion of the request.
  using Slot = std::unique_ptr<IoQueue, Releaser>;

  IoQueue(Runtime& runtime, const DiskSchedulerOptions& options)
      : runtime_(runtime), scheduler_(options), state_change_(runtime) {}

  // Waits until `request` may start, or returns null at `deadline`. `request` must outlive the
  // call, and its length may grow during the wait.
  Task<Slot> AcquireSlot(const IoRequest& request, TimePoint deadline = kNoDeadline);

  // Returns the length of the request of `slot`, or that of its granted prefix.
  static uint64_t GetGrantedBytes(const Slot& slot) {
    return slot.get_deleter().grant.request.length;
  }

  void ChargeRepairBytes(uint64_t length) {
    scheduler_.ChargeRepairBytes(runtime_.GetTime(), length);
  }

  // The cost of the requests that have completed in about the last second, as a
  // fraction of it. It stays low on a disk that is slow, however long its queue is.
  double GetUtilization() const { return completed_seconds_.GetValue(runtime_.GetTime()); }

  const DiskScheduler& GetScheduler() const { return scheduler_; }

 private:
  struct Caller : DiskScheduler::Entry {
    Caller(Runtime& runtime, const IoRequest& waiting_request)
        : Entry(waiting_request), start(runtime) {}

    ConditionVariable start;
    Slot slot;
  };

  void ReleaseSlot(const DiskScheduler::Grant& grant);
  // Returns the time at which to call it again.
  TimePoint StartRequests();
  // Runs while requests wait. It resumes after the holder of a released slot has suspended, so the
  // scheduler already sees the request that follows that slot.
  Task<> RunDispatcher();

  Runtime& runtime_;
  DiskScheduler scheduler_;
  ConditionVariable state_change_;
  DecayingSum completed_seconds_;
  bool is_dispatcher_running_ = false;
};

}  // namespace rackfs
