#include "fuse/replies.h"

#include <atomic>
#include <cerrno>
#include <cstring>

#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "fuse/posix_mapping.h"
#include "rackfs/errors.h"

namespace rackfs {
namespace {

std::atomic<TimePoint> last_failure_time = TimePoint::min();

}  // namespace

void RecordFailure() { last_failure_time = TimePoint::clock::now(); }

TimePoint GetLastFailureTime() { return last_failure_time; }

absl::Status MarkStaleNode(const absl::Status& status) {
  if (!absl::IsNotFound(status)) return status;
  return WithReason(absl::AbortedError(status.message()), ErrorReason::kFileChanged);
}

void ReplyWithError(fuse_req_t request, const absl::Status& error) {
  const int error_number = ConvertToErrno(error);
  GetCounter("rackfs_mount_errors_total", "File system requests that failed",
             {{"errno", strerrorname_np(error_number)}})
      .Increment();
  if (error_number == EIO) {
    spdlog::error("operation failed with EIO: {}", error.ToString());
    RecordFailure();
  }
  fuse_reply_err(request, error_number);
}

bool PendingReplies::HasCapacity() {
  const MutexLock lock(mutex_);
  return pending_count_ < kMaxPendingCount;
}

void PendingReplies::WaitUntilEmpty() {
  MutexLock lock(mutex_);
  while (pending_count_ > 0) completion_.wait(lock);
}

void PendingReplies::ChangeCount(int difference) {
  const MutexLock lock(mutex_);
  pending_count_ += difference;
  if (difference < 0) completion_.notify_all();
}

}  // namespace rackfs
