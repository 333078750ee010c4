#include "chunkserver/served_disk.h"

#include <algorithm>
#include <utility>

#include <spdlog/spdlog.h>

#include "chunkserver/disk/disk_identity.h"
#include "chunkserver/server_context.h"

namespace rackfs {
namespace {

constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 500ms;

// Replicas with duplicates are read at this fraction of the disk's bandwidth.
constexpr uint64_t kInspectionRateDivisor = 10;

// One of several disks may hold half of the memory that the others leave, so that slow disks leave
// some to the rest. The sum stays below the usage at which the RPC server refuses for all disks.
uint64_t ComputeClientBufferLimit(const ServerContext& server, const ServedDisk& disk) {
  if (server.disks.size() == 1) return server.limits.request_bytes;
  uint64_t free_bytes = server.limits.request_bytes * 3 / 4;
  for (const std::unique_ptr<ServedDisk>& other : server.disks) {
    if (other.get() != &disk)
      free_bytes -= std::min(free_bytes, other->client_buffers.GetBytesInFlight());
  }
  return free_bytes / 2;
}

DiskSchedulerOptions MakeSchedulerOptions(const ChunkserverSettings& settings, uint64_t bandwidth) {
  return {.bandwidth = bandwidth,
          .max_seek_time = settings.seek_time,
          .repair_share = GetBackgroundShare(settings)};
}

}  // namespace

ServedDisk::ServedDisk(ServerContext& server, std::shared_ptr<Disk> opened_disk,
                       std::string directory, proto::DiskIdentity disk_identity)
    : id(disk_identity.disk_id()),
      identity(std::move(disk_identity)),
      path(std::move(directory)),
      bandwidth(server.options.GetDiskBandwidth(path)),
      disk(std::move(opened_disk)),
      device(server.runtime, *disk, MakeSchedulerOptions(server.options.settings, bandwidth),
             server.limits.min_offloaded_checksum_bytes),
      client_buffers(server.runtime,
                     {.max_running_count = server.limits.request_bytes / kSectorBytes}),
      background_read_buffers(server.runtime, server.limits.background_read_bytes,
                              QueueWaitMetric("verification_buffer")),
      repair_buffers(server.runtime, server.limits.repair_buffer_bytes,
                     QueueWaitMetric("repair_buffer")),
      frame_order_mutex(server.runtime, 1),
      fence_file(device, server.fence),
      monitor(device, fence_file, server.fence, path, server.options.settings,
              {.verify_identity = [this] { return VerifyIdentity(); }}),
      store(device, id, server.findings, monitor.GetCorruptionScore(), server.limits.replica_cache),
      interrupted_copies(server.runtime, store, monitor) {}

Task<absl::Status> ServedDisk::LoadState() {
  CO_RETURN_IF_ERROR(co_await fence_file.LoadState());
  CO_RETURN_IF_ERROR(co_await store.LoadInventory());
  co_return co_await monitor.LoadState();
}

Task<absl::Status> ServedDisk::RenewId(std::string cluster_id) {
  if (std::exchange(is_writing_identity, true)) {
    co_return absl::UnavailableError("the disk id is being replaced: path=" + path);
  }
  const proto::DiskIdentity new_identity =
      MakeDiskIdentity(device.GetRuntime(), std::move(cluster_id));
  const absl::Status status = co_await device.RunFlush(WriteDiskIdentity(*disk, new_identity));
  is_writing_identity = false;
  spdlog::warn("disk {} is a copy of another one: old_disk_id={:016x} new_disk_id={:016x}", path,
               id, new_identity.disk_id());
  identity = new_identity;
  id = identity.disk_id();
  store.SetDiskId(id);
  is_identity_stored = true;
  if (!status.ok()) MarkIdentityUnstored();
  co_return absl::OkStatus();
}

void ServedDisk::MarkIdentityUnstored() {
  is_identity_stored = false;
  spdlog::warn("cannot store the id of disk {}, so it is only a repair source", path);
  monitor.RecordProbeFailure();
}

Task<absl::Status> ServedDisk::VerifyIdentity() {
  absl::Status status = absl::DataLossError("the identity file lacks the disk id: path=" + path);
  if (is_identity_stored) status = (co_await device.Run(ReadDiskIdentity(*disk))).status();
  if (!absl::IsDataLoss(status) || std::exchange(is_writing_identity, true)) co_return status;
  if (is_identity_stored) spdlog::warn("rewriting the damaged identity file of disk {}", path);
  status = co_await device.RunFlush(WriteDiskIdentity(*disk, identity));
  is_writing_identity = false;
  is_identity_stored |= status.ok();
  co_return status;
}

void ServedDisk::StartBackgroundTasks() {
  device.GetRuntime().Spawn(monitor.RunChecks());
  device.GetRuntime().Spawn(store.RetryRemovals());
  device.GetRuntime().Spawn(store.InspectDuplicatedReplicas(bandwidth / kInspectionRateDivisor));
}

Task<absl::StatusOr<BufferTicket>> ServedDisk::AdmitClientRequest(const ServerContext& server,
                                                                  RequestContext context,
                                                                  uint64_t bytes) {
  const uint64_t max_bytes = ComputeClientBufferLimit(server, *this);
  client_buffers.SetMaxBytes(max_bytes);
  auto ticket = std::make_shared<AdmissionController::Ticket>();
  if (!client_buffers
           .Reserve(context.team_id, bytes, /*is_forwarded=*/context.principal.is_server, *ticket)
           .ok()) {
    co_return MakeOverloadedError(
        absl::StrFormat("disk is overloaded: path=%s queued_bytes=%d", path,
                        client_buffers.GetBytesInFlight()),
        std::clamp(device.GetLongestDelay(), kMinRetryDelay, kMaxRetryDelay));
  }
  co_return ticket;
}

Task<absl::StatusOr<IoQueue::Slot>> ServedDisk::AdmitRepairIo(uint64_t bytes, TimePoint deadline,
                                                              bool is_divisible) {
  const IoRequest request{
      .priority = IoPriority::kRepair, .length = bytes, .is_divisible = is_divisible};
  if (device.GetRuntime().GetTime() < deadline) {
    IoQueue::Slot slot = co_await device.GetQueue().AcquireSlot(request, deadline);
    if (slot) co_return slot;
  }
  co_return absl::DeadlineExceededError(absl::StrFormat(
      "deadline passed while repair waited for the disk: path=%s bytes=%d", path, bytes));
}

}  // namespace rackfs
