#include "rpc/fair_queue.h"

#include <algorithm>

#include "common/status.h"

namespace rackfs {
namespace {

// The window applies for this long after consecutive requests came from different flows.
constexpr Duration kContentionDuration = 2s;

}  // namespace

Task<absl::StatusOr<FairQueue::Permit>> FairQueue::Acquire(uint32_t flow_id, uint64_t cost,
                                                           TimePoint deadline) {
  const TimePoint now = runtime_.GetTime();
  Flow& flow = flows_[flow_id];
  if (last_flow_ != nullptr && last_flow_ != &flow) contention_end_ = now + kContentionDuration;
  last_flow_ = &flow;
  if (flow.waiting_count == 0 &&
      (flow.running_cost < limits_.base_cost || (requests_.empty() && IsWindowOpen(now)))) {
    wait_metric_.RecordWait(Duration::zero());
    co_return CreatePermit(flow, cost);
  }

  Request request(runtime_, flow, cost);
  request.start_tag = std::max(virtual_time_, flow.waiting_count > 0 ? flow.finish_tag : 0);
  flow.requests.push_back(request);
  flow.finish_tag = request.start_tag + cost;
  requests_.insert(request);
  ++flow.waiting_count;
  co_await request.grant.Wait(deadline);
  wait_metric_.RecordWait(runtime_.GetTime() - now);
  --flow.waiting_count;
  request.Unlink();
  // A request that arrived behind this one may have found the window open.
  StartWaitingRequests(flow, runtime_.GetTime());
  if (request.permit) co_return std::move(request.permit);
  co_return MakeOverloadedError(
      absl::StrFormat("request expired in a fair queue: flow_id=%d waiting_count=%d", flow_id,
                      flow.waiting_count),
      limits_.target_delay);
}

bool FairQueue::IsWindowOpen(TimePoint now) const {
  return running_cost_ < limits_.base_cost || now >= contention_end_ ||
         static_cast<double>(running_cost_ - limits_.base_cost) <
             completion_rate_.GetValue(now) * ToSeconds(limits_.target_delay);
}

FairQueue::Permit FairQueue::CreatePermit(Flow& flow, uint64_t cost) {
  running_cost_ += cost;
  flow.running_cost += cost;
  return Permit(this, {&flow, cost});
}

void FairQueue::ReleaseCost(Flow& flow, uint64_t cost) {
  const TimePoint now = runtime_.GetTime();
  running_cost_ -= cost;
  flow.running_cost -= cost;
  completion_rate_.AddAmount(now, static_cast<double>(cost));
  StartWaitingRequests(flow, now);
}

void FairQueue::StartWaitingRequests(Flow& flow, TimePoint now) {
  while (!flow.requests.empty() && flow.running_cost < limits_.base_cost) {
    StartRequest(flow.requests.front());
  }
  while (!requests_.empty() && IsWindowOpen(now)) {
    virtual_time_ = requests_.begin()->start_tag;
    StartRequest(*requests_.begin());
  }
}

void FairQueue::StartRequest(Request& request) {
  request.Unlink();
  request.permit = CreatePermit(request.flow, request.cost);
  request.grant.NotifyOne();
}

}  // namespace rackfs
