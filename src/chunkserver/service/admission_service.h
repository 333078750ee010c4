#pragma once

#include <array>
#include <cstdint>
#include <map>

#include "chunkserver/cache/cache_service.h"
#include "chunkserver/server_context.h"
#include "chunkserver/service/request_backlog.h"
#include "protocol/admission_methods.h"
#include "rpc/rpc_server.h"

namespace rackfs {

// Admits or refuses the new reads and writes of clients, before they transfer any data.
//
// Thread ownership: belongs to the server's runtime. Lifetime: must outlive Runtime::Shutdown().
class AdmissionService {
 public:
  AdmissionService(ServerContext& server, const CacheService& cache_service, RpcServer& rpc_server);

  // Call after each update of the server's bandwidth estimate.
  void SampleUsage();

  // Call for each frame or piece of a client that `disk` has transferred. `has_fixed_cost` is true
  // for about one of each request.
  void RecordTransfer(ServedDisk& disk, TeamId team_id, bool is_write, uint64_t byte_count,
                      bool has_fixed_cost);

 private:
  using EmptyResult = absl::StatusOr<Message<google::protobuf::Empty>>;

  // The backlogs of one disk, or of the link and the processors that several disks share.
  struct ResourceState {
    ResourceState(const RequestBacklog& read_backlog, RequestBacklog write_backlog)
        : reads(read_backlog), long_reads(read_backlog), writes(std::move(write_backlog)) {}

    RequestBacklog& GetBacklog(const proto::AdmitRequestRequest& request);
    bool IsCongested(TimePoint now, const proto::AdmitRequestRequest& request) const;
    void RecordLoad(TimePoint now, bool is_busy, bool is_saturated);

    RequestBacklog reads;
    RequestBacklog long_reads;
    RequestBacklog writes;
    // The resource was busy, or saturated, shortly before these times.
    TimePoint congestion_end_time = TimePoint::min();
    TimePoint saturation_end_time = TimePoint::min();
  };

  ResourceState& GetDiskState(DiskId disk_id);
  Task<absl::StatusOr<Message<proto::AdmitRequestResponse>>> AdmitRequest(
      RequestContext context, Message<proto::AdmitRequestRequest> request);
  Task<EmptyResult> ReleaseRequest(RequestContext context,
                                   Message<proto::ReleaseRequestRequest> request);

  ServerContext& server_;
  const CacheService& cache_service_;
  std::map<DiskId, ResourceState> disks_;
  ResourceState server_state_;
  // The recent mean by which the calls of SampleUsage() were late.
  Duration mean_sample_delay_{};
  // The bytes that clients had read and written at `link_sample_time_`.
  std::array<uint64_t, 2> sampled_bytes_{};
  TimePoint link_sample_time_;
  bool is_link_busy_ = false;
  bool is_link_saturated_ = false;
};

}  // namespace rackfs
