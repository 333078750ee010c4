#include "master/control/liveness/reliability_tracker.h"

#include <algorithm>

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

bool ReliabilityTracker::IsUnreliable(ServerIndex server_index) const {
  return server_index < balances_.size() &&
         balances_[server_index] >= kUnreliableBalance * dead_timeout_;
}

}  // namespace rackfs
