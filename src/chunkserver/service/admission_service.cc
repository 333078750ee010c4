#include "chunkserver/service/admission_service.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "common/metrics.h"

namespace rackfs {
namespace {

constexpr RequestBacklog::Options kReadOptions = {.base_count = 8, .target_delay = 200ms};
// A disk has few pending writes, so their number varies more.
constexpr RequestBacklog::Options kWriteOptions = {
    .base_count = 4, .target_delay = 400ms, .first_refusal_factor = 1.75};

// The limits of many disks add up to seconds of a slower link or of too few processors. These are
// above the latencies of busy disks, which the limits of those disks govern.
constexpr RequestBacklog::Options kServerReadOptions = {.base_count = 8,
                                                        .target_delay = 300ms,
                                                        .max_team_delay = 1300ms,
                                                        .first_refusal_factor = 1.5,
                                                        .max_backlog_delay = 750ms};
constexpr RequestBacklog::Options kServerWriteOptions = {.base_count = 4,
                                                         .target_delay = 600ms,
                                                         .max_team_delay = 1300ms,
                                                         .first_refusal_factor = 1.75,
                                                         .max_backlog_delay = 1s};

// A new load may have this much time of the link pending.
constexpr Duration kInitialBacklogTime = 200ms;

// A server whose timers are this late on average is short of CPU time.
constexpr Duration kMinCongestedTimerDelay = 2ms;
constexpr int kTimerDelaySampleCount = 8;

// A disk is congested for kCongestionDuration after it has had this queue, or a busy link.
constexpr Duration kMinCongestedWait = 100ms;
constexpr Duration kCongestionDuration = 1s;
constexpr double kMinBusyLinkFraction = 0.4;
// A repair leaves the clients little more.
constexpr double kMinSaturatedLinkFraction = 0.7;
constexpr double kMinBusyUplinkUtilization = 0.8;

// The bytes that take about as much CPU time as the handling of a request.
constexpr uint64_t kFixedCost = 16 * kKiB;

// With this expected wait, a disk allows only the backlog of a flood.
constexpr Duration kMinLongWait = 750ms;

constexpr Duration kRetryDelay = 200ms;

RequestBacklog CreateServerBacklog(RequestBacklog::Options options, const ServerContext& server) {
  options.min_first_refusal_limit =
      static_cast<double>(server.options.GetServerBandwidth()) * ToSeconds(kInitialBacklogTime);
  return RequestBacklog(options);
}

// Returns the bytes that `disk` could transfer instead of the fixed work of a request.
uint64_t GetFixedDiskCost(ServedDisk& disk) {
  const double seek_seconds = ToSeconds(disk.device.GetCostModel().GetSeekTime());
  return kFixedCost + static_cast<uint64_t>(seek_seconds * static_cast<double>(disk.bandwidth));
}

bool IsLongRead(const proto::AdmitRequestRequest& request) {
  return !request.is_write() && request.byte_count() > kMaxShortReadBytes;
}

// A read is pending on all of its replicas, but occupies only one.
uint64_t CountSharingDisks(const proto::AdmitRequestRequest& request) {
  if (request.is_write()) return 1;
  return request.replica_count() == 0 ? kReplicaCount
                                      : std::min<uint64_t>(request.replica_count(), kReplicaCount);
}

}  // namespace

RequestBacklog& AdmissionService::ResourceState::GetBacklog(
    const proto::AdmitRequestRequest& request) {
  if (request.is_write()) return writes;
  return IsLongRead(request) ? long_reads : reads;
}

bool AdmissionService::ResourceState::IsCongested(TimePoint now,
                                                  const proto::AdmitRequestRequest& request) const {
  return now < (IsLongRead(request) ? saturation_end_time : congestion_end_time);
}

void AdmissionService::ResourceState::RecordLoad(TimePoint now, bool is_busy, bool is_saturated) {
  if (is_saturated) saturation_end_time = now + kCongestionDuration;
  if (is_busy || is_saturated) congestion_end_time = now + kCongestionDuration;
}

AdmissionService::AdmissionService(ServerContext& server, const CacheService& cache_service,
                                   RpcServer& rpc_server)
    : server_(server),
      cache_service_(cache_service),
      server_state_{CreateServerBacklog(kServerReadOptions, server),
                    CreateServerBacklog(kServerWriteOptions, server)},
      link_sample_time_(server.runtime.GetTime()) {
  rpc_server.RegisterHandler(kAdmitRequestMethod,
                             std::bind_front(&AdmissionService::AdmitRequest, this));
  rpc_server.RegisterHandler(kReleaseRequestMethod,
                             std::bind_front(&AdmissionService::ReleaseRequest, this));
}

AdmissionService::ResourceState& AdmissionService::GetDiskState(DiskId disk_id) {
  if (const auto entry = disks_.find(disk_id); entry != disks_.end()) return entry->second;
  return disks_.try_emplace(disk_id, RequestBacklog(kReadOptions), RequestBacklog(kWriteOptions))
      .first->second;
}

void AdmissionService::RecordTransfer(ServedDisk& disk, TeamId team_id, bool is_write,
                                      uint64_t byte_count, bool has_fixed_cost) {
  const auto record = [&](ResourceState& state, uint64_t fixed_cost) {
    const TimePoint now = server_.runtime.GetTime();
    const uint64_t cost = byte_count + (has_fixed_cost ? fixed_cost : 0);
    (is_write ? state.writes : state.reads).RecordTransfer(now, team_id, cost, has_fixed_cost);
    if (!is_write) state.long_reads.RecordTransfer(now, team_id, cost, has_fixed_cost);
  };
  record(GetDiskState(disk.id), GetFixedDiskCost(disk));
  if (server_.disks.size() > 1) record(server_state_, kFixedCost);
}

Task<absl::StatusOr<Message<proto::AdmitRequestResponse>>> AdmissionService::AdmitRequest(
    RequestContext context, Message<proto::AdmitRequestRequest> request) {
  const proto::AdmitRequestRequest& header = request.header;
  CO_ASSIGN_OR_RETURN(ServedDisk* const disk, server_.FindDisk(header.disk_id()));
  // Clients leave a stalled disk, so its backlog says nothing about the load.
  CO_RETURN_IF_ERROR(disk->monitor.CheckResponsive());
  ResourceState& state = GetDiskState(disk->id);
  const TimePoint now = server_.runtime.GetTime();
  const Duration disk_wait = disk->device.GetQueue().GetScheduler().GetExpectedWait(now);
  state.RecordLoad(now, is_link_busy_, is_link_saturated_ || disk_wait >= kMinCongestedWait);
  Message<proto::AdmitRequestResponse> reply;
  if (IsLongRead(header) && cache_service_.IsRedirectingChunk(header.chunk_id())) {
    reply.header.set_has_spare_capacity(true);
    co_return reply;
  }
  const uint64_t byte_count = std::min(header.byte_count(), kMaxAtomicWriteBytes);
  const BandwidthEstimate& estimate = server_.bandwidth_estimator.GetEstimate();
  // A full uplink drops packets. Many read connections then displace the few that forward writes,
  // while each read stays too fast for its own limit.
  const bool is_uplink_busy = estimate.uplink_utilization >= kMinBusyUplinkUtilization;
  const auto try_admit = [&](ResourceState& resource, uint64_t fixed_cost, uint64_t bandwidth,
                             Duration wait) {
    RequestBacklog& backlog = resource.GetBacklog(header);
    const RequestBacklog::Conditions conditions{
        .bandwidth = static_cast<double>(std::max<uint64_t>(bandwidth, 1)),
        .is_congested = resource.IsCongested(now, header),
        .has_long_queue = wait >= kMinLongWait,
        .must_yield = !header.is_write() && is_uplink_busy && resource.writes.IsStarving(now)};
    if (header.is_repetition()) {
      return !conditions.is_congested || backlog.IsDraining(now, conditions.bandwidth);
    }
    uint64_t cost = byte_count + fixed_cost;
    // Clients of release 0.4.0 state no size. Too large a guess would inflate the throughput.
    if (byte_count == 0) cost = std::max(cost, backlog.EstimateRequestCost(now, context.team_id));
    cost /= CountSharingDisks(header);
    if (backlog.TryAdmitRequest(now, {context.team_id, header.request_id(), cost}, conditions)) {
      return true;
    }
    // The first refusal of a long read is no evidence of an overload.
    if (!IsLongRead(header)) {
      for (RequestBacklog* other : {&resource.reads, &resource.long_reads, &resource.writes}) {
        other->RecordOverload(now);
      }
    }
    return false;
  };
  const uint64_t link_bandwidth = estimate.available_rate;
  // The client also releases a request that was refused.
  const bool has_server_capacity =
      server_.disks.size() == 1 ||
      try_admit(server_state_, kFixedCost, link_bandwidth, /*wait=*/{});
  if (has_server_capacity && try_admit(state, GetFixedDiskCost(*disk),
                                       std::min(link_bandwidth, disk->bandwidth), disk_wait)) {
    reply.header.set_has_spare_capacity(!state.IsCongested(now, header) &&
                                        !server_state_.IsCongested(now, header));
    co_return reply;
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
      state->GetBacklog(released).ReleaseRequest(server_.runtime.GetTime(), context.team_id,
                                                 released.request_id(), request.header.has_run());
    }
  }
  co_return Message<google::protobuf::Empty>();
}

void AdmissionService::SampleUsage() {
  const TimePoint now = server_.runtime.GetTime();
  const Duration interval = now - std::exchange(link_sample_time_, now);
  const BandwidthEstimate& estimate = server_.bandwidth_estimator.GetEstimate();
  const double capacity_bytes = static_cast<double>(estimate.available_rate) * ToSeconds(interval);
  const std::array<uint64_t, 2> bytes = {server_.client_reads.GetBytes(),
                                         server_.client_writes.GetBytes()};
  const std::array<uint64_t, 2> previous_bytes = std::exchange(sampled_bytes_, bytes);
  const uint64_t byte_count = std::max(bytes[0] - previous_bytes[0], bytes[1] - previous_bytes[1]);
  is_link_busy_ = static_cast<double>(byte_count) >= kMinBusyLinkFraction * capacity_bytes;
  is_link_saturated_ =
      static_cast<double>(byte_count) >= kMinSaturatedLinkFraction * capacity_bytes ||
      estimate.uplink_utilization >= kMinBusyUplinkUtilization;

  // The bound keeps one long pause, such as the start of the server, from counting.
  const Duration delay = std::min(interval - server_.options.settings.heartbeat_interval,
                                  kTimerDelaySampleCount / 2 * kMinCongestedTimerDelay);
  mean_sample_delay_ += (delay - mean_sample_delay_) / kTimerDelaySampleCount;
  server_state_.RecordLoad(now, is_link_busy_,
                           is_link_saturated_ || mean_sample_delay_ >= kMinCongestedTimerDelay);
}

}  // namespace rackfs
