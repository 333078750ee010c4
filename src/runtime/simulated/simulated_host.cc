#include "runtime/simulated/simulated_host.h"

#include "runtime/simulated/simulated_stream.h"

namespace rackfs {
namespace {

constexpr int64_t kStartUnixTimeMs = 1'800'000'000'000;

}  // namespace

SimulatedHost::SimulatedHost(NetworkFabric& fabric, const std::string& name, std::string rack)
    : fabric_(fabric), interface_(fabric.AddInterface(name, rack)), rack_(std::move(rack)) {}

SimulatedDisk& SimulatedHost::AddDisk(const std::string& root_directory) {
  return disks_.try_emplace(root_directory, fabric_.GetEvents()).first->second;
}

SimulatedDisk* SimulatedHost::FindDisk(const std::string& root_directory) {
  const auto entry = disks_.find(root_directory);
  return entry == disks_.end() ? nullptr : &entry->second;
}

SimulatedProcess& SimulatedHost::StartProcess() {
  interface_.is_powered = true;
  return processes_.emplace_back(*this, fabric_);
}

void SimulatedHost::KillProcesses() {
  for (SimulatedProcess& process : processes_) process.Kill();
}

void SimulatedHost::CutPower() {
  interface_.is_powered = false;
  VisitStreamEndpoints(&StreamEndpoint::Abort);
  KillProcesses();
  for (auto& [root_directory, disk] : disks_) disk.CutPower();
}

void SimulatedHost::ResetConnections() { VisitStreamEndpoints(&StreamEndpoint::Reset); }

int64_t SimulatedHost::GetUnixTimeMs() const {
  const Duration elapsed = fabric_.GetEvents().GetTime() - EventQueue::kStartTime;
  return kStartUnixTimeMs + ToMilliseconds(elapsed + wall_clock_offset_);
}

void SimulatedHost::VisitStreamEndpoints(void (StreamEndpoint::*method)()) {
  for (const std::weak_ptr<StreamEndpoint>& reference : interface_.stream_endpoints) {
    if (const std::shared_ptr<StreamEndpoint> endpoint = reference.lock()) (*endpoint.*method)();
  }
}

}  // namespace rackfs
