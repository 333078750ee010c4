#pragma once

#include <cstdint>

#include "chunkserver/heartbeat_exchange.h"
#include "common/clock.h"
#include "common/settings.h"

namespace rackfs {

// The network bandwidth of one chunkserver. All rates are bytes per second.
struct BandwidthEstimate {
  // The configured bandwidths, divided equally between the servers of the host and of the rack.
  uint64_t host_share = 0;
  uint64_t rack_share = 0;
  // The lower of the two, which the server gets even if all others are busy.
  uint64_t guaranteed_rate = 0;
  // What the server can use now, including its present traffic: between `guaranteed_rate` and
  // `host_share`. The idle part is offered to all servers of the rack, so it is no reservation.
  uint64_t available_rate = 0;
  // The recent traffic of the rack's servers as a fraction of the uplink. It can exceed one.
  double uplink_utilization = 0;

  // True if the uplink may explain a late transfer. The utilization omits the clients in the rack.
  bool IsUplinkBusy() const { return uplink_utilization >= 0.5; }
};

// Estimates the bandwidth that a chunkserver can use, from its own traffic and that of its rack,
// which the masters sum. Traffic is the payload that a server has read for clients or written. Most
// written bytes are also forwarded, so that is about the load of the busier direction. It includes
// traffic within the rack, and omits that of clients in the rack. Without the masters' sum, each
// server gets its equal share. Performs no I/O. See journal/bandwidth-estimate.md.
//
// Thread ownership: not thread-safe.
class BandwidthEstimator {
 public:
  BandwidthEstimator(const BandwidthSettings& settings, TimePoint now);

  // Call after each heartbeat interval. `traffic_bytes` is the total since the construction.
  void UpdateEstimate(TimePoint now, uint64_t traffic_bytes, const MasterView& view);

  const BandwidthEstimate& GetEstimate() const { return estimate_; }

 private:
  const BandwidthSettings settings_;
  BandwidthEstimate estimate_;
  TimePoint sample_time_;
  uint64_t sampled_bytes_ = 0;
  // Averaged over about a second, like the masters' sum.
  double traffic_rate_ = 0;
};

}  // namespace rackfs
