#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "fuse/request_loop.h"
#include "rackfs/client.h"

namespace rackfs {

// The unacknowledged writes to one file from all descriptors of this mount, in order. A run of
// sequential writes is one FileWriter, and a run of O_APPEND writes is one record append.
//
// A failure can concern bytes of any descriptor, so it is reported to every descriptor that was
// open at the time: each keeps the `failure_count` from its opening and passes it to the calls.
//
// Thread ownership: thread-safe; calls block. Lifetime: `client` must outlive it.
class WriteQueue {
 public:
  WriteQueue(Client& client, FileReference file) : client_(client), file_(std::move(file)) {}

  // Does not block.
  uint64_t GetFailureCount() const { return failure_count_; }

  // Without `offset`, the bytes go atomically to the end that the file has when they are committed.
  absl::Status Write(uint64_t failure_count, std::optional<uint64_t> offset,
                     std::string_view bytes);

  // Returns OK if every write since the descriptor was opened is acknowledged.
  absl::Status Flush(uint64_t failure_count);

  // Completes the pending writes, so that a read or stat sees them. Only records a failure.
  void Drain();

 private:
  void DrainLocked() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void EndRun() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void SubmitBuffer() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RecordResult(const absl::Status& status) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  absl::Status GetFailureSince(uint64_t failure_count) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Client& client_;
  const FileReference file_;

  FifoMutex mutex_;
  // Set during a sequential run, with the offset at which the run continues.
  std::optional<FileWriter> writer_ ABSL_GUARDED_BY(mutex_);
  std::optional<uint64_t> next_offset_ ABSL_GUARDED_BY(mutex_);
  // The latest write of `writer_`. Only the next one waits for it.
  std::optional<Future<absl::Status>> pending_write_ ABSL_GUARDED_BY(mutex_);
  // Bytes that have not been passed to the client yet.
  std::vector<Buffer> buffered_writes_ ABSL_GUARDED_BY(mutex_);
  size_t buffered_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  // Changes only under `mutex_`.
  std::atomic<uint64_t> failure_count_ = 0;
  absl::Status last_failure_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
