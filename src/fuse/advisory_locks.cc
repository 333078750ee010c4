#include "fuse/advisory_locks.h"

#include "common/status.h"

namespace rackfs {

absl::StatusOr<std::optional<FileLock>> AdvisoryLocks::SetLock(const FileLock& lock,
                                                               uint64_t handle_id) {
  const BlockingLock mutex_lock(mutex_);
  return SendLock(lock, handle_id);
}

absl::Status AdvisoryLocks::ReleaseProcessLocks(uint64_t owner) {
  return SetLock({.owner = owner}, /*handle_id=*/0).status();
}

absl::Status AdvisoryLocks::ReleaseDescriptorLocks(uint64_t handle_id) {
  const BlockingLock mutex_lock(mutex_);
  // A copy, because SendLock() erases entries.
  for (const auto& [key, lock_handle_id] : std::map(handle_ids_)) {
    if (lock_handle_id != handle_id) continue;
    RETURN_IF_ERROR(SendLock({.owner = key.first, .is_flock = key.second}, handle_id).status());
  }
  return absl::OkStatus();
}

absl::Status AdvisoryLocks::VerifyLocks(const std::optional<ContentState>& state) {
  const BlockingLock mutex_lock(mutex_);
  if (has_locks_ && !has_lost_locks_ && !(state && state->version == verified_version_)) {
    ASSIGN_OR_RETURN(const LockResult result,
                     WaitForResult(client_.SetLock(writes_.GetReference(), {}, {.is_test = true})));
    RecordResult(result);
    if (state) verified_version_ = state->version;
  }
  if (!has_lost_locks_) return absl::OkStatus();
  return absl::AbortedError(absl::StrFormat("the locks have expired or were revoked: file_id=%d",
                                            writes_.GetReference().file_id));
}

void AdvisoryLocks::RecordResult(const LockResult& result) {
  has_owner_ = !handle_ids_.empty();
  has_lost_locks_ = has_owner_ && (has_lost_locks_ || (has_locks_ && !result.had_locks));
  has_locks_ = result.has_locks;
}

absl::StatusOr<std::optional<FileLock>> AdvisoryLocks::SendLock(const FileLock& lock,
                                                                uint64_t handle_id) {
  const std::pair key(lock.owner, lock.is_flock);
  const bool had_locks = handle_ids_.contains(key);
  const bool is_release = lock.mode == LockMode::kUnlocked;
  if (is_release && !had_locks) return std::nullopt;
  // The next holder must see the writes that the lock protected.
  writes_.Drain();
  // A lock with an unknown outcome must be released too.
  if (!is_release) handle_ids_[key] = handle_id;
  ASSIGN_OR_RETURN(const LockResult result,
                   WaitForResult(client_.SetLock(writes_.GetReference(), lock)));
  if (result.conflicting_lock
          ? !had_locks
          : is_release && lock.first_byte == 0 && lock.last_byte == kToEndOfFile) {
    handle_ids_.erase(key);
  }
  RecordResult(result);
  if (handle_ids_.empty()) {
    writes_.SetLockSession(0);
  } else if (!is_release) {
    writes_.SetLockSession(result.session_id);
  }
  return result.conflicting_lock;
}

}  // namespace rackfs
