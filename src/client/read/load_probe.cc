#include "client/read/load_probe.h"

#include <algorithm>

#include "client/masters/attempt_set.h"
#include "protocol/chunkserver_methods.h"

namespace rackfs {
namespace {

constexpr Duration kCallTimeout = 5s;

// The longest wait for answers, and the lead over the first replica that indicates a queue.
constexpr Duration kChoiceTimeout = 100ms;
constexpr Duration kMinLead = 1ms;

// Returns the time for which a read would wait for the links and the disk of `replica`. A read from
// another rack is also charged for the uplink, which appends need.
Task<absl::StatusOr<Duration>> MeasureReadCost(ClientContext& context,
                                               proto::ReplicaLocation replica, uint64_t length) {
  const TimePoint start_time = context.runtime.GetTime();
  proto::ProbeLinkRequest request;
  request.set_disk_id(replica.disk_id());
  const auto reply =
      co_await context.rpc.Call(kProbeLinkMethod, replica.address(), std::move(request),
                                {.deadline = start_time + kCallTimeout, .lane = kLargeReadLane});
  if (!reply.ok()) co_return reply.status();
  Duration cost = context.runtime.GetTime() - start_time + reply->header.expected_wait_us() * 1us;
  if (replica.rack() != context.config.rack)
    cost += reply->header.uplink_cost_us() * length / kMiB * 1us;
  co_return cost;
}

}  // namespace

Task<size_t> FindLeastCongestedReplica(ClientContext& context, ExtentPointer extent,
                                       std::vector<size_t> indexes, uint64_t length) {
  const TimePoint start_time = context.runtime.GetTime();
  AttemptSet<absl::StatusOr<Duration>> probes(context.runtime);
  for (const size_t index : indexes) {
    probes.StartAttempt(index, MeasureReadCost(context, extent->replicas(index), length));
  }
  size_t best_index = indexes.front();
  Duration best_delay = Duration::max();
  while (probes.GetPendingCount() > 0) {
    // An answer after `best_delay` cannot win.
    const auto completion =
        co_await probes.WaitForCompletion(start_time + std::min(best_delay, kChoiceTimeout));
    if (!completion) break;
    const absl::StatusOr<Duration>& measured_delay = completion->result;
    if (!measured_delay.ok()) continue;
    const size_t index = completion->target_index;
    const Duration delay = *measured_delay + (index == indexes.front() ? 0s : kMinLead);
    if (delay < best_delay) {
      best_delay = delay;
      best_index = index;
    }
  }
  co_return best_index;
}

}  // namespace rackfs
