#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <optional>
#include <vector>

#include <absl/status/status.h>

#include "fuse/kernel/caller_inspection.h"
#include "fuse/request_loop.h"

namespace rackfs {

// With direct I/O the kernel does not advance the file position after an io_uring request with the
// offset -1, so the next transfer at the position would repeat or overwrite the same bytes. A FUSE
// request has only the resulting offset, so this class looks for -1 in the caller's rings and
// refuses the request. That search can miss it. After any other io_uring transfer at the position
// of a descriptor, transfers there are therefore refused until the position has moved.
//
// Thread ownership: thread-safe; CheckTransfer() may block.
class PositionGuard {
 public:
  explicit PositionGuard(FileIdentity file) : file_(file) {}

  void RecordPoll(uint32_t events);

  // Call this for each read or write. `open_flags` are the current flags of the descriptor.
  // An append has no `offset`.
  absl::Status CheckTransfer(pid_t thread_id, int open_flags, std::optional<uint64_t> offset);

  // Returns false if the sender of the last transfer waits for its reply in a system call.
  bool MayBeAsynchronous(int open_flags);

 private:
  absl::Status CheckRings(pid_t thread_id, int open_flags) const;

  const FileIdentity file_;
  std::atomic<bool> is_polled_by_io_uring_ = false;

  FifoMutex mutex_;
  std::optional<uint64_t> unadvanced_position_ ABSL_GUARDED_BY(mutex_);
  // What /proc has shown about the sender of the last transfer.
  pid_t thread_id_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_io_worker_ ABSL_GUARDED_BY(mutex_) = false;
  std::vector<int> descriptors_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
