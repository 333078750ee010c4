#pragma once

#include <memory>
#include <string>

#include <absl/status/statusor.h>

#include "chunkserver/disk/disk_monitor.h"
#include "chunkserver/repair/interrupted_copy_table.h"
#include "chunkserver/replica/replica_store.h"
#include "chunkserver/replica/replica_writer.h"
#include "chunkserver/resource_limits.h"
#include "proto/chunkserver_storage.pb.h"
#include "rpc/rpc_server.h"

namespace rackfs {

struct ServerContext;

// The components and budgets of one disk. Members are destroyed before the ones that they use.
//
// Thread ownership: belongs to the server's runtime. Lifetime: must outlive Runtime::Shutdown().
struct ServedDisk {
  ServedDisk(ServerContext& server, std::shared_ptr<Disk> opened_disk, std::string directory,
             proto::DiskIdentity disk_identity);

  // Reads the fence and the inventory. The fence of the server is not changed.
  Task<absl::Status> LoadState();

  // Replaces the id of a disk that is a copy of another one, also if the disk cannot store it.
  Task<absl::Status> RenewId(std::string cluster_id);

  // Makes the disk unhealthy, and so only a source of repairs, until a probe has stored `identity`.
  void MarkIdentityUnstored();

  // Rewrites the identity file if it is damaged.
  Task<absl::Status> VerifyIdentity();

  // Spawns the health checks and the retries of failed removals, which need the disk to stay alive.
  void StartBackgroundTasks();

  // Reserves buffer space for a client request, or refuses it if the disk is overloaded.
  Task<absl::StatusOr<BufferTicket>> AdmitClientRequest(const ServerContext& server,
                                                        RequestContext context, uint64_t bytes);

  // Waits until a repair may write `bytes` within its share of the disk. If `is_divisible`, the
  // slot may cover only a prefix.
  Task<absl::StatusOr<IoQueue::Slot>> AdmitRepairIo(uint64_t bytes, TimePoint deadline,
                                                    bool is_divisible = false);

  // Changed only by RenewId().
  DiskId id;
  proto::DiskIdentity identity;
  const std::string path;
  // In bytes per second.
  const uint64_t bandwidth;
  const std::shared_ptr<Disk> disk;
  Device device;
  AdmissionController client_buffers;
  // A repair waits for the reads of other servers, so the two must not share a budget.
  Semaphore background_read_buffers;
  Semaphore repair_buffers;
  // Keeps the frames of clients in order while other threads compute their checksums.
  Semaphore frame_order_mutex;
  FenceFile fence_file;
  DiskMonitor monitor;
  ReplicaStore store;
  InterruptedCopyTable interrupted_copies;
  bool is_writing_identity = false;
  bool is_identity_stored = true;
};

}  // namespace rackfs
