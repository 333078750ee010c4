#include "client/write/write_plan.h"

#include <algorithm>

#include "client/client_context.h"

namespace rackfs {
namespace {

// A new stream may use this many chains for two stripes each before its rate justifies them.
constexpr size_t kInitialChainCount = 4;

// All streams of a client together buffer at most this much of their rate in the memory of wide
// transfers.
constexpr double kMaxWindowSeconds = 2;

// The stripes of all chains fill this part of the window. The rest covers syncs, commits and slow
// chains.
constexpr double kStripeWindowFraction = 2.0 / 3;

// After the last byte is accepted, the chains finish their stripes one after the other. Short
// stripes at the start of a stream keep that below 1 / (2 * kTailFactor) of its duration.
constexpr uint64_t kTailFactor = 6;

// Beyond kProbingChainCount, each chain must reach this fraction of its rate, because it costs an
// open chunk and shortens the stripes. The probing chains need half of that, and idle servers.
constexpr double kMinChainUtilization = 0.7;
constexpr size_t kProbingChainCount = 3;

// Chains on spinning disks must not share one. With more of the disks in use, the masters rarely
// find three idle ones in three racks.
constexpr double kMaxUsedDiskFraction = 0.85;

size_t ComputeClientWidth(ClientContext& context) {
  SendWindow& send_window = context.send_window;
  const PathEstimator& path = send_window.GetPath();
  const double rate = send_window.GetRate().GetBytesPerSecond();
  size_t width = path.GetWidth(rate, kMinChainUtilization);
  if (!send_window.HasRecentCongestion()) {
    width = std::min(width + kProbingChainCount, path.GetWidth(rate, kMinChainUtilization / 2));
  }
  const auto disk_count = static_cast<double>(context.chunk_pool.GetClusterDiskCount());
  if (!send_window.HasSlowSyncs() || disk_count == 0) return width;
  const auto disjoint_count =
      static_cast<size_t>(kMaxUsedDiskFraction * disk_count / kReplicaCount);
  return std::min(width, std::max(disjoint_count, kProbingChainCount));
}

}  // namespace

size_t ComputeChainShare(ClientContext& context, size_t stream_count) {
  const size_t width = ComputeClientWidth(context);
  const size_t total_count = std::max({context.memory.write_stream_count, stream_count, size_t{1}});
  return (width * stream_count + total_count - 1) / total_count;
}

WritePlan ComputeWritePlan(ClientContext& context, uint64_t written_bytes, bool may_stripe) {
  const WriteTuning& tuning = context.write_tuning;
  const MemoryBudget& memory = context.memory;
  const size_t stream_count = std::max<size_t>(memory.write_stream_count, 1);
  const auto get_share = [&](uint64_t bytes) {
    return std::max(bytes / stream_count, kWriteBurstBytes);
  };
  const uint64_t wide_bytes = std::min(
      memory.GetWideWriteShare(),
      static_cast<uint64_t>(context.send_window.GetRate().GetBytesPerSecond() * kMaxWindowSeconds));
  WritePlan plan{
      .stripe_bytes = tuning.min_stripe_bytes,
      .window_bytes = get_share(memory.stream_write_bytes + wide_bytes),
      .narrow_window_bytes = std::min(tuning.window_bytes, get_share(memory.stream_write_bytes))};
  if (may_stripe) plan.chain_count = ComputeChainShare(context, 1);
  if (plan.chain_count == 1) {
    // A segment buffers only what awaits its sync and commit, since no other can take over the
    // rest.
    const uint64_t chain_bytes = tuning.chain_window_bytes +
                                 tuning.bursts_per_sync * tuning.burst_bytes +
                                 2 * context.send_window.GetPath().GetRoundTripBytes();
    plan.window_bytes = std::min(plan.window_bytes, may_stripe ? tuning.window_bytes : chain_bytes);
    plan.narrow_window_bytes = std::min(plan.narrow_window_bytes, plan.window_bytes);
  } else {
    const auto window_bytes = static_cast<double>(plan.window_bytes);
    plan.stripe_bytes = std::max<uint64_t>(
        plan.stripe_bytes,
        std::min(static_cast<uint64_t>(kStripeWindowFraction * window_bytes) / plan.chain_count,
                 written_bytes / (kTailFactor * (plan.chain_count - 1))));
  }
  if (may_stripe && written_bytes <= 2 * kInitialChainCount * tuning.min_stripe_bytes) {
    plan.chain_count = std::max(plan.chain_count, kInitialChainCount);
  }
  return plan;
}

}  // namespace rackfs
