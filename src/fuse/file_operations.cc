// The operations of FileSystem on open files.
#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <cerrno>
#include <climits>

#include "common/metrics.h"
#include "common/status.h"
#include "fuse/caller_inspection.h"
#include "fuse/file_system.h"
#include "fuse/request_loop.h"

namespace rackfs {
namespace {

constexpr Duration kLockReleaseRetryDelay = 1s;

prometheus::Counter& GetByteCounter(const std::string& kind) {
  return GetCounter("rackfs_mount_bytes_total", "Bytes read or written through the mount",
                    {{"kind", kind}});
}

void ReplyWithData(fuse_req_t request, std::vector<Buffer> parts) {
  // The reply header takes one more vector.
  if (parts.size() >= IOV_MAX) parts = {Buffer::Concatenate(parts)};
  std::vector<iovec> vectors;
  vectors.reserve(parts.size());
  for (const Buffer& part : parts) vectors.push_back({part.data(), part.size()});
  static prometheus::Counter& read_bytes = GetByteCounter("read");
  for (const iovec& vector : vectors) read_bytes.Increment(static_cast<double>(vector.iov_len));
  fuse_reply_iov(request, vectors.data(), static_cast<int>(vectors.size()));
}

}  // namespace

absl::Status FileSystem::CreateFile(fuse_req_t request, fuse_ino_t parent, const char* name,
                                    mode_t mode, fuse_file_info* file) {
  const NodeTable::Link link(parent, name);
  PublishOptions target;
  ASSIGN_OR_RETURN(target.path, GetPath(link));
  if ((mode & ALLPERMS) != kDefaultFileMode) SetModeAttribute(mode, target.attributes);
  const auto send_reply = [=, this, file = *file](const FileInfo& created) {
    ReplyToCreate(request, link, created, file);
  };
  const auto handle_result = [=, this, flags = file->flags](absl::StatusOr<FileInfo> created) {
    if (created.ok()) {
      send_reply(*created);
    } else if (!absl::IsAlreadyExists(created.status()) || (flags & O_EXCL) != 0) {
      ReplyWithError(request, created.status());
    } else {
      // Another client created the file after the kernel's lookup.
      replies_.AddReply(request,
                        (flags & O_TRUNC) != 0 ? client_.Truncate(target.path, 0)
                                               : client_.OpenOrCreateFile(target.path),
                        send_reply);
    }
  };
  replies_.AddCallback(client_.WriteFile(target, {}), handle_result);
  return absl::OkStatus();
}

void FileSystem::ReplyToCreate(fuse_req_t request, const NodeTable::Link& link,
                               const FileInfo& created, fuse_file_info file) {
  const fuse_ino_t inode = nodes_.AddLookup(created.file_id, link);
  const auto send_reply = [=, this](absl::StatusOr<std::shared_ptr<SharedFile>> opened) mutable {
    if (!opened.ok()) {
      ForgetLookups(inode, 1);
      ReplyWithError(request, opened.status());
      return;
    }
    AttachDescriptor(*std::move(opened), file);
    const fuse_entry_param entry = {
        .ino = inode,
        .attr = sizes_.OfferAttributes(inode, created, /*is_unconditional=*/true),
        .attr_timeout = cache_seconds_};
    // The kernel sends no release for an open that it has abandoned.
    if (fuse_reply_create(request, &entry, &file) != 0) DetachDescriptor(inode, file);
  };
  open_files_->OpenFile(created.file_id, inode, send_reply);
}

absl::Status FileSystem::OpenFile(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
  if (probe_.IsProbeThread(fuse_req_ctx(request)->pid)) {
    file->fh = kProbeHandleId;
    file->direct_io = file->keep_cache = file->noflush = 1;
    fuse_reply_open(request, file);
    return absl::OkStatus();
  }
  const uint64_t file_id = nodes_.GetFileId(inode);
  const auto handle_result =
      [=, this, file = *file](absl::StatusOr<std::shared_ptr<SharedFile>> opened) mutable {
        if (!opened.ok()) {
          ReplyWithError(request, opened.status());
          return;
        }
        AttachDescriptor(*std::move(opened), file);
        SynchronizeSize(file_id, [=, this](const absl::Status& status) {
          if (!status.ok()) ReplyWithError(request, status);
          if (!status.ok() || fuse_reply_open(request, &file) != 0) DetachDescriptor(inode, file);
        });
      };
  open_files_->OpenFile(file_id, inode, handle_result);
  return absl::OkStatus();
}

absl::Status FileSystem::ReadFile(fuse_req_t request, fuse_ino_t /*inode*/, size_t size,
                                  off_t offset, fuse_file_info* file) {
  Descriptor& descriptor = descriptors_.GetHandle(*file);
  // Only a read into the page cache has no lock owner. Some kernels use that cache for sendfile()
  // and splice() despite direct I/O, and never revalidate it. EINVAL selects the caller's read().
  if (file->lock_owner == 0 && !VerifyMapping(descriptor, fuse_req_ctx(request)->pid)) {
    return absl::InvalidArgumentError("only memory mappings may use the page cache");
  }
  if (file->lock_owner != 0) {
    RETURN_IF_ERROR(
        descriptor.position_guard.CheckTransfer(fuse_req_ctx(request)->pid, file->flags, offset));
  }
  // A writer must not take the content without its failed writes for the whole.
  const absl::Status write_status = descriptor.file->writes.Flush(descriptor.initial_failure_count);
  if (descriptor.is_writable) RETURN_IF_ERROR(write_status);
  const std::shared_ptr<ReadDelegation>& delegation = descriptor.file->delegation;
  const std::optional<ContentState> state =
      delegation ? delegation->GetCurrentState() : std::nullopt;
  std::optional<std::vector<Buffer>> parts = std::vector<Buffer>();
  if (!state || static_cast<uint64_t>(offset) < state->size) {
    parts = descriptor.reads.ReadSequentially(offset, size, state, descriptor.file->has_writer);
  }
  AdvisoryLocks& locks = descriptor.file->locks;
  if (locks.HasOwner()) {
    if (!parts) {
      ASSIGN_OR_RETURN(Buffer data, WaitForResult(descriptor.reads.ReadRange(offset, size, state)));
      parts.emplace().push_back(std::move(data));
    }
    RETURN_IF_ERROR(locks.VerifyLocks(delegation ? delegation->GetCurrentState() : std::nullopt));
  }
  if (parts) {
    ReplyWithData(request, *std::move(parts));
  } else {
    replies_.AddReply(request, descriptor.reads.ReadRange(offset, size, state),
                      [request](Buffer data) { ReplyWithData(request, {std::move(data)}); });
  }
  return absl::OkStatus();
}

bool FileSystem::VerifyMapping(Descriptor& descriptor, pid_t thread_id) const {
  // A call's read-ahead is decided before its last request, and thus before the call returns.
  const BlockingLock lock(descriptor.inspection_mutex);
  if (!descriptor.is_mapped) {
    ReleaseReceiverRole();
    // The mapping in /proc can belong to another descriptor.
    descriptor.is_mapped =
        HasMappedFile(thread_id, device_, descriptor.file->file_id) && !IsInSpliceCall(thread_id);
  }
  return descriptor.is_mapped;
}

absl::Status FileSystem::WriteFile(fuse_req_t request, fuse_ino_t inode, const char* data,
                                   size_t size, off_t offset, fuse_file_info* file) {
  const KernelSizes::LockedRequest locked_request = sizes_.BeginLockedRequest(inode);
  Descriptor& descriptor = descriptors_.GetHandle(*file);
  WriteQueue& writes = descriptor.file->writes;
  // For O_APPEND the kernel passes the size that it last saw, which another client may change.
  std::optional<uint64_t> file_offset;
  if ((file->flags & O_APPEND) == 0) file_offset = offset;
  {
    const BlockingLock lock(descriptor.write_order_mutex);
    RETURN_IF_ERROR(descriptor.position_guard.CheckTransfer(fuse_req_ctx(request)->pid, file->flags,
                                                            file_offset));
    // The request of RWF_APPEND equals that of a write at the end of the file.
    const WriteAtOptions options = {.expects_no_data = file_offset && has_feature_level_2_ &&
                                                       sizes_.BeginWrite(inode, offset, size)};
    RETURN_IF_ERROR(
        writes.Write(descriptor.initial_failure_count, file_offset, options, {data, size}));
  }
  if ((file->flags & O_DSYNC) != 0) RETURN_IF_ERROR(writes.Flush(descriptor.initial_failure_count));
  static prometheus::Counter& written_bytes = GetByteCounter("write");
  written_bytes.Increment(static_cast<double>(size));

  const uint64_t file_id = descriptor.file->file_id;
  // The kernel drops the cached pages of `inode` only, not those of the file's other names.
  for (const uint64_t node_id : sizes_.ListOpenNodes(file_id)) {
    if (node_id == inode) continue;
    ReleaseReceiverRole();
    fuse_lowlevel_notify_inval_inode(session_, node_id, /*off=*/0, /*len=*/0);
  }
  sizes_.RecordWriteReply(inode, offset + size);
  SynchronizeSize(file_id, [request, size, locked_request](const absl::Status& /*status*/) {
    fuse_reply_write(request, size);
  });
  return absl::OkStatus();
}

absl::Status FileSystem::FlushFile(fuse_req_t request, fuse_ino_t /*inode*/, fuse_file_info* file) {
  if (file->fh != kProbeHandleId) {
    const Descriptor& descriptor = descriptors_.GetHandle(*file);
    absl::Status status;
    if (descriptor.is_writable)
      status = descriptor.file->writes.Flush(descriptor.initial_failure_count);
    status.Update(descriptor.file->locks.ReleaseProcessLocks(file->lock_owner));
    RETURN_IF_ERROR(status);
  }
  fuse_reply_err(request, 0);
  return absl::OkStatus();
}

absl::Status FileSystem::SyncFile(fuse_req_t request, fuse_ino_t inode, int /*is_data_only*/,
                                  fuse_file_info* file) {
  const KernelSizes::LockedRequest locked_request = sizes_.BeginLockedRequest(inode);
  const Descriptor& descriptor = descriptors_.GetHandle(*file);
  RETURN_IF_ERROR(descriptor.file->writes.Flush(descriptor.initial_failure_count));
  SynchronizeSize(
      descriptor.file->file_id,
      [request, locked_request](const absl::Status& /*status*/) { fuse_reply_err(request, 0); });
  return absl::OkStatus();
}

absl::Status FileSystem::ReleaseFile(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
  if (file->fh == kProbeHandleId) {
    fuse_reply_err(request, 0);
    return absl::OkStatus();
  }
  const Descriptor& descriptor = descriptors_.GetHandle(*file);
  // close() does not wait for this request. Releasing first orders it before the caller's next
  // lock.
  const auto release_locks = [shared_file = descriptor.file, handle_id = file->fh] {
    return shared_file->locks.ReleaseDescriptorLocks(handle_id).ok();
  };
  const bool has_released_locks = release_locks();
  // An asynchronous write can complete after the flush of close().
  if (descriptor.is_writable) descriptor.file->writes.Drain();
  if (descriptor.is_mapped) {
    ReleaseReceiverRole();
    fuse_lowlevel_notify_inval_inode(session_, inode, /*off=*/0, /*len=*/0);
  }
  const auto send_reply = [=, this, file = *file] {
    DetachDescriptor(inode, file);
    fuse_reply_err(request, 0);
  };
  if (has_released_locks) {
    send_reply();
    return absl::OkStatus();
  }
  tasks_.StartTask([=, this] {
    while (tasks_.Sleep(kLockReleaseRetryDelay) && !release_locks()) {
    }
    send_reply();
  });
  return absl::OkStatus();
}

absl::Status FileSystem::PollFile(fuse_req_t request, fuse_ino_t /*inode*/, fuse_file_info* file,
                                  fuse_pollhandle* notification) {
  if (notification != nullptr) fuse_pollhandle_destroy(notification);
  descriptors_.GetHandle(*file).position_guard.RecordPoll(file->poll_events);
  fuse_reply_poll(request, POLLIN | POLLOUT | POLLRDNORM | POLLWRNORM);
  return absl::OkStatus();
}

// Without this operation the kernel would use its cached size. A file is reported without holes.
absl::Status FileSystem::SeekDataOrHole(fuse_req_t request, fuse_ino_t inode, off_t offset,
                                        int whence, fuse_file_info* /*file*/) {
  const KernelSizes::LockedRequest locked_request = sizes_.BeginLockedRequest(inode);
  DrainWrites(inode);
  replies_.AddReply(request, client_.GetFileInfo(GetReference(inode)),
                    [request, offset, whence, locked_request](const FileInfo& file) {
                      const auto size = static_cast<off_t>(file.size);
                      if (offset < 0 || offset >= size) {
                        fuse_reply_err(request, ENXIO);
                      } else {
                        fuse_reply_lseek(request, whence == SEEK_DATA ? offset : size);
                      }
                    });
  return absl::OkStatus();
}

absl::Status FileSystem::CompleteOperations() {
  replies_.WaitUntilEmpty();
  sizes_.Cancel();
  tasks_.Stop();
  tracker_->Stop();
  return open_files_->CloseAll();
}

void FileSystem::DrainWrites(fuse_ino_t inode) {
  if (const auto file = open_files_->FindFile(nodes_.GetFileId(inode))) file->writes.Drain();
}

void FileSystem::AttachDescriptor(std::shared_ptr<SharedFile> shared_file, fuse_file_info& file) {
  file.direct_io = 1;
  const bool is_writable = (file.flags & O_ACCMODE) != O_RDONLY;
  if (is_writable) shared_file->has_writer = true;
  descriptors_.AddHandle(std::make_unique<Descriptor>(std::move(shared_file), is_writable, client_),
                         file);
}

void FileSystem::DetachDescriptor(fuse_ino_t inode, const fuse_file_info& file) {
  open_files_->CloseFile(descriptors_.RemoveHandle(file)->file->file_id, inode);
}

}  // namespace rackfs
