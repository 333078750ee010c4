#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include <absl/functional/function_ref.h>

#include "master/control/liveness/liveness.h"
#include "master/control/master_context.h"
#include "proto/administration.pb.h"

namespace rackfs {

class LeaderTerm;

// Derives the RestoreEvidence of a master from the heartbeats that it has received since its start.
// While that master leads, it also publishes the stamp and accepts restores. See
// journal/server-quorum.md.
//
// Thread ownership: belongs to the master's runtime. Lifetime: the constructor's arguments must
// outlive it, and a `term` the call that receives it.
class HistoryConfirmer {
 public:
  HistoryConfirmer(MasterContext& master, LivenessMonitor& liveness)
      : master_(master), liveness_(liveness) {}

  // Called periodically. `term` is null on a follower.
  void UpdateEvidence(LeaderTerm* term);
  void EndTerm();

  // Ends a freeze, or the wait for a server that has kept its stamp. Returns OK once changes are
  // allowed, FailedPrecondition if a later state or backup is known, and Unavailable while client
  // sessions remain or no server quorum has answered. Idempotent.
  Task<absl::Status> AcceptRestore(LeaderTerm& term,
                                   proto::AdministrationRequest::AcceptRestore request);

  // Returns OK once a server quorum has stored the time of the last backup, and Unavailable if it
  // does not within seconds. A frozen cluster sends no stamps, and does not wait.
  Task<absl::Status> WaitForBackupStamp(LeaderTerm& term);

  // True while a recovery from a master that has missed this term could keep entries that this
  // leader has replaced, because no server quorum would show the term. A frozen cluster sends no
  // stamps, and does not wait.
  bool IsLeaderStampPending() const {
    return !is_leader_recorded_ && master_.GetRestoreState() != RestoreState::kFrozen;
  }

  // Like WaitForBackupStamp(). The first ends with IsLeaderStampPending(). The second waits for the
  // last revocation of a key, unless no server quorum is running.
  Task<absl::Status> WaitForLeaderStamp(LeaderTerm& term);
  Task<absl::Status> WaitForRevocationStamp(LeaderTerm& term);

 private:
  struct Report {
    ServerIndex server_index = 0;
    std::shared_ptr<const proto::Heartbeat> heartbeat;
    // See LivenessMonitor::IsHeardSinceIsolation().
    bool is_current = true;
  };
  using Reports = std::vector<Report>;

  // Returns the latest heartbeat of each server in the table, also under a new name. Omits those
  // with the stamp of another history.
  Reports ListReports() const;
  bool IsQuorum(const Reports& reports,
                absl::FunctionRef<bool(const proto::Heartbeat&)> is_member) const;
  // True if `reports` come from a server quorum, and a new cluster has registered three racks.
  bool HasQuorumReported(const Reports& reports) const;
  // True if the stamp of one of `reports` could have revealed a rollback.
  bool HasWitness(const Reports& reports) const;
  void UpdateConfirmation(LeaderTerm* term);
  void UpdateAcceptedEpoch();
  // Requires that the state has started the epoch of that restore.
  bool IsRestoreAccepted(uint64_t restore_epoch) const;
  // Unlike IsQuorum(), counts reports of any age, because an acceptance stays one.
  bool HasQuorumOfRestore(Reports reports, uint64_t restore_epoch) const;
  // True if every member or a server quorum has stored the ballot of `term`.
  bool IsLeaderRecorded(LeaderTerm& term) const;

  // Returns the heartbeat with the greatest restore epoch among those of the chunkservers that have
  // obeyed a later restore, or another one with the epoch of the pending restore. Null if none has.
  const proto::Heartbeat* FindServerOfNewerGroup(const Reports& reports) const;
  absl::Status CheckNotSuperseded(const Reports& reports) const;
  absl::Status CheckNoLaterBackup(const Reports& reports) const;
  absl::Status CheckAcceptable(LeaderTerm& term,
                               const proto::AdministrationRequest::AcceptRestore& request) const;

  MasterContext& master_;
  LivenessMonitor& liveness_;
  // The history version for which the operator's acceptance replaces HasWitness().
  std::optional<uint64_t> accepted_history_version_;
  bool is_leader_recorded_ = false;
};

}  // namespace rackfs
