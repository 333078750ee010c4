#include "runtime/simulated/network_fabric.h"

#include <algorithm>

#include "common/check.h"

namespace rackfs {
namespace {

// Returns the time at which `link` has transmitted the bytes.
TimePoint ReserveLink(NetworkLink& link, TimePoint now, size_t byte_count) {
  link.transferred_bytes += byte_count;
  link.busy_until = std::max(link.busy_until, now) +
                    Duration(byte_count * std::nano::den / link.bytes_per_second);
  return link.busy_until;
}

}  // namespace

void NetworkFabric::PartitionOneWay(const std::string& source_host,
                                    const std::string& destination_host) {
  blocked_routes_.emplace(&interfaces_.at(source_host), &interfaces_.at(destination_host));
}

void NetworkFabric::Partition(const std::vector<std::string>& first_hosts,
                              const std::vector<std::string>& second_hosts) {
  for (const std::string& first_host : first_hosts) {
    for (const std::string& second_host : second_hosts) {
      PartitionOneWay(first_host, second_host);
      PartitionOneWay(second_host, first_host);
    }
  }
}

void NetworkFabric::IsolateHost(const std::string& host) {
  interfaces_.at(host).is_isolated = true;
}

void NetworkFabric::HealPartitions() {
  blocked_routes_.clear();
  for (auto& [host, interface] : interfaces_) interface.is_isolated = false;
}

NetworkInterface& NetworkFabric::AddInterface(const std::string& host, const std::string& rack) {
  RACKFS_CHECK(!interfaces_.contains(host));
  return interfaces_[host] = {.host_name = host, .rack_uplink = &GetRackUplink(rack)};
}

NetworkInterface* NetworkFabric::FindInterface(const std::string& host) {
  const auto entry = interfaces_.find(host);
  return entry == interfaces_.end() ? nullptr : &entry->second;
}

bool NetworkFabric::IsReachable(const NetworkInterface& source,
                                const NetworkInterface& destination) const {
  if (!destination.is_powered) return false;
  if (&source == &destination) return true;
  return !source.is_isolated && !destination.is_isolated &&
         !blocked_routes_.contains({&source, &destination});
}

Duration NetworkFabric::DrawLatency(const NetworkInterface& source,
                                    const NetworkInterface& destination) {
  SeededRandom& random = events_.GetRandom();
  Duration latency = random.GetDuration(conditions_.min_latency, conditions_.max_latency);
  if (random.DrawBernoulli(conditions_.delay_probability)) {
    latency += random.GetDuration(0s, conditions_.max_delay);
  }
  return latency + source.extra_latency + destination.extra_latency;
}

NetworkFabric::Transmission NetworkFabric::Transmit(NetworkInterface& source,
                                                    NetworkInterface& destination,
                                                    size_t byte_count) {
  events_.AddToTrace(byte_count);
  const TimePoint now = events_.GetTime();
  TimePoint departure_time = now;
  const auto traverse_links = [&](NetworkLink& egress, NetworkLink& ingress) {
    departure_time = std::max({departure_time, ReserveLink(egress, now, byte_count),
                               ReserveLink(ingress, now, byte_count)});
  };
  if (&source != &destination) traverse_links(source.egress, destination.ingress);
  if (source.rack_uplink != destination.rack_uplink) {
    traverse_links(source.rack_uplink->egress, destination.rack_uplink->ingress);
  }
  return {departure_time, departure_time + DrawLatency(source, destination)};
}

}  // namespace rackfs
