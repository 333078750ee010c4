// The operations of FileSystem on open files.
#include <fcntl.h>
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
  ASSIGN_OR_RETURN(target.path, nodes_.GetPath(link));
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
  const fuse_entry_param entry = AddEntry(link, created);
  AttachDescriptor(entry.ino, file);
  // The kernel sends no release for an open that it has abandoned.
  if (fuse_reply_create(request, &entry, &file) != 0) DetachDescriptor(file);
}

absl::Status FileSystem::OpenFile(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
  if ((file->flags & O_TRUNC) != 0) {
    DrainWrites(inode);
    RETURN_IF_ERROR(WaitForResult(client_.Truncate(GetReference(inode), 0)).status());
  }
  AttachDescriptor(inode, *file);
  if (fuse_reply_open(request, file) != 0) DetachDescriptor(*file);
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
  descriptor.writes->Drain();
  // No thread waits for the read-ahead of the page cache.
  const pid_t thread_id = file->lock_owner == 0 ? 0 : fuse_req_ctx(request)->pid;
  if (auto parts = descriptor.reads.ReadSequentially(offset, size, thread_id)) {
    ReplyWithData(request, *std::move(parts));
  } else {
    replies_.AddReply(request, descriptor.reads.ReadRange(offset, size),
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
        HasMappedFile(thread_id, device_, descriptor.file_id) && !IsInSpliceCall(thread_id);
  }
  return descriptor.is_mapped;
}

absl::Status FileSystem::WriteFile(fuse_req_t request, fuse_ino_t /*inode*/, const char* data,
                                   size_t size, off_t offset, fuse_file_info* file) {
  const Descriptor& descriptor = descriptors_.GetHandle(*file);
  // For O_APPEND the kernel passes the size that it last saw, which another client may have
  // changed.
  const bool is_append = (file->flags & O_APPEND) != 0;
  RETURN_IF_ERROR(descriptor.writes->Write(
      descriptor.initial_failure_count, is_append ? std::nullopt : std::optional<uint64_t>(offset),
      {data, size}));
  if ((file->flags & O_DSYNC) != 0) {
    RETURN_IF_ERROR(descriptor.writes->Flush(descriptor.initial_failure_count));
  }
  static prometheus::Counter& written_bytes = GetByteCounter("write");
  written_bytes.Increment(static_cast<double>(size));
  fuse_reply_write(request, size);
  return absl::OkStatus();
}

absl::Status FileSystem::FlushFile(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
  if (descriptors_.GetHandle(*file).is_writable) return SyncFile(request, inode, 0, file);
  fuse_reply_err(request, 0);
  return absl::OkStatus();
}

absl::Status FileSystem::SyncFile(fuse_req_t request, fuse_ino_t /*inode*/, int /*is_data_only*/,
                                  fuse_file_info* file) {
  const Descriptor& descriptor = descriptors_.GetHandle(*file);
  RETURN_IF_ERROR(descriptor.writes->Flush(descriptor.initial_failure_count));
  fuse_reply_err(request, 0);
  return absl::OkStatus();
}

absl::Status FileSystem::ReleaseFile(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
  const Descriptor& descriptor = descriptors_.GetHandle(*file);
  // An asynchronous write can complete after the flush of close().
  if (descriptor.is_writable) descriptor.writes->Drain();
  if (descriptor.is_mapped) {
    ReleaseReceiverRole();
    fuse_lowlevel_notify_inval_inode(session_, inode, /*off=*/0, /*len=*/0);
  }
  DetachDescriptor(*file);
  fuse_reply_err(request, 0);
  return absl::OkStatus();
}

// Without this operation the kernel would use its cached size. A file is reported without holes.
absl::Status FileSystem::SeekDataOrHole(fuse_req_t request, fuse_ino_t inode, off_t offset,
                                        int whence, fuse_file_info* /*file*/) {
  DrainWrites(inode);
  replies_.AddReply(request, client_.GetFileInfo(GetReference(inode)), [=](const FileInfo& file) {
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
  const MutexLock lock(mutex_);
  absl::Status status;
  for (const auto& [file_id, open_inode] : open_inodes_) {
    status.Update(open_inode.writes->Flush(open_inode.writes->GetFailureCount()));
  }
  return status;
}

void FileSystem::DrainWrites(fuse_ino_t inode) {
  std::shared_ptr<WriteQueue> writes;
  {
    const MutexLock lock(mutex_);
    const auto open_inode = open_inodes_.find(nodes_.GetFileId(inode));
    if (open_inode == open_inodes_.end()) return;
    writes = open_inode->second.writes;
  }
  writes->Drain();
}

void FileSystem::AttachDescriptor(fuse_ino_t inode, fuse_file_info& file) {
  std::shared_ptr<WriteQueue> writes;
  {
    const MutexLock lock(mutex_);
    OpenInode& open_inode = open_inodes_[nodes_.GetFileId(inode)];
    if (open_inode.descriptor_count++ == 0) {
      open_inode.writes = std::make_shared<WriteQueue>(client_, GetReference(inode));
    }
    writes = open_inode.writes;
  }
  const bool is_writable = (file.flags & O_ACCMODE) != O_RDONLY;
  file.direct_io = 1;
  file.noflush = !is_writable;
  descriptors_.AddHandle(
      std::make_unique<Descriptor>(nodes_.GetFileId(inode), writes, writes->GetFailureCount(),
                                   is_writable, client_),
      file);
}

void FileSystem::DetachDescriptor(const fuse_file_info& file) {
  const std::unique_ptr<Descriptor> descriptor = descriptors_.RemoveHandle(file);
  const MutexLock lock(mutex_);
  if (--open_inodes_[descriptor->file_id].descriptor_count == 0)
    open_inodes_.erase(descriptor->file_id);
}

}  // namespace rackfs
