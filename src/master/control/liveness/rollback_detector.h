#pragma once

#include <functional>
#include <optional>
#include <string>

#include "master/control/leader_context.h"
#include "master/control/liveness/revocation_recoverer.h"

namespace rackfs {

// Returns an empty string if a chunkserver can have received `stamp` from an earlier or the current
// leader of this log, and otherwise the contradiction. `entry_boot_id` identifies the leader that
// appended this log's entry at the applied index of `stamp`, if known.
std::string FindStampConflict(const proto::LeaderStamp& stamp, const ClusterState& state,
                              const Leadership& leadership, LogIndex applied_log_index,
                              std::optional<uint64_t> entry_boot_id);

// Returns the server, not a removed one, that has a disk of `report`, which is a heartbeat or a
// registration.
template <typename Report>
std::optional<ServerIndex> FindServerByDisk(const ServerTable& servers, const Report& report) {
  for (const auto& disk : report.disks()) {
    const std::optional<DiskIndex> index = servers.FindDisk(disk.disk_id());
    if (index && !servers.GetServerOfDisk(*index).is_removed) {
      return servers.GetDisk(*index).server_index;
    }
  }
  return std::nullopt;
}

// Returns the server that has the name or else a disk of `report`. A renamed server cannot register
// until its previous name is dead.
template <typename Report>
std::optional<ServerIndex> FindKnownServer(const ServerTable& servers, const Report& report) {
  if (const std::optional<ServerIndex> index = servers.FindServer(report.name())) return index;
  return FindServerByDisk(servers, report);
}

bool HasReconciledDisk(const ServerTable& servers);

// True if `state` shows that some disk has been reconciled or has received a chunk.
bool HasUsedServer(const ClusterState& state);

// False if the sender of `report` is unknown, new or formatted, has lost its fence or has a stamp
// that is too old to compare, and so cannot reveal a rollback.
template <typename Report>
bool CanConfirmHistory(const Report& report, const ClusterState& state) {
  const ServerTable& servers = state.GetServers();
  if (!FindKnownServer(servers, report)) return false;
  if (report.highest_stamp().history_id() != 0) {
    return !state.GetProposers().IsEvicted(report.highest_stamp().applied_log_index());
  }
  // Formatting erases the stamp and changes the disk id. A lost fence yields an empty stamp.
  const bool was_never_stamped = !report.has_highest_stamp() && FindServerByDisk(servers, report);
  // Leaders of releases before 0.3.0 can have used every disk without sending a stamp.
  const bool has_stamped_server = state.HasFeatureLevel(kFeatureLevel3) && HasUsedServer(state);
  return !has_stamped_server && (was_never_stamped || servers.GetDiskCount() == 0);
}

// Freezes the cluster when an operator has restored the masters, or when a chunkserver or one
// master has seen a state that the leader does not have.
class RollbackDetector {
 public:
  explicit RollbackDetector(LeaderContext& context);

  // Returns false if the leader must not command the server or trust its listings. Unless a newer
  // leader explains the stamp, the cluster is then frozen.
  template <typename Report>
  bool CheckStamp(const Report& report) {
    return CheckStamp(report.name(), report.highest_stamp());
  }

  // Like CheckStamp(), but a frozen leader trusts every server of its history: it sends no
  // commands, and the acceptance makes their stamps valid. A trusted server receives the stamps of
  // this term.
  bool CheckHeartbeat(const proto::Heartbeat& heartbeat);

  // Returns FailedPrecondition while a chunkserver or master of another history is running.
  absl::Status CheckNoOtherHistory() const;

  // See RevocationRecoverer::CheckComplete().
  absl::Status CheckKeysRevoked() const { return revocation_recoverer_.CheckComplete(); }

  // Ends the freeze with an epoch above every one that a chunkserver has reported.
  Task<absl::Status> StartEpoch();

 private:
  bool CheckStamp(const std::string& server_name, const proto::LeaderStamp& stamp);
  // True unless the cluster is frozen or this leader is already examining a rollback.
  bool CanStartFreeze() const;
  void SetRollbackSuspected(bool is_suspected);
  std::string FindConflict(const proto::LeaderStamp& stamp) const;
  Task<> ConfirmRollback(std::string server_name, proto::LeaderStamp stamp);
  // Returns an empty string if there is none.
  std::string FindMemberWithLostCommits() const;
  Task<> MonitorMembers();
  Task<> FreezeRestoredCluster();
  Task<absl::Status> Freeze(std::string reason);

  LeaderContext& context_;
  RevocationRecoverer revocation_recoverer_{context_};
  uint32_t highest_epoch_ = 0;
  std::string foreign_server_name_;
  TimePoint foreign_server_time_;
};

}  // namespace rackfs
