#pragma once

#include <fuse_lowlevel.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>
#include <unordered_map>

#include "common/clock.h"
#include "common/mutex.h"
#include "fuse/directory_cursor.h"
#include "fuse/handle_table.h"
#include "fuse/node_table.h"
#include "fuse/posix_mapping.h"
#include "fuse/read_cursor.h"
#include "fuse/replies.h"
#include "fuse/request_loop.h"
#include "fuse/write_queue.h"
#include "rackfs/client.h"

namespace rackfs {

// The FUSE operations. Each has the parameters of its fuse_lowlevel_ops member, and either returns
// the error for the caller to reply with, or returns OK and replies to `request` itself. Frequent
// operations reply later, from a thread of the client, which saves a thread wakeup.
//
// Without a `metadata_cache_timeout`, the kernel caches neither names, attributes nor data, so
// every call sees what other clients have had acknowledged.
//
// Thread ownership: thread-safe; calls may block. Lifetime: `client` must outlive it.
class FileSystem {
 public:
  // `root` describes the directory `root_path` of the cluster.
  FileSystem(Client& client, std::string root_path, const FileInfo& root,
             Duration metadata_cache_timeout)
      : client_(client),
        cache_seconds_(ToSeconds(metadata_cache_timeout)),
        nodes_(std::move(root_path), root.file_id) {}

  // Must precede the first operation. `device` is the st_dev of the mount.
  void AttachSession(fuse_session* session, dev_t device) {
    session_ = session;
    device_ = device;
  }

  // Must precede each operation.
  void WaitForCapacity() { replies_.WaitForCapacity(); }

  // Names, in namespace_operations.cc.
  absl::Status LookUpName(fuse_req_t request, fuse_ino_t parent, const char* name);
  absl::Status ForgetInode(fuse_req_t request, fuse_ino_t inode, uint64_t lookup_count);
  absl::Status GetAttributes(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file);
  absl::Status SetAttributes(fuse_req_t request, fuse_ino_t inode, struct stat* values,
                             int field_mask, fuse_file_info* file);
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

  // Waits for the pending replies, and completes the writes of the descriptors that are still open
  // when the mount ends.
  absl::Status CompleteOperations();

 private:
  struct Descriptor {
    uint64_t file_id;
    std::shared_ptr<WriteQueue> writes;
    uint64_t initial_failure_count;
    bool is_writable;
    Client& client;
    ReadCursor reads{client, FileReference::FromId(file_id)};
    // Set by the first read for a memory mapping, which keeps the descriptor open.
    std::atomic<bool> is_mapped = false;
    FifoMutex inspection_mutex{};
  };

  FileReference GetReference(fuse_ino_t inode) const {
    return FileReference::FromId(nodes_.GetFileId(inode));
  }

  // Counts the lookup that a reply with the result gives to the kernel.
  fuse_entry_param AddEntry(const NodeTable::Link& link, const FileInfo& file);

  // Replies to a create request, and opens `created`.
  void ReplyToCreate(fuse_req_t request, const NodeTable::Link& link, const FileInfo& created,
                     fuse_file_info file);

  // Returns true if `descriptor` is mapped, which a page cache read of `thread_id` can establish.
  bool VerifyMapping(Descriptor& descriptor, pid_t thread_id) const;

  absl::Status RemoveEntry(fuse_req_t request, const NodeTable::Link& link, EntryKind kind);

  // Completes this mount's pending writes to `inode`, if it has any.
  void DrainWrites(fuse_ino_t inode);

  void AttachDescriptor(fuse_ino_t inode, fuse_file_info& file);
  void DetachDescriptor(const fuse_file_info& file);

  Client& client_;
  const double cache_seconds_;
  NodeTable nodes_;
  HandleTable<Descriptor> descriptors_;
  HandleTable<DirectoryCursor> directories_;
  PendingReplies replies_;
  fuse_session* session_ = nullptr;
  dev_t device_ = 0;

  struct OpenInode {
    std::shared_ptr<WriteQueue> writes;
    size_t descriptor_count = 0;
  };

  Mutex mutex_;
  // By file id, which all nodes of a file share.
  std::unordered_map<uint64_t, OpenInode> open_inodes_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
