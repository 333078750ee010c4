#pragma once

#include <cstdint>
#include <optional>

#include "paxos/core/memory_log.h"
#include "paxos/protocol.h"

namespace rackfs::paxos {

// What a master stores. After a restart, any of it may be out of date.
struct AcceptorState {
  Ballot promised_ballot;
  wire::Integrity integrity = wire::INTEGRITY_EMPTY;
  LogIndex commit_index = 0;
  MemoryLog log;
  // See Acceptor::HasLostCommits().
  bool has_lost_commits = false;
  // Not stored. True if a RecoveredState has shown that the other fields are up to date.
  bool is_recovered_at_start = false;
};

// The promise, the log and the recovery state of one master. Performs no I/O.
//
// Accepting an entry under a ballot accepts all earlier entries under that ballot too, so the most
// recent log of a quorum holds the highest-ballot value of every slot that may be chosen.
class Acceptor {
 public:
  // `state` is durable. `boot_id` is random and nonzero.
  Acceptor(AcceptorState state, uint64_t boot_id);

  const MemoryLog& GetLog() const { return state_.log; }
  Ballot GetPromisedBallot() const { return state_.promised_ballot; }
  LogIndex GetCommitIndex() const { return state_.commit_index; }
  LogIndex GetDurableIndex() const { return durable_index_; }
  LogIndex GetStoredCommitIndex() const { return stored_commit_index_; }
  // The log equals that of the promised ballot's leader up to this index.
  LogIndex GetMatchedIndex() const { return matched_index_; }
  uint64_t GetBootId() const { return boot_id_; }
  wire::Integrity GetIntegrity() const { return state_.integrity; }
  bool IsRecovered() const { return is_recovered_; }
  bool IsPromiseDurable() const { return durable_version_ == version_; }

  // Nonzero if the leader's log begins after this log ends: the least useful snapshot index.
  LogIndex GetRequiredSnapshotIndex() const { return required_snapshot_index_; }

  // True if no log that holds the entries up to the commit index can hold `position`.
  bool ContradictsCommits(LogPosition position) const;

  // True from a leader that lacks an entry which this master knows to be chosen, until a leader has
  // all of those. This log may be the only copy of the entry, so no snapshot replaces it. The value
  // is stored, because a leader that has compacted its log no longer shows the conflict.
  bool HasLostCommits() const { return state_.has_lost_commits; }

  // Returns a refusal that describes this acceptor.
  wire::ConsensusReply MakeReply() const;

  // Stores in `suffix` the entries that a candidate with a less recent log lacks. Returns false if
  // they are no longer available or are too many for one reply.
  bool ReadMissingSuffix(const wire::CandidateLog& candidate, wire::LogSpan& suffix) const;

  // A granted reply may be sent once IsPromiseDurable().
  wire::ConsensusReply HandleFirstPrepare(Ballot ballot, const wire::FirstPrepare& prepare);
  wire::ConsensusReply HandleSecondPrepare(Ballot ballot, const wire::SecondPrepare& prepare);

  // The reply may be sent at any time after CompleteAcceptReply(). If the span was appended, its
  // `matched_index` is that of the span's last entry until then.
  wire::ConsensusReply HandleAccept(Ballot ballot, const wire::Accept& accept);
  void CompleteAcceptReply(Ballot ballot, wire::ConsensusReply& reply) const;

  // Reports a commit index of the promised ballot's leader. It takes effect as the entries arrive.
  void LearnCommitIndex(LogIndex index);

  // For the local leader, whose log is this log.
  bool AdoptSuffix(const wire::LogSpan& suffix);
  LogIndex AppendAsLeader(LogEntry entry);
  void AdvanceCommitIndex(LogIndex index);

  // Reports a durable snapshot of chosen entries that came from another master.
  void InstallSnapshot(LogPosition position, const Membership& membership);

  // Removes a bounded number of durable entries up to `index`, while the log exceeds `max_bytes`.
  void CompactLog(LogIndex index, uint64_t max_bytes);

  // One record is written at a time: BeginWrite(), then CompleteWrite() once it is durable. After
  // a failed write, BeginWrite() returns its content again.
  bool HasUnwrittenState() const;
  // Makes HasUnwrittenState() true until the next BeginWrite().
  void RequestWrite() { is_write_requested_ = true; }
  bool IsWriteRequested() const { return is_write_requested_; }
  bool IsCommitIndexWritten() const { return written_commit_index_ >= state_.commit_index; }
  wire::LogRecord BeginWrite();
  void CompleteWrite();

 private:
  // Returns false if a greater ballot is promised.
  bool Promise(Ballot ballot);
  void SetIntact();
  void SetLostCommits(bool has_lost_commits);
  std::optional<LogIndex> MergeSpan(const wire::LogSpan& span);
  void UpdateRecovery();

  AcceptorState state_;
  uint64_t boot_id_;

  bool is_recovered_;
  // The latest ballot that was chosen after this boot began and whose first Prepare it answered.
  std::optional<Ballot> recovery_ballot_;
  LogIndex matched_index_ = 0;
  // The highest commit index that the promised ballot's leader has reported.
  LogIndex leader_commit_index_ = 0;
  LogIndex required_snapshot_index_ = 0;

  // Counts the changes of the promise and the integrity. The first write of a boot stores them.
  uint64_t version_ = 1;
  uint64_t written_version_ = 0;
  uint64_t durable_version_ = 0;
  LogIndex written_index_;
  LogIndex durable_index_;
  LogIndex written_commit_index_ = 0;
  LogIndex stored_commit_index_ = 0;
  bool is_write_requested_ = false;
};

}  // namespace rackfs::paxos
