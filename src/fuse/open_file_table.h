#pragma once

#include <fuse_lowlevel.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <set>
#include <unordered_map>
#include <vector>

#include "fuse/advisory_locks.h"
#include "fuse/background_tasks.h"
#include "fuse/kernel/kernel_pages.h"
#include "fuse/kernel/kernel_sizes.h"
#include "fuse/kernel/page_read_refusals.h"
#include "fuse/kernel/page_read_watches.h"
#include "fuse/kernel/truncation_guard.h"
#include "fuse/lock_waiters.h"
#include "fuse/replies.h"
#include "fuse/write_queue.h"
#include "rackfs/client.h"

namespace rackfs {

// What all descriptors of one file on this mount share.
struct SharedFile {
  SharedFile(Client& client, const FileReference& file,
             std::shared_ptr<ReadDelegation> read_delegation, KernelSizes& sizes,
             WriteBudget& write_budget)
      : file_id(file.file_id),
        delegation(std::move(read_delegation)),
        writes(client, file, delegation.get(), sizes, write_through, write_budget),
        locks(client, writes) {}

  const uint64_t file_id;
  const std::shared_ptr<ReadDelegation> delegation;
  WriteThroughMode write_through;
  // Keeps writes, and the flush of close(), in order while their callers are inspected.
  FifoMutex write_order_mutex;
  WriteQueue writes;
  AdvisoryLocks locks;
  LockWaiters lock_waiters{locks};
  TruncationGuard truncations;
  PageReadWatches page_reads;
  PageReadRefusals page_read_refusals;
  // The recalls that no task has answered yet.
  std::atomic<uint64_t> recall_count = 0;
  // Set by the first writable descriptor.
  std::atomic<bool> has_writer = false;
  // Set before the first read into the page cache.
  std::atomic<bool> has_cached_pages = false;
  // Set by each such read, and cleared when an expiry drops the pages.
  std::atomic<bool> has_new_pages = false;
  // Set while the file waits for a write-back, and during it.
  std::atomic<bool> has_write_back = false;
};

// The open files. Answers the recalls of their delegations, and writes back their idle buffers.
//
// Thread ownership: thread-safe. Lifetime: owned by a shared_ptr. The constructor's arguments must
// live until CloseAll() has returned.
class OpenFileTable : public std::enable_shared_from_this<OpenFileTable> {
 public:
  using OpenCallback = std::function<void(absl::StatusOr<std::shared_ptr<SharedFile>>)>;

  OpenFileTable(Client& client, KernelSizes& sizes, KernelPages& pages, BackgroundTasks& tasks,
                PendingReplies& replies, WriteBudget& write_budget)
      : client_(client),
        sizes_(sizes),
        pages_(pages),
        tasks_(tasks),
        replies_(replies),
        write_budget_(write_budget) {}

  void Start(fuse_session* session);

  // Adds a descriptor. `callback` must not block.
  void OpenFile(uint64_t file_id, uint64_t node_id, OpenCallback callback);
  void CloseFile(uint64_t file_id, uint64_t node_id);

  // Returns null unless the file is open.
  std::shared_ptr<SharedFile> FindFile(uint64_t file_id);

  bool IsEmpty();

  // Drops the cached pages of the open nodes of `file`, as KernelPages::DropPages() does.
  absl::Status DropPages(const SharedFile& file, uint64_t skipped_node_id,
                         absl::FunctionRef<bool()> ends_wait);

  // Completes the writes of the files that are still open when the mount ends.
  absl::Status CloseAll();

 private:
  // Files that are written back at the same time each need a chunk, so they take turns.
  static constexpr size_t kWriteBackGroupCount = 50;

  struct Entry {
    std::shared_ptr<SharedFile> file;
    size_t descriptor_count = 0;
    size_t group_index = 0;
  };

  struct WriteBackGroup {
    std::set<uint64_t> file_ids;
    // The files that had runs at the last turn of the group.
    size_t written_file_count = 0;
  };

  // Returns null if the file is not open and `delegation` is null.
  std::shared_ptr<SharedFile> AddDescriptor(uint64_t file_id, uint64_t node_id,
                                            std::shared_ptr<ReadDelegation> delegation);
  std::vector<std::shared_ptr<SharedFile>> ListFiles();
  void ReceiveRecall(uint64_t file_id);
  void AnswerRecall(SharedFile& file);
  // Keeps the kernel from answering alone for the files whose delegations have expired.
  void RunExpiryChecks();
  void RunWriteBack();
  void StartWriteBack(WriteBackGroup& group) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RunWriteBackWorker();

  Client& client_;
  KernelSizes& sizes_;
  KernelPages& pages_;
  BackgroundTasks& tasks_;
  PendingReplies& replies_;
  WriteBudget& write_budget_;
  fuse_session* session_ = nullptr;

  Mutex mutex_;
  std::unordered_map<uint64_t, Entry> files_ ABSL_GUARDED_BY(mutex_);
  std::deque<std::shared_ptr<SharedFile>> write_back_queue_ ABSL_GUARDED_BY(mutex_);
  std::array<WriteBackGroup, kWriteBackGroupCount> write_back_groups_ ABSL_GUARDED_BY(mutex_);
  size_t next_group_index_ ABSL_GUARDED_BY(mutex_) = 0;
  // The sum for all groups.
  size_t written_file_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool ends_all_runs_ ABSL_GUARDED_BY(mutex_) = false;
  size_t write_back_worker_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace rackfs
