#pragma once

#include <cstdint>

#include <absl/status/status.h>

namespace rackfs {

// Internal: tells whether its owner was inherited through fork(), which copies no other thread and
// may copy locked mutexes. It needs no system call.
//
// Thread ownership: thread-safe.
class ForkDetector {
 public:
  bool IsInherited() const { return fork_depth_ != GetForkDepth(); }

  // Returns FailedPrecondition.
  static absl::Status MakeError();

 private:
  static uint64_t GetForkDepth();

  uint64_t fork_depth_ = GetForkDepth();
};

}  // namespace rackfs
