#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <unordered_map>
#include <vector>

#include <absl/status/status.h>

#include "common/mutex.h"

namespace rackfs {

// A second process that acts while the mount is stopped by a signal or a debugger, and so answers
// no recall. It raises the kernel's size of the open files and drops their cached pages. Reads then
// send a request, and wait for the mount.
//
// Thread ownership: thread-safe, except Start() and Stop().
class StopWatchdog {
 public:
  StopWatchdog() = default;
  StopWatchdog(const StopWatchdog&) = delete;
  StopWatchdog& operator=(const StopWatchdog&) = delete;
  ~StopWatchdog();

  // `device` is the descriptor of the FUSE session. Until then the other calls have no effect.
  absl::Status Start(int device);
  // Must precede the unmount, and follow the last request that the mount serves. The destructor
  // waits for the process.
  void Stop();

  // With an `extended_size` of zero, the size of the node stays.
  void SetNode(uint64_t node_id, uint64_t extended_size);
  void RemoveNode(uint64_t node_id);

  // Increases before and after the process raises sizes.
  uint64_t GetExtensionCount() const;

  // The memory that both processes share.
  struct SharedState;

 private:
  SharedState* state_ = nullptr;
  pid_t process_id_ = 0;
  // The process ends when this end of a pipe is closed.
  int lifetime_descriptor_ = -1;

  Mutex mutex_;
  std::unordered_map<uint64_t, size_t> indexes_by_node_ ABSL_GUARDED_BY(mutex_);
  std::vector<size_t> free_indexes_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
