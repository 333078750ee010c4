#pragma once

#include <array>
#include <cstdint>
#include <map>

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
  AdmissionService(ServerContext& server, RpcServer& rpc_server);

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
    RequestBacklog& GetBacklog(bool is_write) { return is_write ? writes : reads; }
    bool TryAdmitRequest(TimePoint now, bool is_write, const RequestBacklog::Request& request,
                         uint64_t bandwidth, Duration expected_wait);

    RequestBacklog reads;
    RequestBacklog writes;
    TimePoint congestion_end_time = TimePoint::min();
  };

  ResourceState& GetDiskState(DiskId disk_id);
  Task<absl::StatusOr<Message<proto::AdmitRequestResponse>>> AdmitRequest(
      RequestContext context, Message<proto::AdmitRequestRequest> request);
  Task<EmptyResult> ReleaseRequest(RequestContext context,
                                   Message<proto::ReleaseRequestRequest> request);

  ServerContext& server_;
  std::map<DiskId, ResourceState> disks_;
  ResourceState server_state_;
  // The recent mean by which the calls of SampleUsage() were late.
  Duration mean_sample_delay_{};
  // The bytes that clients had read and written at `link_sample_time_`.
  std::array<uint64_t, 2> sampled_bytes_{};
  TimePoint link_sample_time_;
  bool is_link_busy_ = false;
};

}  // namespace rackfs
