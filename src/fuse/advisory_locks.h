#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "common/mutex.h"
#include "fuse/request_loop.h"
#include "fuse/write_queue.h"
#include "rackfs/client.h"

namespace rackfs {

// The owners on this mount that may have locks on one file. The masters decide every lock. While
// there is an owner, the writes to the file fail if the locks have expired or were revoked.
//
// Thread ownership: thread-safe; calls block. Lifetime: the arguments must outlive it.
class AdvisoryLocks {
 public:
  AdvisoryLocks(Client& client, WriteQueue& writes) : client_(client), writes_(writes) {}

  // Returns the conflicting lock, if there is one. `handle_id` identifies the descriptor. Fails
  // if another request for the file has timed out since `start_time`.
  absl::StatusOr<std::optional<FileLock>> SetLock(const FileLock& lock, uint64_t handle_id,
                                                  TimePoint start_time);

  // Releases the record locks of a process, as each of its calls of close() must. After an error,
  // the release stays pending, and precedes the next lock request of `owner`. Does not block unless
  // `owner` has a lock or a request in progress.
  absl::Status ReleaseProcessLocks(uint64_t owner);
  // Has no effect unless a release of `owner` is pending.
  absl::Status RetryRelease(uint64_t owner);
  // Releases the locks that were last set through the descriptor.
  absl::Status ReleaseDescriptorLocks(uint64_t handle_id);

  // Does not block.
  bool HasOwner() const { return has_owner_; }
  // Returns true if the owner of `lock` may have a lock or a request in progress. Does not block.
  bool HasOwnerReference(const FileLock& lock);
  // Call this after a read, with the current state of the file if that is known. Fails if the file
  // may have changed after the expiry or revocation of the locks.
  absl::Status VerifyLocks(const std::optional<ContentState>& state);

 private:
  struct Owner {
    // The descriptor through which it has last set a lock.
    uint64_t handle_id = 0;
    // The last byte of each range that it has locked, by the first byte. They do not overlap.
    std::map<uint64_t, uint64_t> ranges;
    // The same for the requests with an unknown outcome, which the program has seen fail.
    std::map<uint64_t, uint64_t> uncertain_ranges;
    bool has_pending_release = false;
  };

  absl::StatusOr<std::optional<FileLock>> SendLock(const FileLock& lock, uint64_t handle_id,
                                                   TimePoint start_time)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  absl::Status SendPendingRelease(uint64_t owner, TimePoint start_time)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Fails without a request if another one has timed out since `start_time`, so that the calls that
  // wait for the mutex do not each add a timeout.
  absl::StatusOr<LockResult> SendRequest(const FileLock& lock, LockOptions options,
                                         TimePoint start_time)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns true if no owner has a range after `lock`.
  bool IsLastRelease(const FileLock& lock) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RecordResult(const LockResult& result) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  // These two access `owner_references_`, and do not block.
  void AddOwnerReference(const FileLock& lock);
  void RemoveOwnerReference(const FileLock& lock);

  Client& client_;
  WriteQueue& writes_;
  FifoMutex mutex_;
  // By FileLock::owner and FileLock::is_flock.
  std::map<std::pair<uint64_t, bool>, Owner> owners_ ABSL_GUARDED_BY(mutex_);
  // Ignores the uncertain ranges, which are only kept to be released.
  std::atomic<bool> has_owner_ = false;
  // From the last reply of the masters.
  bool has_locks_ ABSL_GUARDED_BY(mutex_) = false;
  // Stays set until every owner has released its locks.
  bool has_lost_locks_ ABSL_GUARDED_BY(mutex_) = false;
  uint64_t verified_version_ ABSL_GUARDED_BY(mutex_) = 0;
  TimePoint timeout_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();

  // Unlike `mutex_`, this is never held during a request to the masters.
  Mutex reference_mutex_;
  // The key of each entry of `owners_`, and of each call of SetLock() in progress.
  std::multiset<std::pair<uint64_t, bool>> owner_references_ ABSL_GUARDED_BY(reference_mutex_);
};

}  // namespace rackfs
