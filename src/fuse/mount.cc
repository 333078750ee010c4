#include "fuse/mount.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <filesystem>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "client/client_loop.h"
#include "client/namespace_version.h"
#include "common/constants.h"
#include "common/status.h"
#include "fuse/file_system.h"
#include "fuse/request_loop.h"

namespace rackfs {
namespace {

FileSystem* GetFileSystem(fuse_req_t request) {
  return static_cast<FileSystem*>(fuse_req_userdata(request));
}

// Adapts a FileSystem method to its fuse_lowlevel_ops member, from which `Parameters` are deduced.
template <auto kOperation, typename... Parameters>
void DispatchOperation(fuse_req_t request, Parameters... parameters) {
  const absl::Status status = (GetFileSystem(request)->*kOperation)(request, parameters...);
  if (!status.ok()) ReplyWithError(request, status);
}

// After ENOSYS or EOPNOTSUPP the kernel would copy from its page cache, which can be stale. EINVAL
// selects the caller's read().
template <typename... Parameters>
void RefuseCopy(fuse_req_t request, Parameters... /*parameters*/) {
  ReplyWithError(request, absl::InvalidArgumentError("copy_file_range is not supported"));
}

void ConfigureConnection(void* /*user_data*/, fuse_conn_info* connection) {
  connection->max_write = kMaxWriteBytes;
  // The kernel clears set-user-ID bits itself. Two defaults must stay: FUSE_CAP_AUTO_INVAL_DATA,
  // because mmap() uses the page cache despite direct I/O, and FUSE_CAP_ASYNC_DIO, without which
  // io_uring fills the rest of a short read by reading the same offset again.
  connection->want &= ~FUSE_CAP_HANDLE_KILLPRIV;
  // Reads of pages would queue behind asynchronous writes, which can wait for those pages.
  connection->want &= ~FUSE_CAP_ASYNC_READ;
  // With this capability the kernel would set the size without the lock of the inode.
  connection->want &= ~FUSE_CAP_ATOMIC_O_TRUNC;
}

constexpr fuse_lowlevel_ops kOperations = {
    .init = ConfigureConnection,
    .lookup = DispatchOperation<&FileSystem::LookUpName>,
    .forget = DispatchOperation<&FileSystem::ForgetInode>,
    .getattr = DispatchOperation<&FileSystem::GetAttributes>,
    .setattr = DispatchOperation<&FileSystem::SetAttributes>,
    .readlink = DispatchOperation<&FileSystem::ReadSymlink>,
    .mkdir = DispatchOperation<&FileSystem::CreateDirectory>,
    .unlink = DispatchOperation<&FileSystem::RemoveFile>,
    .rmdir = DispatchOperation<&FileSystem::RemoveDirectory>,
    .symlink = DispatchOperation<&FileSystem::CreateSymlink>,
    .rename = DispatchOperation<&FileSystem::RenameEntry>,
    .open = DispatchOperation<&FileSystem::OpenFile>,
    .read = DispatchOperation<&FileSystem::ReadFile>,
    .write = DispatchOperation<&FileSystem::WriteFile>,
    .flush = DispatchOperation<&FileSystem::FlushFile>,
    .release = DispatchOperation<&FileSystem::ReleaseFile>,
    .fsync = DispatchOperation<&FileSystem::SyncFile>,
    .opendir = DispatchOperation<&FileSystem::OpenDirectory>,
    .readdir = DispatchOperation<&FileSystem::ReadDirectory>,
    .releasedir = DispatchOperation<&FileSystem::ReleaseDirectory>,
    .statfs = DispatchOperation<&FileSystem::GetCapacity>,
    .getxattr = DispatchOperation<&FileSystem::GetExtendedAttribute>,
    .removexattr = DispatchOperation<&FileSystem::RemoveExtendedAttribute>,
    .access = DispatchOperation<&FileSystem::CheckAccess>,
    .create = DispatchOperation<&FileSystem::CreateFile>,
    .getlk = DispatchOperation<&FileSystem::TestRecordLock>,
    .setlk = DispatchOperation<&FileSystem::SetRecordLock>,
    .poll = DispatchOperation<&FileSystem::PollFile>,
    .flock = DispatchOperation<&FileSystem::SetFileLock>,
    .copy_file_range = RefuseCopy,
    .lseek = DispatchOperation<&FileSystem::SeekDataOrHole>,
};

// AT_STATX_DONT_SYNC sends no request.
absl::StatusOr<dev_t> GetDevice(const std::string& path) {
  struct statx attributes = {};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, /*mask=*/0, &attributes) != 0) {
    return absl::ErrnoToStatus(errno, "statx " + path);
  }
  return makedev(attributes.stx_dev_major, attributes.stx_dev_minor);
}

// libfuse unmounts by path, which can lead to another mount after a lazy unmount. It does nothing
// if its descriptor reports an error, as a pipe without a reader does.
void Unmount(fuse_session* session, const std::string& mount_path,
             const absl::StatusOr<dev_t>& device) {
  if (const auto current = GetDevice(mount_path);
      device.ok() && current.ok() && *current != *device) {
    std::array<int, 2> ends{};
    if (pipe2(ends.data(), O_CLOEXEC) != 0) return;
    dup3(ends[1], fuse_session_fd(session), O_CLOEXEC);
    for (const int end : ends) close(end);
  }
  fuse_session_unmount(session);
}

absl::Status RunSession(fuse_session* session, FileSystem& file_system,
                        const MountOptions& options) {
  if (fuse_set_signal_handlers(session) != 0)
    return absl::InternalError("cannot set signal handlers");
  const absl::Cleanup remove_handlers = [&] {
    // The process is ending, and must still close its session. libfuse keeps this disposition.
    std::signal(SIGTERM, SIG_IGN);
    fuse_remove_signal_handlers(session);
  };
  std::error_code ignored_error;
  const std::string mount_path = std::filesystem::canonical(options.mount_point, ignored_error);
  if (fuse_session_mount(session, options.mount_point.c_str()) != 0) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "cannot mount at %s; check /dev/fuse and the fuse3 package", options.mount_point));
  }
  const absl::StatusOr<dev_t> device = GetDevice(mount_path);
  const absl::Cleanup unmount = [&] { Unmount(session, mount_path, device); };
  RETURN_IF_ERROR(device.status());
  RETURN_IF_ERROR(file_system.AttachSession(session, mount_path, *device));
  if (options.on_mounted) options.on_mounted();

  absl::Status status = ServeRequests(session, file_system.GetAdmission());
  status.Update(file_system.CompleteOperations());
  return status;
}

}  // namespace

absl::Status ServeMount(Client& client, const MountOptions& options) {
  if (std::error_code error; !std::filesystem::is_directory(options.mount_point, error)) {
    return absl::FailedPreconditionError(
        absl::StrFormat("mount point is not a directory: %s", options.mount_point));
  }
  ASSIGN_OR_RETURN(const FileInfo root, client.GetFileInfo(options.root_path).Get());
  if (!root.is_directory) {
    return absl::FailedPreconditionError(absl::StrFormat("not a directory: %s", options.root_path));
  }
  // Fails if masters of release 0.3.0 serve a feature level that is too low.
  RETURN_IF_ERROR(FetchNamespaceVersion(client).status());
  ClientLoop& loop = ClientLoop::FromClient(client);
  ClientCore& core = loop.GetCore();
  // The mount has no retryable errno, and has already accepted the bytes of a buffered write.
  RETURN_IF_ERROR(loop.StartOperation(core.DisableEarlyRefusals()).Get());
  FileSystem file_system(client, options, root, core.GetTimeout(),
                         [&core] { return core.GetRollbackCount(); });

  fuse_args arguments = FUSE_ARGS_INIT(0, nullptr);
  const absl::Cleanup free_arguments = [&] { fuse_opt_free_args(&arguments); };
  for (const char* argument :
       {"rackfs", "-ofsname=rackfs,subtype=rackfs", options.is_read_only ? "-oro" : "-orw"}) {
    fuse_opt_add_arg(&arguments, argument);
  }
  const std::unique_ptr<fuse_session, decltype(&fuse_session_destroy)> session(
      fuse_session_new(&arguments, &kOperations, sizeof(kOperations), &file_system),
      fuse_session_destroy);
  if (session == nullptr) return absl::InternalError("cannot create the FUSE session");

  return RunSession(session.get(), file_system, options);
}

}  // namespace rackfs
