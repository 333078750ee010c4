#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "runtime/simulated/event_queue.h"

namespace rackfs {

class SimulatedDatagramSocket;
class SimulatedListener;
class StreamEndpoint;

// One direction of a host's interface or of a rack's uplink. Transmissions queue in FIFO order.
struct NetworkLink {
  uint64_t bytes_per_second = 1'250'000'000;
  uint64_t transferred_bytes = 0;
  TimePoint busy_until;
};

struct RackUplink {
  NetworkLink egress{.bytes_per_second = 12'500'000'000};
  NetworkLink ingress{.bytes_per_second = 12'500'000'000};
};

// The kernel's network state of one host.
struct NetworkInterface {
  std::string host_name;
  RackUplink* rack_uplink = nullptr;
  NetworkLink egress;
  NetworkLink ingress;
  // Added to the latency of everything that the host sends or receives.
  Duration extra_latency{0};
  // This fraction of the stream bytes for the host crosses the links twice.
  double retransmitted_fraction = 0;
  bool is_powered = true;
  // Drops all traffic to and from other hosts.
  bool is_isolated = false;
  // Drops the connections of other hosts to this one, as a firewall does. Its datagrams and its own
  // connections pass.
  bool has_blocked_ports = false;
  // Drops the longer stream segments to and from other hosts, as after an MTU mismatch.
  size_t max_packet_bytes = SIZE_MAX;
  std::map<std::string, SimulatedListener*> listeners_by_port;
  std::map<std::string, SimulatedDatagramSocket*> sockets_by_port;
  std::vector<std::weak_ptr<StreamEndpoint>> stream_endpoints;
  uint32_t next_ephemeral_port = 32768;
};

// Probabilities apply to each datagram or stream segment.
struct NetworkConditions {
  // Bounds of the one-way latency.
  Duration min_latency = 50us;
  Duration max_latency = 150us;
  // A delayed message takes up to `max_delay` longer. Datagrams can overtake each other.
  double delay_probability = 0;
  Duration max_delay = 1s;
  double datagram_loss_probability = 0;
  double datagram_duplication_probability = 0;
  double datagram_corruption_probability = 0;
  // Flips a bit of an unencrypted stream. An encrypted stream detects that and fails.
  double stream_corruption_probability = 0;
  double stream_reset_probability = 0;
};

// The topology, the bandwidth model and the partitions of the simulated network. Host names passed
// to its methods must exist, except in FindInterface().
class NetworkFabric {
 public:
  struct Transmission {
    TimePoint departure_time;
    TimePoint arrival_time;
  };

  explicit NetworkFabric(EventQueue& events) : events_(events) {}

  NetworkConditions& GetConditions() { return conditions_; }
  RackUplink& GetRackUplink(const std::string& rack) { return rack_uplinks_[rack]; }

  // Drops traffic from `source_host` to `destination_host`. Streams retransmit after a partition.
  void PartitionOneWay(const std::string& source_host, const std::string& destination_host);
  void Partition(const std::vector<std::string>& first_hosts,
                 const std::vector<std::string>& second_hosts);
  void IsolateHost(const std::string& host);

  // Ends every partition and isolation.
  void HealPartitions();

  // The methods below are for the implementation of the simulated runtime.

  EventQueue& GetEvents() { return events_; }
  NetworkInterface& AddInterface(const std::string& host, const std::string& rack);
  NetworkInterface* FindInterface(const std::string& host);
  bool IsReachable(const NetworkInterface& source, const NetworkInterface& destination) const;
  Duration DrawLatency(const NetworkInterface& source, const NetworkInterface& destination);

  // Queues `byte_count` bytes on every link from `source` to `destination`.
  Transmission Transmit(NetworkInterface& source, NetworkInterface& destination, size_t byte_count);

 private:
  EventQueue& events_;
  NetworkConditions conditions_;
  std::map<std::string, RackUplink> rack_uplinks_;
  std::map<std::string, NetworkInterface> interfaces_;
  // Never iterated, so the order of the pointers has no effect.
  std::set<std::pair<const NetworkInterface*, const NetworkInterface*>> blocked_routes_;
};

}  // namespace rackfs
