#pragma once

#include <deque>
#include <map>
#include <string>

#include "runtime/simulated/network_fabric.h"
#include "runtime/simulated/simulated_disk.h"
#include "runtime/simulated/simulated_process.h"

namespace rackfs {

// A simulated machine with a network interface, a wall clock, disks and processes.
//
// Lifetime: the host, its disks and its processes stay valid as long as the world.
class SimulatedHost {
 public:
  SimulatedHost(NetworkFabric& fabric, const std::string& name, std::string rack);

  const std::string& GetName() const { return interface_.host_name; }
  const std::string& GetRack() const { return rack_; }

  // Gives access to the bandwidths, byte counters and latency of the host.
  NetworkInterface& GetInterface() { return interface_; }

  // Returns the disk that Runtime::OpenDisk(`root_directory`) opens, adding it if it is missing.
  SimulatedDisk& AddDisk(const std::string& root_directory);
  SimulatedDisk* FindDisk(const std::string& root_directory);

  // Starts an empty process, and powers the host on if it is off.
  SimulatedProcess& StartProcess();

  void KillProcesses();

  // Kills every process without notifying its peers, and loses a random subset of the unsynced
  // changes of each disk. The host is silent until StartProcess().
  void CutPower();

  // Fails every connection of the host at both ends.
  void ResetConnections();

  int64_t GetUnixTimeMs() const;

  // Adds `offset`, which may be negative, to the wall clock.
  void ShiftWallClock(Duration offset) { wall_clock_offset_ += offset; }

 private:
  void VisitStreamEndpoints(void (StreamEndpoint::*method)());

  NetworkFabric& fabric_;
  NetworkInterface& interface_;
  std::string rack_;
  Duration wall_clock_offset_{0};
  std::map<std::string, SimulatedDisk> disks_;
  std::deque<SimulatedProcess> processes_;
};

}  // namespace rackfs
