#pragma once

#include <sys/stat.h>

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <unordered_map>
#include <vector>

#include <absl/functional/function_ref.h>

#include "common/clock.h"
#include "fuse/kernel_probe.h"
#include "fuse/stop_watchdog.h"
#include "rackfs/types.h"

namespace rackfs {

// Returns a count that increases when the masters are restored. Versions and sizes can then
// decrease.
using RollbackCounter = std::function<uint64_t()>;

// How an offset in a request relates to the kernel's size of the file when it created the request.
enum class SizeMatch {
  kNone,
  kExact,
  // The offset is one of several possible sizes.
  kPossible,
  // Like kPossible, but a probe has found a larger size since.
  kOutdated,
};

// Keeps the kernel's size of each open file (i_size) current. The kernel answers several calls from
// it without a request. The current size includes the unacknowledged writes of this mount.
//
// The kernel applies a reply at an unknown time, or discards it. So each node has a range of
// possible sizes, which every reply widens and which a probe narrows to one value.
//
// Thread ownership: thread-safe; only Synchronize() blocks. Lifetime: must outlive the probes.
class KernelSizes {
 public:
  // Kept until the reply to a request for which the kernel holds the lock of the inode.
  using LockedRequest = std::shared_ptr<void>;

  KernelSizes(KernelProbe& probe, StopWatchdog& watchdog, RollbackCounter count_rollbacks)
      : probe_(probe), watchdog_(watchdog), count_rollbacks_(std::move(count_rollbacks)) {}

  void AddDescriptor(uint64_t file_id, uint64_t node_id);
  void RemoveDescriptor(uint64_t file_id, uint64_t node_id);
  // An append would take its offset from an extended size, so a file with a writable descriptor
  // gets none.
  void ChangeWriterCount(uint64_t file_id, int difference);
  // Keep the result until the reply to an lseek(), which returns the size that the kernel has then.
  // The watchdog does not extend the file meanwhile.
  std::shared_ptr<void> BeginSeek(uint64_t file_id);
  void ForgetNode(uint64_t node_id);
  std::vector<uint64_t> ListOpenNodes(uint64_t file_id);

  // Ignores a file that is not open, and a state that is older than a known one.
  void ObserveState(uint64_t file_id, const ContentState& state);

  // Observes `file`, and returns the attributes for a reply about `node_id`. The kernel never
  // discards a reply with `is_unconditional`, which are those to CREATE and SETATTR.
  struct stat OfferAttributes(uint64_t node_id, const FileInfo& file, bool is_unconditional);
  // Returns the attributes of the last reply with the current size, for the reply to a probe.
  struct stat RepeatAttributes(uint64_t node_id);

  // The kernel discards all sizes while it waits for a truncation.
  LockedRequest BeginLockedRequest(uint64_t node_id, bool is_truncation = false);

  // Tells whether the kernel may have taken `offset` from the size, as it does for an append. Call
  // this once for each write.
  SizeMatch MatchSize(uint64_t node_id, uint64_t offset, uint64_t write_length = 0);
  // Precedes the successful reply to a write that ends at `end_offset`.
  void RecordWriteReply(uint64_t node_id, uint64_t end_offset);

  // The progress of the WriteQueue. An append has no `offset`.
  void AddPendingWrite(uint64_t file_id, std::optional<uint64_t> offset, uint64_t length);
  void RecordSubmission(uint64_t file_id);
  // `pending_end` is the end of the writes that remain unacknowledged, or zero.
  void CompleteWrites(uint64_t file_id, const ContentState& state, uint64_t pending_end);

  // While the size of a file may be outdated, the kernel gets an extended one. A read at the old
  // end then sends a request instead of returning the end of the file. Call this periodically. Any
  // observed state ends the extension, and suspends it for a moment.
  void SetOutdated(uint64_t file_id, bool is_outdated);
  // Returns true if the kernel may take `offset` for the end of the file, or for a position after
  // it.
  bool MayBeAtEnd(uint64_t node_id, uint64_t offset);

  bool IsSynchronized(uint64_t file_id, uint64_t skipped_node_id);
  // Waits until each open node of the file has had a size that was current after the call began.
  absl::Status Synchronize(uint64_t file_id, uint64_t skipped_node_id = 0,
                           TimePoint deadline = kNoDeadline);

  // Makes Synchronize() fail from now on.
  void Cancel();

 private:
  struct Node {
    struct stat attributes = {};
    uint64_t min_size = std::numeric_limits<uint64_t>::max();
    uint64_t max_size = 0;
    size_t locked_request_count = 0;
    size_t truncation_count = 0;
    bool has_locking_probe = false;
    size_t lockless_probe_count = 0;
    TimePoint lockless_probe_time;
    // The values of `sequence_` at the start of the last probe that found the current size, and of
    // the last one that failed.
    uint64_t verified_sequence = 0;
    uint64_t failure_sequence = 0;
    uint64_t verified_size = 0;
  };

  struct File {
    uint64_t GetSize() const;
    // Takes `observed` if it is newer than `state` or is the first state after a rollback. Returns
    // true if the size can have changed.
    bool Observe(const ContentState& observed, uint64_t current_rollback_count);

    ContentState state;
    uint64_t rollback_count = 0;
    int writer_count = 0;
    // Each result of BeginSeek() holds a copy.
    std::shared_ptr<void> seek = std::make_shared<int>();
    bool is_extended = false;
    // The kernel can be about to use the exact size until shortly after this time, and while a call
    // of Synchronize() holds a copy of the pointer.
    TimePoint observation_time;
    std::shared_ptr<void> synchronization = std::make_shared<int>();
    // The end of the last unacknowledged byte, and the appends that `state` cannot contain yet.
    uint64_t pending_end = 0;
    uint64_t unsubmitted_append_bytes = 0;
    // The value of `sequence_` at the last change of GetSize().
    uint64_t change_sequence = 0;
    std::map<uint64_t, size_t> descriptor_counts_by_node;
  };

  // Ignores a file that is not open.
  void UpdateFile(uint64_t file_id, absl::FunctionRef<void(File&)> change)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void UpdateWatchdog(const File& file);
  // Records the sizes that the watchdog has raised while this process was stopped.
  void ApplyWatchdogExtensions() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void OfferCurrentSize(Node& node) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool HasSize(uint64_t node_id, uint64_t size) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void StartLockingProbes(uint64_t file_id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void StartProbe(uint64_t file_id, uint64_t node_id, bool locks_inode)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void CompleteProbe(uint64_t file_id, uint64_t node_id, bool locks_inode, uint64_t start_sequence,
                     const absl::StatusOr<uint64_t>& size);

  KernelProbe& probe_;
  StopWatchdog& watchdog_;
  const RollbackCounter count_rollbacks_;
  Mutex mutex_;
  std::condition_variable change_;
  std::unordered_map<uint64_t, Node> nodes_ ABSL_GUARDED_BY(mutex_);
  std::unordered_map<uint64_t, File> files_ ABSL_GUARDED_BY(mutex_);
  uint64_t sequence_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t extension_count_ ABSL_GUARDED_BY(mutex_) = 0;
  absl::Status last_failure_ ABSL_GUARDED_BY(mutex_);
  bool is_cancelled_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace rackfs
