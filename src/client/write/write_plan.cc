#include "client/write/write_plan.h"

#include <algorithm>
#include <cmath>

#include "client/client_context.h"

namespace rackfs {
namespace {

// New streams may share this many chains for two stripes each before their rate justifies them.
// Meanwhile, a new client on idle servers gets as many for each chain that its rate fills.
constexpr size_t kInitialChainCount = 4;

// All streams of a client together buffer this much of their rate in the memory of wide transfers,
// or more if the shortest stripes need it.
constexpr double kMaxWindowSeconds = 2;

// The stripes of all chains fill this part of the window. The rest covers syncs, commits and slow
// chains.
constexpr double kStripeWindowFraction = 0.4;

// After the last byte is accepted, the chains finish their stripes one after the other. Short
// stripes at the start of a stream keep that below 1 / (2 * kTailFactor) of its duration.
constexpr uint64_t kTailFactor = 6;
// On slow servers, the first stripes are therefore shorter than WriteTuning::min_stripe_bytes.
constexpr double kMaxFirstStripeSeconds = 1;

// Beyond kProbingChainCount, each chain must reach this fraction of its rate, because it costs an
// open chunk and shortens the stripes. The probing chains need half of that, and idle servers.
constexpr double kMinChainUtilization = 0.7;
constexpr size_t kProbingChainCount = 3;
// Over a long round trip, TCP keeps many connections far below their limit for seconds. Their low
// rate then calls for more chains, and does not indicate a full link or a busy cluster.
constexpr double kMinDistantChainUtilization = 1.0 / 6;

// Chains gain nothing from sharing a full link or disk, and lose on a spinning one. With more of
// the disks in use, the masters rarely find three idle ones in three racks.
constexpr double kMaxUsedDiskFraction = 0.9;

size_t ComputeClientWidth(ClientContext& context) {
  SendWindow& send_window = context.send_window;
  const PathEstimator& path = send_window.GetPath();
  const double rate = send_window.GetRate().GetBytesPerSecond();
  size_t width = path.GetWidth(rate, kMinChainUtilization);
  if (!send_window.HasRecentCongestion()) {
    width = std::min(width + kProbingChainCount, path.GetWidth(rate, kMinChainUtilization / 2));
    // On a dense server, a slow chain probably shares a disk while others are idle.
    if (send_window.HasSlowSyncs() &&
        static_cast<double>(send_window.GetLinkBandwidth()) >= 2 * path.GetBytesPerSecond()) {
      width = std::max(width, std::min<size_t>(2, path.GetWidth(rate, kMinChainUtilization / 4)));
    }
    if (send_window.GetRate().GetDeliveredBytes() <
        2 * kInitialChainCount * context.write_tuning.min_stripe_bytes) {
      width = std::max(width, path.GetWidth(rate, 1.0 / kInitialChainCount));
    }
  }
  // Distant chains hold their credits for longer, which alone makes servers report congestion. On
  // flash, further chains cost other clients no seeks.
  if (path.IsLimitedByRoundTrip() &&
      !(send_window.HasRecentCongestion() && send_window.HasSlowSyncs())) {
    width = std::max(width, path.GetWidth(rate, kMinDistantChainUtilization));
  }
  const auto disk_count = static_cast<double>(context.chunk_pool.GetClusterDiskCount());
  if (!(send_window.HasSlowSyncs() || path.IsLimitedByServers()) || disk_count == 0) return width;
  const auto disjoint_count =
      static_cast<size_t>(std::lround(kMaxUsedDiskFraction * disk_count / kReplicaCount));
  return std::min(width, std::max(disjoint_count, kProbingChainCount));
}

}  // namespace

size_t ComputeChainShare(ClientContext& context, size_t stream_count) {
  const size_t total_count = std::max({context.memory.write_stream_count, stream_count, size_t{1}});
  return (ComputeClientWidth(context) * stream_count + total_count - 1) / total_count;
}

WritePlan ComputeWritePlan(ClientContext& context, uint64_t written_bytes, bool may_stripe) {
  const WriteTuning& tuning = context.write_tuning;
  const MemoryBudget& memory = context.memory;
  const size_t stream_count = std::max<size_t>(memory.write_stream_count, 1);
  const auto get_share = [&](uint64_t bytes) {
    return std::max(bytes / stream_count, kWriteBurstBytes);
  };
  const size_t chain_count = may_stripe ? ComputeChainShare(context, 1) : 1;
  const double wide_demand_bytes = std::max(
      context.send_window.GetRate().GetBytesPerSecond() * kMaxWindowSeconds,
      static_cast<double>((chain_count - 1) * tuning.min_stripe_bytes) / kStripeWindowFraction);
  const uint64_t wide_bytes =
      std::min(memory.GetWideWriteShare(), static_cast<uint64_t>(wide_demand_bytes));
  WritePlan plan{
      .chain_count = chain_count,
      .stripe_bytes = tuning.min_stripe_bytes,
      .window_bytes = get_share(memory.stream_write_bytes + wide_bytes),
      .narrow_window_bytes = std::min(tuning.window_bytes, get_share(memory.stream_write_bytes))};
  if (plan.chain_count == 1) {
    // A segment buffers only what awaits its sync and commit, since no other can take over the
    // rest.
    const uint64_t chain_bytes =
        tuning.chain_window_bytes +
        (context.send_window.HasSlowSyncs() ? tuning.bursts_per_sync : 1) * tuning.burst_bytes +
        2 * context.send_window.GetPath().GetRoundTripBytes();
    plan.window_bytes = std::min(plan.window_bytes, may_stripe ? tuning.window_bytes : chain_bytes);
    plan.narrow_window_bytes = std::min(plan.narrow_window_bytes, plan.window_bytes);
  } else {
    const auto stripes_bytes =
        static_cast<uint64_t>(kStripeWindowFraction * static_cast<double>(plan.window_bytes));
    plan.stripe_bytes = std::max(plan.stripe_bytes, stripes_bytes / chain_count);
  }
  if (may_stripe && written_bytes <= 2 * kInitialChainCount * tuning.min_stripe_bytes) {
    plan.chain_count =
        std::max(chain_count, (kInitialChainCount + stream_count - 1) / stream_count);
  }
  if (plan.chain_count > 1) {
    const double path_rate = context.send_window.GetPath().GetBytesPerSecond();
    const uint64_t first_stripe_bytes =
        std::min(tuning.min_stripe_bytes,
                 std::max(tuning.min_stripe_backlog_bytes,
                          static_cast<uint64_t>(path_rate * kMaxFirstStripeSeconds)));
    plan.stripe_bytes = std::clamp(written_bytes / (kTailFactor * (plan.chain_count - 1)),
                                   first_stripe_bytes, plan.stripe_bytes);
  }
  return plan;
}

}  // namespace rackfs
