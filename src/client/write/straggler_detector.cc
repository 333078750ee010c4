#include "client/write/straggler_detector.h"

#include <algorithm>

#include "common/constants.h"

namespace rackfs {
namespace {

// Over a shorter round trip, a connection recovers before its frames are late.
constexpr Duration kMinRoundTripTime = 10ms;
// A new connection delivers its first burst sooner.
constexpr int kMinRoundTripCount = 20;
constexpr int kLatencyFactor = 3;

// The frames that are sent again then stay below a tenth of all.
constexpr double kBytesPerToken = 384 * kMiB;
constexpr double kMaxTokenCount = 4;

}  // namespace

void StragglerDetector::RecordAcknowledgement(TimePoint send_time, TimePoint now,
                                              uint64_t byte_count) {
  latency_.RecordLatency(now - send_time);
  last_send_time_ = std::max(last_send_time_, send_time);
  token_count_ =
      std::min(kMaxTokenCount, token_count_ + static_cast<double>(byte_count) / kBytesPerToken);
}

bool StragglerDetector::TryLeaveChain(TimePoint send_time, TimePoint now,
                                      Duration round_trip_time) {
  // Unless a later frame has overtaken this one, the client's own link may be the cause.
  if (round_trip_time < kMinRoundTripTime || last_send_time_ <= send_time || token_count_ < 1 ||
      now - send_time <
          std::max(kMinRoundTripCount * round_trip_time, kLatencyFactor * latency_.GetMean())) {
    return false;
  }
  --token_count_;
  return true;
}

}  // namespace rackfs
