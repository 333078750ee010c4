#pragma once

#include <cstdint>

#include "common/clock.h"

namespace rackfs {

// Converts operations into disk time. The configured values describe the slowest expected disk. No
// read or sync completes sooner than the disk serves it, so latencies reveal a faster one, while
// queueing and stalls cannot raise a cost above the configured one.
//
// Thread ownership: not thread-safe.
class DiskCostModel {
 public:
  // `bandwidth` is the sequential rate in bytes per second.
  DiskCostModel(uint64_t bandwidth, Duration max_seek_time);

  // Call for each sync, with a `length` of zero, and for each discontiguous read. The latency of a
  // write says nothing, because the drive caches it.
  void RecordLatency(uint64_t length, Duration latency);

  Duration GetSeekTime() const { return seek_time_; }

  // Always at the configured bandwidth.
  Duration GetTransferTime(uint64_t length) const;

  // The actual duration of operations as a fraction of their cost; at most 1.
  double GetDurationRatio() const { return duration_ratio_; }

  // Returns the power of two, at most kWriteBurstBytes, whose transfer amortizes `seek_time`.
  uint64_t GetAmortizingBytes(Duration seek_time) const;

 private:
  const double bandwidth_;
  const Duration max_seek_time_;
  Duration seek_time_;
  double duration_ratio_ = 1;
  int sample_count_ = 0;
};

}  // namespace rackfs
