#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "common/clock.h"

// The width of a transfer is the number of paths that it uses at once. A path is one disk for
// reads, and one replica chain for writes. See journal/wide-transfers.md.

namespace rackfs {

inline constexpr size_t kMaxTransferWidth = 32;

// Estimates the rate at which concurrent requests deliver bytes. Each request yields one sample:
// the bytes of all requests that have ended during it. Idle periods therefore have no effect.
class RateEstimator {
 public:
  struct Request {
    TimePoint start_time;
    uint64_t delivered_bytes = 0;
  };

  Request StartRequest(TimePoint now) const { return {now, delivered_bytes_}; }
  void FinishRequest(const Request& request, uint64_t byte_count, TimePoint now);

  // Zero before the first sample.
  double GetBytesPerSecond() const { return seconds_sum_ > 0 ? bytes_sum_ / seconds_sum_ : 0; }
  uint64_t GetDeliveredBytes() const { return delivered_bytes_; }

 private:
  uint64_t delivered_bytes_ = 0;
  double bytes_sum_ = 0;
  double seconds_sum_ = 0;
};

// Estimates what one path delivers if neither other traffic nor the client's link limits it.
class PathEstimator {
 public:
  // `bandwidth` is the configured rate that a server has reported, or zero.
  void RecordReply(uint64_t bandwidth, std::optional<Duration> round_trip_time);
  // Corrects a configured rate that is too low.
  void RecordPathRate(double bytes_per_second);

  double GetBytesPerSecond() const;
  // The shortest one, or zero.
  Duration GetRoundTripTime() const { return min_round_trip_time_.value_or(0s); }
  double GetConfiguredBytesPerSecond() const { return bandwidth_; }
  // False if the round trip limits a path, or if one has clearly exceeded the configured rate.
  bool IsLimitedByServers() const;
  // True if one connection carries less than the configured rate.
  bool IsLimitedByRoundTrip() const { return GetConnectionBytesPerSecond() < bandwidth_; }

  // Returns the number of paths that deliver `bytes_per_second` together if each reaches the
  // fraction `utilization` of GetBytesPerSecond(). A transfer that follows this number widens while
  // its paths deliver more. It narrows if the client's link or other clients keep them below that.
  size_t GetWidth(double bytes_per_second, double utilization) const;

  // Returns the bytes in flight that cover the round trip of one path.
  uint64_t GetRoundTripBytes() const;

 private:
  double GetConnectionBytesPerSecond() const;

  // The default of network.host_bandwidth applies until a server reports its own.
  double bandwidth_ = 125e6;
  double peak_path_rate_ = 0;
  std::optional<Duration> min_round_trip_time_;
};

}  // namespace rackfs
