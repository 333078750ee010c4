#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "paxos/core_driver.h"

namespace rackfs::paxos {

// Obtains read indexes, on the leader and on followers alike, in one round trip: it asks the leader
// and the fewest other masters that complete a majority for their votes. One such quorum check is
// in flight at a time, and the requests that arrive meanwhile share the next.
//
// Thread ownership and lifetime: as for CoreDriver.
class ReadIndexBatcher {
 public:
  explicit ReadIndexBatcher(CoreDriver& driver);

  // Returns an index at or after every command that any master applied before the call.
  Task<absl::StatusOr<LogIndex>> GetReadIndex(TimePoint deadline);

 private:
  struct Batch {
    explicit Batch(Runtime& runtime) : completion(runtime) {}

    absl::StatusOr<LogIndex> index;
    ConditionVariable completion;
  };

  struct QuorumCheck {
    explicit QuorumCheck(Runtime& runtime) : change(runtime) {}

    void StoreVote(const std::string& name, wire::ReadVote vote);

    ConsensusCore::ReadVotes votes;
    // A follower that does not reach a majority lets the leader check the quorum.
    bool has_called_leader = false;
    std::optional<LogIndex> leader_result;
    ConditionVariable change;
  };

  struct Voter {
    size_t pending_call_count = 0;
    // The number of the latest check that this master answered before its end.
    uint64_t timely_check_number = 0;
  };

  Task<> RunBatchLoop();
  Task<absl::StatusOr<LogIndex>> CheckQuorum();
  void RequestQuorumVotes(const std::shared_ptr<QuorumCheck>& check, const Member& leader);
  void RequestVote(const std::shared_ptr<QuorumCheck>& check, const Member& member);
  Task<> CallLeader(std::weak_ptr<QuorumCheck> check, Member leader);
  Task<> CallVoter(std::weak_ptr<QuorumCheck> check, Member member);

  CoreDriver& driver_;
  // Null if no request is waiting for a check to start.
  std::shared_ptr<Batch> next_batch_;
  ConditionVariable batch_available_;
  uint64_t check_number_ = 0;
  std::map<std::string, Voter> voters_;
};

}  // namespace rackfs::paxos
