#include "fuse/kernel/page_cache_policy.h"

#include <functional>
#include <utility>

#include <spdlog/spdlog.h>

#include "fuse/request_loop.h"

namespace rackfs {

absl::Status PageCachePolicy::CheckPageRead(Duration timeout) {
  MutexLock lock(mutex_);
  if (!allows_pages_) {
    if (!std::exchange(has_running_probe_, true)) {
      probe_.StartProbe(KernelProbe::GetNodePath(kSpliceProbeNodeId), ProbeCall::kSplice,
                        std::bind_front(&PageCachePolicy::CompleteProbe, this));
    }
    ReleaseReceiverRole();
    const TimePoint deadline = TimePoint::clock::now() + timeout;
    while (has_running_probe_ &&
           probe_completion_.wait_until(lock, deadline) == std::cv_status::no_timeout) {
    }
  }
  if (allows_pages_.value_or(false)) return absl::OkStatus();
  if (!std::exchange(has_logged_refusal_, true)) {
    spdlog::warn(
        "refused a read into the page cache, from which sendfile can return wrong bytes on this "
        "kernel; memory mappings, programs on the mount and git need --allow-mmap");
  }
  return absl::InvalidArgumentError("reads into the page cache need --allow-mmap");
}

void PageCachePolicy::CompleteProbe(const absl::StatusOr<uint64_t>& spliced_bytes) {
  const MutexLock lock(mutex_);
  has_running_probe_ = false;
  if (spliced_bytes.ok()) allows_pages_ = *spliced_bytes > 0;
  probe_completion_.notify_all();
}

}  // namespace rackfs
