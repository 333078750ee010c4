#include "client/write/link_check.h"

#include <algorithm>
#include <utility>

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

// A slow link takes this multiple of the others' time.
constexpr int kSlownessFactor = 8;
// Neither the distance nor two consecutive retransmissions add this much.
constexpr Duration kMinSlowEchoTime = 1400ms;

struct EchoRound {
  int slowest_index = 0;
  // A lower bound if `is_slow`.
  double lag_ratio = 0;
  bool is_slow = false;
};

Task<absl::Status> SendEcho(ClientContext& context, Address address, Buffer payload) {
  CallOptions options = {.deadline = context.runtime.GetTime() + kEchoTimeout,
                         .lane = kEchoLane,
                         .payload = std::move(payload),
                         .silence_timeout = kDefaultSilenceTimeout};
  co_return (co_await context.rpc.Call(kEchoPayloadMethod, std::move(address), {}, options))
      .status();
}

// Does not wait for an echo that is slow. Fails if one of the others does. `replicas` must outlive
// the task.
Task<absl::StatusOr<EchoRound>> MeasureEchoes(ClientContext& context,
                                              const ReplicaLocations& replicas,
                                              uint64_t payload_bytes) {
  const TimePoint start_time = context.runtime.GetTime();
  const Buffer payload = Buffer::AllocateZeroed(payload_bytes);
  AttemptSet<absl::Status> echoes(context.runtime);
  for (int index = 0; index < replicas.size(); ++index)
    echoes.StartAttempt(index, SendEcho(context, replicas[index].address(), payload));
  while (echoes.GetPendingCount() > 1) {
    const auto echo = co_await echoes.WaitForCompletion(kNoDeadline);
    if (echo) CO_RETURN_IF_ERROR(echo->result);
  }
  const Duration reference_duration = context.runtime.GetTime() - start_time + 1ns;
  EchoRound round;
  while (!echoes.IsPending(round.slowest_index)) ++round.slowest_index;
  const auto last_echo = co_await echoes.WaitForCompletion(
      start_time + std::max(kMinSlowEchoTime, kSlownessFactor * reference_duration));
  if (last_echo) CO_RETURN_IF_ERROR(last_echo->result);
  round.lag_ratio =
      ToSeconds(context.runtime.GetTime() - start_time) / ToSeconds(reference_duration);
  round.is_slow = !last_echo;
  co_return round;
}

// False unless the server reports that its load does not explain a delay.
Task<bool> IsServerIdle(ClientContext& context, Address address) {
  proto::ProbeLinkRequest request;
  request.set_reports_load(true);
  const auto reply = co_await context.rpc.Call(
      kProbeLinkMethod, std::move(address), std::move(request),
      {.deadline = context.runtime.GetTime() + kEchoTimeout, .lane = kControlLane});
  co_return reply.ok() && !reply->header.is_busy();
}

}  // namespace

Task<std::optional<DiskId>> FindSlowLink(ClientContext& context, ReplicaLocations replicas) {
  std::optional<EchoRound> previous;
  for (uint64_t payload_bytes = kMinPayloadBytes; payload_bytes <= kMaxPayloadBytes;
       payload_bytes *= kPayloadGrowthFactor) {
    const absl::StatusOr<EchoRound> round =
        co_await MeasureEchoes(context, replicas, payload_bytes);
    if (!round.ok() || round->lag_ratio < kLagFactor) break;
    if (previous && previous->slowest_index != round->slowest_index) break;
    const proto::ReplicaLocation& slowest = replicas[round->slowest_index];
    if (round->is_slow) {
      if (co_await IsServerIdle(context, slowest.address())) co_return slowest.disk_id();
      break;
    }
    // A larger payload raises the ratio only while the round trip hides the rates.
    if (previous && round->lag_ratio < std::min<double>(previous->lag_ratio, kSlownessFactor))
      break;
    previous = *round;
  }
  co_return std::nullopt;
}

}  // namespace rackfs
