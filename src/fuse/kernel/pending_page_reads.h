#pragma once

#include <sys/types.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "common/clock.h"
#include "common/mutex.h"
#include "fuse/background_tasks.h"

namespace rackfs {

// The reads into the page cache that are in progress. The kernel waits for their replies even after
// SIGKILL, so those of killed threads fail early. Their operations continue, and the kernel ignores
// the second reply.
//
// Thread ownership: thread-safe; only RunKillChecks() blocks.
class PendingPageReads {
 public:
  struct Read {
    uint64_t request_id;
    uint64_t handle_id;
    pid_t thread_id;
    uint64_t node_id;
    uint64_t offset;
    uint64_t length;
    TimePoint start_time = TimePoint::clock::now();
  };

  // The read is pending until the result is destroyed.
  std::shared_ptr<const Read> AddRead(const Read& new_read);
  // The release of the handle must wait while this is true, to keep its descriptor and its node.
  bool HasRead(uint64_t handle_id);
  std::vector<Read> ListReads();

  // Runs until `tasks` stop. `device` is the descriptor of the FUSE session.
  void RunKillChecks(BackgroundTasks& tasks, int device);

 private:
  Mutex mutex_;
  std::vector<std::weak_ptr<const Read>> reads_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
