#include "chunkserver/service/leader_handlers.h"

#include <algorithm>
#include <functional>
#include <memory>

#include <spdlog/spdlog.h>

#include "chunkserver/parity/stripe_computation.h"
#include "chunkserver/repair/repair_job_table.h"
#include "chunkserver/repair/replica_assembler.h"
#include "chunkserver/replica/replica_inspector.h"
#include "chunkserver/replica/replica_sealer.h"
#include "common/error_proto.h"
#include "protocol/chunkserver_methods.h"
#include "protocol/inventory_ranges.h"

namespace rackfs {
namespace {

template <typename Response>
using Reply = Task<absl::StatusOr<Message<Response>>>;

constexpr size_t kMaxListedReplicaCount = 65536;

// The items of one request that run concurrently.
constexpr size_t kSealConcurrency = 16;
constexpr size_t kDeleteConcurrency = 4;
constexpr size_t kVerifyConcurrency = 4;
constexpr size_t kRepairConcurrency = 64;

proto::ReplicaOutcome GetOutcome(const absl::Status& status) {
  if (status.ok()) return proto::REPLICA_OUTCOME_OK;
  if (absl::IsDataLoss(status)) return proto::REPLICA_OUTCOME_DAMAGED;
  if (absl::IsNotFound(status)) return proto::REPLICA_OUTCOME_MISSING;
  return proto::REPLICA_OUTCOME_RETRY;
}

// Runs the items of a request on one disk and collects their outcomes.
class ItemRunner {
 public:
  ItemRunner(ServerContext& server, const proto::LeaderStamp& stamp, TimePoint deadline,
             const char* operation_name)
      : server_(server), stamp_(stamp), deadline_(deadline), operation_name_(operation_name) {}

  // An item that cannot start before the deadline or a newer ballot has `skipped_outcome`.
  template <typename Items, typename StartItem>
  Task<Message<proto::ReplicaOutcomes>> RunItems(
      const Items& items, size_t concurrency, StartItem start_item,
      proto::ReplicaOutcome skipped_outcome = proto::REPLICA_OUTCOME_RETRY) {
    Message<proto::ReplicaOutcomes> reply;
    reply.header.mutable_outcomes()->Resize(items.size(), skipped_outcome);
    TaskGroup group(server_.runtime);
    for (int index = 0; index < items.size(); ++index) {
      co_await group.WaitForCapacity(concurrency);
      if (server_.runtime.GetTime() >= deadline_ || !server_.fence.CheckStamp(stamp_).ok()) break;
      group.Spawn(RecordOutcome(start_item(items[index]), reply.header, index));
    }
    co_await group.Join();
    co_return reply;
  }

 private:
  Task<> RecordOutcome(Task<absl::Status> item, proto::ReplicaOutcomes& outcomes, int index) {
    const absl::Status status = co_await item;
    outcomes.set_outcomes(index, GetOutcome(status));
    if (status.ok()) co_return;
    spdlog::log(absl::IsDataLoss(status) ? spdlog::level::warn : spdlog::level::info,
                "{} failed: {}", operation_name_, status.ToString());
  }

  ServerContext& server_;
  const proto::LeaderStamp& stamp_;
  const TimePoint deadline_;
  const char* const operation_name_;
};

// Returns the disk of `request` once its stamp is accepted and durable on that disk.
template <typename Request>
Task<absl::StatusOr<ServedDisk*>> AdmitCommand(ServerContext& server, const Request& request) {
  CO_RETURN_IF_ERROR(server.fence.AcceptStamp(request.stamp()));
  CO_ASSIGN_OR_RETURN(ServedDisk* const disk, server.FindDisk(request.disk_id()));
  // The refusal keeps handlers from accumulating behind a stalled disk.
  CO_RETURN_IF_ERROR(disk->monitor.CheckResponsive());
  if (const absl::Status status = co_await disk->fence_file.PersistLeader(); !status.ok()) {
    co_return absl::UnavailableError(
        absl::StrFormat("cannot persist the leader stamp: %s", status.ToString()));
  }
  CO_RETURN_IF_ERROR(server.fence.CheckStamp(request.stamp()));
  co_return disk;
}

template <typename Request>
absl::Status ValidateChunks(const Request& request) {
  for (const proto::ChunkSummary& chunk : request.chunks()) {
    if (chunk.length() <= kMaxChunkBytes) continue;
    return absl::InvalidArgumentError(
        absl::StrFormat("chunk is too long: chunk_id=%016x length=%d max_length=%d",
                        chunk.chunk_id(), chunk.length(), kMaxChunkBytes));
  }
  return absl::OkStatus();
}

template <typename Request>
absl::Status ValidatePacedRequest(const Request& request) {
  if (request.bytes_per_second() == 0)
    return absl::InvalidArgumentError("bytes_per_second is zero");
  return ValidateChunks(request);
}

// Makes the renames or removals behind the successful outcomes of `reply` durable.
Reply<proto::ReplicaOutcomes> SyncOutcomes(ServedDisk& disk,
                                           Message<proto::ReplicaOutcomes> reply) {
  const absl::Status status = co_await disk.device.SyncReplicaDirectory();
  if (!status.ok()) {
    std::ranges::replace(*reply.header.mutable_outcomes(), proto::REPLICA_OUTCOME_OK,
                         proto::REPLICA_OUTCOME_RETRY);
  }
  co_return reply;
}

Reply<proto::GetRegistrationResponse> GetRegistration(
    ServerContext& server, RequestContext /*context*/,
    Message<proto::GetRegistrationRequest> request) {
  if (request.header.has_time_unix_ms()) {
    server.exchange.InitializeClockOffset(
        request.header.time_unix_ms() -
        ToMilliseconds(server.runtime.GetTime().time_since_epoch()));
  }
  for (const Address& address : request.header.master_addresses()) {
    server.exchange.AddMasterAddress(address);
  }
  proto::GetRegistrationResponse response;
  response.set_name(server.options.name);
  response.set_rack(server.options.rack);
  response.set_zone(server.options.zone);
  response.set_host(server.options.host);
  response.set_address(server.options.address);
  response.set_boot_id(server.boot_id);
  server.fence.FillReport(response);
  for (const std::unique_ptr<ServedDisk>& disk : server.disks) {
    if (disk->monitor.HasFailed()) continue;
    proto::DiskRegistration& registration = *response.add_disks();
    registration.set_disk_id(disk->id);
    registration.set_path(disk->path);
    disk->store.FillRegistration(registration);
  }
  co_return Message{std::move(response)};
}

Reply<google::protobuf::Empty> RenewDiskId(ServerContext& server, RequestContext /*context*/,
                                           Message<proto::RenewDiskIdRequest> request) {
  if (request.header.boot_id() != server.boot_id) {
    co_return absl::AbortedError("the request is for another boot: server=" + server.options.name);
  }
  CO_ASSIGN_OR_RETURN(ServedDisk* const disk, server.FindDisk(request.header.disk_id()));
  CO_RETURN_IF_ERROR(co_await disk->RenewId(server.options.cluster_id));
  co_return Message<google::protobuf::Empty>();
}

Reply<proto::ListReplicasResponse> ListReplicas(ServerContext& server, RequestContext /*context*/,
                                                Message<proto::ListReplicasRequest> request) {
  const proto::ListReplicasRequest& header = request.header;
  CO_RETURN_IF_ERROR(server.fence.AcceptStamp(header.stamp()));
  CO_ASSIGN_OR_RETURN(ServedDisk* const disk, server.FindDisk(header.disk_id()));
  CO_RETURN_IF_ERROR(disk->monitor.CheckResponsive());
  // This request precedes the first placement of each boot. Its stamp reveals a rollback of the
  // masters, and allows replacing a destroyed identity file. A read-only disk must still be listed.
  (co_await disk->fence_file.PersistLeader()).IgnoreError();
  // No repair of an older ballot may add a replica after this listing.
  co_await disk->store.WaitForPendingChanges();
  CO_RETURN_IF_ERROR(disk->device.CheckNotReplaced());
  const size_t limit = header.limit() == 0
                           ? kMaxListedReplicaCount
                           : std::min<size_t>(header.limit(), kMaxListedReplicaCount);
  Message reply{disk->store.ListReplicas(header.start_after_chunk_id(), limit)};
  for (const ChunkId chunk_id : disk->interrupted_copies.ListChunkIds()) {
    reply.header.add_interrupted_chunk_ids(chunk_id);
  }
  reply.header.set_boot_id(server.boot_id);
  co_return reply;
}

Reply<proto::CompareSlotRangesResponse> CompareDiskRanges(
    ServerContext& server, RequestContext /*context*/,
    Message<proto::CompareSlotRangesRequest> request) {
  CO_RETURN_IF_ERROR(server.fence.AcceptStamp(request.header.stamp()));
  CO_ASSIGN_OR_RETURN(ServedDisk* const disk, server.FindDisk(request.header.disk_id()));
  CO_ASSIGN_OR_RETURN(proto::CompareSlotRangesResponse response,
                      CompareSlotRanges(request.header, std::bind_front(&ReplicaStore::ListReplicas,
                                                                        &disk->store)));
  co_return Message{std::move(response)};
}

Reply<proto::CollectFindingsResponse> CollectFindings(
    ServerContext& server, RequestContext /*context*/,
    Message<proto::CollectFindingsRequest> request) {
  const proto::CollectFindingsRequest& header = request.header;
  CO_RETURN_IF_ERROR(server.fence.AcceptStamp(header.stamp()));
  Message reply{server.findings.CollectFindings(
      header.boot_id() == server.boot_id ? header.acknowledged_sequence() : 0)};
  reply.header.set_boot_id(server.boot_id);
  co_return reply;
}

Reply<proto::ReplicaOutcomes> SealReplicas(ServerContext& server, RequestContext context,
                                           Message<proto::SealReplicasRequest> request) {
  const proto::SealReplicasRequest& header = request.header;
  CO_RETURN_IF_ERROR(ValidateChunks(header));
  CO_ASSIGN_OR_RETURN(ServedDisk* const disk, co_await AdmitCommand(server, header));
  ItemRunner runner(server, header.stamp(), context.deadline, "seal");
  auto reply = co_await runner.RunItems(header.chunks(), kSealConcurrency,
                                        std::bind_front(&ReplicaStore::SealReplica, &disk->store),
                                        proto::REPLICA_OUTCOME_NOT_ATTEMPTED);
  co_return co_await SyncOutcomes(*disk, std::move(reply));
}

Task<absl::Status> DeleteReplica(ServedDisk* disk,
                                 proto::DeleteReplicasRequest::Deletion deletion) {
  const absl::Status status = co_await disk->store.DeleteReplica(
      deletion.chunk_id(), deletion.deletion_log_index(),
      deletion.has_max_length() ? deletion.max_length() : UINT64_MAX);
  co_await disk->interrupted_copies.RemoveCopy(deletion.chunk_id());
  co_return status;
}

Reply<proto::ReplicaOutcomes> DeleteReplicas(ServerContext& server, RequestContext context,
                                             Message<proto::DeleteReplicasRequest> request) {
  const proto::DeleteReplicasRequest& header = request.header;
  CO_ASSIGN_OR_RETURN(ServedDisk* const disk, co_await AdmitCommand(server, header));
  ItemRunner runner(server, header.stamp(), context.deadline, "deletion");
  auto reply = co_await runner.RunItems(header.deletions(), kDeleteConcurrency,
                                        std::bind_front(DeleteReplica, disk));
  auto synced_reply = co_await SyncOutcomes(*disk, std::move(reply));
  co_await disk->monitor.RefreshSpace();
  co_return synced_reply;
}

Task<absl::Status> VerifyReplica(ServerContext& server, ServedDisk& disk, InspectionOptions options,
                                 proto::ChunkSummary committed) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<ReplicaFile> replica,
                      co_await disk.store.ReloadReplica(committed.chunk_id()));
  CO_ASSIGN_OR_RETURN(const Inspection inspection,
                      co_await disk.store.InspectRange(*replica, 0, committed.length(), options));
  server.scrub_reads.AddBytes(committed.length());
  if (!disk.store.IsCurrent(*replica)) {
    co_return absl::AbortedError(absl::StrFormat(
        "replica was replaced during verification: chunk_id=%016x", committed.chunk_id()));
  }
  if (inspection.damaged_ranges.empty() && !inspection.has_damaged_metadata) {
    CO_RETURN_IF_ERROR(CheckCommittedCrc(committed, inspection.crc32c));
    co_await disk.store.RemoveDuplicates(
        *replica, committed.keeps_later_bytes() ? committed.length() : UINT64_MAX);
    co_return absl::OkStatus();
  }
  co_return absl::DataLossError(absl::StrFormat(
      "replica is damaged: chunk_id=%016x path=%s damaged_range_count=%d has_damaged_metadata=%d",
      committed.chunk_id(), disk.path, inspection.damaged_ranges.size(),
      inspection.has_damaged_metadata));
}

Reply<proto::ReplicaOutcomes> VerifyReplicas(ServerContext& server, RequestContext context,
                                             Message<proto::VerifyReplicasRequest> request) {
  const proto::VerifyReplicasRequest& header = request.header;
  CO_RETURN_IF_ERROR(ValidatePacedRequest(header));
  // Verification changes nothing, so it also works on a disk that cannot persist the stamp.
  CO_RETURN_IF_ERROR(server.fence.AcceptStamp(header.stamp()));
  CO_ASSIGN_OR_RETURN(ServedDisk* const disk, server.FindDisk(header.disk_id()));
  CO_RETURN_IF_ERROR(disk->monitor.CheckResponsive());
  RateLimiter limiter(
      server.runtime,
      {.bytes_per_second = server.options.settings.enable_pacing ? header.bytes_per_second() : 0});
  const IoPriority priority = header.uses_repair_share() ? IoPriority::kRepair : IoPriority::kScrub;
  const InspectionOptions options{.priority = priority,
                                  .rate_limiter = &limiter,
                                  .buffer_budget = &disk->background_read_buffers,
                                  .deadline = context.deadline,
                                  .transfer_bytes = disk->device.GetTransferBytes()};
  ItemRunner runner(server, header.stamp(), context.deadline, "verification");
  auto reply = co_await runner.RunItems(
      header.chunks(), kVerifyConcurrency,
      std::bind_front(VerifyReplica, std::ref(server), std::ref(*disk), options));
  co_await limiter.WaitUntilIdle(context.deadline);
  co_return reply;
}

Task<Message<proto::ReplicaOutcomes>> RepairChunks(ServerContext& server, RepairJob& job,
                                                   TimePoint deadline) {
  ItemRunner runner(server, job.GetRequest().stamp(), deadline, "repair");
  co_return co_await runner.RunItems(job.GetRequest().chunks(), kRepairConcurrency,
                                     std::bind_front(&RepairJob::RepairChunk, &job));
}

Reply<proto::ReplicaOutcomes> RepairReplicas(std::shared_ptr<RepairJobTable> jobs,
                                             ServerContext& server, RequestContext context,
                                             Message<proto::RepairReplicasRequest> request) {
  const proto::RepairReplicasRequest& header = request.header;
  CO_RETURN_IF_ERROR(ValidatePacedRequest(header));
  if (header.has_stripe()) CO_RETURN_IF_ERROR(ValidateStripeLayout(header.stripe()));
  std::shared_ptr<RepairJob> job;
  if (header.cancels_job()) {
    // A cancellation changes no file, so it also works on a stalled disk.
    CO_RETURN_IF_ERROR(server.fence.AcceptStamp(header.stamp()));
    job = jobs->FindJob(header);
    if (job != nullptr) job->Cancel();
    co_return Message<proto::ReplicaOutcomes>();
  }
  CO_ASSIGN_OR_RETURN(ServedDisk* const disk, co_await AdmitCommand(server, header));
  if (header.chunks().empty()) {
    job = jobs->FindJob(header);
    if (job == nullptr) co_return Message<proto::ReplicaOutcomes>();
    job->Resume(header.stamp(), header.bytes_per_second());
  } else {
    job = std::make_shared<RepairJob>(server, *disk, header, context.deadline);
    jobs->StartJob(job, RepairChunks(server, *job, context.deadline));
  }
  CO_ASSIGN_OR_RETURN(proto::ReplicaOutcomes reply, co_await job->WaitForReply(header));
  co_return Message{std::move(reply)};
}

// Puts an error into the reply, where it does not count against this server.
template <typename Response>
Message<Response> EmbedError(const absl::StatusOr<Response>& response) {
  Message reply{response.value_or(Response())};
  if (!response.ok()) *reply.header.mutable_error() = EncodeError(response.status());
  return reply;
}

Reply<proto::AssembleReplicaResponse> AssembleReplica(
    ServerContext& server, RequestContext context, Message<proto::AssembleReplicaRequest> request) {
  CO_ASSIGN_OR_RETURN(ServedDisk* const disk, co_await AdmitCommand(server, request.header));
  ReplicaAssembler assembler(server, *disk, request.header, context.deadline);
  co_return EmbedError(co_await assembler.AppendPieces());
}

Reply<proto::ComputeStripeResponse> ComputeStripe(ServerContext& server, RequestContext context,
                                                  Message<proto::ComputeStripeRequest> request) {
  CO_ASSIGN_OR_RETURN(ServedDisk* const disk, co_await AdmitCommand(server, request.header));
  co_return EmbedError(
      co_await ComputeStripeRange(server, *disk, request.header, context.deadline));
}

// Ends the work of a request early enough for its outcomes to reach the leader.
auto WithReplyMargin(ServerContext& server, auto handler) {
  return [&server, handler = std::move(handler)](RequestContext context, auto request) {
    context.deadline -= std::min<Duration>((context.deadline - server.runtime.GetTime()) / 16, 1s);
    return handler(server, context, std::move(request));
  };
}

}  // namespace

void RegisterLeaderHandlers(ServerContext& server, RpcServer& rpc_server) {
  const auto bind_server = [&](auto handler) { return std::bind_front(handler, std::ref(server)); };
  rpc_server.RegisterHandler(kGetRegistrationMethod, bind_server(GetRegistration));
  rpc_server.RegisterHandler(kRenewDiskIdMethod, bind_server(RenewDiskId));
  rpc_server.RegisterHandler(kListReplicasMethod, bind_server(ListReplicas));
  rpc_server.RegisterHandler(kCompareSlotRangesMethod, bind_server(CompareDiskRanges));
  rpc_server.RegisterHandler(kCollectFindingsMethod, bind_server(CollectFindings));
  rpc_server.RegisterHandler(kAssembleReplicaMethod, WithReplyMargin(server, AssembleReplica));
  rpc_server.RegisterHandler(kComputeStripeMethod, WithReplyMargin(server, ComputeStripe));
  rpc_server.RegisterHandler(kSealReplicasMethod, WithReplyMargin(server, SealReplicas));
  rpc_server.RegisterHandler(kDeleteReplicasMethod, WithReplyMargin(server, DeleteReplicas));
  rpc_server.RegisterHandler(kVerifyReplicasMethod, WithReplyMargin(server, VerifyReplicas));
  const auto jobs = std::make_shared<RepairJobTable>(server.runtime);
  rpc_server.RegisterHandler(kRepairReplicasMethod,
                             WithReplyMargin(server, std::bind_front(RepairReplicas, jobs)));
}

}  // namespace rackfs
