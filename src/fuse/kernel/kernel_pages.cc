#include "fuse/kernel/kernel_pages.h"

#include <algorithm>
#include <utility>
#include <vector>

#include <absl/strings/str_format.h>

namespace rackfs {
namespace {

constexpr Duration kPollInterval = 5ms;

}  // namespace

void KernelPages::StartDroppingPages(uint64_t node_id) {
  std::vector<PendingPageReads::Read> reads = pending_reads_.ListReads();
  std::ranges::sort(reads, {}, &PendingPageReads::Read::offset);
  uint64_t offset = 0;
  for (const PendingPageReads::Read& read : reads) {
    if (read.node_id != node_id) continue;
    if (offset < read.offset) invalidator_.StartInvalidation(node_id, offset, read.offset - offset);
    offset = std::max(offset, read.offset + read.length);
  }
  invalidator_.StartInvalidation(node_id, offset, /*length=*/0);
  // This drops the pages of those reads once they have completed.
  const MutexLock lock(mutex_);
  RequestProbe(node_id);
}

absl::Status KernelPages::DropPages(uint64_t node_id, absl::FunctionRef<bool()> ends_wait) {
  MutexLock lock(mutex_);
  const ProbeResult probe_result = RequestProbe(node_id);
  lock.unlock();
  absl::Status status = WaitForResult(probe_result, node_id, ends_wait);
  // The probe itself has failed, as it does if no path leads to the mount.
  const ProbeResult result = absl::IsInternal(status) ? StartInvalidation(node_id) : nullptr;
  return result == nullptr ? status : WaitForResult(result, node_id, ends_wait);
}

KernelPages::ProbeResult KernelPages::StartInvalidation(uint64_t node_id) {
  ProbeResult result = std::make_shared<ProbeResult::element_type>();
  const auto set_result = [this, result] {
    const MutexLock lock(mutex_);
    *result = absl::OkStatus();
    change_.notify_all();
  };
  return invalidator_.StartInvalidation(node_id, /*offset=*/0, /*length=*/0, set_result) ? result
                                                                                         : nullptr;
}

absl::Status KernelPages::WaitForResult(const ProbeResult& result, uint64_t node_id,
                                        absl::FunctionRef<bool()> ends_wait) {
  MutexLock lock(mutex_);
  while (!is_cancelled_) {
    change_.wait_for(lock, kPollInterval, [&] { return result->has_value(); });
    if (const std::optional<absl::Status>& status = *result) return *status;
    if (ends_wait()) {
      return absl::DeadlineExceededError(
          absl::StrFormat("a cached page is still being read: node_id=%d", node_id));
    }
  }
  return absl::CancelledError("the mount is ending");
}

void KernelPages::Cancel() {
  const MutexLock lock(mutex_);
  is_cancelled_ = true;
  change_.notify_all();
}

KernelPages::ProbeResult KernelPages::RequestProbe(uint64_t node_id) {
  ProbeResult result = std::make_shared<ProbeResult::element_type>();
  const auto [entry, is_new] = next_results_.try_emplace(node_id);
  if (is_new) {
    StartProbe(node_id, result);
    return result;
  }
  if (entry->second == nullptr) entry->second = std::move(result);
  return entry->second;
}

void KernelPages::StartProbe(uint64_t node_id, const ProbeResult& result) {
  if (is_cancelled_) return;
  probe_.StartProbe(KernelProbe::GetNodePath(node_id), ProbeCall::kDropPages,
                    [this, node_id, result](const absl::StatusOr<uint64_t>& size) {
                      const MutexLock lock(mutex_);
                      *result = size.status();
                      change_.notify_all();
                      if (const ProbeResult next = std::exchange(next_results_[node_id], nullptr)) {
                        StartProbe(node_id, next);
                      } else {
                        next_results_.erase(node_id);
                      }
                    });
}

}  // namespace rackfs
