#include "chunkserver/served_disk.h"

#include <algorithm>

#include "chunkserver/server_context.h"

namespace rackfs {
namespace {

constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 500ms;

}  // namespace

ServedDisk::ServedDisk(ServerContext& server, std::shared_ptr<Disk> opened_disk,
                       std::string directory, DiskId disk_id)
    : id(disk_id),
      path(std::move(directory)),
      disk(std::move(opened_disk)),
      device(server.runtime, *disk),
      client_buffers(server.runtime, server.limits.client_buffer_bytes),
      background_read_buffers(server.runtime, server.limits.background_read_bytes),
      repair_buffers(server.runtime, server.limits.repair_buffer_bytes),
      background_cap(server.runtime, GetBackgroundCap(server.options.settings,
                                                      server.options.bandwidth.disk_bandwidth)),
      fence_file(device, server.fence),
      monitor(device, fence_file, server.fence, path, server.options.settings),
      store(device, id, server.findings, server.limits.replica_cache) {}

Task<absl::Status> ServedDisk::LoadState() {
  CO_RETURN_IF_ERROR(co_await fence_file.LoadState());
  CO_RETURN_IF_ERROR(co_await store.LoadInventory());
  co_await monitor.RefreshSpace();
  co_return absl::OkStatus();
}

void ServedDisk::StartBackgroundTasks() {
  device.GetRuntime().Spawn(monitor.RunChecks());
  device.GetRuntime().Spawn(store.RetryRemovals());
}

absl::StatusOr<Semaphore::Permit> ServedDisk::AdmitClientRequest(uint64_t bytes) {
  RETURN_IF_ERROR(monitor.CheckResponsive());
  if (Semaphore::Permit permit = client_buffers.TryAcquire(bytes)) return permit;
  return MakeOverloadedError(absl::StrFormat("disk is overloaded: path=%s queued_bytes=%d", path,
                                             client_buffers.GetAcquiredCount()),
                             std::clamp(device.GetLongestDelay(), kMinRetryDelay, kMaxRetryDelay));
}

Task<absl::StatusOr<RateLimiter::Permit>> ServedDisk::AdmitRepairIo(uint64_t bytes,
                                                                    TimePoint deadline) {
  device.PrioritizeRepair();
  return background_cap.Acquire(bytes, deadline);
}

}  // namespace rackfs
