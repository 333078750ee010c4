#include "master/control/liveness/reliability_tracker.h"

#include <algorithm>

#include "master/control/liveness/mass_fault.h"
#include "master/control/liveness/zone_outages.h"

namespace rackfs {
namespace {

constexpr int kForgivenTimeDivisor = 10;

// In dead timeouts. One outage adds less than one, and the maximum bounds the time of recovery.
constexpr int kUnreliableBalance = 2;
constexpr int kMaxBalance = 3;

}  // namespace

void ReliabilityTracker::AddInterval(ServerIndex server_index, Duration interval,
                                     Duration missed_time) {
  if (server_index >= balances_.size()) balances_.resize(server_index + 1);
  const Duration change = std::min(missed_time, dead_timeout_) -
                          std::clamp(interval, Duration(), dead_timeout_) / kForgivenTimeDivisor;
  Duration& balance = balances_[server_index];
  balance = std::clamp(balance + change, Duration(), kMaxBalance * dead_timeout_);
}

void ReliabilityTracker::RaiseBalance(ServerIndex server_index, Duration min_balance) {
  if (server_index >= balances_.size()) balances_.resize(server_index + 1);
  balances_[server_index] = std::max(balances_[server_index], min_balance);
}

std::vector<ServerIndex> ReliabilityTracker::ListUnreliableServers(const ServerTable& servers,
                                                                   double mass_fraction) const {
  const Duration threshold = kUnreliableBalance * dead_timeout_;
  std::vector<ServerIndex> unreliable_servers;
  for (ServerIndex index = 0; index < balances_.size(); ++index) {
    if (balances_[index] >= threshold) unreliable_servers.push_back(index);
  }
  const auto is_affected = [&](ServerIndex index) {
    return index < balances_.size() && balances_[index] >= threshold / 2;
  };
  if (unreliable_servers.empty() || IsMassFault(servers, mass_fraction, is_affected)) return {};
  const std::vector<std::string> affected_zones = ListDownZones(servers, is_affected);
  std::erase_if(unreliable_servers, [&](ServerIndex index) {
    return std::ranges::binary_search(affected_zones, servers.GetServer(index).zone);
  });
  return unreliable_servers;
}

}  // namespace rackfs
