#include "chunkserver/service/link_handlers.h"

#include <algorithm>
#include <functional>

#include "common/constants.h"
#include "protocol/link_check_methods.h"

namespace rackfs {
namespace {

// No transfer uses this lane, so an echo waits for the link but not for a connection.
constexpr uint32_t kEchoLane = 1000;

// The payload grows only if it should then return in time, so that it clogs no slow link.
constexpr uint64_t kMinPayloadBytes = kKiB;
// Exceeds the largest packet of a jumbo frame.
constexpr uint64_t kMinMeasuredBytes = 16 * kKiB;
// A payload that takes less time at the target rate can pass a lossy link by chance, or fit into
// the burst of a rate limit.
constexpr Duration kMinMeasuredTime = 8ms;
constexpr uint64_t kMaxPayloadBytes = 4 * kMiB;
constexpr int kPayloadGrowthFactor = 4;
// A pooled connection fails at once if it precedes a restart of the peer.
constexpr Duration kRetryDelay = 100ms;

using EmptyMessage = Message<google::protobuf::Empty>;

Task<absl::StatusOr<Message<proto::MeasureLinkResponse>>> MeasureLink(
    Runtime& runtime, RpcClient& rpc_client, RequestContext context,
    Message<proto::MeasureLinkRequest> request) {
  const TimePoint end_time =
      std::min(context.deadline, runtime.GetTime() + request.header.duration_ms() * 1ms);
  const uint64_t min_measured_bytes = std::clamp<uint64_t>(
      request.header.target_rate() / (1s / kMinMeasuredTime), kMinMeasuredBytes, kMaxPayloadBytes);
  Message<proto::MeasureLinkResponse> reply;
  // The first echo opens the connection.
  for (uint64_t payload_bytes = 0;
       runtime.GetTime() < end_time && reply.header.rate() < request.header.target_rate();) {
    const TimePoint start_time = runtime.GetTime();
    CallOptions options = {.deadline = end_time, .lane = kEchoLane};
    if (payload_bytes > 0) options.payload = Buffer::AllocateZeroed(payload_bytes);
    const auto echo = co_await rpc_client.Call(kEchoPeerPayloadMethod, request.header.address(), {},
                                               std::move(options));
    if (absl::IsUnimplemented(echo.status())) co_return echo.status();
    if (!echo.ok()) {
      co_await runtime.SleepUntil(std::min(end_time, start_time + kRetryDelay));
      continue;
    }
    const Duration duration = runtime.GetTime() - start_time + 1us;
    if (payload_bytes >= min_measured_bytes) {
      const double rate = static_cast<double>(payload_bytes) / ToSeconds(duration);
      reply.header.set_rate(std::max(reply.header.rate(), static_cast<uint64_t>(rate)));
    }
    if (payload_bytes == 0 || runtime.GetTime() + kPayloadGrowthFactor * duration < end_time) {
      payload_bytes =
          std::clamp(kPayloadGrowthFactor * payload_bytes, kMinPayloadBytes, kMaxPayloadBytes);
    }
  }
  co_return reply;
}

Task<absl::StatusOr<EmptyMessage>> EchoPeerPayload(RequestContext /*context*/,
                                                   EmptyMessage request) {
  co_return request;
}

}  // namespace

void RegisterLinkHandlers(Runtime& runtime, RpcClient& rpc_client, RpcServer& rpc_server) {
  rpc_server.RegisterHandler(kMeasureLinkMethod,
                             std::bind_front(MeasureLink, std::ref(runtime), std::ref(rpc_client)));
  rpc_server.RegisterHandler(kEchoPeerPayloadMethod, EchoPeerPayload);
}

}  // namespace rackfs
