#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <unordered_map>

#include "common/mutex.h"
#include "fuse/node_table.h"

namespace rackfs {

// The directory that the last lookup of each thread has found. RENAME and RMDIR follow a lookup of
// their target but carry only its name, which the NodeTable may have reassigned in between.
//
// Thread ownership: thread-safe.
class RecentLookups {
 public:
  // `file_id` is zero unless the lookup has found a directory.
  void RecordLookup(pid_t thread_id, const NodeTable::Link& link, uint64_t file_id) {
    const MutexLock lock(mutex_);
    if (lookups_.size() >= kMaxThreadCount) lookups_.clear();
    lookups_[thread_id] = {link, file_id};
  }

  // Returns nullopt if the last lookup of the thread was not that of `link`.
  std::optional<uint64_t> FindDirectoryId(pid_t thread_id, const NodeTable::Link& link) {
    const MutexLock lock(mutex_);
    const auto entry = lookups_.find(thread_id);
    if (entry == lookups_.end() || entry->second.link != link) return std::nullopt;
    return entry->second.file_id;
  }

 private:
  // Entries of threads that have ended are removed only at this size.
  static constexpr size_t kMaxThreadCount = 16'384;

  struct Lookup {
    NodeTable::Link link;
    uint64_t file_id = 0;
  };

  Mutex mutex_;
  std::unordered_map<pid_t, Lookup> lookups_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
