#pragma once

#include <memory>

#include <spdlog/logger.h>

#include "runtime/simulated/event_queue.h"

namespace rackfs {

// While it exists, log messages go to standard output with the simulated time and the name of the
// running host.
//
// Lifetime: `events` must outlive it.
class ScopedSimulationLog {
 public:
  ScopedSimulationLog(const EventQueue& events, spdlog::level::level_enum level);
  ScopedSimulationLog(const ScopedSimulationLog&) = delete;
  ScopedSimulationLog& operator=(const ScopedSimulationLog&) = delete;
  ~ScopedSimulationLog();

 private:
  std::shared_ptr<spdlog::logger> previous_logger_;
};

}  // namespace rackfs
