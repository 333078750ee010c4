#pragma once

#include <condition_variable>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>

#include <absl/functional/function_ref.h>

#include "common/clock.h"
#include "fuse/kernel/kernel_probe.h"

namespace rackfs {

// Drops the kernel's cached pages of open files.
//
// Dropping a page waits uninterruptibly for its pending READ. FUSE_NOTIFY_INVAL_INODE would hold
// the FUSE device meanwhile, so a killed mount would never exit. A probe has the same effect.
//
// Thread ownership: thread-safe; only DropPages() blocks. Lifetime: must outlive the probes.
class KernelPages {
 public:
  explicit KernelPages(KernelProbe& probe) : probe_(probe) {}

  void StartDroppingPages(uint64_t node_id);
  // Returns OK once the pages that were cached at the call are gone. This can need further READ
  // requests, so it must not be called on a thread of the request loop. Returns DeadlineExceeded
  // once `ends_wait`, which it polls, is true; the pages are then dropped later.
  absl::Status DropPages(uint64_t node_id, absl::FunctionRef<bool()> ends_wait);

  // Makes DropPages() fail from now on.
  void Cancel();

 private:
  // Set when the probe has ended.
  using ProbeResult = std::shared_ptr<std::optional<absl::Status>>;

  // Returns the result of a probe that starts no earlier than the call.
  ProbeResult RequestProbe(uint64_t node_id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void StartProbe(uint64_t node_id, const ProbeResult& result)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  KernelProbe& probe_;
  Mutex mutex_;
  std::condition_variable change_;
  // For each node with a running probe, the result of the one that must follow it, or null.
  std::map<uint64_t, ProbeResult> next_results_ ABSL_GUARDED_BY(mutex_);
  bool is_cancelled_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace rackfs
