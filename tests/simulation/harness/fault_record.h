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
  // When the last full disk of a chunkserver got space again.
  TimePoint full_disk_end_time;
  bool is_replacing_master = false;
  // The drains that are requested and not yet cancelled. They can outlast the other faults.
  uint64_t pending_drain_count = 0;
  // The servers whose synced data may have been destroyed.
  std::set<std::string> damaged_servers;
  // The servers that stay off after the other faults have ended.
  std::set<std::string> lost_servers;
  // The servers that send heartbeats, but that no other server can reach.
  std::set<std::string> blocked_servers;
};

}  // namespace rackfs
