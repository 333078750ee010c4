#include "chunkserver/bandwidth_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace rackfs {
namespace {

// Servers above their equal share slow down beyond this utilization, so that the uplink's queue
// drains and the others can grow.
constexpr double kTargetUtilization = 0.9;
// The part of the idle uplink that each server is offered. If many take it at once, they share a
// full uplink until the next sum arrives.
constexpr double kIdleFraction = 0.5;

}  // namespace

BandwidthEstimator::BandwidthEstimator(const BandwidthSettings& settings, TimePoint now)
    : settings_(settings), sample_time_(now) {
  UpdateEstimate(now, /*traffic_bytes=*/0, MasterView());
}

void BandwidthEstimator::UpdateEstimate(TimePoint now, uint64_t traffic_bytes,
                                        const MasterView& view) {
  if (now > sample_time_) {
    const double seconds = ToSeconds(now - std::exchange(sample_time_, now));
    const auto bytes =
        static_cast<double>(traffic_bytes - std::exchange(sampled_bytes_, traffic_bytes));
    traffic_rate_ = std::lerp(bytes / seconds, traffic_rate_, std::exp(-seconds));
  }
  estimate_.host_share = settings_.host_bandwidth / view.host_server_count;
  estimate_.rack_share = settings_.rack_bandwidth / view.rack_server_count;
  estimate_.guaranteed_rate = std::min(estimate_.host_share, estimate_.rack_share);
  estimate_.available_rate = estimate_.guaranteed_rate;
  const auto uplink_rate = static_cast<double>(settings_.rack_bandwidth);
  if (!view.rack_traffic_rate) {
    estimate_.uplink_utilization = traffic_rate_ * view.rack_server_count / uplink_rate;
    return;
  }
  // The sum is older than this server's own sample.
  const double rack_rate = std::max(static_cast<double>(*view.rack_traffic_rate), traffic_rate_);
  estimate_.uplink_utilization = rack_rate / uplink_rate;
  const double target_rate = kTargetUtilization * uplink_rate;
  const double rate = rack_rate <= target_rate
                          ? traffic_rate_ + kIdleFraction * (target_rate - rack_rate)
                          : traffic_rate_ * target_rate / rack_rate;
  estimate_.available_rate =
      std::clamp(static_cast<uint64_t>(rate), estimate_.guaranteed_rate, estimate_.host_share);
}

}  // namespace rackfs
