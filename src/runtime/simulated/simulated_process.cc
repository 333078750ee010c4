#include "runtime/simulated/simulated_process.h"

namespace rackfs {

SimulatedProcess::SimulatedProcess(SimulatedHost& host, NetworkFabric& fabric)
    : host_(host), fabric_(fabric) {
  AddRuntime();
}

void SimulatedProcess::Kill() {
  if (!IsAlive()) return;
  for (SimulatedRuntime& runtime : runtimes_) runtime.Shutdown();
  while (!components_.empty()) components_.pop_back();
  for (SimulatedRuntime& runtime : runtimes_) runtime.ReleaseResources();
}

void SimulatedProcess::Pause() {
  for (SimulatedRuntime& runtime : runtimes_) runtime.SetPaused(true);
}

void SimulatedProcess::Resume() {
  for (SimulatedRuntime& runtime : runtimes_) runtime.SetPaused(false);
}

}  // namespace rackfs
