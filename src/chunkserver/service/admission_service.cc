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

// A disk is congested for kCongestionDuration after it has had this queue, or a busy link.
constexpr Duration kMinCongestedWait = 100ms;
constexpr Duration kCongestionDuration = 1s;
constexpr double kMinBusyLinkFraction = 0.4;

constexpr Duration kRetryDelay = 200ms;

}  // namespace

AdmissionService::DiskState::DiskState() : reads(kReadOptions), writes(kWriteOptions) {}

AdmissionService::AdmissionService(ServerContext& server, RpcServer& rpc_server)
    : server_(server), link_sample_time_(server.runtime.GetTime()) {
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
  DiskState& state = disks_[disk->id];
  const TimePoint now = server_.runtime.GetTime();
  if (is_link_busy_ ||
      disk->device.GetQueue().GetScheduler().GetExpectedWait(now) >= kMinCongestedWait) {
    state.congestion_end_time = now + kCongestionDuration;
  }
  if (state.GetBacklog(header.is_write())
          .TryAdmitRequest(now, context.team_id, header.request_id(),
                           /*is_congested=*/now < state.congestion_end_time)) {
    co_return Message<google::protobuf::Empty>();
  }
  state.GetBacklog(!header.is_write()).RecordOverload(now);
  static prometheus::Counter& refusals =
      GetCounter("rackfs_chunkserver_refused_requests_total",
                 "New reads and writes that were refused because a disk had too many pending.");
  refusals.Increment();
  co_return MakeOverloadedError(
      absl::StrFormat("the cluster is overloaded: a disk has too many pending %s: server=%s",
                      header.is_write() ? "writes" : "reads", server_.options.name),
      kRetryDelay);
}

Task<AdmissionService::EmptyResult> AdmissionService::ReleaseRequest(
    RequestContext context, Message<proto::ReleaseRequestRequest> request) {
  const proto::AdmitRequestRequest& released = request.header.request();
  if (const auto disk = disks_.find(released.disk_id()); disk != disks_.end()) {
    disk->second.GetBacklog(released.is_write())
        .ReleaseRequest(server_.runtime.GetTime(), context.team_id, released.request_id(),
                        request.header.has_run());
  }
  co_return Message<google::protobuf::Empty>();
}

void AdmissionService::SampleLinkUsage(uint64_t bandwidth) {
  const TimePoint now = server_.runtime.GetTime();
  const double capacity_bytes =
      static_cast<double>(bandwidth) * ToSeconds(now - std::exchange(link_sample_time_, now));
  const std::array<uint64_t, 2> bytes = {server_.client_reads.GetBytes(),
                                         server_.client_writes.GetBytes()};
  const std::array<uint64_t, 2> previous_bytes = std::exchange(sampled_bytes_, bytes);
  const uint64_t byte_count = std::max(bytes[0] - previous_bytes[0], bytes[1] - previous_bytes[1]);
  is_link_busy_ = static_cast<double>(byte_count) >= kMinBusyLinkFraction * capacity_bytes;
}

}  // namespace rackfs
