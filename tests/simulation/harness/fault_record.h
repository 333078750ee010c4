#pragma once

#include <cstdint>
#include <set>
#include <string>

namespace rackfs {

// What the fault injector has done, as far as the invariant checks must allow for it.
struct FaultRecord {
  uint64_t fault_count = 0;
  bool has_filled_chunkserver_disk = false;
  bool is_replacing_master = false;
  // The servers whose synced data may have been destroyed.
  std::set<std::string> damaged_servers;
  // The servers that stay off after the other faults have ended.
  std::set<std::string> lost_servers;
};

}  // namespace rackfs
