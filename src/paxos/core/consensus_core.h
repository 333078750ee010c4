#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include <absl/container/inlined_vector.h>
#include <absl/status/statusor.h>

#include "paxos/core/acceptor.h"
#include "paxos/core/election.h"
#include "paxos/core/leader.h"

namespace rackfs::paxos {

// Multi-Paxos for one master, without I/O. The driver supplies ticks, requests, replies and
// completed writes, and after each of them takes the requests to send and the record to write.
class ConsensusCore {
 public:
  // `initial_members` apply until the log has a membership. `boot_id` is random and nonzero.
  ConsensusCore(std::string name, std::vector<Member> initial_members, AcceptorState state,
                uint64_t boot_id);
  ConsensusCore(const ConsensusCore&) = delete;
  ConsensusCore& operator=(const ConsensusCore&) = delete;

  // Defers the first election of an empty master by the longest pause between the requests of the
  // other members of a running group.
  void WaitForExistingGroup();

  // Must be called kElectionTimeoutTicks times per election timeout.
  void Tick();

  // Returns a reply that the driver holds until IsReplyReady(), and then passes to CompleteReply().
  // Returns FailedPrecondition for another restore epoch, and Unavailable if the disk is failing.
  absl::StatusOr<wire::ConsensusReply> HandleRequest(const wire::ConsensusRequest& request);
  bool IsReplyReady(const wire::ConsensusRequest& request, const wire::ConsensusReply& reply) const;
  void CompleteReply(const wire::ConsensusRequest& request, wire::ConsensusReply& reply) const;

  // The driver calls HandleReply() once for each request. `reply` is null if the call failed.
  // `announces_commit_index` is as for Leader::AddRequests().
  std::vector<OutgoingRequest> TakeRequests(bool announces_commit_index);
  void HandleReply(const std::string& name, const RequestTag& tag,
                   const wire::ConsensusReply* reply);

  // Reports that `name` has refused a request because it has `restore_epoch`.
  void HandleEpochRefusal(const std::string& name, uint64_t restore_epoch);

  // See ReplicatedLog::GetRestoredMemberName().
  const std::string& GetRestoredMemberName() const { return restored_member_name_; }

  // A read collects votes after it has started, from this master and from others, by name.
  using ReadVotes = absl::InlinedVector<std::pair<std::string, wire::ReadVote>, 3>;
  wire::ReadVote GetReadVote() const;

  // Returns the commit index of a leader if a majority of recovered masters had promised no greater
  // ballot than its own. No later leader can then have been elected before the read started. Also
  // advances the local commit index.
  std::optional<LogIndex> CountReadVotes(const ReadVotes& votes);

  // Returns the next record to write, if any. The driver then calls CompleteWrite().
  std::optional<wire::LogRecord> BeginWrite();
  void CompleteWrite(bool is_durable);

  // Requires GetLeader() != nullptr.
  LogIndex Propose(LogEntry entry);

  void InstallSnapshot(LogPosition position, const Membership& membership);
  void CompactLog(LogIndex index, uint64_t max_bytes) { acceptor_.CompactLog(index, max_bytes); }
  void SetDigest(wire::StateDigest digest) { digest_ = std::move(digest); }

  // Makes BeginWrite() return a record even if nothing has changed.
  void RequestWrite() { acceptor_.RequestWrite(); }

  // The commit index of two election timeouts ago, or of the start. A master that has not reached
  // it lags.
  LogIndex GetEarlierCommitIndex() const { return commit_index_history_.front(); }

  // A master that replays its log still votes, but is no candidate: it could serve no request.
  void SetAppliedIndex(LogIndex index) { applied_index_ = index; }
  bool IsReplaying() const { return applied_index_ < GetEarlierCommitIndex(); }

  // A master whose state machine has diverged still votes, but does not lead.
  void SetDiverged(bool is_diverged);
  bool IsDiverged() const { return is_diverged_; }
  bool IsDiskFailing() const;

  // A master that others cannot call still votes, but stops leading at its next tick.
  void SetUnreachable(bool is_unreachable) { is_unreachable_ = is_unreachable; }

  // Null unless this master leads. Any call of a non-const method can invalidate the pointer.
  Leader* GetLeader() { return leader_ ? &*leader_ : nullptr; }
  const Leader* GetLeader() const { return leader_ ? &*leader_ : nullptr; }

  // The master that leads, which may be this one, as far as it is known.
  const std::optional<Member>& GetLeaderMember() const { return leader_member_; }
  const Acceptor& GetAcceptor() const { return acceptor_; }
  const Membership& GetMembership() const;

 private:
  bool CanLead() const;
  bool IsPreparing() const;
  bool ShouldGrantPreVote(const wire::ConsensusRequest& request) const;
  void TickCommitIndex();
  void TickLeader(Leader& leader);
  void StartRequestedElection();
  void StartElection();
  void FinishElection(const Election& election);
  void StepDown();

  // Defers elections because `sender`, which leads or is a candidate, has the greatest ballot.
  void Follow(const wire::Member& sender, bool is_leader);
  void ScheduleElection(uint64_t minimum_ticks);

  // The address and rack are known once this master has been a member.
  Member self_;
  Membership initial_membership_;
  Acceptor acceptor_;
  std::optional<Election> election_;
  std::optional<Leader> leader_;
  std::optional<Member> leader_member_;
  std::vector<OutgoingRequest> outbox_;

  std::minstd_rand random_;
  uint64_t tick_ = 0;
  uint64_t election_tick_ = 0;
  // Until this tick, pre-votes are granted only to `followed_name_`.
  uint64_t follow_end_tick_ = 0;
  std::string followed_name_;
  // A candidate with log entries has asked for a pre-vote, so the group is not a new one.
  bool has_seen_entries_ = false;
  uint64_t election_count_ = 0;
  uint64_t highest_round_ = 0;
  std::map<std::string, uint64_t> boot_ids_;

  std::string restored_member_name_;
  uint64_t epoch_refusal_tick_ = 0;

  // One value for each recent tick.
  std::deque<LogIndex> commit_index_history_;
  LogIndex applied_index_ = UINT64_MAX;

  std::optional<uint64_t> write_start_tick_;
  uint64_t write_end_tick_ = 0;
  bool has_write_failed_ = false;
  bool is_diverged_ = false;
  bool is_unreachable_ = false;
  wire::StateDigest digest_;
};

}  // namespace rackfs::paxos
