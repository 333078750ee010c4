#pragma once

#include <string>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "master/control/control_settings.h"
#include "metadata/cluster/server_table.h"

namespace rackfs {

// Finds the zones that are down, whose servers are presumed to return with their data. A rack is
// down if most of its servers are silent. A zone is down if more than two thirds of its racks are,
// and at least two. Dead servers and those whose disks are all draining do not count.
//
// Performs no I/O. Lifetime: `settings` must outlive it.
class ZoneOutages {
 public:
  explicit ZoneOutages(const ControlSettings& settings) : settings_(settings) {}

  void UpdateZones(const ServerTable& servers, TimePoint now,
                   absl::FunctionRef<Duration(ServerIndex)> get_silence);

  // Sorted names, as of the latest update.
  const std::vector<std::string>& GetDownZones() const { return down_zones_; }

  // True if the server must not be declared dead, as of the latest update: it has been silent since
  // its zone was down, for less than the zone timeout. The racks of a zone return one after
  // another, so this outlasts the outage by ControlSettings::mass_silence_hold.
  bool IsDeathDeferred(ServerIndex server_index) const {
    return server_index < is_death_deferred_.size() && is_death_deferred_[server_index];
  }

 private:
  const ControlSettings& settings_;
  std::vector<std::string> down_zones_;
  absl::btree_map<std::string, TimePoint> last_down_times_;
  std::vector<bool> is_death_deferred_;
};

}  // namespace rackfs
