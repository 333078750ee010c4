#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include <absl/status/status.h>

#include "simulation/harness/fault_record.h"
#include "simulation/harness/simulated_cluster.h"

namespace rackfs {

// Checks the servers' state and disks from outside. No check takes simulated time or draws from
// the world's random generator.
//
// Lifetime: the constructor's arguments must outlive it.
class InvariantChecker {
 public:
  InvariantChecker(SimulatedCluster& cluster, const FaultRecord& faults)
      : cluster_(cluster), faults_(faults) {}

  // Checks that masters with equal applied indexes have equal states, and that no server was
  // declared dead without a fault that silenced it. Call several times per second.
  absl::Status CheckMasters(bool compares_states = true);

  // Checks that the bytes committed since the last call are synced in three racks. Replicas on
  // damaged servers count as intact.
  absl::Status CheckNewCommitsAreDurable();

  // Checks that every chunk has intact, synced replicas in three racks, outside the lost servers.
  // A cold chunk needs one, within the limits of its stripe.
  absl::Status CheckFullRedundancy();

  // Makes the state of restored masters count as the newest.
  void ForgetAppliedIndex() { highest_applied_index_ = 0; }

  // Copies the newest state, which must exist, for CheckSavedStateIsIntact().
  void SaveCurrentState();
  // Like CheckFullRedundancy(), for the chunks and locations of the saved state.
  absl::Status CheckSavedStateIsIntact();

  // Checks that every master that is not lost has applied the leader's log as of the last call.
  absl::Status CheckMastersCaughtUp();

  // Checks that neither the masters nor any disk knows of a chunk.
  // Skips the disks with a slowed operation that ends after `max_slowdown_end_time`.
  absl::Status CheckDisksAreEmpty(TimePoint max_slowdown_end_time = kNoDeadline);

 private:
  // Returns the newest state, or null if every running master is behind a state seen earlier.
  const ClusterState* FindCurrentState();
  absl::Status CheckDigests();
  void RecordSilences();
  absl::Status CheckDeaths(const ServerTable& servers);
  absl::Status AuditChunks(const ClusterState& state, const std::vector<ChunkId>& chunk_ids,
                           bool requires_repair);

  SimulatedCluster& cluster_;
  const FaultRecord& faults_;
  MetadataState saved_state_;
  LogIndex highest_applied_index_ = 0;
  LogIndex catch_up_index_ = 0;
  std::map<LogIndex, uint32_t> digests_;
  std::map<std::string, LogIndex> digested_indexes_;
  std::set<std::string> dead_servers_;
  // By server, the latest time at which its heartbeats could not reach a majority of the masters.
  std::map<std::string, TimePoint> last_silence_times_;
  // By server, the number of nodes that existed when it last reached the masters. It cannot know
  // the address of a later successor.
  std::map<std::string, size_t> known_node_counts_;
  TimePoint last_death_check_time_;
  LogIndex death_check_index_ = 0;
  std::map<ChunkId, uint64_t> audited_lengths_;
};

}  // namespace rackfs
