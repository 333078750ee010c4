#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "paxos/core_driver.h"

namespace rackfs::paxos {

// Obtains read indexes, on the leader and on followers alike, in one round trip: it asks the leader
// and the fewest other masters that complete a majority for their votes. The requests that arrive
// during such a quorum check share the next, which starts when that one ends or has become slow.
//
// Thread ownership and lifetime: as for CoreDriver.
class ReadIndexBatcher {
 public:
  explicit ReadIndexBatcher(CoreDriver& driver);

  // Returns an index at or after every command that any master applied before the call.
  Task<absl::StatusOr<LogIndex>> GetReadIndex(TimePoint deadline);

 private:
  struct QuorumCheck {
    explicit QuorumCheck(Runtime& runtime) : change(runtime), completion(runtime) {}

    void StoreVote(const std::string& name, wire::ReadVote vote);
    void SetResult(absl::StatusOr<LogIndex> result);

    ConsensusCore::ReadVotes votes;
    // A follower that does not reach a majority lets the leader check the quorum.
    bool has_called_leader = false;
    std::optional<LogIndex> leader_result;
    ConditionVariable change;
    bool is_complete = false;
    absl::StatusOr<LogIndex> index;
    ConditionVariable completion;
  };

  struct Voter {
    size_t pending_call_count = 0;
    // The number of the latest check that this master answered before its end.
    uint64_t timely_check_number = 0;
  };

  Task<> RunBatchLoop();
  Task<> RunCheck(std::shared_ptr<QuorumCheck> check);
  Task<absl::StatusOr<LogIndex>> CheckQuorum(std::shared_ptr<QuorumCheck> check);
  void RequestQuorumVotes(const std::shared_ptr<QuorumCheck>& check, const Member& leader);
  void RequestVote(const std::shared_ptr<QuorumCheck>& check, const Member& member);
  Task<> CallLeader(std::shared_ptr<QuorumCheck> check, Member leader);
  Task<> CallVoter(std::shared_ptr<QuorumCheck> check, Member member);

  CoreDriver& driver_;
  // Null if no request is waiting for a check to start.
  std::shared_ptr<QuorumCheck> next_check_;
  // In the order of their start.
  std::deque<std::shared_ptr<QuorumCheck>> running_checks_;
  // Only one running check at a time asks every master.
  std::shared_ptr<QuorumCheck> retrying_check_;
  // Notified when `next_check_` is created and when a check ends.
  ConditionVariable change_;
  uint64_t check_number_ = 0;
  std::map<std::string, Voter> voters_;
};

}  // namespace rackfs::paxos
