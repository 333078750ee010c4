#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "fuse/kernel_sizes.h"
#include "fuse/request_loop.h"
#include "rackfs/client.h"

namespace rackfs {

// The unacknowledged writes to one file from all descriptors of this mount, in order. A run of
// sequential writes is one FileWriter, and a run of O_APPEND writes is one record append.
//
// A failure can concern bytes of any descriptor, so it is reported to every descriptor that was
// open at the time: each keeps the `failure_count` from its opening and passes it to the calls.
//
// Thread ownership: thread-safe; calls block. Lifetime: the arguments must outlive it.
class WriteQueue {
 public:
  // `delegation` is null at feature level 1.
  WriteQueue(Client& client, FileReference file, const ReadDelegation* delegation,
             KernelSizes& sizes)
      : client_(client), file_(std::move(file)), delegation_(delegation), sizes_(sizes) {}

  // These three do not block.
  uint64_t GetFailureCount() const { return failure_count_; }
  FileReference GetReference() const;
  // Later runs fail once this session has ended. Zero removes the condition.
  void SetLockSession(uint64_t session_id) { lock_session_id_ = session_id; }

  // Without `offset`, the bytes go atomically to the end that the file has when they are committed.
  absl::Status Write(uint64_t failure_count, std::optional<uint64_t> offset, WriteAtOptions options,
                     std::string_view bytes);

  // Returns OK if every write since the descriptor was opened is acknowledged.
  absl::Status Flush(uint64_t failure_count);

  // Completes the pending writes, so that a read or stat sees them. Only records a failure.
  void Drain();

  // Call this periodically. Sends the buffered bytes, and ends a run without a write since the last
  // call.
  void WriteBack();

 private:
  void DrainLocked() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void EndRun() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void SubmitBuffer() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RecordResult(const absl::Status& status) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  absl::Status GetFailureSince(uint64_t failure_count) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Client& client_;
  const FileReference file_;
  const ReadDelegation* const delegation_;
  KernelSizes& sizes_;
  std::atomic<uint64_t> lock_session_id_ = 0;

  FifoMutex mutex_;
  bool has_run_ ABSL_GUARDED_BY(mutex_) = false;
  bool has_recent_write_ ABSL_GUARDED_BY(mutex_) = false;
  WriteAtOptions run_options_ ABSL_GUARDED_BY(mutex_);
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
