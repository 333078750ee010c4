#pragma once

#include <fuse_lowlevel.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "common/clock.h"
#include "common/status.h"
#include "fuse/crash_handler.h"
#include "fuse/directory_cursor.h"
#include "fuse/directory_tracker.h"
#include "fuse/handle_table.h"
#include "fuse/kernel/kernel_pages.h"
#include "fuse/kernel/outage_check.h"
#include "fuse/kernel/pending_page_reads.h"
#include "fuse/kernel/position_guard.h"
#include "fuse/kernel/recent_lookups.h"
#include "fuse/mount.h"
#include "fuse/node_table.h"
#include "fuse/open_file_table.h"
#include "fuse/posix_mapping.h"
#include "fuse/read_cursor.h"
#include "fuse/replies.h"
#include "fuse/request_loop.h"
#include "fuse/small_file_prefetcher.h"
#include "rackfs/client.h"

namespace rackfs {

// The FUSE operations. Each has the parameters of its fuse_lowlevel_ops member, and either returns
// the error for the caller to reply with, or returns OK and replies to `request` itself. Frequent
// operations reply later, from a thread of the client, which saves a thread wakeup.
//
// Thread ownership: thread-safe; calls may block. Lifetime: `client` must outlive it.
class FileSystem {
 public:
  // `root` describes the directory `options.root_path` of the cluster.
  FileSystem(Client& client, const MountOptions& options, const FileInfo& root, Duration timeout,
             RollbackCounter count_rollbacks)
      : client_(client),
        cache_seconds_(ToSeconds(options.metadata_cache_timeout)),
        timeout_(timeout),
        count_rollbacks_(std::move(count_rollbacks)),
        write_budget_(options.write_buffer_bytes),
        nodes_(options.root_path, root.file_id) {}
  FileSystem(const FileSystem&) = delete;
  FileSystem& operator=(const FileSystem&) = delete;
  // The file system must be unmounted.
  ~FileSystem() {
    watchdog_.Stop();
    invalidator_.Stop();
    probe_.Stop();
  }

  // Must precede the first operation. `device` is the st_dev of the mount at `mount_path`.
  absl::Status AttachSession(fuse_session* session, std::string mount_path, dev_t device);

  RequestAdmission GetAdmission() {
    return {.has_capacity = [this] { return replies_.HasCapacity(); },
            .has_writer = [this](uint64_t node_id) { return HasWriter(node_id); },
            .is_exempt = [this](pid_t thread_id) { return probe_.IsProbeThread(thread_id); },
            .timeout = timeout_,
            .get_failure_time = GetLastFailureTime,
            .may_have_outage = [this] { return outage_check_.MayHaveOutage(); },
            .on_failed_write =
                [this](uint64_t handle_id) {
                  descriptors_.GetHandle({.fh = handle_id}).file->writes.RecordRefusal();
                },
            .on_failed_attribute_change =
                [this](uint64_t node_id, pid_t thread_id) {
                  TakeCapabilityRemoval(node_id, thread_id);
                }};
  }

  // Names, in namespace_operations.cc.
  absl::Status LookUpName(fuse_req_t request, fuse_ino_t parent, const char* name);
  absl::Status ForgetInode(fuse_req_t request, fuse_ino_t inode, uint64_t lookup_count);
  absl::Status CreateDirectory(fuse_req_t request, fuse_ino_t parent, const char* name,
                               mode_t mode);
  absl::Status CreateSymlink(fuse_req_t request, const char* target, fuse_ino_t parent,
                             const char* name);
  absl::Status ReadSymlink(fuse_req_t request, fuse_ino_t inode);
  absl::Status RemoveFile(fuse_req_t request, fuse_ino_t parent, const char* name);
  absl::Status RemoveDirectory(fuse_req_t request, fuse_ino_t parent, const char* name);
  absl::Status RenameEntry(fuse_req_t request, fuse_ino_t parent, const char* name,
                           fuse_ino_t new_parent, const char* new_name, unsigned flags);
  absl::Status OpenDirectory(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file);
  absl::Status ReadDirectory(fuse_req_t request, fuse_ino_t inode, size_t size, off_t offset,
                             fuse_file_info* file);
  absl::Status ReleaseDirectory(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file);
  absl::Status GetCapacity(fuse_req_t request, fuse_ino_t inode);
  absl::Status CheckAccess(fuse_req_t request, fuse_ino_t inode, int mask);

  // Attributes, in attribute_operations.cc.
  absl::Status GetAttributes(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file);
  absl::Status SetAttributes(fuse_req_t request, fuse_ino_t inode, struct stat* values,
                             int field_mask, fuse_file_info* file);
  absl::Status GetExtendedAttribute(fuse_req_t request, fuse_ino_t inode, const char* name,
                                    size_t size);
  absl::Status RemoveExtendedAttribute(fuse_req_t request, fuse_ino_t inode, const char* name);

  // Locks, in lock_operations.cc.
  absl::Status TestRecordLock(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file,
                              struct flock* range);
  absl::Status SetRecordLock(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file,
                             struct flock* range, int may_block);
  absl::Status SetFileLock(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file,
                           int operation);

  // Data, in file_operations.cc.
  absl::Status CreateFile(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                          fuse_file_info* file);
  absl::Status OpenFile(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file);
  absl::Status ReadFile(fuse_req_t request, fuse_ino_t inode, size_t size, off_t offset,
                        fuse_file_info* file);
  absl::Status WriteFile(fuse_req_t request, fuse_ino_t inode, const char* data, size_t size,
                         off_t offset, fuse_file_info* file);
  absl::Status FlushFile(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file);
  absl::Status SyncFile(fuse_req_t request, fuse_ino_t inode, int is_data_only,
                        fuse_file_info* file);
  absl::Status ReleaseFile(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file);
  absl::Status SeekDataOrHole(fuse_req_t request, fuse_ino_t inode, off_t offset, int whence,
                              fuse_file_info* file);
  absl::Status PollFile(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file,
                        fuse_pollhandle* notification);

  // Waits for the pending replies, and completes the writes of the descriptors that are still open
  // when the mount ends. Fails if a write has failed and no flush has reported that.
  absl::Status CompleteOperations();

 private:
  // The handle of a descriptor of KernelProbe, which is in no table.
  static constexpr uint64_t kProbeHandleId = 0;
  static constexpr Duration kDelegationPollInterval = 10ms;
  // An asynchronous transfer occupies one of the kernel's background requests, for which the read
  // of a page or the holder of the inode's lock can wait. It must therefore not wait for those
  // indefinitely.
  static constexpr Duration kKernelUpdateTimeout = 1s;
  // The same for the size at the end of a request that holds the lock of an inode. Its probes can
  // need the lock of the root, whose holder can wait for that inode. Load alone must not reach it.
  static constexpr Duration kWriteSizeTimeout = 10s;

  struct Descriptor {
    std::shared_ptr<SharedFile> file;
    bool is_readable;
    bool is_writable;
    Client& client;
    StreamSlots& stream_slots;
    FileIdentity identity;
    uint64_t initial_rollback_count;
    uint64_t initial_failure_count = file->writes.GetFailureCount();
    // The count at the last flush that has returned its error to the program.
    std::atomic<uint64_t> reported_failure_count = initial_failure_count;
    ReadCursor reads{client, stream_slots, FileReference::FromId(file->file_id)};
    // Can be null. Does not change after the reply to the open.
    std::shared_ptr<PrefetchedFile> prefetched_file{};
    PositionGuard position_guard{identity};
    // Set by the first read for a memory mapping, which keeps the descriptor open.
    std::atomic<bool> is_mapped = false;
    // Set once the descriptor has had O_APPEND, which fcntl() can add.
    std::atomic<bool> is_appender = false;
    // Set before the first lock request through the descriptor.
    std::atomic<bool> may_have_locks = false;
    FifoMutex inspection_mutex{};
    // Set by close(), and cleared once a writer is known to have a descriptor of the file.
    bool may_be_closed ABSL_GUARDED_BY(file->write_order_mutex) = false;
  };

  // Fails if the masters were restored after the descriptor was opened. What it has read, written
  // or locked may be lost then.
  absl::Status CheckHistory(const Descriptor& descriptor) const;
  // A read into the page cache.
  struct PageRead {
    std::shared_ptr<const PendingPageReads::Read> request;
    // The result has at least this version.
    uint64_t version = 0;
    // The value of KernelSizes::GetExtensionSequence() at the arrival of the request.
    uint64_t extension_sequence = 0;
    // Set once the read has waited for the exact size.
    std::shared_ptr<void> suspension{};
  };
  void ReplyToPageRead(fuse_req_t request, PageRead read, std::vector<Buffer> parts);
  // Replies once the kernel no longer has an extended size.
  void ReplyWithExactSize(fuse_req_t request, PageRead read, std::vector<Buffer> parts);
  // Returns OK if every write to the file since the descriptor was opened is stored.
  absl::Status FlushWrites(Descriptor& descriptor) const;

  // Allows changes in the trash: a file that has been replaced since the kernel's lookup gets them
  // as if the call had come first.
  FileReference GetReference(fuse_ino_t inode) const;

  // Like WaitForResult(), with MarkStaleNode().
  static absl::StatusOr<FileInfo> WaitForNode(Future<absl::StatusOr<FileInfo>> future);

  // Returns the path of `link` in its own directory, even if that has been renamed.
  absl::StatusOr<std::string> GetPath(const NodeTable::Link& link);

  void StartLookup(fuse_req_t request, const NodeTable::Link& link, const std::string& path);
  // Counts the lookup that a reply with the result gives to the kernel.
  fuse_entry_param AddEntry(const NodeTable::Link& link, const FileInfo& file);
  void ForgetLookups(fuse_ino_t inode, uint64_t lookup_count);
  absl::Status LookUpForProbe(fuse_req_t request, fuse_ino_t parent, const char* name);

  void StartCreate(fuse_req_t request, const NodeTable::Link& link, const PublishOptions& target,
                   const fuse_file_info& file);
  void OpenNode(fuse_req_t request, fuse_ino_t inode, const fuse_file_info& file,
                const std::optional<ContentState>& state);
  // Replies to a create request, and opens `created`.
  void ReplyToCreate(fuse_req_t request, const NodeTable::Link& link, const FileInfo& created,
                     const fuse_file_info& file);

  // Changes the size of a file from `old_size` to `new_size`, and applies `update`.
  absl::StatusOr<FileInfo> TruncateFile(const FileReference& reference, uint64_t old_size,
                                        uint64_t new_size, const FileUpdate& update);

  // Returns the timeout of attributes. It is zero for an open file, whose size can be extended.
  double GetCacheSeconds(const FileInfo& file, const struct stat& attributes) const;

  // Blocks while `must_wait` is true, and then until the kernel has the exact size. Gives up after
  // the timeout, and if the file is purged or unreadable. Returns true if the kernel has that size.
  bool WaitForDelegation(uint64_t file_id, absl::FunctionRef<bool()> must_wait);
  // Delays the reply to a request that holds the lock of `inode` until the delegation has returned
  // and the kernel has the exact size, or until the timeout.
  void BlockAppends(fuse_ino_t inode, std::function<void()> send_reply);

  // Answers a write that may have taken its offset from a wrong size, and has had no effect. The
  // reply is EINTR once the kernel has the exact size, or ESTALE if it does not get that.
  void RequestWriteRetry(fuse_req_t request, fuse_ino_t inode);

  // Calls SynchronizeSize(). With `blocks_appends`, calls BlockAppends() if an expiry has begun
  // before or during that.
  void ReplyToLockedRequest(fuse_ino_t inode, bool blocks_appends,
                            std::function<void()> send_reply);

  // Runs `send_reply`, which must not block, once the kernel has the current size of the file.
  void SynchronizeSize(uint64_t file_id, std::function<void(absl::Status)> send_reply,
                       fuse_ino_t skipped_inode = 0, TimePoint deadline = kNoDeadline);

  // A probe that outlasts the last call would make an unmount fail with EBUSY. Runs `send_reply`
  // after the lookup of the probe directory and the probes of `inode`. The request holds no lock.
  void ReplyAfterProbes(std::optional<fuse_ino_t> inode, std::function<void()> send_reply);

  // Where the bytes of a write belong. An append has no `offset`.
  struct WritePlacement {
    std::optional<uint64_t> offset;
    WriteAtOptions options;
    // Set if `options` refuse the write unless its range is a hole.
    bool may_have_data = false;
  };
  // Returns Aborted if the write needs RequestWriteRetry().
  absl::StatusOr<WritePlacement> GetWritePlacement(Descriptor& descriptor, pid_t thread_id,
                                                   int open_flags, uint64_t offset,
                                                   SizeMatch match);

  // Calls TruncationGuard::TakeRemoval() if the file is open.
  bool TakeCapabilityRemoval(fuse_ino_t inode, pid_t thread_id);

  // Precedes each page cache read. Returns true if `descriptor` is mapped, which `read` can
  // establish. The file has no buffered write then.
  bool VerifyMapping(Descriptor& descriptor, const PendingPageReads::Read& read);
  // Starts a task that drops the pages of `file`, so that its writes are buffered again.
  void StartDisablingWriteThrough(std::weak_ptr<SharedFile> file);
  void CacheProbeNames(const SharedFile& file);

  void SetLock(fuse_req_t request, const fuse_file_info& file, const FileLock& lock,
               bool may_block);

  // The kernel marks the directory that it has found at `link` as removed after a successful
  // rmdir() or rename(). Returns the id of that directory, or nullopt if it has found none. Fails
  // unless the directory is still there and is empty.
  absl::StatusOr<std::optional<uint64_t>> CheckRemovedDirectory(fuse_req_t request,
                                                                const NodeTable::Link& link,
                                                                const std::string& path);
  absl::Status CheckNode(fuse_req_t request, fuse_ino_t inode) {
    return tracker_->CheckNode(inode, fuse_req_ctx(request)->pid);
  }

  absl::Status WaitForNameChange(Future<absl::Status> change);
  absl::Status RemoveEntry(fuse_req_t request, const NodeTable::Link& link, EntryKind kind);

  // Once true, stays true until the last descriptor of the node's file is released.
  bool HasWriter(uint64_t node_id);

  // Completes this mount's pending writes to `inode`, if it has any.
  void DrainWrites(fuse_ino_t inode);

  void AttachDescriptor(std::shared_ptr<SharedFile> shared_file, fuse_file_info& file);
  void RecordAppendFlag(Descriptor& descriptor, int open_flags);
  void DetachDescriptor(fuse_ino_t inode, const fuse_file_info& file);

  Client& client_;
  const double cache_seconds_;
  const Duration timeout_;
  const RollbackCounter count_rollbacks_;
  WriteBudget write_budget_;
  NodeTable nodes_;
  RecentLookups lookups_;
  PendingReplies replies_;
  OutageCheck outage_check_{client_, nodes_.GetFileId(FUSE_ROOT_ID)};
  PendingPageReads pending_page_reads_;
  BackgroundTasks tasks_;
  KernelProbe probe_;
  StopWatchdog watchdog_;
  PageInvalidator invalidator_{watchdog_};
  KernelSizes sizes_{probe_, watchdog_, invalidator_, count_rollbacks_};
  KernelPages pages_{probe_, invalidator_, pending_page_reads_};
  KernelDirectories dentries_{nodes_, sizes_, probe_};
  const std::shared_ptr<DirectoryTracker> tracker_ = std::make_shared<DirectoryTracker>(
      client_, nodes_, dentries_, probe_, tasks_, count_rollbacks_);
  const std::shared_ptr<OpenFileTable> open_files_ =
      std::make_shared<OpenFileTable>(client_, sizes_, pages_, tasks_, replies_, write_budget_);
  StreamSlots stream_slots_;
  SmallFilePrefetcher prefetcher_{client_};
  HandleTable<Descriptor> descriptors_;
  HandleTable<DirectoryCursor> directories_;
  dev_t device_ = 0;
  std::optional<CrashHandler> crash_handler_;
};

}  // namespace rackfs
