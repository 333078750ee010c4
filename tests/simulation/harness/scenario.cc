#include "simulation/harness/scenario.h"

#include <algorithm>

#include <absl/strings/str_format.h>

namespace rackfs {
namespace {

SimulatedClusterOptions DrawClusterOptions(SeededRandom& random) {
  SimulatedClusterOptions options;
  options.rack_count = random.GetInRange(3, 6);
  options.chunkservers_per_rack = random.GetInRange(1, 2);
  options.disks_per_chunkserver = random.GetInRange(1, 2);
  options.use_encryption = random.DrawBernoulli(0.3);
  options.bandwidth.host_bandwidth = random.ChooseValue({20'000'000, 125'000'000});
  options.bandwidth.rack_bandwidth = options.bandwidth.host_bandwidth * random.ChooseValue({1, 10});

  options.network.max_latency = random.ChooseValue<Duration>({150us, 150us, 2ms, 10ms});
  options.max_sync_latency = random.ChooseValue<Duration>({1ms, 10ms, 40ms});

  MasterSettings& master = options.master;
  master.chunk_bytes = random.ChooseValue({1, 1, 4}) * kMiB;
  master.chunk_idle_timeout = random.GetDuration(2s, 20s);
  master.session_timeout = random.GetDuration(4s, 30s);
  master.token_lifetime = random.ChooseValue<Duration>({20s, 15min});
  master.control.dead_timeout = random.GetDuration(4s, 15s);
  master.control.mass_silence_hold = random.GetDuration(2s, 20s);
  master.control.deletion_delay = random.GetDuration(1s, 5s);
  master.control.scrub_period = random.GetDuration(10s, 40s);
  master.paxos.snapshot_log_bytes = random.ChooseValue({4 * kKiB, 32 * kKiB, 64 * kMiB});
  return options;
}

FaultOptions DrawFaultOptions(SeededRandom& random) {
  FaultOptions options;
  const double kind_probability = random.ChooseValue({0.1, 0.3, 0.6, 1.0});
  for (int kind = 0; kind <= static_cast<int>(FaultKind::kLoseRack); ++kind) {
    if (random.DrawBernoulli(kind_probability))
      options.kinds.push_back(static_cast<FaultKind>(kind));
  }
  options.mean_interval = random.ChooseValue<Duration>({300ms, 1s, 3s});
  options.max_duration = options.mean_interval * random.ChooseValue({2, 6, 12});
  return options;
}

// Code takes no simulated time, so overload needs limits far below those of a real cluster.
void AddOverload(SeededRandom& random, Scenario& scenario) {
  scenario.faults.kinds.push_back(FaultKind::kOverload);
  scenario.burst_size = random.GetInRange(16, 96);
  scenario.record_weight = std::max<size_t>(scenario.record_weight, 1);
  scenario.cluster.master.paxos.max_pending_bytes = random.ChooseValue({2, 4, 16}) * kKiB;
  scenario.cluster.chunkserver.memory_limit_bytes = random.ChooseValue({16, 64}) * kMiB;
}

void AddSalvageFaults(SeededRandom& random, Scenario& scenario) {
  using enum FaultKind;
  for (const FaultKind kind :
       {kMakeDiskReadOnly, kFlipIdentityBit, kExchangeDisks, kCloneDisk, kCopyReplicas}) {
    if (random.DrawBernoulli(0.6)) scenario.faults.kinds.push_back(kind);
  }
  // Dead servers then return after their replicas have been trimmed.
  scenario.cluster.master.control.dead_replica_retention = random.GetDuration(0s, 5s);
}

void AddMediumFaults(SeededRandom& random, Scenario& scenario) {
  using enum FaultKind;
  for (const FaultKind kind :
       {kMakeReplicaUnopenable, kMakeSectorUnreadable, kCorruptWrites, kDamageIdentity}) {
    if (random.DrawBernoulli(0.6)) scenario.faults.kinds.push_back(kind);
  }
  scenario.cluster.master.paxos.verification_interval = random.GetDuration(1s, 20s);
  scenario.cluster.chunkserver_descriptor_limit = random.ChooseValue({64, 1024});
}

// The default thresholds of a writer are far above the size of any simulated file.
WriteTuning DrawWriteTuning(SeededRandom& random) {
  const uint64_t commit_bytes = random.GetLogUniform(1 * kMiB);
  return {.window_bytes = commit_bytes + random.ChooseValue<uint64_t>({0, 100'000, 4 * kMiB}),
          .commit_bytes = commit_bytes,
          .burst_bytes = random.GetLogUniform(1 * kMiB),
          .bursts_per_sync = random.ChooseValue<uint64_t>({1, 4}),
          .chain_window_bytes = random.GetLogUniform(4 * kMiB),
          .min_stripe_bytes = random.GetLogUniform(256 * kKiB),
          .min_stripe_backlog_bytes = random.GetLogUniform(256 * kKiB)};
}

}  // namespace

Scenario DrawScenario(uint64_t seed) {
  // The complement keeps these draws independent of those of the world.
  SeededRandom random(~seed);
  Scenario scenario{
      .seed = seed, .cluster = DrawClusterOptions(random), .faults = DrawFaultOptions(random)};
  scenario.client_count = random.GetInRange(1, 4);
  scenario.workers_per_client = random.GetInRange(1, 4);
  scenario.client_timeout = random.ChooseValue<Duration>({1s, 5s, 60s});
  scenario.max_operation_interval = 400ms * scenario.client_count * scenario.workers_per_client;
  scenario.max_data_bytes = random.ChooseValue({2'000, 200'000, 200'000, 2'500'000});
  scenario.max_record_bytes = scenario.max_data_bytes;
  scenario.record_file_count = random.GetInRange(1, 2);
  scenario.namespace_weight = random.GetInRange(1, 6);
  scenario.record_weight = random.GetInRange(0, 2);
  scenario.append_weight = random.GetInRange(0, 2);
  scenario.duration = random.GetDuration(10s, 40s);
  scenario.cluster.master.compaction_interval = random.ChooseValue<Duration>({50ms, 300ms, 2s});
  if (random.DrawBernoulli(0.3)) scenario.faults.kinds.push_back(FaultKind::kReplaceMaster);
  if (random.DrawBernoulli(0.2)) AddOverload(random, scenario);
  scenario.transfer_weight = random.ChooseValue({0, 0, 1, 4});
  if (random.DrawBernoulli(0.5)) scenario.cluster.write_tuning = DrawWriteTuning(random);
  if (random.DrawBernoulli(0.2))
    scenario.cluster.master.control.initial_feature_level = kFeatureLevel4;
  if (random.DrawBernoulli(0.4)) AddSalvageFaults(random, scenario);
  if (random.DrawBernoulli(0.4)) AddMediumFaults(random, scenario);
  for (const FaultKind kind : {FaultKind::kDisconnectLeader, FaultKind::kFlapRack}) {
    if (random.DrawBernoulli(0.4)) scenario.faults.kinds.push_back(kind);
  }
  scenario.cluster.master.control.handover = {
      .sample_size = random.ChooseValue<size_t>({2, 16}),
      .initial_cost = random.ChooseValue<Duration>({200ms, 2s})};
  if (random.DrawBernoulli(0.1)) scenario.faults.kinds.push_back(FaultKind::kStopChunkservers);
  scenario.cluster.master.enable_parity = true;
  scenario.cluster.master.parity_interval = random.ChooseValue<Duration>({500ms, 3s, 10s});
  scenario.cluster.chunkserver.treats_all_reads_as_popular = random.DrawBernoulli(0.3);
  scenario.cluster.chunkserver.offloads_whole_blocks = random.DrawBernoulli(0.3);
  return scenario;
}

Scenario DrawThreeMasterScenario(uint64_t seed) {
  Scenario scenario = DrawScenario(seed);
  scenario.cluster.master_count = 3;
  std::erase(scenario.faults.kinds, FaultKind::kLoseRack);
  return scenario;
}

Scenario DrawEvenMasterScenario(uint64_t seed) {
  Scenario scenario = DrawScenario(seed);
  scenario.cluster.masters_per_rack = 1 + seed % 2;
  scenario.cluster.master_count = 2 * scenario.cluster.masters_per_rack + 2;
  return scenario;
}

Scenario DrawRollbackScenario(uint64_t seed) {
  Scenario scenario = DrawScenario(seed);
  scenario.ends_with_rollback = true;
  std::erase(scenario.faults.kinds, FaultKind::kReplaceMaster);
  return scenario;
}

Scenario DrawRestoreScenario(uint64_t seed) {
  Scenario scenario = DrawScenario(seed);
  scenario.restores_backups = true;
  std::erase(scenario.faults.kinds, FaultKind::kReplaceMaster);
  return scenario;
}

Scenario DrawStreamScenario(uint64_t seed) {
  SeededRandom random(seed);
  Scenario scenario = DrawScenario(seed);
  scenario.audits_every_commit = true;
  scenario.cluster.write_tuning = DrawWriteTuning(random);
  scenario.cluster.write_tuning.window_bytes = 4 * kMiB;
  scenario.cluster.extra_chunkserver_sync_latency = random.GetDuration(0s, 100ms);
  scenario.cluster.master.chunk_bytes = 4 * kMiB;
  scenario.max_data_bytes = 2'500'000;
  scenario.append_weight = 4;
  return scenario;
}

Scenario DrawLargeScenario(uint64_t seed) {
  SeededRandom random(seed);
  Scenario scenario = DrawScenario(seed);
  scenario.cluster.rack_count = random.GetInRange(7, 12);
  scenario.cluster.disks_per_chunkserver = random.ChooseValue({2, 5, 12});
  scenario.cluster.zone_count = random.ChooseValue({0, 2, 3, 3, 4});
  scenario.cluster.master.control.zone_timeout = random.GetDuration(5s, 40s);
  return scenario;
}

Scenario DrawWideScenario(uint64_t seed) {
  SeededRandom random(seed);
  Scenario scenario = DrawScenario(seed);
  SimulatedClusterOptions& cluster = scenario.cluster;
  cluster.rack_count = random.GetInRange(5, 7);
  cluster.chunkservers_per_rack = 3;
  cluster.chunkserver.treats_all_reads_as_popular = seed % 2 == 0;
  cluster.master.control.initial_feature_level = kMaxFeatureLevel;
  cluster.master.chunk_bytes = random.ChooseValue({1, 4, 4}) * kMiB;
  cluster.write_tuning = DrawWriteTuning(random);
  cluster.write_tuning.window_bytes = 4 * kMiB;
  cluster.write_tuning.min_wide_read_bytes = random.GetLogUniform(kMiB);
  if (std::ranges::count(scenario.faults.kinds, FaultKind::kLoseRack) == 0) {
    scenario.faults.kinds.push_back(FaultKind::kLoseRack);
  }
  scenario.max_data_bytes = scenario.max_record_bytes = 2'000;
  scenario.namespace_weight = 1;
  scenario.transfer_weight = 0;
  scenario.wide_file_weight = 12;
  return scenario;
}

Scenario DrawParityScenario(uint64_t seed) {
  Scenario scenario = seed % 2 == 0 ? DrawRestoreScenario(seed) : DrawScenario(seed);
  scenario.cluster.rack_count = std::max<size_t>(scenario.cluster.rack_count, 5);
  scenario.cluster.chunkservers_per_rack = 2;
  scenario.cluster.master.control.initial_feature_level = kMaxFeatureLevel;
  scenario.destroys_members = true;
  return scenario;
}

Scenario DrawColdScenario(uint64_t seed) {
  SeededRandom random(seed);
  Scenario scenario = DrawScenario(seed);
  if (seed % 3 == 0) scenario = DrawRestoreScenario(seed);
  if (seed % 6 == 1) scenario = DrawRollbackScenario(seed);
  // The faults destroy up to two racks, which then have at most four members of a stripe.
  SimulatedClusterOptions& cluster = scenario.cluster;
  cluster.rack_count = random.ChooseValue({7, 8, 10, 11, 15});
  cluster.chunkservers_per_rack = cluster.rack_count > 12 ? 1 : 2;
  cluster.zone_count = cluster.rack_count == 10 ? random.ChooseValue({0, 3, 5}) : 0;
  cluster.master.control.zone_timeout = random.GetDuration(5s, 40s);
  cluster.master.control.initial_feature_level = kMaxFeatureLevel;
  cluster.master.chunk_bytes = kMiB;
  cluster.master.parity_interval = random.ChooseValue<Duration>({500ms, 2s});
  scenario.storage_class_weight = 4;
  scenario.destroys_members = true;
  return scenario;
}

void AddMarginChecks(Scenario& scenario) {
  SeededRandom random(~scenario.seed + 1);
  scenario.checks_margins = true;
  for (uint64_t count = random.GetBelow(3); count > 0; --count) {
    const size_t rack_index = random.GetBelow(scenario.cluster.rack_count);
    scenario.cluster.extra_chunkserver_counts[rack_index] = random.GetInRange(1, 2);
  }
}

Scenario DrawDefaultScenario(uint64_t seed) {
  if (seed % 4 != 0) return DrawScenario(seed);
  Scenario scenario = DrawStreamScenario(seed);
  scenario.cluster.write_tuning.bursts_per_sync = 4;
  scenario.cluster.write_tuning.chain_window_bytes = 4 * kMiB;
  scenario.cluster.extra_chunkserver_sync_latency = 100ms;
  return scenario;
}

std::string FormatScenario(const Scenario& scenario) {
  SimulatedClusterOptions cluster = scenario.cluster;
  std::string text = absl::StrFormat(
      "seed=%d racks=%d chunkservers_per_rack=%d disks=%d encryption=%d clients=%d workers=%d "
      "client_timeout=%gs max_data_bytes=%d feature_level=%d",
      scenario.seed, cluster.rack_count, cluster.chunkservers_per_rack,
      cluster.disks_per_chunkserver, cluster.use_encryption, scenario.client_count,
      scenario.workers_per_client, ToSeconds(scenario.client_timeout), scenario.max_data_bytes,
      cluster.master.control.initial_feature_level);
  SettingsRegistry registry;
  cluster.master.Register(registry);
  cluster.chunkserver.Register(registry);
  cluster.bandwidth.Register(registry);
  for (const auto& [key, setting] : registry.GetSettings()) {
    absl::StrAppendFormat(&text, " %s=%s", key, setting.format_value());
  }
  return text;
}

}  // namespace rackfs
