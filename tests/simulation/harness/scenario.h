#pragma once

#include <cstdint>
#include <string>

#include "simulation/harness/fault_injector.h"
#include "simulation/harness/simulated_cluster.h"

namespace rackfs {

// Everything that determines one simulation.
struct Scenario {
  uint64_t seed = 1;
  SimulatedClusterOptions cluster;
  FaultOptions faults;

  size_t client_count = 3;
  size_t workers_per_client = 2;
  Duration client_timeout = 60s;
  // Each worker sleeps up to this long between operations.
  Duration max_operation_interval = 1s;
  uint64_t max_data_bytes = 100'000;
  uint64_t max_record_bytes = 10'000;
  size_t record_file_count = 1;
  // The operations that each client starts at once for FaultKind::kOverload. Requires records.
  size_t burst_size = 0;

  // The relative frequencies of the workloads.
  size_t namespace_weight = 1;
  size_t record_weight = 1;
  size_t append_weight = 1;
  size_t transfer_weight = 0;
  size_t wide_file_weight = 0;
  // Requires enough servers for a cold code.
  size_t storage_class_weight = 0;
  // Requires a single worker and no faults.
  size_t sequential_weight = 0;

  // The workers and faults run for `duration`, and then until this many mutations are acknowledged.
  Duration duration = 20s;
  uint64_t min_acknowledged_count = 0;

  // Instead of the final purge, all masters restart with their disks of a random instant of the
  // load.
  bool ends_with_rollback = false;
  // Before the final purge, the masters return to a backup of a random instant of the load, and
  // then to a backup of its end, which must restore every file.
  // After the repair, and again after a restore, members of a stripe lose all their replicas.
  bool destroys_members = false;
  bool restores_backups = false;
  // A stream commits several times before its acknowledgement, and each sync hides an earlier
  // commit of unsynced bytes. This audits them all, which is too slow for long chunks.
  bool audits_every_commit = false;
  // Runs the MarginChecker, and rounds of LastingFaults after the repair.
  bool checks_margins = false;
};

// Returns a scenario with random settings and a random subset of the fault kinds.
Scenario DrawScenario(uint64_t seed);

// Like DrawScenario(), without a lost rack, for which three restarted masters would wait.
Scenario DrawThreeMasterScenario(uint64_t seed);

// Like DrawScenario(), with four masters in four racks or, for an odd `seed`, six in three.
Scenario DrawEvenMasterScenario(uint64_t seed);

// Like DrawScenario(), with `ends_with_rollback` and constant members.
Scenario DrawRollbackScenario(uint64_t seed);

// Like DrawScenario(), with `restores_backups` and constant members.
Scenario DrawRestoreScenario(uint64_t seed);

// Like DrawScenario(), with `audits_every_commit` and streams of several bursts. A replica's sync
// is slower than a commit, so a commit that does not wait for a deferred sync precedes it.
Scenario DrawStreamScenario(uint64_t seed);

// Like DrawScenario(), with 7 to 12 racks, up to four zones and up to 12 disks in a server.
Scenario DrawLargeScenario(uint64_t seed);

// Like DrawScenario(), with striped writes, wide reads and the loss of a rack. For an even `seed`,
// all reads use the temporary copies of cache servers.
Scenario DrawWideScenario(uint64_t seed);

// Enough servers for parity, which must then replace destroyed members. Even seeds restore backups.
Scenario DrawParityScenario(uint64_t seed);

// Like DrawParityScenario(), with conversions between the storage classes. Of six seeds, two
// restore backups and one rolls the masters back.
Scenario DrawColdScenario(uint64_t seed);

// Sets `checks_margins` in a parity or cold scenario, and may enlarge two of its racks.
void AddMarginChecks(Scenario& scenario);

// DrawScenario(), or for every fourth seed a stream scenario in which most syncs are deferred.
Scenario DrawDefaultScenario(uint64_t seed);

std::string FormatScenario(const Scenario& scenario);

}  // namespace rackfs
