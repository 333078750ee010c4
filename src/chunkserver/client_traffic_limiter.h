#pragma once

#include <cstdint>
#include <memory>

#include <absl/container/btree_map.h>

#include "chunkserver/bandwidth_estimator.h"
#include "common/identifiers.h"
#include "runtime/network.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Keeps the client traffic of a chunkserver from overflowing the FIFO queues that it shares with
// repair. It is active only while repair runs and this server has recently lost packets. If a
// repair has lost packets on their way to this server, the streams share their receive windows.
//
// While it is active, the streams that are not assured send in slices. A stream's next slice starts
// when at most half of the last one is unacknowledged, or after a timeout that guarantees a rate.
// So it uses any idle bandwidth but adds little to a queue. After heavy loss, the streams also take
// turns, and share their receive windows. journal/oversubscribed-uplinks.md has the measurements.
//
// The rate starts at the clients' part of the host link, because few servers of a rack may be
// sending. Each loss halves it, down to the bandwidth that is available to this server, and it
// doubles again while the uplink is not full. See journal/client-limit-rate.md.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive the operations of its streams.
class ClientTrafficLimiter {
 public:
  static constexpr uint64_t kMaxProbeCount = 1024;

  explicit ClientTrafficLimiter(Runtime& runtime)
      : runtime_(runtime), slice_mutex_(runtime, 1, QueueWaitMetric("client_bandwidth")) {}

  // Call after each heartbeat interval. The limiter is disabled unless `is_repair_active`. Unless
  // the uplink is oversubscribed, only heavy loss or that of an assured stream activates it.
  void UpdateLimits(const BandwidthEstimate& estimate, bool is_repair_active);

  // Returns a stream that is subject to the limit until Stream::MarkAsAssured().
  std::shared_ptr<Stream> WrapStream(std::shared_ptr<Stream> stream);

  bool IsActive() const;

  // Call with the bytes that a source has retransmitted to this server. A receiver sees no loss
  // itself, so this is the only evidence that uploads overflow a queue in front of it.
  void RecordIncomingLoss(uint64_t byte_count);

  // Waits as long as a new slice would wait behind the others. Returns an error with kOverloaded
  // if `team_id` has half of the kMaxProbeCount waiting calls that the other teams leave.
  Task<absl::Status> WaitForQueuedSlices(TeamId team_id);

 private:
  class LimitedStream;

  void RecordLoss(uint64_t byte_count, bool is_assured);
  void DecreaseRate();
  bool IsOverloaded() const;
  bool AreReceiveWindowsShared() const;
  uint64_t GetWindowBytes() const;

  Runtime& runtime_;
  // The rate that the timeouts guarantee, and from which the windows follow. Zero if disabled.
  uint64_t bytes_per_second_ = 0;
  uint64_t min_bytes_per_second_ = 0;
  TimePoint decrease_time_ = TimePoint::min();
  TimePoint rate_change_time_ = TimePoint::min();
  bool is_uplink_oversubscribed_ = true;
  // When the bucket of lost bytes will be empty.
  TimePoint loss_drain_time_ = TimePoint::min();
  TimePoint active_until_ = TimePoint::min();
  TimePoint overloaded_until_ = TimePoint::min();
  TimePoint incoming_loss_time_ = TimePoint::min();
  TimePoint incoming_loss_until_ = TimePoint::min();
  Semaphore slice_mutex_;
  // The pending calls of WaitForQueuedSlices().
  uint64_t probe_count_ = 0;
  absl::btree_map<TeamId, uint64_t> team_probe_counts_;
  // The streams that are waiting for the rest of a payload.
  uint64_t receiver_count_ = 0;
};

}  // namespace rackfs
