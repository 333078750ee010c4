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
  const bool had_unsent_bytes = std::exchange(has_unsent_bytes_, false);
  for (SampledStream& entry : std::views::take(streams_, kMaxSampledStreamCount)) {
    const TransportState state = entry.stream.lock()->GetTransportState();
    has_unsent_bytes_ |= state.unsent_bytes > 0;
    sent_bytes += TakeIncrease(entry.acknowledged_bytes, state.acknowledged_bytes);
    received_bytes += TakeIncrease(entry.received_bytes, state.received_bytes);
  }
  // A reply counts as completed before it is sent, even if the link is slow.
  const uint64_t completed_bytes = TakeIncrease(payload_bytes_, payload_bytes);
  const uint64_t byte_count = std::max(
      {sent_bytes, received_bytes, streams_.size() > kMaxSampledStreamCount ? completed_bytes : 0});
  const double seconds = ToSeconds(now - std::exchange(sample_time_, now));
  const auto min_bytes =
      static_cast<uint64_t>(seconds * static_cast<double>(GetMinLinkRate(bandwidth)));
  if (byte_count > min_bytes) busy_until_ = now + kBusyDuration;
  const bool has_spare_rate =
      received_bytes <= min_bytes && !(had_unsent_bytes && has_unsent_bytes_) &&
      static_cast<double>(2 * sent_bytes) < seconds * static_cast<double>(bandwidth) &&
      streams_.size() <= kMaxSampledStreamCount;
  if (byte_count > min_bytes && !has_spare_rate) saturated_until_ = now + kBusyDuration;
  backlogged_rate_.reset();
  if (had_unsent_bytes && has_unsent_bytes_ && streams_.size() <= kMaxSampledStreamCount)
    backlogged_rate_ = static_cast<double>(sent_bytes) / seconds;
}

bool LinkLoadMonitor::IsSendingSlowly(uint64_t bandwidth) const {
  return backlogged_rate_ && *backlogged_rate_ <= static_cast<double>(GetMinLinkRate(bandwidth));
}

}  // namespace rackfs
