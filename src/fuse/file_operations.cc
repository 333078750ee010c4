// The operations of FileSystem on open files.
#include <fcntl.h>
#include <poll.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <utility>

#include <absl/cleanup/cleanup.h>
#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "common/status.h"
#include "fuse/file_system.h"
#include "fuse/kernel/caller_inspection.h"
#include "fuse/request_loop.h"

namespace rackfs {
namespace {

constexpr Duration kLockReleaseRetryDelay = 1s;
constexpr Duration kPageReadPollInterval = 10ms;
constexpr Duration kProbePollInterval = 1ms;

// Short, because the answer to a recall waits for the reply to a create.
constexpr Duration kRenewalTimeout = 2s;

// RWF_NOAPPEND of Linux 6.9.
constexpr uint64_t kNoAppendFlag = 0x20;

bool IsWritable(const fuse_file_info& file) { return (file.flags & O_ACCMODE) != O_RDONLY; }

absl::Status CheckRetention(const FileInfo& file) {
  if (file.retain_until_unix_ms <= absl::ToUnixMillis(absl::Now())) return absl::OkStatus();
  return WithReason(absl::PermissionDeniedError(
                        absl::StrFormat("the file has a retention lock: file_id=%d", file.file_id)),
                    ErrorReason::kRetentionLocked);
}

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
  SetModeAttribute(mode, target.attributes);
  StartCreate(request, link, target, *file);
  return absl::OkStatus();
}

void FileSystem::StartCreate(fuse_req_t request, const NodeTable::Link& link,
                             const PublishOptions& target, const fuse_file_info& file) {
  const auto open_existing = [=, this](const absl::StatusOr<FileInfo>& existing) {
    absl::Status status = existing.status();
    if (absl::IsNotFound(status)) {
      StartCreate(request, link, target, file);
      return;
    }
    if (status.ok() && existing->attributes.contains(kSymlinkAttribute)) {
      // The kernel repeats its lookup, and then follows the link.
      status = WithReason(absl::AbortedError("a symbolic link was created: " + target.path),
                          ErrorReason::kFileChanged);
    }
    if (status.ok() && IsWritable(file)) status = CheckRetention(*existing);
    if (status.ok()) {
      ReplyToCreate(request, link, *existing, file);
    } else {
      ReplyWithError(request, status);
    }
  };
  const auto handle_result = [=, this](const absl::StatusOr<FileInfo>& created) {
    if (created.ok()) {
      ReplyToCreate(request, link, *created, file);
    } else if (!absl::IsAlreadyExists(created.status()) || (file.flags & O_EXCL) != 0) {
      ReplyWithError(request, created.status());
    } else {
      // Another client created the file after the kernel's lookup.
      replies_.AddCallback((file.flags & O_TRUNC) != 0 ? client_.Truncate(target.path, 0)
                                                       : client_.OpenOrCreateFile(target.path),
                           open_existing);
    }
  };
  replies_.AddCallback(client_.WriteFile(target, {}), handle_result);
}

void FileSystem::ReplyToCreate(fuse_req_t request, const NodeTable::Link& link,
                               const FileInfo& created, const fuse_file_info& file) {
  const fuse_ino_t inode = nodes_.AddLookup(created.file_id, link);
  const auto send_reply = [=, this](std::shared_ptr<SharedFile> shared_file) {
    fuse_file_info opened = file;
    AttachDescriptor(std::move(shared_file), opened);
    const fuse_entry_param entry = {
        .ino = inode, .attr = sizes_.OfferAttributes(inode, created, /*is_unconditional=*/true)};
    // The kernel sends no release for an open that it has abandoned.
    if (fuse_reply_create(request, &entry, &opened) != 0) DetachDescriptor(inode, opened);
  };
  const auto handle_result = [=, this](const absl::StatusOr<std::shared_ptr<SharedFile>>& opened) {
    if (!opened.ok()) {
      ForgetLookups(inode, 1);
      ReplyWithError(request, MarkStaleNode(opened.status()));
      return;
    }
    const std::shared_ptr<SharedFile>& shared_file = *opened;
    const auto has_expired = [shared_file] {
      return !shared_file->delegation->IsConfirmationCurrent();
    };
    if (!has_expired()) {
      send_reply(shared_file);
      return;
    }
    // A grant that has waited for a failover has already expired, and the first append would fail.
    tasks_.StartTask([=, this, deadline = TimePoint::clock::now() + kRenewalTimeout] {
      while (has_expired() && TimePoint::clock::now() < deadline &&
             tasks_.Sleep(kDelegationPollInterval)) {
      }
      send_reply(shared_file);
    });
  };
  open_files_->OpenFile(created.file_id, inode, handle_result);
}

absl::Status FileSystem::OpenFile(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
  if (probe_.IsProbeThread(fuse_req_ctx(request)->pid)) {
    sizes_.RecordProbeOpen(inode);
    file->fh = kProbeHandleId;
    file->direct_io = file->noflush = 1;
    file->keep_cache = (file->flags & kDropPagesFlag) == 0;
    fuse_reply_open(request, file);
    return absl::OkStatus();
  }
  const bool is_writable = IsWritable(*file);
  if (!is_writable) {
    OpenNode(request, inode, *file, std::nullopt);
    return absl::OkStatus();
  }
  // Writes are buffered, and many programs ignore the error of close().
  const auto open_node = [=, this, file = *file](const FileInfo& info) {
    if (const absl::Status status = CheckRetention(info); is_writable && !status.ok()) {
      ReplyWithError(request, status);
    } else {
      OpenNode(request, inode, file, GetContentState(info));
    }
  };
  replies_.AddNodeReply(request,
                        client_.GetFileInfo(FileReference::FromId(nodes_.GetFileId(inode)),
                                            {.requires_write_access = is_writable}),
                        open_node);
  return absl::OkStatus();
}

void FileSystem::OpenNode(fuse_req_t request, fuse_ino_t inode, const fuse_file_info& file,
                          const std::optional<ContentState>& state) {
  const uint64_t file_id = nodes_.GetFileId(inode);
  const uint64_t rollback_count = count_rollbacks_();
  const std::shared_ptr<PrefetchedFile> prefetched_file =
      IsWritable(file) ? nullptr : prefetcher_.StartPrefetch(file_id, sizes_.GetOfferedSize(inode));
  const auto handle_result =
      [=, this, file = file](absl::StatusOr<std::shared_ptr<SharedFile>> opened) mutable {
        if (!opened.ok()) {
          ReplyWithError(request, MarkStaleNode(opened.status()));
          return;
        }
        AttachDescriptor(*std::move(opened), file);
        // After a restore of the masters, a version can name other content.
        if (Descriptor& descriptor = descriptors_.GetHandle(file);
            descriptor.initial_rollback_count == rollback_count) {
          descriptor.prefetched_file = prefetched_file;
        }
        if (state) sizes_.ObserveState(file_id, *state);
        const auto send_reply = [=, this](const absl::Status& status) {
          if (!status.ok()) ReplyWithError(request, status);
          if (!status.ok() || fuse_reply_open(request, &file) != 0) DetachDescriptor(inode, file);
        };
        // An append would fail with an extended size, and fcntl() can set O_APPEND later.
        if (!IsWritable(file) || !sizes_.NeedsExtension(file_id)) {
          SynchronizeSize(file_id, send_reply);
          return;
        }
        tasks_.StartTask([=, this] {
          WaitForDelegation(file_id, [&] { return sizes_.NeedsExtension(file_id); });
          SynchronizeSize(file_id, send_reply);
        });
      };
  open_files_->OpenFile(file_id, inode, handle_result);
}

absl::Status FileSystem::ReadFile(fuse_req_t request, fuse_ino_t inode, size_t size, off_t offset,
                                  fuse_file_info* file) {
  Descriptor& descriptor = descriptors_.GetHandle(*file);
  std::optional<PageRead> page_read;
  // Only a read into the page cache has no lock owner.
  if (file->lock_owner == 0) {
    page_read = {.request = pending_page_reads_.AddRead({GetRequestId(), file->fh,
                                                         fuse_req_ctx(request)->pid, inode,
                                                         static_cast<uint64_t>(offset), size}),
                 .extension_sequence = sizes_.GetExtensionSequence(descriptor.file->file_id)};
    sizes_.RecordPageRead(descriptor.file->file_id, inode, offset, size);
  }
  // Some kernels use the page cache for sendfile() and splice() despite direct I/O, and never
  // revalidate it. EINVAL selects the caller's read().
  if (page_read && !VerifyMapping(descriptor, *page_read->request)) {
    return absl::InvalidArgumentError("only memory mappings may use the page cache");
  }
  if (file->lock_owner == 0) {
    descriptor.file->has_new_pages = true;
    descriptor.file->page_reads.RecordRead(offset, size);
  } else {
    descriptor.file->page_read_refusals.RecordDirectRead(file->fh, offset);
    RETURN_IF_ERROR(
        descriptor.position_guard.CheckTransfer(fuse_req_ctx(request)->pid, file->flags, offset));
  }
  RETURN_IF_ERROR(CheckHistory(descriptor));
  // A writer must not take the content without its failed writes for the whole. A page read is
  // exempt: its error would be SIGBUS, also for a page that this mount has dropped by itself.
  if (file->lock_owner != 0) {
    const absl::Status status = descriptor.file->writes.Flush(descriptor.initial_failure_count);
    if (descriptor.is_writable) RETURN_IF_ERROR(status);
  }
  const std::shared_ptr<ReadDelegation>& delegation = descriptor.file->delegation;
  const std::optional<ContentState> state = delegation->GetCurrentState();
  if (page_read)
    page_read->version = state ? state->version : sizes_.GetVersion(descriptor.file->file_id);
  std::optional<std::vector<Buffer>> parts = std::vector<Buffer>();
  if (!state || static_cast<uint64_t>(offset) < state->size) {
    std::optional<Buffer> prefetched_range;
    if (state && descriptor.prefetched_file) {
      prefetched_range = descriptor.prefetched_file->ReadRange(offset, size, *delegation);
    }
    if (prefetched_range) {
      parts->push_back(*std::move(prefetched_range));
    } else {
      ASSIGN_OR_RETURN(parts, descriptor.reads.ReadSequentially(offset, size, state,
                                                                descriptor.file->has_writer));
    }
  }
  // Without a recall, the kernel would answer the next asynchronous read from an outdated size. A
  // change of the size waits for cached pages, so the read of one must not wait for it.
  const bool updates_size = file->lock_owner != 0 && !state &&
                            !delegation->IsConfirmationCurrent() &&
                            sizes_.MayBeAtEnd(inode, offset + size + 1);
  AdvisoryLocks& locks = descriptor.file->locks;
  if (!parts && (updates_size || locks.HasOwner())) {
    ASSIGN_OR_RETURN(Buffer data, WaitForResult(descriptor.reads.ReadRange(offset, size, state)));
    parts.emplace().push_back(std::move(data));
  }
  if (locks.HasOwner()) {
    RETURN_IF_ERROR(locks.VerifyLocks(delegation->GetCurrentState()));
  }
  // The query for these bytes can be the first to show a restore.
  RETURN_IF_ERROR(CheckHistory(descriptor));
  const auto send_reply = [=, this](std::vector<Buffer> data) {
    if (page_read) {
      ReplyToPageRead(request, *page_read, std::move(data));
    } else {
      ReplyWithData(request, std::move(data));
    }
  };
  if (parts && updates_size) {
    ASSIGN_OR_RETURN(const FileInfo info, WaitForResult(client_.GetFileInfo(GetReference(inode))));
    sizes_.ObserveState(info.file_id, GetContentState(info));
    SynchronizeSize(
        info.file_id,
        [send_reply, parts = *std::move(parts)](const absl::Status&) { send_reply(parts); },
        /*skipped_inode=*/0, TimePoint::clock::now() + kKernelUpdateTimeout);
  } else if (parts) {
    send_reply(*std::move(parts));
  } else {
    replies_.AddReply(request, descriptor.reads.ReadRange(offset, size, state),
                      [send_reply](Buffer data) { send_reply({std::move(data)}); });
  }
  return absl::OkStatus();
}

void FileSystem::ReplyToPageRead(fuse_req_t request, PageRead read, std::vector<Buffer> parts) {
  const PendingPageReads::Read& range = *read.request;
  const uint64_t file_id = nodes_.GetFileId(range.node_id);
  uint64_t missing_bytes = range.length;
  for (const Buffer& part : parts) missing_bytes -= part.size();
  if (missing_bytes == 0) {
    ReplyWithData(request, std::move(parts));
    return;
  }
  const uint64_t end_offset = range.offset + range.length - missing_bytes;
  // A short read lowers the size itself, unless the size has changed since its request. That must
  // suffice where no probe can verify it.
  const bool may_be_extended =
      probe_.IsMountReachable() || read.extension_sequence != sizes_.GetExtensionSequence(file_id);
  switch (sizes_.RecordPageEnd(file_id, range.node_id, end_offset, read.version, may_be_extended)) {
    case PageEndResult::kRecorded:
      sizes_.RecordKernelSize(range.node_id, end_offset);
      ReplyWithData(request, std::move(parts));
      return;
    case PageEndResult::kOutdated:
      read.version = sizes_.GetVersion(file_id);
      replies_.AddReply(
          request, client_.ReadFile(FileReference::FromId(file_id), {range.offset, range.length}),
          [=, this](Buffer data) { ReplyToPageRead(request, read, {std::move(data)}); });
      return;
    case PageEndResult::kExtended:
      // The kernel would keep a page after the end as zeros. After an error it reads single pages.
      if (std::cmp_greater_equal(missing_bytes, getpagesize())) {
        ReplyWithError(request, absl::InvalidArgumentError("a page is after the end of the file"));
      } else {
        ReplyWithExactSize(request, std::move(read), std::move(parts));
      }
  }
}

void FileSystem::ReplyWithExactSize(fuse_req_t request, PageRead read, std::vector<Buffer> parts) {
  const fuse_ino_t inode = read.request->node_id;
  const uint64_t file_id = nodes_.GetFileId(inode);
  read.suspension = sizes_.SuspendExtension(file_id);
  // The locked page blocks a probe as the lock of the inode does.
  tasks_.StartTask([=, this, parts = std::move(parts),
                    locked_request = sizes_.BeginLockedRequest(inode)]() mutable {
    const absl::Status status =
        sizes_.WaitForUnextendedSize(file_id, inode, TimePoint::clock::now() + kWriteSizeTimeout);
    // A truncation in progress ends that wait before the kernel has taken the size.
    if (status.ok() && tasks_.Sleep(kProbePollInterval)) {
      ReplyToPageRead(request, read, std::move(parts));
      return;
    }
    ReplyWithError(request, absl::InvalidArgumentError(absl::StrFormat(
                                "the last page needs the exact size: file_id=%d: %s", file_id,
                                status.message())));
  });
}

// The kernel serializes the first lookups of names in a directory. If that of a probe changed the
// size, it would block all other probes while a page waits for a write.
void FileSystem::CacheProbeNames(const SharedFile& file) {
  for (const uint64_t node_id : sizes_.ListOpenNodes(file.file_id)) {
    probe_.StartLookup(KernelProbe::GetNodePath(node_id));
  }
}

bool FileSystem::VerifyMapping(Descriptor& descriptor, const PendingPageReads::Read& read) {
  // A call's read-ahead is decided before its last request, and thus before the call returns.
  const BlockingLock lock(descriptor.inspection_mutex);
  const bool was_mapped = descriptor.is_mapped;
  SharedFile& file = *descriptor.file;
  if (!was_mapped) {
    std::optional<bool> is_mapping = IsReadingMapping(read.thread_id, descriptor.identity);
    // Once the file has cached pages, a refusal would not keep them from sendfile().
    if (!is_mapping) {
      is_mapping = file.has_cached_pages ||
                   file.page_read_refusals.AdmitPageRead(read.handle_id, read.offset, read.length);
    }
    if (!*is_mapping) return false;
  }
  descriptor.is_mapped = file.has_cached_pages = true;
  const bool may_have_buffered_writes = file.write_through.RecordPageRead();
  if (was_mapped && !may_have_buffered_writes) return true;
  CacheProbeNames(file);
  // The locked page blocks a probe as the lock of the inode does.
  const KernelSizes::LockedRequest locked_request = sizes_.BeginLockedRequest(read.node_id);
  file.write_through.EnableMode([&] { file.writes.Drain(); });
  return true;
}

void FileSystem::StartDisablingWriteThrough(std::weak_ptr<SharedFile> file) {
  tasks_.StartTask([this, file = std::move(file)] {
    const std::shared_ptr<SharedFile> open_file = file.lock();
    if (open_file == nullptr) return;
    open_file->write_through.TryDisableMode([&] {
      return open_files_->DropPages(*open_file, /*skipped_node_id=*/0,
                                    /*ends_wait=*/[] { return false; });
    });
  });
}

// A request has the flags of the descriptor, but not RWF_APPEND and RWF_NOAPPEND. For an append the
// kernel passes the size that it last saw, which another client may change.
absl::StatusOr<FileSystem::WritePlacement> FileSystem::GetWritePlacement(
    Descriptor& descriptor, pid_t thread_id, int open_flags, uint64_t offset, SizeMatch match) {
  if (match == SizeMatch::kExtended) {
    // Any other append would leave the extended size as its position.
    if (const auto call = GetWriteCall(thread_id, descriptor.identity);
        call && !call->uses_position) {
      const bool is_append = ((open_flags & O_APPEND) != 0 || (call->flags & RWF_APPEND) != 0) &&
                             (call->flags & kNoAppendFlag) == 0;
      return is_append ? WritePlacement() : WritePlacement{.offset = offset};
    }
    return absl::AbortedError("an append began while the size was unknown");
  }
  const bool may_be_size = match != SizeMatch::kNone && match != SizeMatch::kUnlikely;
  if ((open_flags & O_APPEND) != 0) {
    if (match == SizeMatch::kExact) return WritePlacement();
    const std::optional<WriteCall> call = GetWriteCall(thread_id, descriptor.identity);
    if (call && (call->flags & kNoAppendFlag) != 0) return WritePlacement{.offset = offset};
    if (call || may_be_size) return WritePlacement();
    if (match == SizeMatch::kNone) return WritePlacement{.offset = offset};
    return absl::InvalidArgumentError(
        absl::StrFormat("a write with O_APPEND is not at the end of the file: offset=%d", offset));
  }
  bool may_be_append = may_be_size;
  // Another client, or a write under another name, has extended the file beyond this offset.
  bool may_have_data = may_be_size && offset < sizes_.GetExactSize(descriptor.file->file_id);
  // In these cases `expects_no_data` would refuse ordinary writes too.
  if (may_have_data || match == SizeMatch::kOutdated) {
    const std::optional<WriteCall> call = GetWriteCall(thread_id, descriptor.identity);
    may_be_append = !call || (call->flags & RWF_APPEND) != 0;
    // The parts of an asynchronous write must succeed or fail together, in one run.
    may_have_data &= call || !descriptor.position_guard.MayBeAsynchronous(open_flags);
  }
  return WritePlacement{offset, {.expects_no_data = may_be_append}, may_have_data && may_be_append};
}

absl::Status FileSystem::WriteFile(fuse_req_t request, fuse_ino_t inode, const char* /*data*/,
                                   size_t size, off_t offset, fuse_file_info* file) {
  const KernelSizes::LockedRequest locked_request = sizes_.BeginLockedRequest(inode);
  Descriptor& descriptor = descriptors_.GetHandle(*file);
  WriteQueue& writes = descriptor.file->writes;
  const pid_t thread_id = fuse_req_ctx(request)->pid;
  const uint64_t request_id = GetRequestId();
  Buffer payload = TakeWritePayload();
  RecordAppendFlag(descriptor, file->flags);
  const bool is_append = (file->flags & O_APPEND) != 0;
  const bool may_extend = is_append || sizes_.MayBeAtEnd(inode, offset + size - 1);
  bool is_synchronous = (file->flags & O_DSYNC) != 0;
  // Unset for a write at its offset.
  std::optional<SizeMatch> append_match;
  const auto watch = descriptor.file->has_cached_pages
                         ? descriptor.file->page_reads.WatchRange(offset, size)
                         : nullptr;
  {
    const BlockingLock lock(descriptor.file->write_order_mutex);
    RETURN_IF_ERROR(CheckHistory(descriptor));
    const auto request_retry = [&] {
      sizes_.RecordRefusedWrite(descriptor.file->file_id, inode, offset + size);
      RequestWriteRetry(request, inode);
      return absl::OkStatus();
    };
    const SizeMatch match = sizes_.MatchSize(inode, offset, size);
    if (sizes_.IsAfterRefusedWrite(inode, offset)) return request_retry();
    const absl::StatusOr<WritePlacement> result =
        GetWritePlacement(descriptor, thread_id, file->flags, offset, match);
    if (absl::IsAborted(result.status())) return request_retry();
    ASSIGN_OR_RETURN(const WritePlacement placement, result);
    PositionGuard& guard = descriptor.position_guard;
    RETURN_IF_ERROR(guard.CheckTransfer(thread_id, file->flags, placement.offset));
    if (!placement.offset) append_match = match;
    // The kernel can send an asynchronous write after the flush of the close() that followed it.
    if (descriptor.may_be_closed && guard.MayBeAsynchronous(file->flags)) {
      descriptor.may_be_closed = !HasDescriptor(thread_id, descriptor.identity);
      is_synchronous |= descriptor.may_be_closed;
    }
    if (!placement.may_have_data) {
      RETURN_IF_ERROR(writes.Write(descriptor.initial_failure_count, placement.offset,
                                   placement.options, std::move(payload)));
    } else {
      ASSIGN_OR_RETURN(const bool is_written, writes.TryFillHole(descriptor.initial_failure_count,
                                                                 offset, std::move(payload)));
      if (!is_written) return request_retry();
    }
  }
  if (is_synchronous) {
    RETURN_IF_ERROR(FlushWrites(descriptor));
  } else if (descriptor.file->write_through.RecordWrite()) {
    StartDisablingWriteThrough(descriptor.file);
  }
  static prometheus::Counter& written_bytes = GetByteCounter("write");
  written_bytes.Increment(static_cast<double>(size));

  const uint64_t file_id = descriptor.file->file_id;
  const auto send_reply = [=, this] {
    if (!sizes_.RecordWriteReply(inode, request_id, offset + size, append_match) && !may_extend) {
      fuse_reply_write(request, size);
      return;
    }
    ReplyToLockedRequest(inode, is_append,
                         [request, size, locked_request] { fuse_reply_write(request, size); });
  };
  // The kernel drops only the pages of `inode`, not those of the file's other names, and older
  // versions do so only before the write.
  const fuse_ino_t skipped_inode = watch && !watch->has_read ? inode : 0;
  if (!descriptor.file->has_cached_pages ||
      sizes_.ListOpenNodes(file_id) == std::vector<uint64_t>{skipped_inode}) {
    send_reply();
    return absl::OkStatus();
  }
  tasks_.StartTask([this, skipped_inode, send_reply, shared_file = descriptor.file] {
    const TimePoint deadline = TimePoint::clock::now() + kKernelUpdateTimeout;
    open_files_
        ->DropPages(*shared_file, skipped_inode,
                    [=] { return TimePoint::clock::now() >= deadline; })
        .IgnoreError();
    send_reply();
  });
  return absl::OkStatus();
}

absl::Status FileSystem::FlushFile(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
  if (file->fh != kProbeHandleId) {
    Descriptor& descriptor = descriptors_.GetHandle(*file);
    absl::Status status;
    if (descriptor.is_writable) {
      const BlockingLock lock(descriptor.file->write_order_mutex);
      descriptor.may_be_closed = true;
      status = FlushWrites(descriptor);
    }
    const absl::Status release_status =
        descriptor.file->locks.ReleaseProcessLocks(file->lock_owner);
    if (!release_status.ok()) {
      // The process cannot repeat its close(), and another one can keep the descriptor open.
      tasks_.StartLongTask([this, shared_file = descriptor.file, owner = file->lock_owner] {
        while (tasks_.Sleep(kLockReleaseRetryDelay) &&
               !shared_file->locks.RetryRelease(owner).ok()) {
        }
      });
    }
    status.Update(release_status);
    RETURN_IF_ERROR(status);
    if (descriptor.is_writable) {
      ReplyAfterProbes(inode, [request] { fuse_reply_err(request, 0); });
      return absl::OkStatus();
    }
  }
  fuse_reply_err(request, 0);
  return absl::OkStatus();
}

void FileSystem::ReplyAfterProbes(std::optional<fuse_ino_t> inode,
                                  std::function<void()> send_reply) {
  const auto has_probe = [this, inode, deadline = TimePoint::clock::now() + kKernelUpdateTimeout] {
    return tracker_->IsCachingProbeDirectory(kKernelUpdateTimeout) ||
           (inode && TimePoint::clock::now() < deadline && sizes_.HasRunningProbe(*inode));
  };
  if (!has_probe()) {
    send_reply();
    return;
  }
  tasks_.StartTask([this, has_probe, send_reply = std::move(send_reply)] {
    while (has_probe() && tasks_.Sleep(kProbePollInterval)) {
    }
    send_reply();
  });
}

absl::Status FileSystem::SyncFile(fuse_req_t request, fuse_ino_t inode, int /*is_data_only*/,
                                  fuse_file_info* file) {
  const KernelSizes::LockedRequest locked_request = sizes_.BeginLockedRequest(inode);
  Descriptor& descriptor = descriptors_.GetHandle(*file);
  {
    const BlockingLock lock(descriptor.file->write_order_mutex);
    RETURN_IF_ERROR(FlushWrites(descriptor));
  }
  ReplyToLockedRequest(inode, /*blocks_appends=*/true,
                       [request, locked_request] { fuse_reply_err(request, 0); });
  return absl::OkStatus();
}

absl::Status FileSystem::ReleaseFile(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
  if (file->fh == kProbeHandleId) {
    sizes_.RecordProbeRelease(inode, GetRequestId());
    fuse_reply_err(request, 0);
    return absl::OkStatus();
  }
  const Descriptor& descriptor = descriptors_.GetHandle(*file);
  // close() does not wait for this request. Releasing first orders it before the caller's next
  // lock.
  const auto release_locks = [shared_file = descriptor.file, handle_id = file->fh] {
    return shared_file->locks.ReleaseDescriptorLocks(handle_id).ok();
  };
  const bool has_released_locks = !descriptor.may_have_locks || release_locks();
  // An asynchronous write can complete after the flush of close().
  if (descriptor.is_writable) descriptor.file->writes.Drain();
  const auto send_reply = [=, this, file = *file, is_mapped = descriptor.is_mapped.load(),
                           shared_file = std::weak_ptr(descriptor.file)] {
    DetachDescriptor(inode, file);
    if (is_mapped && !shared_file.expired()) StartDisablingWriteThrough(shared_file);
    fuse_reply_err(request, 0);
  };
  if (has_released_locks && !pending_page_reads_.HasRead(file->fh)) {
    send_reply();
    return absl::OkStatus();
  }
  tasks_.StartTask([=, this, handle_id = file->fh] {
    while (!has_released_locks && tasks_.Sleep(kLockReleaseRetryDelay) && !release_locks()) {
    }
    while (pending_page_reads_.HasRead(handle_id) && tasks_.Sleep(kPageReadPollInterval)) {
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
  const auto handle_result = [this, request, inode, offset, whence,
                              locked_request](const FileInfo& file) {
    const auto send_reply = [=, size = static_cast<off_t>(file.size)] {
      if (offset < 0 || offset >= size) {
        fuse_reply_err(request, ENXIO);
      } else {
        fuse_reply_lseek(request, whence == SEEK_DATA ? offset : size);
      }
    };
    if (sizes_.ShouldBlockAppends(file.file_id)) {
      BlockAppends(inode, send_reply);
    } else {
      send_reply();
    }
  };
  replies_.AddReply(request, client_.GetFileInfo(GetReference(inode)), handle_result);
  return absl::OkStatus();
}

absl::Status FileSystem::AttachSession(fuse_session* session, std::string mount_path,
                                       dev_t device) {
  device_ = device;
  sizes_.SetDevice(fuse_session_fd(session));
  probe_.SetMount(std::move(mount_path), device);
  if (const absl::Status status = watchdog_.Start(fuse_session_fd(session)); !status.ok()) {
    spdlog::warn("the kernel will use old sizes and pages while this process is stopped: {}",
                 status.ToString());
  }
  RETURN_IF_ERROR(tracker_->Start(device));
  crash_handler_.emplace(std::array{fuse_session_fd(session), watchdog_.GetLifetimeDescriptor()});
  open_files_->Start(session);
  tasks_.StartTask(
      [this, session] { pending_page_reads_.RunKillChecks(tasks_, fuse_session_fd(session)); });
  probe_.KeepClone(tasks_, [this] { return !open_files_->IsEmpty(); });
  return absl::OkStatus();
}

absl::Status FileSystem::CompleteOperations() {
  replies_.WaitUntilEmpty();
  sizes_.Cancel();
  pages_.Cancel();
  dentries_.Cancel();
  tasks_.Stop();
  tracker_->Stop();
  crash_handler_.reset();
  watchdog_.Stop();
  absl::Status status = open_files_->CloseAll();
  descriptors_.VisitHandles([&](const Descriptor& descriptor) {
    if (descriptor.is_writable)
      status.Update(descriptor.file->writes.GetFailureSince(descriptor.reported_failure_count));
  });
  // The mount has had effects, so the error must not be a retryable one.
  return status.ok() ? status
                     : absl::InternalError(absl::StrFormat(
                           "buffered writes of open files may be lost: %s", status.message()));
}

absl::Status FileSystem::CheckHistory(const Descriptor& descriptor) const {
  if (descriptor.initial_rollback_count == count_rollbacks_()) return absl::OkStatus();
  return absl::AbortedError(absl::StrFormat(
      "the masters were restored while the file was open: file_id=%d", descriptor.file->file_id));
}

absl::Status FileSystem::FlushWrites(Descriptor& descriptor) const {
  WriteQueue& writes = descriptor.file->writes;
  const absl::Status status = writes.Flush(descriptor.initial_failure_count);
  if (!status.ok()) descriptor.reported_failure_count = writes.GetFailureCount();
  RETURN_IF_ERROR(status);
  return CheckHistory(descriptor);
}

bool FileSystem::HasWriter(uint64_t node_id) {
  const std::optional<NodeTable::Node> node = nodes_.FindNode(node_id);
  const std::shared_ptr<SharedFile> file = node ? open_files_->FindFile(node->file_id) : nullptr;
  return file && file->has_writer;
}

void FileSystem::DrainWrites(fuse_ino_t inode) {
  if (const auto file = open_files_->FindFile(nodes_.GetFileId(inode))) file->writes.Drain();
}

void FileSystem::AttachDescriptor(std::shared_ptr<SharedFile> shared_file, fuse_file_info& file) {
  file.direct_io = 1;
  const bool is_readable = (file.flags & O_ACCMODE) != O_WRONLY;
  const bool is_writable = IsWritable(file);
  if (is_writable) {
    shared_file->has_writer = true;
    tracker_->CacheProbeDirectory();
  }
  const FileIdentity identity = {device_, shared_file->file_id};
  auto descriptor =
      std::make_unique<Descriptor>(std::move(shared_file), is_readable, is_writable, client_,
                                   stream_slots_, identity, count_rollbacks_());
  RecordAppendFlag(*descriptor, file.flags);
  if (is_readable) sizes_.ChangeReaderCount(descriptor->file->file_id, 1);
  descriptors_.AddHandle(std::move(descriptor), file);
}

void FileSystem::RecordAppendFlag(Descriptor& descriptor, int open_flags) {
  if (descriptor.is_writable && (open_flags & O_APPEND) != 0 &&
      !descriptor.is_appender.exchange(true)) {
    sizes_.ChangeAppenderCount(descriptor.file->file_id, 1);
  }
}

void FileSystem::DetachDescriptor(fuse_ino_t inode, const fuse_file_info& file) {
  const std::unique_ptr<Descriptor> descriptor = descriptors_.RemoveHandle(file);
  if (descriptor->is_readable) sizes_.ChangeReaderCount(descriptor->file->file_id, -1);
  if (descriptor->is_appender) sizes_.ChangeAppenderCount(descriptor->file->file_id, -1);
  open_files_->CloseFile(descriptor->file->file_id, inode);
}

}  // namespace rackfs
