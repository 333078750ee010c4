#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "common/clock.h"

namespace rackfs {

// What the fault injector has done, as far as the invariant checks must allow for it.
struct FaultRecord {
  uint64_t fault_count = 0;
  bool has_filled_chunkserver_disk = false;
  bool is_replacing_master = false;
  // A slowed sync of a chunkserver can outlast its fault, but not this time.
  TimePoint slowed_sync_end_time = TimePoint::min();
  // The servers whose synced data may have been destroyed.
  std::set<std::string> damaged_servers;
  // The servers that stay off after the other faults have ended.
  std::set<std::string> lost_servers;
};

}  // namespace rackfs
