#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "common/clock.h"
#include "common/identifiers.h"
#include "runtime/network.h"
#include "runtime/task.h"

namespace rackfs {

// Totally ordered and never reused, because `boot_id` is drawn at random at each process start.
struct Ballot {
  uint64_t round = 0;
  uint64_t boot_id = 0;

  auto operator<=>(const Ballot&) const = default;
};

struct Member {
  std::string name;
  Address address;
  std::string rack;
  // The member that this one has replaced, if that is recorded. Not part of its identity.
  std::string predecessor_name;

  bool operator==(const Member& other) const {
    return name == other.name && address == other.address && rack == other.rack;
  }
};

struct Leadership {
  Ballot ballot;
  // The index of the first entry that this leader appended. It exceeds the index of every entry
  // that was chosen under an earlier ballot.
  LogIndex first_log_index = 0;
  // Zero until an operator restores the group from a backup or from one surviving master. Each
  // restore draws a larger value. Chosen commands may have been lost whenever it changes, and
  // ballot rounds continue above those of the old group.
  uint64_t restore_epoch = 0;

  bool operator==(const Leadership&) const = default;
};

struct MemberStatus {
  Member member;
  bool is_reachable = false;
  bool is_recovered = false;
  LogIndex durable_log_index = 0;
  // It has not stored or not applied entries that were chosen more than two election timeouts ago.
  bool is_lagging = false;
  // It holds a chosen entry that the leader lacks, so the group has been rolled back.
  bool has_lost_commits = false;
  // A recovery from this master keeps at least the entries up to this index.
  LogIndex stored_commit_index = 0;
  // Its latest attempt to store a snapshot has failed. Known only for the local member.
  bool has_failed_snapshot = false;

  bool IsUpToDate() const { return is_recovered && !is_lagging; }
};

// The consensus service that a master uses. PaxosNode implements it.
//
// Thread ownership: call only on the event loop that also runs the StateMachine.
class ReplicatedLog {
 public:
  virtual ~ReplicatedLog() = default;

  // Appends `command`, of at most 4 MiB, and returns the result of StateMachine::Apply(). Commands
  // are appended in the order in which the calls start, and concurrent calls share a sync.
  //
  // Unavailable with ErrorReason::kNotLeader (and a leader hint, if known) or kOverloaded means
  // that the command was not appended. After any other error it may still be chosen.
  virtual Task<absl::StatusOr<std::string>> Propose(std::string command, TimePoint deadline) = 0;

  // Returns OK once the local state machine reflects every command that was chosen before the call.
  // Works on the leader and on followers. Concurrent calls share one quorum check.
  virtual Task<absl::Status> WaitForReadIndex(TimePoint deadline) = 0;

  // Set while this master believes that it leads and has applied the entries of earlier ballots.
  virtual std::optional<Leadership> GetLeadership() const = 0;

  virtual std::optional<Member> GetLeader() const = 0;
  virtual LogIndex GetAppliedIndex() const = 0;

  // Returns the ballot under which the entry at `index` was appended, or nullopt if that entry has
  // not been applied or only a snapshot covers it.
  virtual std::optional<Ballot> FindAppliedBallot(LogIndex index) const = 0;

  // Leadership::restore_epoch of the group that this master belongs to.
  virtual uint64_t GetRestoreEpoch() const = 0;

  // Names a running member that an operator has made part of a newer group, or is empty. This group
  // has then been superseded, and confirms no read.
  virtual std::string GetRestoredMemberName() const = 0;

  // The current members. Reachability and progress are known only on the leader.
  virtual std::vector<MemberStatus> GetMemberStatuses() const = 0;

  // Every member has stored a commit index of at least this. Zero on a follower.
  LogIndex GetMinStoredCommitIndex() const {
    LogIndex index = GetAppliedIndex();
    for (const MemberStatus& member : GetMemberStatuses()) {
      index = std::min(index, member.stored_commit_index);
    }
    return index;
  }

  // Replaces the member `old_name` through the log, once `new_member` has caught up. An empty
  // `old_name` only adds, and an empty `new_member.name` only removes. Idempotent, but a
  // repetition with a `predecessor_name` requires that the member has the same one.
  virtual Task<absl::Status> ReplaceMember(std::string old_name, Member new_member,
                                           TimePoint deadline) = 0;
};

}  // namespace rackfs
