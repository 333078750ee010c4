#pragma once

#include <memory>
#include <string>
#include <vector>

#include "runtime/runtime.h"
#include "runtime/simulated/event_queue.h"
#include "runtime/simulated/simulated_network.h"

namespace rackfs {

class SimulatedHost;

// One simulated event loop. Its monotonic clock is that of the world. Timers fire exactly at their
// deadline, and any other wakeup takes one microsecond.
//
// Thread ownership: the whole world runs on one thread. Lifetime: as long as the world.
class SimulatedRuntime final : public Runtime {
 public:
  SimulatedRuntime(SimulatedHost& host, NetworkFabric& fabric);

  TimePoint GetTime() const override { return events_.GetTime(); }
  int64_t GetUnixTimeMs() const override;
  uint64_t GetRandom() override { return random_.GetBits(); }
  void FillSecureRandom(std::span<char> bytes) override { random_.FillBytes(bytes); }
  Network& GetNetwork() override { return network_; }
  absl::StatusOr<std::shared_ptr<Disk>> OpenDisk(const std::string& root_directory) override;
  Task<> Offload(absl::AnyInvocable<void()> work) override;
  void Post(absl::AnyInvocable<void()> callback) override;

  // A paused runtime runs no code, while its sockets still receive data.
  void SetPaused(bool is_paused);
  bool IsPaused() const { return is_paused_; }

  // Releases the sockets and disk locks, as the exit of the process does. Follows Shutdown().
  void ReleaseResources();
  bool IsRunning() const { return is_running_; }

 private:
  void RequestWakeup(TimePoint time) override;
  void HandleWakeup();

  SimulatedHost& host_;
  EventQueue& events_;
  SeededRandom random_;
  SimulatedNetwork network_;
  // The times of the wakeups in the event queue, in descending order.
  std::vector<TimePoint> scheduled_wakeups_;
  std::vector<absl::AnyInvocable<void()>> posted_callbacks_;
  bool is_paused_ = false;
  bool is_running_ = true;
};

}  // namespace rackfs
