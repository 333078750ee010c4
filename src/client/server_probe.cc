#include "client/server_probe.h"

#include <optional>

#include "client/masters/attempt_set.h"
#include "protocol/chunkserver_methods.h"

namespace rackfs {
namespace {

constexpr Duration kCallTimeout = 5s;

// The longest wait for any answer, and the lead over the first replica that indicates a queue.
constexpr Duration kChoiceTimeout = 100ms;
constexpr Duration kMinLead = 1ms;

Task<bool> SendProbe(ClientContext& context, Address address) {
  const TimePoint deadline = context.runtime.GetTime() + kCallTimeout;
  const auto reply = co_await context.rpc.Call(kProbeLinkMethod, std::move(address), {},
                                               {.deadline = deadline, .lane = kLargeReadLane});
  co_return !IsRetryable(reply.status());
}

}  // namespace

Task<size_t> FindLeastCongestedReplica(ClientContext& context, ExtentPointer extent,
                                       std::vector<size_t> indexes) {
  AttemptSet<bool> probes(context.runtime);
  for (const size_t index : indexes) {
    probes.StartAttempt(index, SendProbe(context, extent->replicas(index).address()));
  }
  std::optional<size_t> first_index;
  TimePoint deadline = context.runtime.GetTime() + kChoiceTimeout;
  while (probes.GetPendingCount() > 0) {
    const auto completion = co_await probes.WaitForCompletion(deadline);
    if (!completion) break;
    if (!completion->result) continue;
    if (completion->target_index == indexes.front()) co_return indexes.front();
    if (first_index) continue;
    first_index = completion->target_index;
    deadline = context.runtime.GetTime() + kMinLead;
  }
  co_return first_index.value_or(indexes.front());
}

}  // namespace rackfs
