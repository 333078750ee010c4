// The operations of FileSystem on advisory locks.
#include <fcntl.h>
#include <sys/file.h>

#include <cerrno>

#include <spdlog/spdlog.h>

#include "fuse/file_system.h"

namespace rackfs {
namespace {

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
  // The reply can lead to the release of the descriptor.
  const std::shared_ptr<SharedFile> shared_file = descriptor.file;
  // Returns true if it has replied.
  const auto try_locking = [=, handle_id = file.fh,
                            &locks = shared_file->locks](TimePoint start_time) {
    auto conflict = locks.SetLock(lock, handle_id, start_time);
    const bool has_conflict = conflict.ok() && conflict->has_value();
    // As in Linux, a conversion gives up the old lock, so that two of them do not deadlock.
    if (has_conflict && lock.is_flock) {
      conflict = locks.SetLock({.owner = lock.owner, .is_flock = true}, handle_id,
                               TimePoint::clock::now());
    }
    if (!conflict.ok()) {
      ReplyWithLockError(request, conflict.status());
    } else if (!has_conflict || !may_block) {
      fuse_reply_err(request, has_conflict ? EAGAIN : 0);
    } else {
      return false;
    }
    return true;
  };
  if (!may_block || lock.mode == LockMode::kUnlocked) {
    try_locking(TimePoint::clock::now());
    return;
  }
  LockWaiters& waiters = shared_file->lock_waiters;
  // The attempt of the first waiter is due at once, so an uncontended lock needs no task.
  if (!waiters.AddWaiter(request, lock, try_locking) || !waiters.PollOnce()) return;
  tasks_.StartTask([this, shared_file] {
    while (!tasks_.IsStopping() && shared_file->lock_waiters.PollOnce()) {
    }
  });
}

}  // namespace rackfs
