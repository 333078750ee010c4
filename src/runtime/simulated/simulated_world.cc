#include "runtime/simulated/simulated_world.h"

namespace rackfs {

SimulatedWorld::~SimulatedWorld() {
  KillProcesses();
  events_.DiscardEvents();
}

void SimulatedWorld::KillProcesses() {
  for (auto& [name, host] : hosts_) host.KillProcesses();
}

SimulatedHost& SimulatedWorld::AddHost(const std::string& name, const std::string& rack) {
  return hosts_.try_emplace(name, fabric_, name, rack).first->second;
}

void SimulatedWorld::RunFor(Duration duration) {
  const TimePoint deadline = GetTime() + duration;
  while (events_.RunNextEvent(deadline)) {
  }
}

bool SimulatedWorld::RunUntil(absl::FunctionRef<bool()> predicate, Duration timeout) {
  const TimePoint deadline = GetTime() + timeout;
  while (!predicate()) {
    if (!events_.RunNextEvent(deadline)) return predicate();
  }
  return true;
}

}  // namespace rackfs
