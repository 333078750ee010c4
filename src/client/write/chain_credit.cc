#include "client/write/chain_credit.h"

#include <algorithm>
#include <numeric>
#include <vector>

#include "protocol/chunkserver_methods.h"

namespace rackfs {
namespace {

constexpr Duration kCallTimeout = 5s;

}  // namespace

Task<std::optional<Duration>> AcquireChainCredit(ClientContext& context,
                                                 const ReplicaLocations& replicas,
                                                 proto::AcquireCreditRequest request,
                                                 std::function<bool()> on_queued) {
  const auto call_replica = [&](int index, bool is_suspension) {
    request.set_replica_index(index);
    request.set_is_suspension(is_suspension);
    return context.rpc.Call(kAcquireCreditMethod, replicas[index].address(), request,
                            {.deadline = context.runtime.GetTime() + kCallTimeout,
                             .lane = kControlLane,
                             .silence_timeout = kDefaultSilenceTimeout});
  };
  // The order of disk ids prevents a cycle of chains that hold one credit and wait for another.
  std::vector<int> indexes(replicas.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, {}, [&](int index) { return replicas[index].disk_id(); });
  std::vector<Duration> backlogs(indexes.size());
  size_t granted_count = 0;
  size_t suspended_count = 0;
  while (granted_count < indexes.size() || suspended_count > 0) {
    // Suspended credits are resumed in reverse order. A chain that waits in forward order has
    // suspended all its credits, so the two orders cannot form a cycle.
    const bool is_resumption = granted_count == indexes.size();
    const int index = indexes[is_resumption ? suspended_count - 1 : granted_count];
    const auto reply = co_await call_replica(index, /*is_suspension=*/false);
    if (!reply.ok()) co_return std::nullopt;
    if (reply->header.is_granted()) {
      backlogs[index] = reply->header.backlog_us() * 1us;
      if (is_resumption) {
        --suspended_count;
      } else {
        ++granted_count;
      }
      continue;
    }
    for (; !is_resumption && suspended_count < granted_count; ++suspended_count) {
      const auto suspension =
          co_await call_replica(indexes[suspended_count], /*is_suspension=*/true);
      if (!suspension.ok()) co_return std::nullopt;
    }
    if (!on_queued()) co_return std::nullopt;
  }
  co_return std::reduce(backlogs.begin(), backlogs.end());
}

}  // namespace rackfs
