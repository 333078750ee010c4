#include "chunkserver/service/admission_service.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "common/metrics.h"

namespace rackfs {
namespace {

// A read is pending on all of its replicas, but occupies only one.
constexpr RequestBacklog::Options kReadOptions = {.base_count = 8, .target_delay = 200ms};
// A disk has few pending writes, so their number varies more.
constexpr RequestBacklog::Options kWriteOptions = {
    .base_count = 4, .target_delay = 400ms, .first_refusal_factor = 1.75};

// The limits of many disks add up to seconds of a slower link or of too few processors. These are
// above the latencies of busy disks, which the limits of those disks govern.
constexpr RequestBacklog::Options kServerReadOptions = {
    .base_count = 8, .target_delay = 300ms, .first_refusal_factor = 1.5};
constexpr RequestBacklog::Options kServerWriteOptions = {
    .base_count = 4, .target_delay = 600ms, .first_refusal_factor = 1.75};

// A new load may have as many of the largest frames pending as the link carries in this time.
constexpr Duration kInitialBacklogTime = 200ms;

// A server whose timers are this late on average is short of CPU time.
constexpr Duration kMinCongestedTimerDelay = 2ms;
constexpr int kTimerDelaySampleCount = 8;

// A disk is congested for kCongestionDuration after it has had this queue, or a busy link.
constexpr Duration kMinCongestedWait = 100ms;
constexpr Duration kCongestionDuration = 1s;
constexpr double kMinBusyLinkFraction = 0.4;

constexpr Duration kRetryDelay = 200ms;

RequestBacklog CreateServerBacklog(RequestBacklog::Options options, const ServerContext& server) {
  options.min_first_refusal_limit = static_cast<double>(server.options.GetServerBandwidth()) *
                                    ToSeconds(kInitialBacklogTime) / kMaxFrameBytes;
  return RequestBacklog(options);
}

}  // namespace

bool AdmissionService::ResourceState::TryAdmitRequest(TimePoint now, TeamId team_id,
                                                      const proto::AdmitRequestRequest& request) {
  if (GetBacklog(request.is_write())
          .TryAdmitRequest(now, team_id, request.request_id(),
                           /*is_congested=*/now < congestion_end_time)) {
    return true;
  }
  GetBacklog(!request.is_write()).RecordOverload(now);
  return false;
}

AdmissionService::AdmissionService(ServerContext& server, RpcServer& rpc_server)
    : server_(server),
      server_state_{CreateServerBacklog(kServerReadOptions, server),
                    CreateServerBacklog(kServerWriteOptions, server)},
      link_sample_time_(server.runtime.GetTime()) {
  rpc_server.RegisterHandler(kAdmitRequestMethod,
                             std::bind_front(&AdmissionService::AdmitRequest, this));
  rpc_server.RegisterHandler(kReleaseRequestMethod,
                             std::bind_front(&AdmissionService::ReleaseRequest, this));
}

Task<AdmissionService::EmptyResult> AdmissionService::AdmitRequest(
    RequestContext context, Message<proto::AdmitRequestRequest> request) {
  const proto::AdmitRequestRequest& header = request.header;
  CO_ASSIGN_OR_RETURN(ServedDisk* const disk, server_.FindDisk(header.disk_id()));
  // Clients leave a stalled disk, so its backlog says nothing about the load.
  CO_RETURN_IF_ERROR(disk->monitor.CheckResponsive());
  ResourceState& state =
      disks_.try_emplace(disk->id, RequestBacklog(kReadOptions), RequestBacklog(kWriteOptions))
          .first->second;
  const TimePoint now = server_.runtime.GetTime();
  if (is_link_busy_ ||
      disk->device.GetQueue().GetScheduler().GetExpectedWait(now) >= kMinCongestedWait) {
    state.congestion_end_time = now + kCongestionDuration;
  }
  // The client also releases a request that was refused.
  const bool has_server_capacity =
      server_.disks.size() == 1 || server_state_.TryAdmitRequest(now, context.team_id, header);
  if (has_server_capacity && state.TryAdmitRequest(now, context.team_id, header)) {
    co_return Message<google::protobuf::Empty>();
  }
  static prometheus::Counter& refusals = GetCounter(
      "rackfs_chunkserver_refused_requests_total",
      "New reads and writes that were refused because a disk or the server had too many pending.");
  refusals.Increment();
  co_return MakeOverloadedError(
      absl::StrFormat("the cluster is overloaded: a %s has too many pending %s: server=%s",
                      has_server_capacity ? "disk" : "server",
                      header.is_write() ? "writes" : "reads", server_.options.name),
      kRetryDelay);
}

Task<AdmissionService::EmptyResult> AdmissionService::ReleaseRequest(
    RequestContext context, Message<proto::ReleaseRequestRequest> request) {
  const proto::AdmitRequestRequest& released = request.header.request();
  if (const auto disk = disks_.find(released.disk_id()); disk != disks_.end()) {
    for (ResourceState* state : {&disk->second, &server_state_}) {
      state->GetBacklog(released.is_write())
          .ReleaseRequest(server_.runtime.GetTime(), context.team_id, released.request_id(),
                          request.header.has_run());
    }
  }
  co_return Message<google::protobuf::Empty>();
}

void AdmissionService::SampleUsage(uint64_t bandwidth) {
  const TimePoint now = server_.runtime.GetTime();
  const Duration interval = now - std::exchange(link_sample_time_, now);
  const double capacity_bytes = static_cast<double>(bandwidth) * ToSeconds(interval);
  const std::array<uint64_t, 2> bytes = {server_.client_reads.GetBytes(),
                                         server_.client_writes.GetBytes()};
  const std::array<uint64_t, 2> previous_bytes = std::exchange(sampled_bytes_, bytes);
  const uint64_t byte_count = std::max(bytes[0] - previous_bytes[0], bytes[1] - previous_bytes[1]);
  is_link_busy_ = static_cast<double>(byte_count) >= kMinBusyLinkFraction * capacity_bytes;

  // The bound keeps one long pause, such as the start of the server, from counting.
  const Duration delay = std::min(interval - server_.options.settings.heartbeat_interval,
                                  kTimerDelaySampleCount / 2 * kMinCongestedTimerDelay);
  mean_sample_delay_ += (delay - mean_sample_delay_) / kTimerDelaySampleCount;
  if (is_link_busy_ || mean_sample_delay_ >= kMinCongestedTimerDelay) {
    server_state_.congestion_end_time = now + kCongestionDuration;
  }
}

}  // namespace rackfs
