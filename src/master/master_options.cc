#include "master/master_options.h"

namespace rackfs {

void MasterSettings::Register(SettingsRegistry& registry) {
  registry.AddSize("chunk.size", &chunk_bytes, kMinChunkBytes, kMaxChunkBytes,
                   "Capacity of new chunks");
  registry.AddDuration("chunk.idle_timeout", &chunk_idle_timeout,
                       "Time without a commit after which an open chunk is sealed");
  registry.AddSize(
      "quota.overhead_allowance", &overhead_allowance_bytes, kMaxChunkBytes, 1024 * 1024 * kGiB,
      "Space that a team's open chunks and overwritten data may occupy beyond twice its quota");
  registry.AddSize("metadata.budget", &metadata_budget_bytes, 0, 1024 * 1024 * kGiB,
                   "Memory for the metadata of all teams; 0 is half of the memory of the master");
  registry.AddFraction("metadata.team_share", &metadata_team_share,
                       "Part of metadata.budget, less what other teams use, that one team may use");
  registry.AddDuration("session.timeout", &session_timeout,
                       "Time without a request after which a client session expires");
  registry.AddDuration("security.token_lifetime", &token_lifetime,
                       "Validity of a chunk token, which bounds data access after a revocation");
  registry.AddDuration("trash.lifetime", &trash_lifetime,
                       "Time for which deleted and overwritten files can be restored");
  registry.AddDuration("staging.lifetime", &staging_lifetime,
                       "Time for which an interrupted upload can be resumed");
  registry.AddDuration("compaction.interval", &compaction_interval,
                       "Least time between two searches for fragmented files and mostly "
                       "unreferenced chunks. A file is compacted only after being unchanged for "
                       "this long.");
  registry.AddFlag("parity.enable", &enable_parity,
                   "Add parity to sealed chunks. Existing parity is used either way");
  registry.AddDuration("parity.interval", &parity_interval,
                       "Longest time for which a sealed chunk waits for others to fill its stripe");
  control.Register(registry);
  paxos.Register(registry);
}

metadata::MemoryLimits MasterOptions::GetMemoryLimits() const {
  // The other half holds the log, connections, and the pages that change during a state snapshot.
  const uint64_t cluster_bytes =
      settings.metadata_budget_bytes > 0 ? settings.metadata_budget_bytes : memory_bytes / 2;
  return {static_cast<int64_t>(cluster_bytes), settings.metadata_team_share};
}

}  // namespace rackfs
