#pragma once

#include <functional>
#include <optional>
#include <string>

#include "master/control/leader_context.h"

namespace rackfs {

// Returns an empty string if a chunkserver can have received `stamp` from an earlier or the current
// leader of this log, and otherwise the contradiction. `entry_ballot` is the ballot of this log's
// entry at the applied index of `stamp`, if known.
std::string FindStampConflict(const proto::LeaderStamp& stamp, const ClusterState& state,
                              const Leadership& leadership, LogIndex applied_log_index,
                              std::optional<Ballot> entry_ballot);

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

// True if `state` shows that some chunkserver has stored a stamp.
bool HasStampedServer(const ClusterState& state);

// False if the sender of `report` is unknown, new or formatted or has lost its fence, and so cannot
// reveal a rollback.
template <typename Report>
bool CanConfirmHistory(const Report& report, const ClusterState& state) {
  const ServerTable& servers = state.GetServers();
  if (!FindKnownServer(servers, report)) return false;
  if (report.highest_stamp().history_id() != 0) return true;
  // Formatting erases the stamp and changes the disk id. A lost fence yields an empty stamp.
  const bool was_never_stamped = !report.has_highest_stamp() && FindServerByDisk(servers, report);
  return !HasStampedServer(state) && (was_never_stamped || servers.GetDiskCount() == 0);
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
    has_confirming_stamp_ = has_confirming_stamp_ || CanConfirmHistory(report, context_.GetState());
    return CheckStamp(report.name(), report.highest_stamp());
  }

  bool HasCheckedStamp() const { return has_checked_stamp_; }
  // True once a server has sent a report for which CanConfirmHistory() holds.
  bool HasConfirmingStamp() const { return has_confirming_stamp_; }

  // Ends the freeze. Returns FailedPrecondition while a chunkserver or master of another history is
  // running, and Unavailable until a chunkserver has reported and the client sessions have ended.
  // Also fails if `check_precondition` does, before or after the wait for those. Without a
  // freeze, only a leader whose history is unconfirmed needs the report.
  Task<absl::Status> AcceptRestore(std::function<absl::Status()> check_precondition);

 private:
  bool CheckStamp(const std::string& server_name, const proto::LeaderStamp& stamp);
  absl::Status CheckServerHasReported() const;
  std::string FindConflict(const proto::LeaderStamp& stamp) const;
  Task<> ConfirmRollback(std::string server_name, proto::LeaderStamp stamp);
  // Returns an empty string if there is none.
  std::string FindMemberWithLostCommits() const;
  Task<> MonitorMembers();
  // Leaves evidence of the commits that cause no request to a chunkserver. One server that holds it
  // suffices, so they take turns.
  Task<> SendStampsPeriodically();
  Task<> SendStamp(DiskIndex disk);
  Task<> FreezeRestoredCluster();
  Task<absl::Status> Freeze(std::string reason);

  LeaderContext& context_;
  bool has_checked_stamp_ = false;
  bool has_confirming_stamp_ = false;
  uint32_t highest_epoch_ = 0;
  // The applied index of the latest periodic stamp that a chunkserver has accepted.
  LogIndex stamped_log_index_ = 0;
  std::string foreign_server_name_;
  TimePoint foreign_server_time_;
};

}  // namespace rackfs
