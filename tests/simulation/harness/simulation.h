#pragma once

#include <cstdint>

#include <absl/status/status.h>
#include <spdlog/common.h>

#include "simulation/harness/scenario.h"
#include "simulation/workloads/workload.h"

namespace rackfs {

struct SimulationResult {
  // The first violation.
  absl::Status status;
  uint64_t trace_hash = 0;
  Duration simulated_time{0};
  uint64_t fault_count = 0;
  OperationCounts counts;
};

// Runs the workloads under faults while checking safety. Then ends the faults and checks that
// service returns, that the files are correct, that redundancy returns, and that purging all files
// empties the disks.
SimulationResult RunSimulation(const Scenario& scenario,
                               spdlog::level::level_enum log_level = spdlog::level::critical);

}  // namespace rackfs
