#pragma once

#include <condition_variable>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>

#include <absl/functional/function_ref.h>

#include "common/clock.h"
#include "fuse/kernel/kernel_probe.h"
#include "fuse/kernel/page_invalidator.h"
#include "fuse/kernel/pending_page_reads.h"

namespace rackfs {

// Drops the kernel's cached pages of open files.
//
// Dropping a page waits uninterruptibly for its pending READ. A probe holds no descriptor of the
// FUSE device meanwhile, so it is preferred to PageInvalidator.
//
// Thread ownership: thread-safe; only DropPages() blocks. Callers must share the descriptors of the
// process. Lifetime: must outlive the probes and invalidations.
class KernelPages {
 public:
  KernelPages(KernelProbe& probe, PageInvalidator& invalidator, PendingPageReads& pending_reads)
      : probe_(probe), invalidator_(invalidator), pending_reads_(pending_reads) {}

  // A pending read, which can last for a whole outage, delays only the removal of its own pages.
  // Call this again after a further read has begun.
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
  // Returns the result of an invalidation of all pages, or null if none can be started.
  ProbeResult StartInvalidation(uint64_t node_id);
  absl::Status WaitForResult(const ProbeResult& result, uint64_t node_id,
                             absl::FunctionRef<bool()> ends_wait);

  KernelProbe& probe_;
  PageInvalidator& invalidator_;
  PendingPageReads& pending_reads_;
  Mutex mutex_;
  std::condition_variable change_;
  // For each node with a running probe, the result of the one that must follow it, or null.
  std::map<uint64_t, ProbeResult> next_results_ ABSL_GUARDED_BY(mutex_);
  bool is_cancelled_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace rackfs
