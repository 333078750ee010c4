#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <vector>

#include "runtime/simulated/simulated_world.h"

namespace rackfs {

// Samples the byte counters of links every 10 ms and keeps the busiest one-second window.
class LinkObserver {
 public:
  // Adds both directions of the host's link and of its rack's uplink, at their current bandwidths.
  void AddLinks(const NetworkInterface& interface) {
    const auto& uplink = *interface.rack_uplink;
    for (const auto* link :
         {&interface.ingress, &interface.egress, &uplink.ingress, &uplink.egress}) {
      links_.push_back({&link->transferred_bytes, link->bytes_per_second,
                        std::deque<uint64_t>(1s / kSampleInterval, link->transferred_bytes)});
    }
  }

  // `events` must not run after the destruction of the observer.
  void SampleContinuously(EventQueue& events) {
    for (auto& [counter, bandwidth, samples] : links_) {
      peak_utilization_ =
          std::max(peak_utilization_, static_cast<double>(*counter - samples.front()) /
                                          static_cast<double>(bandwidth));
      samples.pop_front();
      samples.push_back(*counter);
    }
    events.ScheduleAfter(kSampleInterval, [this, &events] { SampleContinuously(events); });
  }

  double GetPeakUtilization() const { return peak_utilization_; }

 private:
  static constexpr Duration kSampleInterval = 10ms;

  struct ObservedLink {
    const uint64_t* counter;
    uint64_t bandwidth;
    std::deque<uint64_t> samples;
  };

  std::vector<ObservedLink> links_;
  double peak_utilization_ = 0;
};

}  // namespace rackfs
