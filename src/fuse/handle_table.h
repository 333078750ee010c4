#pragma once

#include <fuse_lowlevel.h>

#include <cstdint>
#include <memory>
#include <unordered_map>

#include "common/mutex.h"

namespace rackfs {

// Owns the objects of open files or directories. The kernel does not release those that are open
// when the mount ends.
//
// Thread ownership: thread-safe.
template <typename Handle>
class HandleTable {
 public:
  void AddHandle(std::unique_ptr<Handle> handle, fuse_file_info& file) {
    const MutexLock lock(mutex_);
    file.fh = ++last_handle_id_;
    handles_.emplace(file.fh, std::move(handle));
  }

  Handle& GetHandle(const fuse_file_info& file) {
    const MutexLock lock(mutex_);
    return *handles_.at(file.fh);
  }

  std::unique_ptr<Handle> RemoveHandle(const fuse_file_info& file) {
    const MutexLock lock(mutex_);
    return std::move(handles_.extract(file.fh).mapped());
  }

  template <typename Visitor>
  void VisitHandles(Visitor visit) {
    const MutexLock lock(mutex_);
    for (const auto& [handle_id, handle] : handles_) visit(*handle);
  }

 private:
  Mutex mutex_;
  uint64_t last_handle_id_ ABSL_GUARDED_BY(mutex_) = 0;
  std::unordered_map<uint64_t, std::unique_ptr<Handle>> handles_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
