#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "common/clock.h"
#include "runtime/network.h"

namespace rackfs {

// Decides whether the traffic of this server explains a late transfer. It uses the counters of the
// transport, because many frames that share a link are all completed at the end.
//
// Thread ownership: belongs to the runtime of the streams.
class LinkLoadMonitor {
 public:
  explicit LinkLoadMonitor(TimePoint now) : sample_time_(now) {}

  void AddStream(std::weak_ptr<const Stream> stream) { streams_.push_back({std::move(stream)}); }

  // Call after each heartbeat interval. `payload_bytes` is the total of the completed transfers,
  // which covers the streams that are not sampled. `bandwidth` is in bytes per second.
  void SampleTraffic(TimePoint now, uint64_t payload_bytes, uint64_t bandwidth);

  // True if the link has just carried GetMinLinkRate() in one direction.
  bool IsBusy() const { return sample_time_ < busy_until_; }

  // Like IsBusy(), but false if the link only sends, at less than half of its bandwidth and without
  // a backlog. That does not explain why it receives slowly.
  bool MayBeSaturated() const { return sample_time_ < saturated_until_; }

  // True if bytes have waited in two samples, between which at most GetMinLinkRate() of
  // `bandwidth` was sent.
  bool IsSendingSlowly(uint64_t bandwidth) const;

  // Returns the bytes per second that were sent between two such samples, or zero.
  uint64_t GetBackloggedRate() const { return static_cast<uint64_t>(backlogged_rate_.value_or(0)); }

 private:
  struct SampledStream {
    std::weak_ptr<const Stream> stream;
    uint64_t acknowledged_bytes = 0;
    uint64_t received_bytes = 0;
  };

  // The oldest first.
  std::vector<SampledStream> streams_;
  uint64_t payload_bytes_ = 0;
  bool has_unsent_bytes_ = false;
  // The bytes per second that were sent while others waited.
  std::optional<double> backlogged_rate_;
  TimePoint sample_time_;
  TimePoint busy_until_ = TimePoint::min();
  TimePoint saturated_until_ = TimePoint::min();
};

}  // namespace rackfs
