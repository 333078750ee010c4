#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "common/clock.h"

namespace rackfs {

// Converts operations into disk time. The configured values describe the slowest expected disk.
// Measurements reveal a faster one, but stalls cannot raise a cost above the configured one.
// Writes are not measured, because the drive caches them.
//
// Thread ownership: not thread-safe.
class DiskCostModel {
 public:
  // `bandwidth` is the sequential rate in bytes per second.
  DiskCostModel(uint64_t bandwidth, Duration max_seek_time);

  // Call for each discontiguous read. `service_time` excludes its wait in the device.
  void RecordRead(uint64_t length, Duration service_time);
  void RecordSync(Duration latency);

  // What a discontiguous transfer takes beyond GetTransferTime().
  Duration GetSeekTime() const {
    return std::clamp(read_overhead_, Duration::zero(), sync_seek_time_);
  }

  // The seek time that syncs show. Unlike GetSeekTime(), it does not depend on the bandwidth.
  Duration GetSyncSeekTime() const { return sync_seek_time_; }

  // Always at the configured bandwidth.
  Duration GetTransferTime(uint64_t length) const;

  // The actual duration of operations as a fraction of their cost; at most 1.
  double GetDurationRatio() const { return std::min(duration_ratio_, 1.0); }

  // Returns the power of two, at most kWriteBurstBytes, whose transfer amortizes `seek_time`.
  uint64_t GetAmortizingBytes(Duration seek_time) const;

 private:
  const double bandwidth_;
  const Duration max_seek_time_;
  // Negative if the disk exceeds the configured bandwidth.
  Duration read_overhead_;
  double duration_ratio_ = 1;
  int read_count_ = 0;
  Duration sync_seek_time_;
  // The most recent ones, oldest first.
  std::vector<Duration> sync_latencies_;
};

}  // namespace rackfs
