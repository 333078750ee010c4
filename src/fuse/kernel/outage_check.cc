#include "fuse/kernel/outage_check.h"

#include "fuse/replies.h"

namespace rackfs {

bool OutageCheck::MayHaveOutage() {
  if (GetLastFailureTime() <= query_->answer_time.load()) return false;
  if (query_->is_pending.exchange(true)) return true;
  client_.GetFileInfo(FileReference::FromId(root_id_))
      .OnReady([query = query_](const absl::StatusOr<FileInfo>& root) {
        // A refusal is an answer too.
        if (absl::IsUnavailable(root.status()) || absl::IsDeadlineExceeded(root.status())) {
          RecordFailure();
        } else {
          query->answer_time = TimePoint::clock::now();
        }
        query->is_pending = false;
      });
  return true;
}

}  // namespace rackfs
