#include "simulation/harness/simulation.h"

#include "common/testing.h"

namespace rackfs {
namespace {

TEST(SimulationTest, SeedReplaysIdentically) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    const uint64_t trace_hash = RunSimulation(DrawScenario(seed)).trace_hash;
    EXPECT_EQ(RunSimulation(DrawScenario(seed)).trace_hash, trace_hash) << "seed=" << seed;
    EXPECT_NE(RunSimulation(DrawScenario(seed + 5)).trace_hash, trace_hash) << "seed=" << seed;
  }
}

TEST(SimulationTest, VerificationOutlastsLateDrainsAndFullDisks) {
  using enum FaultKind;
  for (const uint64_t seed : {54, 101, 148, 671}) {
    Scenario scenario{.seed = seed,
                      .faults = {.kinds = {kDrainServer, kFillDisk, kKillLeader},
                                 .mean_interval = 100ms,
                                 .max_duration = 2s},
                      .client_count = 1,
                      .workers_per_client = 1,
                      .transfer_weight = 4,
                      .duration = 3s};
    scenario.cluster.rack_count = 4;
    scenario.cluster.chunkservers_per_rack = 1;
    scenario.cluster.disks_per_chunkserver = 1;
    EXPECT_OK(RunSimulation(scenario).status) << "seed=" << seed;
  }
}

TEST(SimulationTest, RandomOperationSequencesAgreeWithFileModel) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const SimulationResult result =
        RunSimulation({.seed = seed,
                       .client_count = 1,
                       .workers_per_client = 1,
                       .max_operation_interval = 100ms,
                       .max_data_bytes = seed % 4 == 0 ? 2'500'000U : 150'000U,
                       .namespace_weight = 0,
                       .record_weight = 0,
                       .append_weight = 0,
                       .sequential_weight = 1,
                       .duration = 0s,
                       .min_acknowledged_count = 300});
    EXPECT_OK(result.status) << "seed=" << seed;
    EXPECT_GE(result.counts.acknowledged, 300);
  }
}

TEST(SimulationTest, RecordsOf64WritersAppearOnceWhileRacksAndLeadersFail) {
  const SimulationResult result =
      RunSimulation({.faults = {.kinds = {FaultKind::kCutRackPower, FaultKind::kKillLeader},
                                .mean_interval = 3s,
                                .max_duration = 5s},
                     .client_count = 64,
                     .workers_per_client = 1,
                     .max_operation_interval = 100ms,
                     .max_record_bytes = 2000,
                     .namespace_weight = 0,
                     .append_weight = 0,
                     .min_acknowledged_count = 100'000});
  EXPECT_OK(result.status);
  EXPECT_GE(result.counts.acknowledged, 100'000);
  EXPECT_GE(result.fault_count, 10);
}

}  // namespace
}  // namespace rackfs
