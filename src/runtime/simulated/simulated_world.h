#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <type_traits>

#include <absl/functional/function_ref.h>

#include "common/check.h"
#include "runtime/simulated/simulated_host.h"

namespace rackfs {

// A deterministic simulation of hosts, disks and a network: equal seeds give equal executions.
//
//   SimulatedWorld world(/*seed=*/1);
//   SimulatedHost& host = world.AddHost("server", "rack1");
//   SimulatedDisk& disk = host.AddDisk("/data");
//   SimulatedProcess& process = host.StartProcess();
//   Store& store = process.CreateComponent<Store>(process.GetRuntime(), "/data");
//   EXPECT_OK(world.RunTask(process, store.WriteValue("key", "value")));
//   host.CutPower();
//
// Thread ownership: one thread. The Run methods must not be called from a coroutine or an event.
// Lifetime: must outlive every object that its runtimes return. Its destructor kills all processes.
class SimulatedWorld {
 public:
  explicit SimulatedWorld(uint64_t seed = 1) : events_(seed), fabric_(events_) {}
  SimulatedWorld(const SimulatedWorld&) = delete;
  SimulatedWorld& operator=(const SimulatedWorld&) = delete;
  ~SimulatedWorld();

  // Returns the host `name`, adding it if it is missing. Its addresses are "`name`:PORT".
  SimulatedHost& AddHost(const std::string& name, const std::string& rack = "rack0");
  SimulatedHost& GetHost(const std::string& name) { return hosts_.at(name); }

  SimulatedProcess& StartProcess(const std::string& host_name) {
    return AddHost(host_name).StartProcess();
  }

  void KillProcesses();

  // Gives access to partitions, message faults and rack uplinks.
  NetworkFabric& GetNetwork() { return fabric_; }

  // Gives access to events that run outside any process, such as scheduled faults.
  EventQueue& GetEvents() { return events_; }

  TimePoint GetTime() const { return events_.GetTime(); }
  SeededRandom& GetRandom() { return events_.GetRandom(); }
  uint64_t GetTraceHash() const { return events_.GetTraceHash(); }

  void RunFor(Duration duration);

  // Evaluates `predicate` after every event. Returns false if it is still false after `timeout`.
  [[nodiscard]] bool RunUntil(absl::FunctionRef<bool()> predicate, Duration timeout);

  // Runs `task` in `process` and returns its result. Aborts the program if `timeout` expires first.
  template <typename T>
  T RunTask(SimulatedProcess& process, Task<T> task, Duration timeout = 1h) {
    task_internal::ResultStorage<T> result;
    bool is_task_complete = false;
    process.GetRuntime().Spawn(StoreResult(std::move(task), result, is_task_complete));
    const bool completed_before_timeout = RunUntil([&] { return is_task_complete; }, timeout);
    RACKFS_CHECK(completed_before_timeout);
    return result.TakeResult();
  }

 private:
  template <typename T>
  static Task<> StoreResult(Task<T> task, task_internal::ResultStorage<T>& result,
                            bool& is_complete) {
    if constexpr (std::is_void_v<T>) {
      co_await task;
    } else {
      result.return_value(co_await task);
    }
    is_complete = true;
  }

  EventQueue events_;
  NetworkFabric fabric_;
  std::map<std::string, SimulatedHost> hosts_;
};

}  // namespace rackfs
