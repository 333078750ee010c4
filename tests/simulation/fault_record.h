#pragma once

#include <map>
#include <set>
#include <string>

#include "common/clock.h"

namespace rackfs {

// What the fault injector has done, as far as the invariant checks must allow for it.
struct FaultRecord {
  // The servers whose synced data may have been destroyed.
  std::set<std::string> damaged_servers;
  // The servers that stay off after the other faults have ended.
  std::set<std::string> lost_servers;
  // By server, the latest time until which a fault may keep its heartbeats from the masters.
  std::map<std::string, TimePoint> silence_end_times;
};

}  // namespace rackfs
