#include "client/write/link_check.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "protocol/chunkserver_methods.h"

namespace rackfs {
namespace {

constexpr uint32_t kEchoLane = kFirstStreamLane + kStreamLaneCount;
constexpr Duration kEchoTimeout = 30s;

// The payload grows only while one replica lags, so a check of equal links costs one small round.
constexpr uint64_t kMinPayloadBytes = 32 * kKiB;
constexpr uint64_t kMaxPayloadBytes = 4 * kMiB;
constexpr int kPayloadGrowthFactor = 4;
constexpr int kLagFactor = 4;

// A slow link takes this multiple of the others' time, and carries this fraction of its bandwidth.
constexpr int kSlownessFactor = 8;
// Distance alone adds less than this.
constexpr Duration kMinSlowEchoTime = 1s;

struct Echo {
  DiskId disk_id = 0;
  Duration duration{};
  TimePoint end_time;
  proto::EchoPayloadResponse reply;
};

Task<absl::StatusOr<Echo>> MeasureEcho(ClientContext& context, proto::ReplicaLocation replica,
                                       Buffer payload) {
  const TimePoint start_time = context.runtime.GetTime();
  CallOptions options = {.deadline = start_time + kEchoTimeout,
                         .lane = kEchoLane,
                         .payload = std::move(payload),
                         .silence_timeout = kDefaultSilenceTimeout};
  CO_ASSIGN_OR_RETURN(const auto reply, co_await context.rpc.Call(kEchoPayloadMethod,
                                                                  replica.address(), {}, options));
  const TimePoint end_time = context.runtime.GetTime();
  co_return Echo{replica.disk_id(), end_time - start_time, end_time, reply.header};
}

// Returns the echoes, the slowest first, or none after an error. `replicas` must outlive the task.
Task<std::vector<Echo>> MeasureEchoes(ClientContext& context, const ReplicaLocations& replicas,
                                      uint64_t payload_bytes) {
  const Buffer payload = Buffer::AllocateZeroed(payload_bytes);
  std::vector<Task<absl::StatusOr<Echo>>> calls;
  for (const proto::ReplicaLocation& replica : replicas) {
    calls.push_back(MeasureEcho(context, replica, payload));
  }
  std::vector<Echo> echoes;
  for (absl::StatusOr<Echo>& echo : co_await WaitForAll(context.runtime, std::move(calls))) {
    if (!echo.ok()) co_return std::vector<Echo>();
    echoes.push_back(*std::move(echo));
  }
  std::ranges::sort(echoes, std::greater(), &Echo::duration);
  co_return echoes;
}

bool IsLinkBusy(const Echo& earlier, const Echo& later) {
  return static_cast<double>(later.reply.client_bytes() - earlier.reply.client_bytes()) >=
         static_cast<double>(later.reply.bandwidth()) *
             ToSeconds(later.end_time - earlier.end_time) / kSlownessFactor;
}

}  // namespace

Task<std::optional<DiskId>> FindSlowLink(ClientContext& context, ReplicaLocations replicas) {
  std::optional<Echo> previous;
  double previous_ratio = 0;
  bool was_slow = false;
  for (uint64_t payload_bytes = kMinPayloadBytes; payload_bytes <= kMaxPayloadBytes;) {
    const std::vector<Echo> echoes = co_await MeasureEchoes(context, replicas, payload_bytes);
    if (echoes.empty() || echoes[0].duration < kLagFactor * echoes[1].duration) break;
    const Echo& slowest = echoes[0];
    // A larger payload raises the ratio only while the round trip hides the rates.
    const double ratio = ToSeconds(slowest.duration) / ToSeconds(echoes[1].duration + 1ns);
    if (ratio < std::min<double>(std::exchange(previous_ratio, ratio), kSlownessFactor)) break;
    const bool is_slow =
        slowest.duration >= std::max(kMinSlowEchoTime, kSlownessFactor * echoes[1].duration);
    if (previous && previous->disk_id != slowest.disk_id) break;
    if (previous && is_slow && IsLinkBusy(*previous, slowest)) break;
    // One slow echo may have waited for a retransmission.
    if (is_slow && was_slow) co_return slowest.disk_id;
    if (!is_slow) payload_bytes *= kPayloadGrowthFactor;
    previous = slowest;
    was_slow = is_slow;
  }
  co_return std::nullopt;
}

}  // namespace rackfs
