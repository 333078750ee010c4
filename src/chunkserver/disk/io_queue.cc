#include "chunkserver/disk/io_queue.h"

#include <utility>

#include "common/metrics.h"

namespace rackfs {
namespace {

prometheus::Histogram& GetWaitHistogram(const IoRequest& request) {
  const auto get_histogram = [](const char* name) -> prometheus::Histogram& {
    return GetLatencyHistogram("rackfs_chunkserver_disk_wait_seconds",
                               "Time that operations wait in the scheduler of a disk.",
                               {{"class", name}});
  };
  static prometheus::Histogram& client = get_histogram("client");
  static prometheus::Histogram& sync = get_histogram("sync");
  static prometheus::Histogram& repair = get_histogram("repair");
  static prometheus::Histogram& scrub = get_histogram("scrub");
  if (request.operation == IoOperation::kSync) return sync;
  if (request.priority == IoPriority::kClient) return client;
  return request.priority == IoPriority::kRepair ? repair : scrub;
}

}  // namespace

Task<IoQueue::Slot> IoQueue::AcquireSlot(const IoRequest& request, TimePoint deadline) {
  Caller caller(runtime_, request);
  scheduler_.AddEntry(runtime_.GetTime(), caller);
  if (!is_dispatcher_running_) StartRequests();
  if (caller.slot) co_return std::move(caller.slot);

  if (!std::exchange(is_dispatcher_running_, true)) runtime_.Spawn(RunDispatcher());
  state_change_.NotifyOne();
  co_await caller.start.Wait(deadline);
  if (!caller.slot) {
    scheduler_.RemoveEntry(caller);
    state_change_.NotifyOne();
  }
  co_return std::move(caller.slot);
}

void IoQueue::ReleaseSlot(const DiskScheduler::Grant& grant) {
  scheduler_.CompleteRequest(runtime_.GetTime(), grant);
  completed_seconds_.AddAmount(runtime_.GetTime(), ToSeconds(grant.cost));
  state_change_.NotifyOne();
}

TimePoint IoQueue::StartRequests() {
  const TimePoint now = runtime_.GetTime();
  while (true) {
    const DiskScheduler::Decision decision = scheduler_.StartNextEntry(now);
    if (decision.entry == nullptr) return decision.wakeup_time;
    auto& caller = static_cast<Caller&>(*decision.entry);
    GetWaitHistogram(caller.request).Observe(ToSeconds(now - caller.arrival_time));
    caller.slot = Slot(this, Releaser{decision.grant});
    caller.start.NotifyOne();
  }
}

Task<> IoQueue::RunDispatcher() {
  while (true) {
    const TimePoint wakeup_time = StartRequests();
    if (scheduler_.GetWaitingCount() == 0) break;
    co_await state_change_.Wait(wakeup_time);
  }
  is_dispatcher_running_ = false;
}

}  // namespace rackfs
