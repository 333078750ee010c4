#pragma once

#include <condition_variable>
#include <cstdint>
#include <limits>
#include <optional>

#include <absl/status/status.h>

#include "common/clock.h"
#include "common/mutex.h"
#include "fuse/kernel/kernel_probe.h"

namespace rackfs {

// A file in the probe directory whose size is zero, but whose READ requests return one byte.
inline constexpr uint64_t kSpliceProbeNodeId = std::numeric_limits<uint64_t>::max();

// Decides whether the kernel may cache the pages of files, which memory mappings need.
//
// Some kernels answer sendfile() and splice() from those pages despite direct I/O. These calls take
// a page before they read the size, so they can return the zeros that follow the old end of a file
// that grows. No order of the mount's messages prevents that; see journal/mount-page-cache.md.
//
// Thread ownership: thread-safe. Lifetime: must outlive the probes.
class PageCachePolicy {
 public:
  PageCachePolicy(KernelProbe& probe, bool allows_mmap) : probe_(probe) {
    if (allows_mmap) allows_pages_ = true;
  }

  // Returns OK with `allows_mmap`, or if splice() honors direct I/O. Otherwise returns
  // InvalidArgument, on which callers of sendfile() use read(). Until a probe of splice() has
  // succeeded, each call waits for one, for at most `timeout`.
  absl::Status CheckPageRead(Duration timeout);

 private:
  void CompleteProbe(const absl::StatusOr<uint64_t>& spliced_bytes);

  KernelProbe& probe_;
  Mutex mutex_;
  std::condition_variable probe_completion_;
  bool has_running_probe_ ABSL_GUARDED_BY(mutex_) = false;
  bool has_logged_refusal_ ABSL_GUARDED_BY(mutex_) = false;
  std::optional<bool> allows_pages_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
