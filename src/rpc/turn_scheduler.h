#pragma once

#include <cstdint>
#include <deque>
#include <utility>

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Limits the time that computations of unknown cost take in one turn of the event loop, so that I/O
// and timers run between them. Flows with a backlog get equal shares of the measured time.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown().
class TurnScheduler {
 public:
  TurnScheduler(Runtime& runtime, Duration time_per_turn)
      : runtime_(runtime), time_per_turn_(time_per_turn) {}

  // Runs `work` at once if this turn has time left, and otherwise in a later one. `work` must
  // outlive the call.
  Task<> RunWork(uint32_t flow_id, absl::FunctionRef<void()> work);

 private:
  struct Request {
    absl::FunctionRef<void()> work;
    ConditionVariable completion;
  };

  Duration MeasureWork(absl::FunctionRef<void()> work);
  // Runs until a turn is idle.
  Task<> RunTurns();
  void RunNextRequest();

  Runtime& runtime_;
  Duration time_per_turn_;
  Duration used_time_{};
  bool is_running_ = false;
  // Only of the flows with a backlog.
  absl::node_hash_map<uint32_t, std::deque<Request*>> requests_;
  // Those flows, by the virtual time at which their next request starts.
  absl::btree_set<std::pair<Duration, uint32_t>> flow_order_;
  Duration virtual_time_{};
};

}  // namespace rackfs
