// The operations of FileSystem on attributes.
#include <algorithm>
#include <cerrno>
#include <string_view>
#include <utility>

#include <absl/time/clock.h>

#include "common/status.h"
#include "fuse/file_system.h"

namespace rackfs {
namespace {

constexpr std::string_view kCapabilityAttribute = "security.capability";

FileUpdate BuildUpdate(const struct stat& values, int field_mask) {
  FileUpdate update;
  if ((field_mask & FUSE_SET_ATTR_MODE) != 0)
    SetModeAttribute(values.st_mode, update.set_attributes);
  if ((field_mask & FUSE_SET_ATTR_UID) != 0) SetUserAttribute(values.st_uid, update.set_attributes);
  if ((field_mask & FUSE_SET_ATTR_GID) != 0)
    SetGroupAttribute(values.st_gid, update.set_attributes);
  if ((field_mask & FUSE_SET_ATTR_MTIME_NOW) != 0) {
    update.modification_time_unix_ns = absl::GetCurrentTimeNanos();
  } else if ((field_mask & FUSE_SET_ATTR_MTIME) != 0) {
    update.modification_time_unix_ns = absl::ToUnixNanos(absl::TimeFromTimespec(values.st_mtim));
  }
  return update;
}

bool IsEmpty(const FileUpdate& update) {
  return update.set_attributes.empty() && !update.modification_time_unix_ns;
}

bool IsApplied(const FileUpdate& update, const FileInfo& file) {
  return std::ranges::includes(file.attributes, update.set_attributes) &&
         update.modification_time_unix_ns.value_or(file.modification_time_unix_ns) ==
             file.modification_time_unix_ns;
}

}  // namespace

absl::Status FileSystem::GetAttributes(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
  if (file != nullptr && file->fh == kProbeHandleId) {
    sizes_.RecordProbeLock(inode);
    const auto send_reply = [this, request, inode] {
      const struct stat attributes = sizes_.RepeatAttributes(inode);
      fuse_reply_attr(request, &attributes, /*attr_timeout=*/0);
    };
    if (sizes_.BeginAppendBlock(nodes_.GetFileId(inode), inode)) {
      BlockAppends(inode, send_reply);
    } else {
      send_reply();
    }
    return absl::OkStatus();
  }
  RETURN_IF_ERROR(CheckNode(request, inode));
  // Only lseek() passes a handle, and ftruncate() when it needs the mode of a set-user-ID file.
  const bool is_seek = file != nullptr;
  const bool needs_mode = is_seek && descriptors_.GetHandle(*file).file->truncations.HasQuery(
                                         inode, fuse_req_ctx(request)->pid);
  const auto locked_request = is_seek ? sizes_.BeginLockedRequest(inode) : nullptr;
  const uint64_t request_id = GetRequestId();
  DrainWrites(inode);
  const auto handle_result = [=, this](const FileInfo& info) {
    // A read must not end before the size that stat() has returned.
    if (const auto open_file = open_files_->FindFile(info.file_id)) {
      open_file->delegation->ObserveState(GetContentState(info));
    }
    if (!is_seek) {
      const auto send_reply = [=, this](const absl::Status& /*status*/) {
        const struct stat attributes = sizes_.OfferExactAttributes(inode, info);
        fuse_reply_attr(request, &attributes, GetCacheSeconds(info, attributes));
      };
      if (sizes_.IsLimitedByPage(inode, info)) {
        SynchronizeSize(info.file_id, send_reply, /*skipped_inode=*/0,
                        TimePoint::clock::now() + kKernelUpdateTimeout);
      } else {
        ReplyAfterProbes(/*inode=*/std::nullopt, [send_reply] { send_reply(absl::OkStatus()); });
      }
      return;
    }
    const KernelSizes::Seek seek = {request_id,
                                    fuse_req_ctx(request)->pid,
                                    inode,
                                    info,
                                    needs_mode,
                                    [request](const struct stat& attributes) {
                                      fuse_reply_attr(request, &attributes, /*attr_timeout=*/0);
                                    }};
    if (sizes_.TryCompleteSeek(seek)) return;
    tasks_.StartTask([this, request, seek, locked_request] {
      const absl::Status status = sizes_.CompleteSeek(seek, TimePoint::clock::now() + timeout_);
      if (!status.ok()) ReplyWithError(request, status);
    });
  };
  replies_.AddNodeReply(
      request, client_.GetFileInfo(FileReference::FromId(nodes_.GetFileId(inode))), handle_result);
  return absl::OkStatus();
}

absl::Status FileSystem::SetAttributes(fuse_req_t request, fuse_ino_t inode, struct stat* values,
                                       int field_mask, fuse_file_info* file) {
  const bool is_from_program = TakeCapabilityRemoval(inode, fuse_req_ctx(request)->pid);
  RETURN_IF_ERROR(CheckNode(request, inode));
  const bool is_truncation = (field_mask & FUSE_SET_ATTR_SIZE) != 0;
  KernelSizes::LockedRequest locked_request = sizes_.BeginLockedRequest(inode, is_truncation);
  if (is_truncation && file != nullptr) {
    if (!is_from_program) {
      // The parts of the write that have succeeded have not raised its size.
      sizes_.RecordKernelSize(inode, values->st_size);
      SynchronizeSize(nodes_.GetFileId(inode), [](const absl::Status& /*status*/) {});
      return absl::PermissionDeniedError("truncation by the kernel");
    }
    RETURN_IF_ERROR(FlushWrites(descriptors_.GetHandle(*file)));
  } else {
    DrainWrites(inode);
  }
  const FileReference reference = GetReference(inode);
  FileInfo info;
  bool changes_size = false;
  if (is_truncation) {
    ASSIGN_OR_RETURN(info, WaitForNode(client_.GetFileInfo(reference)));
    changes_size = info.size != static_cast<uint64_t>(values->st_size);
    // The kernel leaves the time of a truncation to the file system.
    if (!changes_size) field_mask |= FUSE_SET_ATTR_MTIME_NOW;
  }
  const FileUpdate update = BuildUpdate(*values, field_mask);
  if (changes_size) {
    ASSIGN_OR_RETURN(info, TruncateFile(reference, info.size, values->st_size, update));
  } else {
    ASSIGN_OR_RETURN(info, WaitForNode(IsEmpty(update) ? client_.GetFileInfo(reference)
                                                       : client_.UpdateFile(reference, update)));
  }
  auto complete_request = [=, this, locked_request = std::move(locked_request)]() mutable {
    // A recall after this point must wait until the kernel has applied the reply.
    locked_request.reset();
    const struct stat attributes =
        sizes_.OfferAttributes(inode, info, /*is_unconditional=*/true, is_truncation);
    // The file has further nodes if it has been opened under several names.
    const auto send_reply = [=, this](const absl::Status& /*status*/) {
      fuse_reply_attr(request, &attributes, GetCacheSeconds(info, attributes));
    };
    SynchronizeSize(info.file_id, send_reply, /*skipped_inode=*/inode,
                    TimePoint::clock::now() + kWriteSizeTimeout);
  };
  if (sizes_.ShouldBlockAppends(info.file_id)) {
    BlockAppends(inode, std::move(complete_request));
  } else {
    complete_request();
  }
  return absl::OkStatus();
}

// The kernel adds a mode to a truncation to clear the set-user-ID bit.
absl::StatusOr<FileInfo> FileSystem::TruncateFile(const FileReference& reference, uint64_t old_size,
                                                  uint64_t new_size, const FileUpdate& update) {
  absl::StatusOr<FileInfo> file = WaitForNode(client_.Truncate(
      reference, new_size, {update.set_attributes, update.modification_time_unix_ns}));
  if (IsEmpty(update)) return file;
  if (absl::IsFailedPrecondition(file.status()) && GetReason(file.status()) == ErrorReason::kNone) {
    // Feature level 3 needs two mutations. No refusal may follow the removal of data, and a quota,
    // which refuses only growth, must leave the bit.
    if (new_size < old_size)
      RETURN_IF_ERROR(WaitForNode(client_.UpdateFile(reference, update)).status());
    file = WaitForNode(client_.Truncate(reference, new_size));
  }
  if (!file.ok() || IsApplied(update, *file)) return file;
  file = WaitForNode(client_.UpdateFile(reference, update));
  if (file.ok()) return file;
  // This gives EIO, the only error after which a call may have had an effect.
  return WithReason(
      absl::UnknownError(absl::StrFormat(
          "the size has changed, but the attributes may not have: %s", file.status().message())),
      ErrorReason::kOutcomeUnknown);
}

// After ENOSYS the kernel would stop sending these two requests, which TruncationGuard needs.
absl::Status FileSystem::GetExtendedAttribute(fuse_req_t request, fuse_ino_t inode,
                                              const char* name, size_t size) {
  if (name != kCapabilityAttribute) {
    fuse_reply_err(request, EOPNOTSUPP);
    return absl::OkStatus();
  }
  const std::shared_ptr<SharedFile> file = open_files_->FindFile(nodes_.GetFileId(inode));
  if (file && size == 0) {
    file->truncations.RecordLengthQuery(inode, fuse_req_ctx(request)->pid);
    fuse_reply_xattr(request, /*count=*/1);
    return absl::OkStatus();
  }
  if (file) file->truncations.RecordValueQuery(inode, fuse_req_ctx(request)->pid);
  // After EOPNOTSUPP, getxattr() would ask for the length again and return it.
  fuse_reply_err(request, ENODATA);
  return absl::OkStatus();
}

absl::Status FileSystem::RemoveExtendedAttribute(fuse_req_t request, fuse_ino_t inode,
                                                 const char* name) {
  const std::shared_ptr<SharedFile> file = open_files_->FindFile(nodes_.GetFileId(inode));
  if (file && name == kCapabilityAttribute) {
    file->truncations.RecordRemoval(inode, fuse_req_ctx(request)->pid);
  }
  fuse_reply_err(request, EOPNOTSUPP);
  return absl::OkStatus();
}

bool FileSystem::TakeCapabilityRemoval(fuse_ino_t inode, pid_t thread_id) {
  const std::shared_ptr<SharedFile> file = open_files_->FindFile(nodes_.GetFileId(inode));
  return file && file->truncations.TakeRemoval(inode, thread_id);
}

double FileSystem::GetCacheSeconds(const FileInfo& file, const struct stat& attributes) const {
  // The file can have been closed since it got an extended size.
  const bool has_other_size =
      S_ISREG(attributes.st_mode) && static_cast<uint64_t>(attributes.st_size) != file.size;
  return cache_seconds_ == 0 || has_other_size || open_files_->FindFile(file.file_id)
             ? 0
             : cache_seconds_;
}

bool FileSystem::WaitForDelegation(uint64_t file_id, absl::FunctionRef<bool()> must_wait) {
  const TimePoint deadline = TimePoint::clock::now() + timeout_;
  std::optional query = client_.GetFileInfo(FileReference::FromId(file_id));
  do {
    if (query && query->WaitFor(Duration::zero()) &&
        !std::exchange(query, std::nullopt)->Get().ok()) {
      return false;
    }
    if (must_wait()) continue;
    const uint64_t extension_sequence = sizes_.GetExtensionSequence(file_id);
    const absl::Status status = sizes_.Synchronize(file_id, /*skipped_node_id=*/0, deadline);
    // The delegation can have expired again, and even have returned.
    if (!must_wait() && sizes_.GetExtensionSequence(file_id) == extension_sequence) {
      return status.ok();
    }
  } while (TimePoint::clock::now() < deadline && tasks_.Sleep(kDelegationPollInterval));
  return false;
}

// The kernel takes the offset of an append only once, so only the program can repeat the call.
void FileSystem::RequestWriteRetry(fuse_req_t request, fuse_ino_t inode) {
  tasks_.StartLongTask([this, request, file_id = nodes_.GetFileId(inode),
                        locked_request = sizes_.BeginLockedRequest(inode)] {
    if (WaitForDelegation(file_id, [&] { return sizes_.NeedsExtension(file_id); })) {
      fuse_reply_err(request, EINTR);
    } else {
      ReplyWithError(request, WithReason(absl::AbortedError("the kernel has no exact size"),
                                         ErrorReason::kFileChanged));
    }
  });
}

void FileSystem::BlockAppends(fuse_ino_t inode, std::function<void()> send_reply) {
  tasks_.StartLongTask([this, file_id = nodes_.GetFileId(inode), send_reply = std::move(send_reply),
                        locked_request = sizes_.BeginLockedRequest(inode)] {
    WaitForDelegation(file_id, [&] { return sizes_.ShouldBlockAppends(file_id); });
    send_reply();
  });
}

void FileSystem::ReplyToLockedRequest(fuse_ino_t inode, bool blocks_appends,
                                      std::function<void()> send_reply) {
  const uint64_t file_id = nodes_.GetFileId(inode);
  const auto try_blocking = [=, this] {
    if (!blocks_appends || !sizes_.ShouldBlockAppends(file_id)) return false;
    BlockAppends(inode, send_reply);
    return true;
  };
  if (try_blocking()) return;
  SynchronizeSize(
      file_id,
      [=](const absl::Status& /*status*/) {
        if (!try_blocking()) send_reply();
      },
      /*skipped_inode=*/0, TimePoint::clock::now() + kWriteSizeTimeout);
}

void FileSystem::SynchronizeSize(uint64_t file_id, std::function<void(absl::Status)> send_reply,
                                 fuse_ino_t skipped_inode, TimePoint deadline) {
  if (sizes_.IsSynchronized(file_id, skipped_inode)) {
    send_reply(absl::OkStatus());
    return;
  }
  tasks_.StartTask([=, this, send_reply = std::move(send_reply)] {
    send_reply(sizes_.Synchronize(file_id, skipped_inode, deadline));
  });
}

}  // namespace rackfs
