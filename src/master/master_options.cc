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
  control.Register(registry);
  paxos.Register(registry);
}

}  // namespace rackfs
