#include "client/transfer_width.h"

#include <algorithm>
#include <cmath>

#include "common/constants.h"

namespace rackfs {
namespace {

// The weight of the earlier samples at each new one.
constexpr double kRateDecay = 7.0 / 8;
constexpr double kPeakRateDecay = 0.99;
// Acknowledgements that arrive together overstate a rate by less.
constexpr double kMaxRateExcess = 2;

// What one connection carries in a round trip with the default net.ipv4.tcp_wmem of Linux,
// which is 4 MiB including its overhead.
constexpr double kConnectionWindowBytes = 3 * kMiB;
constexpr double kMaxRoundTripBytes = 32 * kMiB;

}  // namespace

void RateEstimator::FinishRequest(const Request& request, uint64_t byte_count, TimePoint now) {
  delivered_bytes_ += byte_count;
  bytes_sum_ =
      kRateDecay * bytes_sum_ + static_cast<double>(delivered_bytes_ - request.delivered_bytes);
  seconds_sum_ = kRateDecay * seconds_sum_ + ToSeconds(now - request.start_time);
}

void PathEstimator::RecordReply(uint64_t bandwidth, std::optional<Duration> round_trip_time) {
  if (bandwidth > 0) bandwidth_ = static_cast<double>(bandwidth);
  if (round_trip_time && (!min_round_trip_time_ || round_trip_time < min_round_trip_time_)) {
    min_round_trip_time_ = round_trip_time;
  }
}

void PathEstimator::RecordPathRate(double bytes_per_second) {
  peak_path_rate_ = std::max(kPeakRateDecay * peak_path_rate_, bytes_per_second);
}

double PathEstimator::GetConnectionBytesPerSecond() const {
  return kConnectionWindowBytes / ToSeconds(GetRoundTripTime() + 1us);
}

double PathEstimator::GetBytesPerSecond() const {
  return std::max(std::min(bandwidth_, GetConnectionBytesPerSecond()), peak_path_rate_);
}

bool PathEstimator::IsLimitedByServers() const {
  return GetBytesPerSecond() >= bandwidth_ && GetBytesPerSecond() < kMaxRateExcess * bandwidth_;
}

size_t PathEstimator::GetWidth(double bytes_per_second, double utilization) const {
  const double width = std::ceil(bytes_per_second / (utilization * GetBytesPerSecond()));
  return static_cast<size_t>(std::clamp<double>(width, 1, kMaxTransferWidth));
}

uint64_t PathEstimator::GetRoundTripBytes() const {
  return static_cast<uint64_t>(std::min(
      kMaxRoundTripBytes, GetBytesPerSecond() * ToSeconds(min_round_trip_time_.value_or(0s))));
}

}  // namespace rackfs
