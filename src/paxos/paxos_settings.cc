#include "paxos/paxos_settings.h"

namespace rackfs {

void PaxosSettings::Register(SettingsRegistry& registry) {
  registry.AddDuration("paxos.election_timeout", &election_timeout,
                       "Time without a message from the leader after which masters elect another");
  registry.AddDuration(
      "paxos.group_commit_interval", &group_commit_interval,
      "Least time between two log writes under sustained concurrent load, which bounds disk wear");
  registry.AddSize("paxos.snapshot_log_size", &snapshot_log_bytes, kKiB, 64 * kGiB,
                   "Minimum log size between two snapshots of the master state");
  registry.AddDuration("paxos.verification_interval", &verification_interval,
                       "Time between two verifications of a master's stored snapshot and log");
  registry.AddRate("paxos.snapshot_transfer_rate", &snapshot_transfer_rate,
                   "Maximum rate at which a master downloads a snapshot. By default, half of "
                   "network.host_bandwidth.");
  registry.AddSize("paxos.max_pending_size", &max_pending_bytes, 8 * kMiB, kGiB,
                   "Size of uncommitted commands above which the leader refuses mutations");
}

}  // namespace rackfs
