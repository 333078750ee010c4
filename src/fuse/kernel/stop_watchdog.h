#pragma once

#include <sys/stat.h>
#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <unordered_map>
#include <vector>

#include <absl/status/status.h>

#include "common/clock.h"
#include "common/mutex.h"
#include "runtime/linux/system_call.h"

namespace rackfs {

// lseek() returns the size that the kernel has when the caller runs again after its reply. The size
// is not extended until the caller has run, nor for this long after that reply, which must suffice
// if /proc does not show the caller.
inline constexpr Duration kSeekCompletionDelay = 180ms;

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

  // Returns the descriptor whose closing makes the process close the device, or -1.
  int GetLifetimeDescriptor() const { return lifetime_descriptor_; }

  // Once the mount has ended, the process fails the requests that it reads from `device_clone`,
  // until every copy of `write_end` is closed.
  struct InvalidationDescriptors {
    int device_clone;
    int write_end;
  };
  // Returns nullopt if the process has not been started.
  std::optional<InvalidationDescriptors> GetInvalidationDescriptors() const;

  // With an `extended_size` of zero, the size of the node stays. `page_end` is the end of the file
  // in a cached page, which is dropped first.
  void SetNode(uint64_t node_id, uint64_t extended_size, std::optional<uint64_t> page_end);
  void RemoveNode(uint64_t node_id);

  // Enclose the reply with `attributes` to the request `request_id` of an lseek() by `thread_id`.
  // If the mount stops in between, the process sends that reply before it extends the size.
  // BeginSeek() returns false, and the reply must not be sent, if the process has been active since
  // TakeActivity().
  bool BeginSeek(uint64_t node_id, uint64_t request_id, pid_t thread_id,
                 const struct stat& attributes);
  void EndSeek(uint64_t node_id);
  // Returns true if the caller of the last lseek() may not have read the size yet.
  bool HasIncompleteSeek(uint64_t node_id);

  // Returns true if the process may have extended sizes since the last call.
  bool TakeActivity();
  // Returns the size that the process has given to the node since the last call, or is about to.
  std::optional<uint64_t> TakeExtension(uint64_t node_id);

  // The memory that both processes share.
  struct SharedNode;
  struct SharedState;

 private:
  SharedNode* FindNode(uint64_t node_id);

  SharedState* state_ = nullptr;
  pid_t process_id_ = 0;
  // The process ends when this end of a pipe is closed.
  int lifetime_descriptor_ = -1;
  std::optional<FileDescriptor> device_clone_;
  std::optional<FileDescriptor> invalidation_write_end_;

  Mutex mutex_;
  std::unordered_map<uint64_t, size_t> indexes_by_node_ ABSL_GUARDED_BY(mutex_);
  std::vector<size_t> free_indexes_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
