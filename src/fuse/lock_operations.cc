// The operations of FileSystem on advisory locks.
#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <cerrno>

#include <spdlog/spdlog.h>

#include "fuse/file_system.h"

namespace rackfs {
namespace {

// A blocked caller repeats its request, with a delay that doubles between these bounds.
constexpr Duration kMinLockRetryDelay = 2ms;
constexpr Duration kMaxLockRetryDelay = 500ms;

LockMode SelectMode(bool is_shared, bool is_exclusive) {
  if (is_exclusive) return LockMode::kExclusive;
  return is_shared ? LockMode::kShared : LockMode::kUnlocked;
}

FileLock ConvertRecordLock(const struct flock& range, uint64_t owner) {
  const auto first_byte = static_cast<uint64_t>(range.l_start);
  return {.mode = SelectMode(range.l_type == F_RDLCK, range.l_type == F_WRLCK),
          .owner = owner,
          .first_byte = first_byte,
          .last_byte = range.l_len == 0 ? kToEndOfFile : first_byte + range.l_len - 1};
}

void ReplyWithLockError(fuse_req_t request, const absl::Status& error) {
  spdlog::error("lock operation failed: {}", error.ToString());
  RecordFailure();
  fuse_reply_err(request, ENOLCK);
}

}  // namespace

absl::Status FileSystem::TestRecordLock(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file,
                                        struct flock* range) {
  const auto send_reply = [request](const absl::StatusOr<LockResult>& result) {
    if (!result.ok()) {
      ReplyWithLockError(request, result.status());
      return;
    }
    struct flock reply = {.l_type = F_UNLCK};
    if (const std::optional<FileLock>& lock = result->conflicting_lock) {
      reply.l_type = lock->mode == LockMode::kShared ? F_RDLCK : F_WRLCK;
      reply.l_start = static_cast<off_t>(lock->first_byte);
      if (lock->last_byte != kToEndOfFile) {
        reply.l_len = static_cast<off_t>(lock->last_byte - lock->first_byte + 1);
      }
    }
    fuse_reply_lock(request, &reply);
  };
  replies_.AddCallback(
      client_.SetLock(GetReference(inode), ConvertRecordLock(*range, file->lock_owner),
                      {.is_test = true}),
      send_reply);
  return absl::OkStatus();
}

absl::Status FileSystem::SetRecordLock(fuse_req_t request, fuse_ino_t /*inode*/,
                                       fuse_file_info* file, struct flock* range, int may_block) {
  SetLock(request, *file, ConvertRecordLock(*range, file->lock_owner), may_block != 0);
  return absl::OkStatus();
}

absl::Status FileSystem::SetFileLock(fuse_req_t request, fuse_ino_t /*inode*/, fuse_file_info* file,
                                     int operation) {
  const FileLock lock = {.mode = SelectMode((operation & LOCK_SH) != 0, (operation & LOCK_EX) != 0),
                         .owner = file->lock_owner,
                         .is_flock = true};
  SetLock(request, *file, lock, (operation & LOCK_NB) == 0);
  return absl::OkStatus();
}

void FileSystem::SetLock(fuse_req_t request, const fuse_file_info& file, const FileLock& lock,
                         bool may_block) {
  Descriptor& descriptor = descriptors_.GetHandle(file);
  descriptor.may_have_locks = true;
  // Returns true if it has replied.
  const auto try_locking = [=, handle_id = file.fh, shared = descriptor.file] {
    auto conflict = shared->locks.SetLock(lock, handle_id);
    const bool has_conflict = conflict.ok() && conflict->has_value();
    // As in Linux, a conversion gives up the old lock, so that two of them do not deadlock.
    if (has_conflict && lock.is_flock) {
      conflict = shared->locks.SetLock({.owner = lock.owner, .is_flock = true}, handle_id);
    }
    if (!conflict.ok()) {
      ReplyWithLockError(request, conflict.status());
    } else if (!has_conflict || !may_block) {
      fuse_reply_err(request, has_conflict ? EAGAIN : 0);
    } else if (fuse_req_interrupted(request) != 0) {
      fuse_reply_err(request, EINTR);
    } else {
      return false;
    }
    return true;
  };
  if (try_locking()) return;
  tasks_.StartTask([this, try_locking] {
    Duration delay = kMinLockRetryDelay;
    while (tasks_.Sleep(delay) && !try_locking()) delay = std::min(2 * delay, kMaxLockRetryDelay);
  });
}

}  // namespace rackfs
