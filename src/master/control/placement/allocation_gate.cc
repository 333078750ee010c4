#include "master/control/placement/allocation_gate.h"

#include <algorithm>

#include <absl/strings/str_format.h>

#include "common/status.h"

namespace rackfs {
namespace {

// The other disks may never return.
constexpr Duration kMaxDelay = 4s;
constexpr Duration kCheckInterval = 50ms;
// A light load does not wait.
constexpr size_t kPlacementsPerRack = 3;
// A large cluster need not wait for more disks than its active copysets use.
constexpr size_t kSufficientDiskCount = 1024;

bool IsMost(size_t count, size_t total_count) { return 4 * count >= 3 * total_count; }

}  // namespace

void AllocationGate::RecordOutage(TimePoint now) {
  end_time_ = now + kMaxDelay;
  placement_count_ = 0;
}

absl::Status AllocationGate::AdmitPlacement(TimePoint now) {
  // Without enough racks, the placement itself fails with the cause.
  if (now >= end_time_ || !catalog_.AcceptsNewChunks()) return absl::OkStatus();
  if (placement_count_ < kPlacementsPerRack * catalog_.GetWritableRacks().size()) {
    ++placement_count_;
    return absl::OkStatus();
  }
  if (now >= next_check_time_) {
    next_check_time_ = now + kCheckInterval;
    if (HasEnoughWritableDisks()) {
      end_time_ = now;
      return absl::OkStatus();
    }
  }
  const absl::Status refusal = absl::UnavailableError(absl::StrFormat(
      "new chunks wait for more chunkservers to return: writable_disks=%d writable_racks=%d",
      catalog_.GetWritableDisks().size(), catalog_.GetWritableRacks().size()));
  return WithRetryDelay(WithReason(refusal, ErrorReason::kTooFewRacks), kCheckInterval);
}

bool AllocationGate::HasEnoughWritableDisks() const {
  if (!IsMost(catalog_.GetWritableRacks().size(), catalog_.GetRackWithSpaceCount())) return false;
  const size_t writable_count = catalog_.GetWritableDisks().size();
  const auto may_return = [](const DiskView& view) { return view.IsMember() && !view.is_full; };
  return writable_count >= kSufficientDiskCount ||
         IsMost(writable_count, std::ranges::count_if(catalog_.GetDisks(), may_return));
}

}  // namespace rackfs
