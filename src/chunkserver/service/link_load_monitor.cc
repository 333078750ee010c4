#include "chunkserver/service/link_load_monitor.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "protocol/link_check_methods.h"

namespace rackfs {
namespace {

// Each sample is a system call.
constexpr size_t kMaxSampledStreamCount = 256;
constexpr Duration kBusyDuration = 400ms;

// The counters of a closed stream are zero.
uint64_t TakeIncrease(uint64_t& previous_bytes, uint64_t bytes) {
  return bytes - std::min(bytes, std::exchange(previous_bytes, bytes));
}

}  // namespace

void LinkLoadMonitor::SampleTraffic(TimePoint now, uint64_t payload_bytes, uint64_t bandwidth) {
  std::erase_if(streams_, [](const SampledStream& entry) { return entry.stream.expired(); });
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  for (SampledStream& entry : std::views::take(streams_, kMaxSampledStreamCount)) {
    const TransportState state = entry.stream.lock()->GetTransportState();
    sent_bytes += TakeIncrease(entry.acknowledged_bytes, state.acknowledged_bytes);
    received_bytes += TakeIncrease(entry.received_bytes, state.received_bytes);
  }
  // A reply counts as completed before it is sent, even if the link is slow.
  const uint64_t completed_bytes = TakeIncrease(payload_bytes_, payload_bytes);
  const uint64_t byte_count = std::max(
      {sent_bytes, received_bytes, streams_.size() > kMaxSampledStreamCount ? completed_bytes : 0});
  const double seconds = ToSeconds(now - std::exchange(sample_time_, now));
  if (static_cast<double>(byte_count) > seconds * static_cast<double>(GetMinLinkRate(bandwidth)))
    busy_until_ = now + kBusyDuration;
}

}  // namespace rackfs
