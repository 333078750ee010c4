#include "chunkserver/disk_loader.h"

#include <algorithm>
#include <optional>

#include <spdlog/spdlog.h>

#include "chunkserver/disk/disk_identity.h"
#include "protocol/boot_id.h"

namespace rackfs {
namespace {

using LoadResult = absl::StatusOr<std::unique_ptr<ServedDisk>>;

// A disk is omitted if it is still loading this multiple of the stall timeout after another one.
constexpr int kLoadTimeoutFactor = 3;

constexpr int kLoadAttemptCount = 3;
constexpr int kIdentityAttemptCount = 16;
constexpr Duration kRetryDelay = 200ms;

struct LoadedIdentity {
  proto::DiskIdentity identity;
  bool is_stored = true;
};

// A disk whose id is lost gets a new one, under which the leader finds its replicas. That requires
// a history id in its fence, without which another cluster's replicas would be deleted as orphans.
// A disk without replicas needs none. `error` is the result of reading the identity file.
Task<absl::StatusOr<LoadedIdentity>> RepairIdentity(ServerContext& server, Disk& disk,
                                                    absl::Status error) {
  Device device(server.runtime, disk);
  FenceFile fence_file(device, server.fence);
  // An I/O error counts as damage only if it persists while the rest of the disk is readable.
  const int attempt_count = absl::IsDataLoss(error) ? 1 : kIdentityAttemptCount;
  for (int attempt = 0; attempt < attempt_count; ++attempt) {
    const auto identity = co_await RecoverDiskIdentity(disk);
    if (identity.ok()) co_return LoadedIdentity{*identity};
    if (!absl::IsDataLoss(identity.status()) && identity.status().code() != error.code()) {
      co_return absl::IsDataLoss(error) ? identity.status() : error;
    }
    CO_RETURN_IF_ERROR(co_await fence_file.LoadState());
  }
  CO_ASSIGN_OR_RETURN(const std::vector<DirectoryEntry> replica_entries,
                      co_await disk.ListDirectory(kReplicaDirectory));
  if (!replica_entries.empty() && !fence_file.GetStoredState().has_highest_stamp()) {
    co_return absl::DataLossError(
        "the identity file is damaged; if the disk belongs to this cluster, remove that file and "
        "start with --format, which keeps the replicas");
  }
  const auto identity = co_await FormatDisk(server.runtime, disk, server.options.cluster_id);
  if (identity.ok()) co_return LoadedIdentity{*identity};
  if (replica_entries.empty()) co_return identity.status();
  co_return LoadedIdentity{MakeDiskIdentity(server.runtime, server.options.cluster_id),
                           /*is_stored=*/false};
}

Task<absl::StatusOr<proto::DiskIdentity>> ReadOrCreateIdentity(ServerContext& server, Disk& disk,
                                                               bool may_format) {
  auto identity = co_await ReadDiskIdentity(disk);
  if (!absl::IsNotFound(identity.status())) co_return identity;
  if (!may_format) {
    co_return absl::NotFoundError(
        "the directory has no identity file, so its mount may be missing; a new disk must be "
        "formatted first");
  }
  // A transient ENOENT must not give a disk a second identity.
  CO_ASSIGN_OR_RETURN(const std::vector<DirectoryEntry> entries, co_await disk.ListDirectory("."));
  if (std::ranges::count(entries, kIdentityPath, &DirectoryEntry::name) > 0) co_return identity;
  co_return co_await FormatDisk(server.runtime, disk, server.options.cluster_id);
}

Task<absl::StatusOr<LoadedIdentity>> LoadIdentity(ServerContext& server, Disk& disk,
                                                  std::string path, bool may_format) {
  const auto identity = co_await ReadOrCreateIdentity(server, disk, may_format);
  if (identity.ok()) co_return LoadedIdentity{*identity};
  if (!absl::IsDataLoss(identity.status()) && !absl::IsInternal(identity.status()))
    co_return identity.status();
  auto repaired = co_await RepairIdentity(server, disk, identity.status());
  if (repaired.ok()) {
    spdlog::warn("recovered from an error of the identity file of disk {}: {}", path,
                 identity.status().ToString());
  }
  co_return repaired;
}

// FailedPrecondition means that the configuration is wrong, rather than the disk.
Task<LoadResult> LoadOpenDisk(ServerContext& server, std::shared_ptr<Disk> disk, std::string path,
                              bool may_format) {
  CO_ASSIGN_OR_RETURN(const LoadedIdentity loaded,
                      co_await LoadIdentity(server, *disk, path, may_format));
  const proto::DiskIdentity& identity = loaded.identity;
  if (identity.cluster_id() != server.options.cluster_id) {
    co_return absl::FailedPreconditionError(
        absl::StrFormat("the disk belongs to another cluster: expected_cluster_id=%s "
                        "actual_cluster_id=%s",
                        server.options.cluster_id, identity.cluster_id()));
  }
  auto served_disk =
      std::make_unique<ServedDisk>(server, std::move(disk), std::move(path), identity);
  CO_RETURN_IF_ERROR(co_await served_disk->LoadState());
  if (!loaded.is_stored) served_disk->MarkIdentityUnstored();
  co_return served_disk;
}

Task<LoadResult> LoadDisk(ServerContext& server, std::string path) {
  CO_ASSIGN_OR_RETURN(std::shared_ptr<Disk> disk, server.runtime.OpenDisk(path));
  co_return co_await LoadOpenDisk(server, std::move(disk), std::move(path),
                                  server.options.format_empty_disks);
}

bool IsTransient(const absl::Status& status) {
  return absl::IsInternal(status) || absl::IsUnavailable(status) ||
         absl::IsResourceExhausted(status);
}

Task<LoadResult> LoadDiskWithRetries(ServerContext& server, std::string path) {
  for (int attempt = 1;; ++attempt) {
    LoadResult disk = co_await LoadDisk(server, path);
    if (!IsTransient(disk.status()) || attempt == kLoadAttemptCount) co_return disk;
    co_await server.runtime.Sleep(kRetryDelay);
  }
}

// Shared by the loads of the start-up, which can outlive LoadDisks().
struct LoadProgress {
  ConditionVariable completion;
  size_t pending_count = 0;
  // A disk has loaded, or has shown that the configuration is wrong.
  bool has_decisive_result = false;
};

Task<LoadResult> LoadInitialDisk(ServerContext& server, std::string path,
                                 std::shared_ptr<LoadProgress> progress) {
  LoadResult disk = co_await LoadDiskWithRetries(server, std::move(path));
  --progress->pending_count;
  progress->has_decisive_result |= disk.ok() || absl::IsFailedPrecondition(disk.status());
  progress->completion.NotifyAll();
  co_return disk;
}

Task<absl::Status> AddDisk(ServerContext& server, LoadResult load_result) {
  CO_ASSIGN_OR_RETURN(std::unique_ptr<ServedDisk> disk, std::move(load_result));
  const absl::StatusOr<ServedDisk*> known_disk = server.FindDisk(disk->id);
  const bool is_remounted = known_disk.ok() && (*known_disk)->path == disk->path;
  if (known_disk.ok() && !is_remounted) {
    CO_RETURN_IF_ERROR(co_await disk->RenewId(server.options.cluster_id));
  }
  CO_RETURN_IF_ERROR(server.fence.MergeStoredState(disk->fence_file.GetStoredState()));
  const auto old_disk = std::ranges::find(server.disks, disk->path, &ServedDisk::path);
  if (old_disk != server.disks.end()) {
    (*old_disk)->device.MarkReplaced();
    // The same file system may be mounted again.
    (*old_disk)->disk->ReleaseLock();
    server.replaced_disks.push_back(std::move(*old_disk));
    server.disks.erase(old_disk);
  }
  // The disk may have lost writes or be an older copy. As after a restart, a new boot id makes the
  // leader compare its inventory with the log.
  if (is_remounted) server.boot_id = RenewBootId(server.boot_id, server.runtime.GetRandom());
  server.disks.push_back(std::move(disk));
  co_return absl::OkStatus();
}

// Adds each formatted disk that appears at `path`. `pending_load` is the attempt of the start-up,
// unless that has succeeded. Its request to format lasts only through I/O errors. Never returns.
Task<> WatchDirectory(ServerContext& server, std::string path,
                      std::optional<Promise<LoadResult>> pending_load) {
  absl::Status last_status;
  bool may_format = pending_load && server.options.format_empty_disks;
  while (true) {
    std::optional<LoadResult> disk;
    const Duration poll_interval = server.options.settings.stall_timeout;
    if (pending_load) {
      disk = co_await pending_load->TakeValue(server.runtime.GetTime() + poll_interval);
    } else {
      co_await server.runtime.Sleep(poll_interval);
    }
    if (!disk) {
      // The directory lock makes this fail while `path` refers to the disk that is in service or is
      // being loaded. Otherwise a stalled load is abandoned.
      absl::StatusOr<std::shared_ptr<Disk>> directory = server.runtime.OpenDisk(path);
      if (!directory.ok()) continue;
      may_format = may_format && !pending_load;
      pending_load =
          StartTask(server.runtime, LoadOpenDisk(server, *std::move(directory), path, may_format));
      continue;
    }
    pending_load.reset();
    const absl::Status status = co_await AddDisk(server, *std::move(disk));
    if (status.ok()) {
      spdlog::info("disk {} is in service: disk_id={:016x}", path, server.disks.back()->id);
      server.disks.back()->StartBackgroundTasks();
    } else if (status != last_status) {
      spdlog::error("cannot use disk {}: {}", path, status.ToString());
    }
    last_status = status;
    may_format = may_format && IsTransient(status);
  }
}

}  // namespace

Task<absl::Status> LoadDisks(ServerContext& server) {
  const std::vector<std::string>& paths = server.options.disk_directories;
  std::vector<Promise<LoadResult>> loads;
  loads.reserve(paths.size());
  const auto progress =
      std::make_shared<LoadProgress>(ConditionVariable(server.runtime), paths.size());
  for (const std::string& path : paths) {
    loads.push_back(StartTask(server.runtime, LoadInitialDisk(server, path, progress)));
  }
  const Duration timeout = kLoadTimeoutFactor * server.options.settings.stall_timeout;
  while (!progress->has_decisive_result && progress->pending_count > 0) {
    if (co_await progress->completion.Wait(server.runtime.GetTime() + timeout)) continue;
    spdlog::warn("no disk has loaded yet: disk_count={} loading_count={}", paths.size(),
                 progress->pending_count);
  }
  const TimePoint deadline = server.runtime.GetTime() + timeout;
  absl::Status last_error = absl::InvalidArgumentError("disk_directories is empty");
  std::vector<std::optional<Promise<LoadResult>>> pending_loads(paths.size());
  for (size_t index = 0; index < paths.size(); ++index) {
    LoadResult disk = (co_await loads[index].TakeValue(deadline))
                          .value_or(absl::DeadlineExceededError("the disk is stalled"));
    const absl::Status status = co_await AddDisk(server, std::move(disk));
    if (status.ok()) continue;
    last_error = AddContext(status, absl::StrFormat("cannot use disk %s", paths[index]));
    if (absl::IsFailedPrecondition(status)) co_return last_error;
    spdlog::error("{}", last_error.ToString());
    if (loads[index].IsSet()) {
      loads[index] = Promise<LoadResult>(server.runtime);
      loads[index].SetValue(status);
    }
    pending_loads[index] = loads[index];
  }
  if (server.disks.empty()) co_return last_error;
  for (size_t index = 0; index < paths.size(); ++index) {
    server.runtime.Spawn(WatchDirectory(server, paths[index], pending_loads[index]));
  }
  co_return absl::OkStatus();
}

}  // namespace rackfs
