#include "runtime/simulated/simulated_runtime.h"

#include <absl/strings/str_format.h>

#include "runtime/simulated/simulated_host.h"

namespace rackfs {
namespace {

// Positive, so that a coroutine that yields in a loop cannot stop the clock.
constexpr Duration kWakeupLatency = 1us;

}  // namespace

SimulatedRuntime::SimulatedRuntime(SimulatedHost& host, NetworkFabric& fabric)
    : host_(host),
      events_(fabric.GetEvents()),
      random_(events_.GetRandom().GetBits()),
      network_(*this, fabric, host.GetInterface()) {}

int64_t SimulatedRuntime::GetUnixTimeMs() const { return host_.GetUnixTimeMs(); }

absl::StatusOr<std::shared_ptr<Disk>> SimulatedRuntime::OpenDisk(
    const std::string& root_directory) {
  SimulatedDisk* disk = host_.FindDisk(root_directory);
  if (disk == nullptr) {
    return absl::NotFoundError(absl::StrFormat("no such disk: root_directory=%s", root_directory));
  }
  return disk->Open(*this);
}

Task<> SimulatedRuntime::Offload(absl::AnyInvocable<void()> work) {
  co_await Sleep(random_.GetDuration(10us, 500us));
  work();
  co_await Sleep(random_.GetDuration(10us, 500us));
}

void SimulatedRuntime::Post(absl::AnyInvocable<void()> callback) {
  if (IsShutDown()) return;
  posted_callbacks_.push_back(std::move(callback));
  RequestWakeup(TimePoint::min());
}

void SimulatedRuntime::SetPaused(bool is_paused) {
  is_paused_ = is_paused;
  if (!is_paused) RequestWakeup(TimePoint::min());
}

void SimulatedRuntime::ReleaseResources() {
  posted_callbacks_.clear();
  network_.CloseSockets();
  is_running_ = false;
}

void SimulatedRuntime::RequestWakeup(TimePoint time) {
  if (time <= GetTime()) time = GetTime() + kWakeupLatency;
  // An earlier wakeup suffices, because RunPending() requests the next one.
  if (!scheduled_wakeups_.empty() && scheduled_wakeups_.back() <= time) return;
  scheduled_wakeups_.push_back(time);
  events_.ScheduleAt(time, [this] { HandleWakeup(); });
}

void SimulatedRuntime::HandleWakeup() {
  scheduled_wakeups_.pop_back();
  if (is_paused_) return;
  events_.SetRunningHostName(host_.GetName());
  for (auto& callback : std::exchange(posted_callbacks_, {})) {
    if (!IsShutDown()) callback();
  }
  RunPending();
}

}  // namespace rackfs
