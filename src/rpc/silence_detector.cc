#include "rpc/silence_detector.h"

#include <utility>

namespace rackfs {
namespace {

constexpr Duration kProbeInterval = 50ms;
constexpr Duration kProbeTimeout = 2s;
// Each needs a descriptor.
constexpr size_t kMaxPendingProbeCount = 16;

}  // namespace

void SilenceDetector::ProbeUntil(TimePoint end_time) {
  end_time_ = end_time;
  if (!std::exchange(is_probing_, true)) runtime_.Spawn(SendProbes(shared_from_this()));
}

void SilenceDetector::RecordResponse() {
  silence_ = {};
  end_time_ = TimePoint::min();
}

Task<> SilenceDetector::SendProbes(std::shared_ptr<SilenceDetector> self) {
  while (runtime_.GetTime() < end_time_) {
    if (pending_probe_count_ < kMaxPendingProbeCount) runtime_.Spawn(SendProbe(self));
    silence_ += kProbeInterval;
    co_await runtime_.Sleep(kProbeInterval);
  }
  is_probing_ = false;
}

Task<> SilenceDetector::SendProbe([[maybe_unused]] std::shared_ptr<SilenceDetector> self) {
  ++pending_probe_count_;
  const absl::Status status =
      co_await runtime_.GetNetwork().ProbeListener(address_, runtime_.GetTime() + kProbeTimeout);
  --pending_probe_count_;
  if (status.ok()) RecordResponse();
}

}  // namespace rackfs
