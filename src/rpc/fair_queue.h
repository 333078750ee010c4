#pragma once

#include <cstdint>
#include <memory>

#include <absl/container/node_hash_map.h>
#include <absl/status/statusor.h>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>

#include "common/decaying_sum.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Divides the throughput of a first-come, first-served resource equally between the flows that have
// a backlog. At a server a flow is a team, however many clients it has.
//
// Only a window of work runs on the resource. The rest waits here and starts in the order of
// start-time fair queueing. The caller bounds the waiting requests. See journal/team-fair-queue.md.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown() and permits.
class FairQueue {
  struct Flow;

  struct Releaser {
    void operator()(FairQueue* queue) const { queue->ReleaseCost(*flow, cost); }
    Flow* flow;
    uint64_t cost;
  };

 public:
  // The window is `base_cost` plus the cost that completes within `target_delay`. Each flow may
  // run `base_cost` even beyond it, so that many light flows cannot starve a busy one. The window
  // applies only while several flows use the resource.
  struct Limits {
    uint64_t base_cost;
    Duration target_delay;
  };

  // Counts its request as running until it is destroyed.
  using Permit = std::unique_ptr<FairQueue, Releaser>;

  FairQueue(Runtime& runtime, Limits limits, QueueWaitMetric wait_metric)
      : runtime_(runtime), wait_metric_(wait_metric), limits_(limits) {}

  // Waits until a request of `cost` may start, or returns an error with kOverloaded at
  // `deadline`. The calls of one flow return in order.
  Task<absl::StatusOr<Permit>> Acquire(uint32_t flow_id, uint64_t cost, TimePoint deadline);

 private:
  using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
  using SetHook = boost::intrusive::set_base_hook<AutoUnlink>;
  using ListHook = boost::intrusive::list_base_hook<AutoUnlink>;

  struct Request : SetHook, ListHook {
    Request(Runtime& runtime, Flow& owner, uint64_t request_cost)
        : flow(owner), cost(request_cost), grant(runtime) {}

    bool operator<(const Request& other) const { return start_tag < other.start_tag; }
    void Unlink() {
      SetHook::unlink();
      ListHook::unlink();
    }

    Flow& flow;
    uint64_t cost;
    uint64_t start_tag = 0;
    ConditionVariable grant;
    Permit permit;
  };

  struct Flow {
    uint64_t running_cost = 0;
    // Includes the requests that have a permit but have not resumed yet.
    uint64_t waiting_count = 0;
    // The virtual time at which the last waiting request ends.
    uint64_t finish_tag = 0;
    boost::intrusive::list<Request, boost::intrusive::constant_time_size<false>> requests;
  };

  bool IsWindowOpen(TimePoint now) const;
  Permit CreatePermit(Flow& flow, uint64_t cost);
  void ReleaseCost(Flow& flow, uint64_t cost);
  void StartWaitingRequests(Flow& flow, TimePoint now);
  void StartRequest(Request& request);

  Runtime& runtime_;
  QueueWaitMetric wait_metric_;
  const Limits limits_;
  absl::node_hash_map<uint32_t, Flow> flows_;
  const Flow* last_flow_ = nullptr;
  // The window applies until then.
  TimePoint contention_end_ = TimePoint::min();
  uint64_t running_cost_ = 0;
  DecayingSum completion_rate_;
  uint64_t virtual_time_ = 0;
  boost::intrusive::multiset<Request, boost::intrusive::constant_time_size<false>> requests_;
};

}  // namespace rackfs
