#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <set>
#include <utility>

#include "common/mutex.h"

namespace rackfs {

// After a failed asynchronous write the kernel truncates the file to its cached size, which would
// discard the appends of other clients. That request equals the one of ftruncate(), so this class
// tells them apart by the requests that precede them.
//
// The mount answers each query for the length of security.capability with a positive one. Within
// ftruncate() the kernel then removes the attribute, after all of its checks and under the lock of
// the inode that it keeps until the truncation. Its own truncation does neither. Within getxattr()
// it goes on to read the value, and removexattr() sends no query.
//
// Thread ownership: thread-safe.
class TruncationGuard {
 public:
  void RecordLengthQuery(uint64_t node_id, pid_t thread_id) {
    const MutexLock lock(mutex_);
    ++query_counts_[{node_id, thread_id}];
  }

  void RecordValueQuery(uint64_t node_id, pid_t thread_id) {
    const MutexLock lock(mutex_);
    TakeQuery(node_id, thread_id);
  }

  // Returns true between the query and the removal.
  bool HasQuery(uint64_t node_id, pid_t thread_id) {
    const MutexLock lock(mutex_);
    return query_counts_.contains({node_id, thread_id});
  }

  void RecordRemoval(uint64_t node_id, pid_t thread_id) {
    const MutexLock lock(mutex_);
    if (!TakeQuery(node_id, thread_id)) return;
    // ftruncate() asks before it takes the lock, and again after.
    TakeQuery(node_id, thread_id);
    removals_.emplace(node_id, thread_id);
  }

  // Call this for every change of attributes. Returns false for the kernel's own truncation.
  bool TakeRemoval(uint64_t node_id, pid_t thread_id) {
    const MutexLock lock(mutex_);
    return removals_.erase({node_id, thread_id}) > 0;
  }

 private:
  bool TakeQuery(uint64_t node_id, pid_t thread_id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    const auto entry = query_counts_.find({node_id, thread_id});
    if (entry == query_counts_.end()) return false;
    if (--entry->second == 0) query_counts_.erase(entry);
    return true;
  }

  Mutex mutex_;
  // All callers outside the PID namespace of the mount have the thread id 0.
  std::map<std::pair<uint64_t, pid_t>, uint64_t> query_counts_ ABSL_GUARDED_BY(mutex_);
  std::set<std::pair<uint64_t, pid_t>> removals_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
