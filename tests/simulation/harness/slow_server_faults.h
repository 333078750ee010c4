#pragma once

#include <array>
#include <string>

#include "simulation/harness/simulated_cluster.h"

namespace rackfs {

// The faults of a chunkserver that keeps sending heartbeats.
enum class SlowServerFault : uint8_t { kSlowLink, kSlowDisk, kBlockedPort, kDroppedLargePackets };

inline constexpr std::array kSlowServerFaults = {
    SlowServerFault::kSlowLink, SlowServerFault::kSlowDisk, SlowServerFault::kBlockedPort,
    SlowServerFault::kDroppedLargePackets};

// What such a fault may add to an operation that has a healthy alternative.
inline constexpr Duration kMaxSlowServerDelay = 5s;

inline std::string GetFaultName(SlowServerFault fault) {
  constexpr std::array kNames = {"SlowLink", "SlowDisk", "BlockedPort", "DroppedLargePackets"};
  return kNames.at(static_cast<size_t>(fault));
}

inline void InjectFault(ServerNode& node, SlowServerFault fault) {
  NetworkInterface& interface = node.host->GetInterface();
  switch (fault) {
    case SlowServerFault::kSlowLink:
      // Heartbeats share the FIFO queue of the link, and would be late at a much lower rate.
      interface.egress.bytes_per_second = 1'000'000;
      interface.ingress.bytes_per_second = 1'000'000;
      break;
    case SlowServerFault::kSlowDisk:
      for (SimulatedDisk* disk : node.disks) disk->GetConditions().bytes_per_second = 500'000;
      break;
    case SlowServerFault::kBlockedPort:
      interface.has_blocked_ports = true;
      break;
    case SlowServerFault::kDroppedLargePackets:
      interface.max_packet_bytes = 1400;
      break;
  }
}

}  // namespace rackfs
