#pragma once

#include <deque>
#include <memory>
#include <utility>
#include <vector>

#include "runtime/simulated/simulated_runtime.h"

namespace rackfs {

// A simulated process: one or more runtimes and the components that run on them. To restart a
// server, start a new process on the same host.
//
// Lifetime: the object and its runtimes stay valid as long as the world, also after Kill().
class SimulatedProcess {
 public:
  SimulatedProcess(SimulatedHost& host, NetworkFabric& fabric);

  SimulatedHost& GetHost() const { return host_; }
  SimulatedRuntime& GetRuntime() { return runtimes_.front(); }

  // Adds another event loop, which corresponds to another thread.
  SimulatedRuntime& AddRuntime() { return runtimes_.emplace_back(host_, fabric_); }

  // Constructs a component that the process owns. The reference is valid until Kill().
  template <typename Component, typename... Arguments>
  Component& CreateComponent(Arguments&&... arguments) {
    return AdoptComponent(std::make_unique<Component>(std::forward<Arguments>(arguments)...));
  }

  // Takes ownership of `component`, a unique_ptr or shared_ptr.
  template <typename Pointer>
  auto& AdoptComponent(Pointer component) {
    auto& reference = *component;
    components_.emplace_back(std::move(component));
    return reference;
  }

  // Corresponds to SIGKILL: shuts the runtimes down and destroys the components, newest first. The
  // page cache survives and peers see their connections close. Idempotent. Must not be called from
  // a coroutine of this process.
  void Kill();
  bool IsAlive() const { return runtimes_.front().IsRunning(); }

  // Correspond to SIGSTOP and SIGCONT.
  void Pause();
  void Resume();
  bool IsPaused() const { return runtimes_.front().IsPaused(); }

 private:
  SimulatedHost& host_;
  NetworkFabric& fabric_;
  std::deque<SimulatedRuntime> runtimes_;
  std::vector<std::shared_ptr<void>> components_;
};

}  // namespace rackfs
