#pragma once

#include <sys/stat.h>

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include <absl/functional/function_ref.h>

#include "common/clock.h"
#include "fuse/kernel/kernel_probe.h"
#include "fuse/kernel/page_invalidator.h"
#include "fuse/kernel/stop_watchdog.h"
#include "rackfs/read_delegation.h"
#include "rackfs/types.h"

namespace rackfs {

// Returns a count that increases when the masters are restored. Versions and sizes can then
// decrease.
using RollbackCounter = std::function<uint64_t()>;

// How an offset in a request relates to the kernel's size of the file when it created the request.
enum class SizeMatch {
  // The kernel cannot have had that size.
  kNone,
  // It has not, if it has raised its size for each write that the mount has answered.
  kUnlikely,
  kExact,
  // The offset is one of several possible sizes.
  kPossible,
  // Like kPossible, but a probe has found a larger size since.
  kOutdated,
  // The offset can be an extended size, and so is not the end of the file.
  kExtended,
};

enum class PageEndResult {
  kRecorded,
  // The read must be repeated, because the kernel can have the larger size of a newer version.
  kOutdated,
  // The kernel can have an extended size, which would expose the zeros of the page.
  kExtended,
};

// Keeps the kernel's size of each open file (i_size) current. The kernel answers several calls from
// it without a request. The current size includes the unacknowledged writes of this mount.
//
// The kernel applies a reply at an unknown time, or discards it. So each node has a range of
// possible sizes, which every reply widens and which a probe narrows to one value.
//
// While the delegation of a readable file has expired, its size is unknown, and the kernel gets an
// extended one. A read at the old end then sends a request instead of returning the end of the
// file. No reply ends the extension; the return of the delegation does. An append would take
// its position from an extended size and fail, so with an O_APPEND descriptor, the extension begins
// only once a request holds the lock of the inode.
//
// The last cached page has zeros after the end of the file, which sendfile() returns if the size
// grows. So replies keep the size at that end until the pages have been dropped, an extension waits
// for the removal of that page, and a read of that page suspends the extension.
//
// Thread ownership: thread-safe; only Synchronize(), CompleteSeek() and WaitForUnextendedSize()
// block.
// Lifetime: must outlive the probes.
class KernelSizes {
 public:
  // Kept until the reply to a request for which the kernel holds the lock of the inode.
  using LockedRequest = std::shared_ptr<void>;

  KernelSizes(KernelProbe& probe, StopWatchdog& watchdog, PageInvalidator& invalidator,
              RollbackCounter count_rollbacks)
      : probe_(probe),
        watchdog_(watchdog),
        invalidator_(invalidator),
        count_rollbacks_(std::move(count_rollbacks)) {}

  // Must precede the first descriptor. `device` is the descriptor of the FUSE session.
  void SetDevice(int device) { device_ = device; }

  void AddDescriptor(uint64_t file_id, uint64_t node_id,
                     const std::shared_ptr<ReadDelegation>& delegation);
  void RemoveDescriptor(uint64_t file_id, uint64_t node_id);
  // Count the descriptors that can read, and those that write with O_APPEND.
  void ChangeReaderCount(uint64_t file_id, int difference);
  void ChangeAppenderCount(uint64_t file_id, int difference);
  void ForgetNode(uint64_t node_id);
  std::vector<uint64_t> ListOpenNodes(uint64_t file_id);

  // Ignores a file that is not open, and a state that is older than a known one.
  void ObserveState(uint64_t file_id, const ContentState& state);

  // Observes `file`, and returns the attributes for a reply about `node_id`. The kernel never
  // discards a reply with `is_unconditional`, which are those to CREATE and SETATTR.
  struct stat OfferAttributes(uint64_t node_id, const FileInfo& file, bool is_unconditional,
                              bool is_truncation = false);
  // The same for a reply that stat() returns, which never has an extended size.
  struct stat OfferExactAttributes(uint64_t node_id, const FileInfo& file);
  // Returns the attributes of the last reply with the current size, for the reply to a probe.
  struct stat RepeatAttributes(uint64_t node_id);
  // The same for the lookup of the node's name in the probe directory. The kernel is made to
  // discard the first result after an extension, and every second one during a suspension.
  struct stat RepeatLookupAttributes(uint64_t node_id);
  // Returns the size in the last reply, which can be outdated or extended.
  uint64_t GetOfferedSize(uint64_t node_id);

  // The request of an lseek(), which returns the size that the kernel has after the reply, even if
  // it discards that reply.
  struct Seek {
    uint64_t request_id = 0;
    pid_t thread_id = 0;
    uint64_t node_id = 0;
    FileInfo file;
    // Otherwise the kernel is made to discard the reply.
    bool needs_mode = false;
    std::function<void(const struct stat&)> send_reply;
  };
  // Sends the reply and returns true if the kernel has the exact size.
  bool TryCompleteSeek(const Seek& seek);
  // Waits for that. After an error no reply has been sent.
  absl::Status CompleteSeek(const Seek& seek, TimePoint deadline);

  // The kernel discards all sizes while it waits for a truncation.
  LockedRequest BeginLockedRequest(uint64_t node_id, bool is_truncation = false);

  // Tells whether the kernel may have taken `offset` from the size, as it does for an append. Call
  // this once for each write.
  SizeMatch MatchSize(uint64_t node_id, uint64_t offset, uint64_t write_length = 0);
  // The kernel sends all parts of an asynchronous write, even if the first one fails. After this
  // call, IsAfterRefusedWrite() is true for `end_offset` until a probe has had the inode's lock.
  void RecordRefusedWrite(uint64_t file_id, uint64_t node_id, uint64_t end_offset);
  bool IsAfterRefusedWrite(uint64_t node_id, uint64_t offset);
  // Precedes the successful reply to the write `request_id`, which ends at `end_offset`. Only an
  // append has `append_match`; at the only possible size, the kernel waits for it even if it is
  // asynchronous. Returns true if an extension requires Synchronize() first.
  bool RecordWriteReply(uint64_t node_id, uint64_t request_id, uint64_t end_offset,
                        std::optional<SizeMatch> append_match);
  // The kernel sends a release behind all asynchronous writes that were submitted before it.
  void RecordProbeOpen(uint64_t node_id);
  void RecordProbeRelease(uint64_t node_id, uint64_t request_id);
  // Call this while a probe holds the lock of the inode. No earlier write is in progress then.
  void RecordProbeLock(uint64_t node_id);
  // Records a size that the kernel has, or is about to take, without a reply with attributes.
  void RecordKernelSize(uint64_t node_id, uint64_t size);

  // Returns the newest known version of an open file.
  uint64_t GetVersion(uint64_t file_id);
  // Returns its size with the unacknowledged writes, and without an extension.
  uint64_t GetExactSize(uint64_t file_id);
  // Call this for each read of pages, which proves that its range is not cached.
  void RecordPageRead(uint64_t file_id, uint64_t node_id, uint64_t offset, uint64_t length);
  // Precedes the reply to a read of pages that has found the end of the file at `end_offset`, in
  // `version` or a later one. `may_be_extended` is false if that reply is known to end an
  // extension.
  PageEndResult RecordPageEnd(uint64_t file_id, uint64_t node_id, uint64_t end_offset,
                              uint64_t version, bool may_be_extended);
  // The size is not extended until the result is destroyed. The file must stay open until then.
  std::shared_ptr<void> SuspendExtension(uint64_t file_id);
  // During a suspension, waits until the kernel's size is not extended or a truncation is pending.
  absl::Status WaitForUnextendedSize(uint64_t file_id, uint64_t node_id, TimePoint deadline);
  // Observes `file`, and returns true if a cached page keeps the kernel's size below that of it.
  bool IsLimitedByPage(uint64_t node_id, const FileInfo& file);

  // The progress of the WriteQueue. An append has no `offset`.
  void AddPendingWrite(uint64_t file_id, std::optional<uint64_t> offset, uint64_t length);
  void RecordSubmission(uint64_t file_id);
  // `pending_end` is the end of the writes that remain unacknowledged, or zero.
  void CompleteWrites(uint64_t file_id, const ContentState& state, uint64_t pending_end);

  // Begins or ends the extension of the size. Call this periodically.
  void CheckDelegation(uint64_t file_id);
  // Returns true if the file is open for reading and its delegation has expired, and can return.
  bool NeedsExtension(uint64_t file_id);
  // Returns true if the reply to a request that holds the lock of an inode of the file should wait,
  // because the next append would fail.
  bool ShouldBlockAppends(uint64_t file_id);
  // Returns true, once in each expiry, if the locking probe that has sent a request should do so.
  bool BeginAppendBlock(uint64_t file_id, uint64_t node_id);
  // Returns true if the kernel may take `offset` for the end of the file, or for a position after
  // it.
  bool MayBeAtEnd(uint64_t node_id, uint64_t offset);

  // Returns a value that changes when an extension begins or ends.
  uint64_t GetExtensionSequence(uint64_t file_id);

  bool HasRunningProbe(uint64_t node_id);

  bool IsSynchronized(uint64_t file_id, uint64_t skipped_node_id);
  // Waits until each open node of the file has had a size that was current after the call began.
  // After an error, no read ends at a size that a change of this mount has outdated.
  absl::Status Synchronize(uint64_t file_id, uint64_t skipped_node_id = 0,
                           TimePoint deadline = kNoDeadline);

  // Makes Synchronize() fail from now on.
  void Cancel();

 private:
  static constexpr uint64_t kUnbounded = std::numeric_limits<uint64_t>::max();

  struct Node {
    void AddPossibleSize(uint64_t size, bool is_extended);
    void SetOnlySize(uint64_t size, bool is_extended);

    struct stat attributes = {};
    uint64_t min_size = kUnbounded;
    uint64_t max_size = 0;
    // Like `min_size`, but raised only for the writes after which the kernel must raise its size.
    uint64_t guaranteed_size = kUnbounded;
    // The lowest possible size that is an extended one.
    uint64_t min_extended_size = kUnbounded;
    // Like `max_size`, without the extended sizes.
    uint64_t max_exact_size = 0;
    // The writes with lower request ids can have been submitted under an extended size.
    uint64_t extended_request_id = 0;
    uint64_t refused_end_offset = kUnbounded;
    size_t open_probe_count = 0;
    // Set once a probe has opened the node after its last extended size.
    bool has_exact_probe = false;
    size_t locked_request_count = 0;
    size_t truncation_count = 0;
    // When the sum of those two last became positive.
    TimePoint lock_time;
    bool has_locking_probe = false;
    TimePoint locking_probe_time;
    size_t lockless_probe_count = 0;
    TimePoint lockless_probe_time;
    // The values of `sequence_` at the start of the last probe that found the current size, and of
    // the last one that failed.
    uint64_t verified_sequence = 0;
    uint64_t failure_sequence = 0;
    // The same for the last probe that found a size without an extension, current or not.
    uint64_t unextended_sequence = 0;
    uint64_t verified_size = 0;
    // The kernel's size has not been lower since a probe has read it. Earlier writes can still have
    // taken a lower one.
    uint64_t verified_min_size = 0;
    // The kernel can have a size below the range until a probe that starts after this value.
    uint64_t uncertain_sequence = 0;
    // The lowest end of the file in a cached page, and in one that was read after the start of the
    // last probe that drops them.
    uint64_t page_end = kUnbounded;
    uint64_t recent_page_end = kUnbounded;
    bool has_page_probe = false;
    // The values of `sequence_` at the last RecordPageEnd(), and at the start of the last removal
    // of that page.
    uint64_t page_end_sequence = 0;
    uint64_t invalidation_sequence = 0;
    // The file's `extension_sequence` at the last lookup of a probe, and whether the kernel was
    // made to discard its attributes.
    uint64_t lookup_sequence = 0;
    bool is_lookup_discarded = false;
    // True once a probe has looked up the node.
    bool has_probe_name = false;
  };

  struct File {
    uint64_t GetExactSize() const;
    // Returns the size that the kernel should have.
    uint64_t GetSize() const;
    // Returns the size that `node` may get now.
    uint64_t GetSizeLimit(const Node& node) const;
    bool MayHaveExtendedSize(const Node& node) const;
    bool NeedsExtension() const;
    // Takes `observed` and returns true if it is newer than `state` or is the first state after a
    // rollback.
    bool Observe(const ContentState& observed, uint64_t current_rollback_count);

    std::weak_ptr<ReadDelegation> delegation;
    ContentState state;
    uint64_t rollback_count = 0;
    int reader_count = 0;
    int appender_count = 0;
    // A node can have missed a change of this mount, which recalls no delegation. Until a probe
    // succeeds, this counts as an expiry.
    bool has_failed_probe = false;
    bool is_extended = false;
    // The value of `sequence_` when an extension last began or ended.
    uint64_t extension_sequence = 0;
    // The nodes whose lock a probe has taken in this expiry.
    std::set<uint64_t> blocked_node_ids;
    int suspension_count = 0;
    // The time of the last reply to an lseek().
    TimePoint seek_time = TimePoint::min();
    // The end of the last unacknowledged byte, and the appends that `state` cannot contain yet.
    uint64_t pending_end = 0;
    uint64_t unsubmitted_append_bytes = 0;
    // The value of `sequence_` at the last change of GetSize().
    uint64_t change_sequence = 0;
    std::map<uint64_t, size_t> descriptor_counts_by_node;
  };

  absl::Status WaitForProbes(uint64_t file_id, uint64_t skipped_node_id, TimePoint deadline);
  // Extends the size if the file is open under several names.
  void RecordProbeFailure(uint64_t file_id);
  // Ignores a file that is not open.
  void UpdateFile(uint64_t file_id, absl::FunctionRef<void(File&)> change)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns null unless the file is open. Its extension is up to date.
  File* FindFile(uint64_t file_id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void UpdateExtension(uint64_t file_id, File& file) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns true if an lseek() could still return an extended size.
  bool HasIncompleteSeek(const File& file);
  // Starts dropping the pages whose zeros an extension would expose. Returns true if the extension
  // should wait for that.
  bool DropLastPages(uint64_t file_id, const File& file) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void CompleteInvalidation(uint64_t file_id, uint64_t node_id, uint64_t start_sequence);
  // Returns true if every node is locked, or if no probe would start in time. Otherwise starts the
  // probes that will lock them.
  bool LockNodes(uint64_t file_id, const File& file) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RecordSizeChange(File& file) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void UpdateWatchdog(const File& file) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Records the sizes that the watchdog has raised while this process was stopped.
  void ApplyWatchdogExtensions() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns the node with the attributes of `file`, which it observes.
  Node& UpdateAttributes(uint64_t node_id, const FileInfo& file)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns true if the offered size is extended.
  bool OfferCurrentSize(Node& node) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // If `extension_sequence` is set, the kernel has had the exact size since the file had that
  // value.
  bool SendSeekReply(const Seek& seek, std::optional<uint64_t> extension_sequence)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool HasCurrentSizes(const File& file, uint64_t skipped_node_id)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool HasSize(uint64_t node_id, const File& file) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void StartLockingProbes(uint64_t file_id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void StartProbe(uint64_t file_id, uint64_t node_id, ProbeCall call)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void StartPageProbe(uint64_t file_id, uint64_t node_id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void CompletePageProbe(uint64_t file_id, uint64_t node_id,
                         const absl::StatusOr<uint64_t>& result);
  void CompleteProbe(uint64_t file_id, uint64_t node_id, bool locks_inode, uint64_t start_sequence,
                     const absl::StatusOr<uint64_t>& size);

  KernelProbe& probe_;
  StopWatchdog& watchdog_;
  PageInvalidator& invalidator_;
  const RollbackCounter count_rollbacks_;
  int device_ = -1;
  Mutex mutex_;
  std::condition_variable change_;
  std::unordered_map<uint64_t, Node> nodes_ ABSL_GUARDED_BY(mutex_);
  std::unordered_map<uint64_t, File> files_ ABSL_GUARDED_BY(mutex_);
  uint64_t sequence_ ABSL_GUARDED_BY(mutex_) = 0;
  absl::Status last_failure_ ABSL_GUARDED_BY(mutex_);
  bool is_cancelled_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace rackfs
