#pragma once

#include <atomic>
#include <cstdint>
#include <list>
#include <optional>
#include <vector>

#include <absl/functional/function_ref.h>

#include "fuse/kernel/kernel_sizes.h"
#include "fuse/request_loop.h"
#include "fuse/write_budget.h"
#include "fuse/write_through_mode.h"
#include "rackfs/client.h"

namespace rackfs {

// The unacknowledged writes to one file from all descriptors of this mount. A run of
// sequential writes is one FileWriter, and a run of O_APPEND writes is one record append. Runs
// in disjoint ranges proceed concurrently; a write first completes each run that it conflicts with.
//
// A failure can concern bytes of any descriptor, so it is reported to every descriptor that was
// open at the time: each keeps the `failure_count` from its opening and passes it to the calls.
//
// Thread ownership: thread-safe; calls block. Lifetime: the arguments must outlive it.
class WriteQueue {
 public:
  WriteQueue(Client& client, FileReference file, const ReadDelegation* delegation,
             KernelSizes& sizes, const WriteThroughMode& write_through, WriteBudget& budget)
      : client_(client),
        file_(std::move(file)),
        delegation_(delegation),
        sizes_(sizes),
        write_through_(write_through),
        budget_(budget) {}

  // These six do not block.
  // Reports a write that has failed before it reached the queue.
  void RecordRefusal() { RecordFailure(absl::UnavailableError("a write has waited too long")); }
  bool MayHaveRuns() const { return may_have_runs_; }
  uint64_t GetFailureCount() const { return failure_count_; }
  absl::Status GetFailureSince(uint64_t failure_count) const;
  FileReference GetReference() const;
  // Later runs fail once this session has ended. Zero removes the condition.
  void SetLockSession(uint64_t session_id) { lock_session_id_ = session_id; }

  // Without `offset`, the bytes go atomically to the end that the file has when they are committed.
  // While the budget is exceeded, waits until the client has taken all bytes of this file.
  absl::Status Write(uint64_t failure_count, std::optional<uint64_t> offset, WriteAtOptions options,
                     Buffer bytes);

  // Completes the pending writes, and then commits `bytes` with `expects_no_data`. Returns false,
  // and records no failure, if that refuses them.
  absl::StatusOr<bool> TryFillHole(uint64_t failure_count, uint64_t offset, Buffer bytes);

  // Returns OK if every write since the descriptor was opened is acknowledged.
  absl::Status Flush(uint64_t failure_count);

  // Completes the pending writes, so that a read or stat sees them. Only records a failure.
  void Drain();

  // Call this periodically. Sends the buffered bytes, and ends each run without a write since the
  // last call. With `ends_all_runs`, ends the others too, which returns their chunks.
  void WriteBack(bool ends_all_runs);

 private:
  struct PendingWrite {
    Future<absl::Status> result;
    size_t byte_count;
  };

  struct Run {
    bool IsContinuedBy(std::optional<uint64_t> offset, WriteAtOptions write_options) const;
    // Returns true if the result can depend on whether this run or the write is committed first.
    bool HasConflict(std::optional<uint64_t> offset, uint64_t length,
                     WriteAtOptions write_options) const;
    Buffer TakeBuffer();
    // Waits until at most `max_count` writes are pending.
    absl::Status WaitForPendingWrites(size_t max_count);

    // A run of O_APPEND writes has no writer, and its offsets are zero.
    std::optional<FileWriter> writer;
    uint64_t start_offset = 0;
    uint64_t end_offset = 0;
    WriteAtOptions options;
    bool has_recent_write = false;
    bool has_submitted_write = false;
    // The latest writes of `writer`, oldest first. Only later ones wait for them.
    std::list<PendingWrite> pending_writes;
    // Bytes that have not been passed to the client yet.
    std::vector<Buffer> buffered_writes;
    size_t buffered_bytes = 0;
  };

  // Pass the result of these five to RecordResult().
  absl::Status AddWrite(std::optional<uint64_t> offset, WriteAtOptions options, Buffer bytes,
                        bool is_mapped) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  absl::Status CompleteRuns(absl::FunctionRef<bool(const Run&)> is_selected)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  absl::Status SubmitBuffers() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  absl::Status SubmitBuffer(Run& run) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  absl::Status EnforceBudget() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void UpdateCharge() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // A failure ends all runs.
  void RecordResult(const absl::Status& status) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void DrainLocked() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void ReportCompletion() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RecordFailure(const absl::Status& status);

  Client& client_;
  const FileReference file_;
  const ReadDelegation* const delegation_;
  KernelSizes& sizes_;
  const WriteThroughMode& write_through_;
  WriteBudget& budget_;
  std::atomic<uint64_t> lock_session_id_ = 0;
  std::atomic<bool> may_have_runs_ = false;

  FifoMutex mutex_;
  // In the order of their latest writes. A run of O_APPEND writes is the only one.
  std::list<Run> runs_ ABSL_GUARDED_BY(mutex_);
  // Zero without runs, and so at the destruction.
  uint64_t charged_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  mutable Mutex failure_mutex_;
  // Changes only under `failure_mutex_`.
  std::atomic<uint64_t> failure_count_ = 0;
  absl::Status last_failure_ ABSL_GUARDED_BY(failure_mutex_);
};

}  // namespace rackfs
