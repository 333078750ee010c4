#include "fuse/kernel/kernel_pages.h"

#include <utility>

#include <absl/strings/str_format.h>

namespace rackfs {
namespace {

constexpr Duration kPollInterval = 5ms;

}  // namespace

void KernelPages::StartDroppingPages(uint64_t node_id) {
  const MutexLock lock(mutex_);
  RequestProbe(node_id);
}

absl::Status KernelPages::DropPages(uint64_t node_id, absl::FunctionRef<bool()> ends_wait) {
  MutexLock lock(mutex_);
  const ProbeResult result = RequestProbe(node_id);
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
