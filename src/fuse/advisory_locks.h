#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>

#include "fuse/request_loop.h"
#include "fuse/write_queue.h"
#include "rackfs/client.h"

namespace rackfs {

// The owners on this mount that may have locks on one file. The masters decide every lock. While
// there is an owner, the writes to the file fail if the locks have expired.
//
// Thread ownership: thread-safe; calls block. Lifetime: the arguments must outlive it.
class AdvisoryLocks {
 public:
  AdvisoryLocks(Client& client, WriteQueue& writes) : client_(client), writes_(writes) {}

  // Returns the conflicting lock, if there is one. `handle_id` identifies the descriptor.
  absl::StatusOr<std::optional<FileLock>> SetLock(const FileLock& lock, uint64_t handle_id);

  // Releases the record locks of a process, as each of its calls of close() must.
  absl::Status ReleaseProcessLocks(uint64_t owner);
  // Releases the locks that were last set through the descriptor.
  absl::Status ReleaseDescriptorLocks(uint64_t handle_id);

 private:
  absl::StatusOr<std::optional<FileLock>> SendLock(const FileLock& lock, uint64_t handle_id)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Client& client_;
  WriteQueue& writes_;
  FifoMutex mutex_;
  // By FileLock::owner and FileLock::is_flock.
  std::map<std::pair<uint64_t, bool>, uint64_t> handle_ids_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
