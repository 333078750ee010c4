#include "rpc/turn_scheduler.h"

namespace rackfs {

Task<> TurnScheduler::RunWork(uint32_t flow_id, absl::FunctionRef<void()> work) {
  static const QueueWaitMetric wait_metric("loop_turn");
  if (!std::exchange(is_running_, true)) runtime_.Spawn(RunTurns());
  if (used_time_ < time_per_turn_) {
    wait_metric.RecordWait(Duration::zero());
    MeasureWork(work);
    co_return;
  }
  const TimePoint start_time = runtime_.GetTime();
  const auto record_wait_and_work = [&] {
    wait_metric.RecordWait(runtime_.GetTime() - start_time);
    work();
  };
  Request request{record_wait_and_work, ConditionVariable(runtime_)};
  // The offset advances the virtual time even if no flow stays backlogged, so none starves.
  if (!requests_.contains(flow_id)) flow_order_.emplace(virtual_time_ + 1us, flow_id);
  requests_[flow_id].push_back(&request);
  co_await request.completion.Wait();
}

Duration TurnScheduler::MeasureWork(absl::FunctionRef<void()> work) {
  const TimePoint start_time = runtime_.GetTime();
  work();
  const Duration duration = runtime_.GetTime() - start_time;
  used_time_ += duration;
  return duration;
}

Task<> TurnScheduler::RunTurns() {
  do {
    co_await runtime_.Yield();
    used_time_ = {};
    while (!flow_order_.empty() && used_time_ < time_per_turn_) RunNextRequest();
  } while (used_time_ > Duration::zero());
  is_running_ = false;
}

void TurnScheduler::RunNextRequest() {
  const auto [start_time, flow_id] = flow_order_.extract(flow_order_.begin()).value();
  virtual_time_ = start_time;
  std::deque<Request*>& requests = requests_.at(flow_id);
  const Duration duration = MeasureWork(requests.front()->work);
  requests.front()->completion.NotifyOne();
  requests.pop_front();
  if (requests.empty()) {
    requests_.erase(flow_id);
  } else {
    flow_order_.emplace(start_time + duration, flow_id);
  }
}

}  // namespace rackfs
