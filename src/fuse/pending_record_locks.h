#pragma once

#include <sys/types.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "common/mutex.h"
#include "fuse/caller_inspection.h"

namespace rackfs {

// The requests for record locks that are in progress through one file handle. If another thread has
// closed the descriptor of such a call, Linux replaces a successful reply with EBADF and sends no
// release, so the request must not set its lock. FUSE does not tell which of the handle's duplicate
// descriptors a request or a flush has used, so this class inspects their senders.
//
// Thread ownership: thread-safe; RecordClose() and CheckRequest() may block.
class PendingRecordLocks {
 public:
  struct Request {
    uint64_t owner = 0;
    pid_t thread_id = 0;
    // What `owner` has closed since the request arrived; nullopt for an unknown descriptor. Guarded
    // by `mutex_`.
    std::set<std::optional<int>> closed_descriptors;
  };

  explicit PendingRecordLocks(FileIdentity file) : file_(file) {}

  // The request is pending until the result is destroyed.
  std::shared_ptr<const Request> AddRequest(uint64_t owner, pid_t thread_id);

  // Call this for each flush, before the release of the locks of `owner`.
  void RecordClose(uint64_t owner, pid_t thread_id);

  // Returns EBADF if the descriptor of `request` was closed, ENOLCK if its owner has closed one
  // that may be the same, and otherwise 0.
  int CheckRequest(const Request& request);

 private:
  const FileIdentity file_;
  // Never held during an inspection.
  Mutex mutex_;
  std::vector<std::weak_ptr<Request>> requests_ ABSL_GUARDED_BY(mutex_);
  // Stays set, because a flush can overtake the request of an earlier call.
  bool has_flush_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace rackfs
