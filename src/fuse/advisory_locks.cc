#include "fuse/advisory_locks.h"

#include <algorithm>
#include <iterator>
#include <limits>

#include <absl/cleanup/cleanup.h>

#include "common/status.h"

namespace rackfs {
namespace {

// No session has this id, so the masters refuse every write with it.
constexpr uint64_t kEndedSessionId = std::numeric_limits<uint64_t>::max();

void RemoveRange(const FileLock& lock, std::map<uint64_t, uint64_t>& ranges) {
  auto range = ranges.upper_bound(lock.first_byte);
  if (range != ranges.begin() && std::prev(range)->second >= lock.first_byte) --range;
  while (range != ranges.end() && range->first <= lock.last_byte) {
    const auto [first_byte, last_byte] = *range;
    range = ranges.erase(range);
    if (first_byte < lock.first_byte) ranges[first_byte] = lock.first_byte - 1;
    if (last_byte > lock.last_byte) ranges[lock.last_byte + 1] = last_byte;
  }
}

}  // namespace

absl::StatusOr<std::optional<FileLock>> AdvisoryLocks::SetLock(const FileLock& lock,
                                                               uint64_t handle_id,
                                                               TimePoint start_time) {
  AddOwnerReference(lock);
  const absl::Cleanup remove_reference = [&] { RemoveOwnerReference(lock); };
  const BlockingLock mutex_lock(mutex_);
  if (!lock.is_flock) RETURN_IF_ERROR(SendPendingRelease(lock.owner, start_time));
  return SendLock(lock, handle_id, start_time);
}

absl::Status AdvisoryLocks::ReleaseProcessLocks(uint64_t owner) {
  if (!HasOwnerReference({.owner = owner})) return absl::OkStatus();
  const TimePoint start_time = TimePoint::clock::now();
  const BlockingLock mutex_lock(mutex_);
  if (const auto entry = owners_.find({owner, false}); entry != owners_.end()) {
    entry->second.has_pending_release = true;
  }
  return SendPendingRelease(owner, start_time);
}

absl::Status AdvisoryLocks::RetryRelease(uint64_t owner) {
  const TimePoint start_time = TimePoint::clock::now();
  const BlockingLock mutex_lock(mutex_);
  return SendPendingRelease(owner, start_time);
}

absl::Status AdvisoryLocks::SendPendingRelease(uint64_t owner, TimePoint start_time) {
  const auto entry = owners_.find({owner, false});
  if (entry == owners_.end() || !entry->second.has_pending_release) return absl::OkStatus();
  return SendLock({.owner = owner}, /*handle_id=*/0, start_time).status();
}

absl::Status AdvisoryLocks::ReleaseDescriptorLocks(uint64_t handle_id) {
  const TimePoint start_time = TimePoint::clock::now();
  const BlockingLock mutex_lock(mutex_);
  // The kernel gives the owner of a closed open file description to a later one, which must not
  // inherit the ranges after a failed release.
  for (auto& [key, owner] : owners_) {
    if (owner.handle_id == handle_id) owner.has_pending_release = true;
  }
  // A copy, because SendLock() erases entries.
  for (const auto& [key, owner] : std::map(owners_)) {
    if (owner.handle_id != handle_id) continue;
    RETURN_IF_ERROR(
        SendLock({.owner = key.first, .is_flock = key.second}, handle_id, start_time).status());
  }
  return absl::OkStatus();
}

absl::Status AdvisoryLocks::VerifyLocks(const std::optional<ContentState>& state) {
  const TimePoint start_time = TimePoint::clock::now();
  const BlockingLock mutex_lock(mutex_);
  if (has_locks_ && !has_lost_locks_ && !(state && state->version == verified_version_)) {
    ASSIGN_OR_RETURN(const LockResult result, SendRequest({}, {.is_test = true}, start_time));
    RecordResult(result);
    if (state) verified_version_ = state->version;
  }
  if (!has_lost_locks_) return absl::OkStatus();
  return absl::AbortedError(absl::StrFormat("the locks have expired or were revoked: file_id=%d",
                                            writes_.GetReference().file_id));
}

absl::StatusOr<LockResult> AdvisoryLocks::SendRequest(const FileLock& lock, LockOptions options,
                                                      TimePoint start_time) {
  if (timeout_time_ > start_time) {
    return absl::UnavailableError("the preceding lock request for the file has timed out");
  }
  FileReference file = writes_.GetReference();
  // Only such a release frees the masters' record of a revocation.
  if (!options.is_test && IsLastRelease(lock)) file.lock_session_id = 0;
  auto result = WaitForResult(client_.SetLock(std::move(file), lock, options));
  if (absl::IsUnavailable(result.status()) || absl::IsDeadlineExceeded(result.status()) ||
      GetReason(result.status()) == ErrorReason::kOutcomeUnknown) {
    timeout_time_ = TimePoint::clock::now();
  }
  return result;
}

bool AdvisoryLocks::IsLastRelease(const FileLock& lock) const {
  if (lock.mode != LockMode::kUnlocked) return false;
  return std::ranges::all_of(owners_, [&](const auto& entry) {
    const std::map<uint64_t, uint64_t>& ranges = entry.second.ranges;
    return ranges.empty() ||
           (entry.first == std::pair(lock.owner, lock.is_flock) &&
            lock.first_byte <= ranges.begin()->first && ranges.rbegin()->second <= lock.last_byte);
  });
}

void AdvisoryLocks::RecordResult(const LockResult& result) {
  has_lost_locks_ |= has_owner_ && has_locks_ && !result.had_locks;
  has_locks_ = result.has_locks;
  // No program relies on a lock that it was refused, or unlocks it.
  has_owner_ =
      std::ranges::any_of(owners_, [](const auto& entry) { return !entry.second.ranges.empty(); });
  if (has_owner_ && has_lost_locks_) writes_.SetLockSession(kEndedSessionId);
  if (has_owner_) return;
  has_lost_locks_ = false;
  writes_.SetLockSession(0);
}

absl::StatusOr<std::optional<FileLock>> AdvisoryLocks::SendLock(const FileLock& lock,
                                                                uint64_t handle_id,
                                                                TimePoint start_time) {
  const std::pair key(lock.owner, lock.is_flock);
  const bool had_locks = owners_.contains(key);
  const bool is_release = lock.mode == LockMode::kUnlocked;
  if (is_release && !had_locks) return std::nullopt;
  // The next holder must see the writes that the lock protected.
  writes_.Drain();
  if (!had_locks) AddOwnerReference(lock);
  Owner& owner = owners_[key];
  if (!is_release) owner.handle_id = handle_id;
  const absl::StatusOr<LockResult> reply = SendRequest(lock, {}, start_time);
  if (reply.ok() && !reply->conflicting_lock) {
    RemoveRange(lock, owner.ranges);
    RemoveRange(lock, owner.uncertain_ranges);
    if (!is_release) owner.ranges[lock.first_byte] = lock.last_byte;
  } else if (!is_release && GetReason(reply.status()) == ErrorReason::kOutcomeUnknown) {
    // Such a lock must be released too.
    RemoveRange(lock, owner.uncertain_ranges);
    owner.uncertain_ranges[lock.first_byte] = lock.last_byte;
  }
  if (owner.ranges.empty() && owner.uncertain_ranges.empty()) {
    owners_.erase(key);
    RemoveOwnerReference(lock);
  }
  ASSIGN_OR_RETURN(const LockResult result, reply);
  RecordResult(result);
  if (has_owner_ && !has_lost_locks_ && !is_release) writes_.SetLockSession(result.session_id);
  return result.conflicting_lock;
}

void AdvisoryLocks::AddOwnerReference(const FileLock& lock) {
  const MutexLock mutex_lock(reference_mutex_);
  owner_references_.emplace(lock.owner, lock.is_flock);
}

void AdvisoryLocks::RemoveOwnerReference(const FileLock& lock) {
  const MutexLock mutex_lock(reference_mutex_);
  owner_references_.erase(owner_references_.find({lock.owner, lock.is_flock}));
}

bool AdvisoryLocks::HasOwnerReference(const FileLock& lock) {
  const MutexLock mutex_lock(reference_mutex_);
  return owner_references_.contains({lock.owner, lock.is_flock});
}

}  // namespace rackfs
