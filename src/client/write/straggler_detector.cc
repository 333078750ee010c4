#include "client/write/straggler_detector.h"

#include <algorithm>

#include "common/constants.h"

namespace rackfs {
namespace {

// Over a shorter round trip, a connection recovers before its frames are late.
constexpr Duration kMinRoundTripTime = 10ms;
// A new connection delivers its first burst sooner.
constexpr int kMinRoundTripCount = 20;
constexpr int kSlowdownFactor = 3;
constexpr double kRateSampleWeight = 1.0 / 16;

// The frames that are sent again then stay below a tenth of all.
constexpr double kBytesPerToken = 384 * kMiB;
constexpr double kMaxTokenCount = 4;

}  // namespace

void StragglerDetector::RecordAcknowledgement(TimePoint send_time, TimePoint now,
                                              uint64_t byte_count, double chain_rate) {
  mean_chain_rate_ += kRateSampleWeight * (chain_rate - mean_chain_rate_);
  latency_.RecordLatency(now - send_time);
  last_send_time_ = std::max(last_send_time_, send_time);
  token_count_ =
      std::min(kMaxTokenCount, token_count_ + static_cast<double>(byte_count) / kBytesPerToken);
}

bool StragglerDetector::TryLeaveChain(TimePoint send_time, TimePoint now, Duration round_trip_time,
                                      double chain_rate) {
  if (round_trip_time < kMinRoundTripTime || token_count_ < 1 ||
      now - send_time < kMinRoundTripCount * round_trip_time) {
    return false;
  }
  // Unless a later frame has overtaken this one, the client's own link may be the cause.
  const bool is_late =
      last_send_time_ > send_time && now - send_time >= kSlowdownFactor * latency_.GetMean();
  // A slow chain sends one burst at a time, which bounds the latency of its frames.
  const bool is_slow = chain_rate > 0 && kSlowdownFactor * chain_rate < mean_chain_rate_;
  if (!is_late && !is_slow) return false;
  --token_count_;
  return true;
}

}  // namespace rackfs
