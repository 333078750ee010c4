#pragma once

#include <vector>

#include "common/clock.h"
#include "metadata/cluster/server_table.h"

namespace rackfs {

// Finds the chunkservers that keep failing and returning, or that lose many heartbeats, although no
// single silence reaches the dead timeout. The time that a server misses adds up, and a tenth of
// all time is forgiven. It is unreliable while that balance is at least two dead timeouts.
//
// Performs no I/O. Not thread-safe.
class ReliabilityTracker {
 public:
  // `dead_timeout` must outlive this object, and may change.
  explicit ReliabilityTracker(const Duration& dead_timeout) : dead_timeout_(dead_timeout) {}

  // The server was absent for `missed_time` of the `interval` since the previous call for it.
  void AddInterval(ServerIndex server_index, Duration interval, Duration missed_time);

  // Indexed by ServerIndex. An omitted server has a balance of zero.
  const std::vector<Duration>& GetBalances() const { return balances_; }
  void RaiseBalance(ServerIndex server_index, Duration min_balance);

  // Returns none while so many servers have half of that balance that IsMassFault() holds, and
  // none of a zone that ListDownZones() lists for those servers. The
  // margin covers the start and the end of a common fault, which the servers do not pass together.
  std::vector<ServerIndex> ListUnreliableServers(const ServerTable& servers,
                                                 double mass_fraction) const;

 private:
  const Duration& dead_timeout_;
  // Indexed by ServerIndex.
  std::vector<Duration> balances_;
};

}  // namespace rackfs
