#include "cli/node/data_directories.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <thread>

#include <absl/cleanup/cleanup.h>

#include "chunkserver/disk/device.h"
#include "chunkserver/disk/disk_identity.h"
#include "cli/exit_status.h"
#include "cli/output.h"
#include "client/transfer/local_file.h"
#include "common/status.h"
#include "paxos/storage/storage_layout.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/system_call.h"

namespace rackfs {
namespace {

namespace fs = std::filesystem;

constexpr int kLockAttemptCount = 20;
constexpr Duration kLockRetryDelay = 100ms;

absl::Status CheckWriteAccess(const std::string& path) {
  if (access(path.c_str(), W_OK) == 0) return absl::OkStatus();
  return MakeLocalError("cannot use data directory", path);
}

bool IsOnRootFileSystem(const std::string& path) {
  struct stat root{};
  struct stat directory{};
  return stat("/", &root) == 0 && stat(path.c_str(), &directory) == 0 &&
         root.st_dev == directory.st_dev;
}

// The two functions below return whether `path` needed formatting.
absl::StatusOr<bool> FormatMasterIfNew(const std::string& path) {
  if (CheckMasterDirectory(path).ok()) return false;
  RETURN_IF_ERROR(FormatMasterDirectory(path));
  return true;
}

absl::StatusOr<bool> FormatDiskIfNew(const std::string& path, const std::string& cluster_id,
                                     bool allow_root_file_system) {
  LinuxRuntime runtime;
  absl::StatusOr<std::shared_ptr<Disk>> locked_disk = runtime.OpenDisk(path);
  // A running chunkserver holds the locks of the disks that it serves, and briefly takes the
  // others.
  for (int attempt = 1;
       attempt < kLockAttemptCount && absl::IsFailedPrecondition(locked_disk.status()); ++attempt) {
    if (access((fs::path(path) / kIdentityPath).c_str(), F_OK) == 0) return false;
    std::this_thread::sleep_for(kLockRetryDelay);
    locked_disk = runtime.OpenDisk(path);
  }
  ASSIGN_OR_RETURN(const std::shared_ptr<Disk> disk, std::move(locked_disk));
  const absl::Cleanup shut_down_runtime = [&] { runtime.Shutdown(); };
  const absl::Status status = runtime.RunUntilComplete(ReadDiskIdentity(*disk)).status();
  if (status.ok()) return false;
  if (!absl::IsNotFound(status)) return AddContext(status, path);
  if (!allow_root_file_system && IsOnRootFileSystem(path)) {
    return absl::FailedPreconditionError(
        path + " is on the root file system; mount its disk, or pass --allow-root-file-system");
  }
  RETURN_IF_ERROR(runtime.RunUntilComplete(FormatDisk(runtime, *disk, cluster_id)).status());
  return true;
}

absl::Status FormatDirectory(const NodeConfig& config, const std::string& path,
                             bool allow_root_file_system) {
  RETURN_IF_ERROR(CheckWriteAccess(path));
  RETURN_IF_ERROR(CheckDirectoryOwner(path));
  ASSIGN_OR_RETURN(const bool is_new,
                   config.role == NodeRole::kMaster
                       ? FormatMasterIfNew(path)
                       : FormatDiskIfNew(path, config.cluster_id, allow_root_file_system));
  PrintLine(path + (is_new ? ": formatted" : ": already formatted, unchanged"));
  return absl::OkStatus();
}

}  // namespace

absl::Status CheckMasterDirectory(const std::string& path) {
  RETURN_IF_ERROR(CheckWriteAccess(path));
  if (fs::exists(fs::path(path) / paxos::kDirectoryPath)) return absl::OkStatus();
  return AddHint(absl::FailedPreconditionError(absl::StrFormat(
                     "data_directory %s is not formatted, so its mount may be missing", path)),
                 kFormatHint);
}

void WaitUntilDirectoryIsUnlocked(const std::string& path) {
  // The next start of the server reports any error.
  const FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  TEMP_FAILURE_RETRY(flock(directory.GetValue(), LOCK_EX));
}

absl::Status FormatMasterDirectory(const std::string& path) {
  RETURN_IF_ERROR(CheckWriteAccess(path));
  return CreateLocalDirectories(fs::path(path) / paxos::kDirectoryPath);
}

absl::Status CheckDirectoryOwner(const std::string& path) {
  struct stat directory{};
  if (geteuid() != 0 || stat(path.c_str(), &directory) != 0 || directory.st_uid == 0) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(absl::StrFormat(
      "%s belongs to uid %d, which could not write files that root creates; run this command as "
      "that user, for example with `runuser -u rackfs --`",
      path, directory.st_uid));
}

absl::Status FormatDataDirectories(const NodeConfig& config, bool allow_root_file_system) {
  size_t error_count = 0;
  for (const std::string& path : config.directories) {
    const absl::Status status = FormatDirectory(config, path, allow_root_file_system);
    if (status.ok()) continue;
    PrintError(std::string(status.message()));
    ++error_count;
  }
  if (error_count == 0) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrFormat("cannot format %d of the %d data directories of %s", error_count,
                      config.directories.size(), config.name));
}

}  // namespace rackfs
