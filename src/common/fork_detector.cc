#include "rackfs/fork_detector.h"

#include <pthread.h>

#include "common/check.h"

namespace rackfs {

absl::Status ForkDetector::MakeError() {
  return absl::FailedPreconditionError(
      "the Client was created before fork(); each process must create its own");
}

uint64_t ForkDetector::GetForkDepth() {
  // Changes only while the child has a single thread.
  static uint64_t fork_depth = 0;
  static const int kRegistrationError = pthread_atfork(nullptr, nullptr, [] { ++fork_depth; });
  RACKFS_CHECK(kRegistrationError == 0);
  return fork_depth;
}

}  // namespace rackfs
