#pragma once

#include <cstdint>

#include "client/transfer_width.h"
#include "client/write/straggler_detector.h"
#include "common/constants.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Limits the unacknowledged bytes of all chains of a client to what it can send in about two
// seconds. Credits do not see the client's own link, whose queue delays all its requests.
//
// Thread ownership: belongs to `runtime`.
class SendWindow {
 public:
  explicit SendWindow(Runtime& runtime)
      : runtime_(runtime), order_(runtime, 1), release_(runtime) {}

  // Returns the bytes that are then in flight. Calls complete in order.
  Task<uint64_t> AcquireBytes(uint64_t byte_count);
  void ReleaseBytes(uint64_t byte_count);

  // Record the end of a frame for which AcquireBytes() returned `bytes_in_flight`.
  void RecordLatency(uint64_t bytes_in_flight, Duration latency);
  void RecordFailure(uint64_t bytes_in_flight, Duration latency);

  // Records that some bytes in the window have been delivered.
  void RecordProgress() { progress_time_ = runtime_.GetTime(); }
  TimePoint GetProgressTime() const { return progress_time_; }

  // Returns true if the last frame is recent and met the target latency.
  bool IsKnownUncongested() const { return runtime_.GetTime() < uncongested_until_; }

  uint64_t GetLimitBytes() const { return limit_bytes_; }

  // Describe the frames of all chains.
  RateEstimator& GetRate() { return rate_; }
  PathEstimator& GetPath() { return path_; }
  StragglerDetector& GetStragglerDetector() { return stragglers_; }

  // Records the flags of an AcquireCreditResponse.
  void RecordCredit(bool is_congested, bool has_slow_syncs);
  bool HasRecentCongestion() const { return runtime_.GetTime() < congested_until_; }
  bool HasRecentUncongestedCredit() const {
    return runtime_.GetTime() < credit_expiry_ && !HasRecentCongestion();
  }
  bool HasSlowSyncs() const { return has_slow_syncs_; }

  // As in the last WriteChunkResponse, or zero.
  void SetLinkBandwidth(uint64_t bandwidth) { link_bandwidth_ = bandwidth; }
  uint64_t GetLinkBandwidth() const { return link_bandwidth_; }

 private:
  Runtime& runtime_;
  RateEstimator rate_;
  PathEstimator path_;
  StragglerDetector stragglers_;
  Semaphore order_;
  ConditionVariable release_;
  uint64_t acquired_bytes_ = 0;
  uint64_t limit_bytes_ = kWriteBurstBytes;
  uint64_t link_bandwidth_ = 0;
  TimePoint progress_time_ = TimePoint::min();
  TimePoint uncongested_until_ = TimePoint::min();
  TimePoint congested_until_ = TimePoint::min();
  TimePoint credit_expiry_ = TimePoint::min();
  bool has_slow_syncs_ = false;
};

}  // namespace rackfs
