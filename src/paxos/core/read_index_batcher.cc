#include "paxos/core/read_index_batcher.h"

#include <algorithm>

#include "common/status.h"

namespace rackfs::paxos {
namespace {

// A check that lasts longer asks every master. The delay doubles, up to the tick interval.
constexpr Duration kInitialRetryDelay = 2ms;

// The next check overlaps one that lasts longer. See journal/many-clients.md.
constexpr Duration kMaxBatchDelay = 1ms;
constexpr size_t kMaxRunningCheckCount = 16;

// Bounds the calls to a master that does not answer.
constexpr size_t kMaxPendingCallCount = 2 * kMaxRunningCheckCount;

CallOptions GetCallOptions(const CoreDriver& driver) {
  return {.deadline = driver.GetRuntime().GetTime() + driver.GetOptions().settings.election_timeout,
          .lane = kConsensusLane};
}

// Returns true if the timer for `due_time` fired over `delay` late, in the first tick of a check.
// This master then lacked CPU time, which says nothing about the voters, and further calls would
// take more of it from the queries.
bool IsDelayedLocally(const CoreDriver& driver, TimePoint start_time, TimePoint due_time,
                      Duration delay) {
  const TimePoint now = driver.GetRuntime().GetTime();
  return now > due_time + delay && now < start_time + driver.GetTickInterval();
}

}  // namespace

void ReadIndexBatcher::QuorumCheck::StoreVote(const std::string& name, wire::ReadVote vote) {
  const auto position =
      std::ranges::find(votes, name, &ConsensusCore::ReadVotes::value_type::first);
  if (position == votes.end()) {
    votes.emplace_back(name, std::move(vote));
  } else {
    position->second = std::move(vote);
  }
}

void ReadIndexBatcher::QuorumCheck::SetResult(absl::StatusOr<LogIndex> result) {
  is_complete = true;
  index = std::move(result);
  change.NotifyAll();
  completion.NotifyAll();
}

ReadIndexBatcher::ReadIndexBatcher(CoreDriver& driver)
    : driver_(driver), change_(driver.GetRuntime()) {
  driver.GetRuntime().Spawn(RunBatchLoop());
}

Task<absl::StatusOr<LogIndex>> ReadIndexBatcher::GetReadIndex(TimePoint deadline) {
  if (!next_check_) {
    next_check_ = std::make_shared<QuorumCheck>(driver_.GetRuntime());
    change_.NotifyOne();
  }
  const std::shared_ptr<QuorumCheck> check = next_check_;
  if (co_await check->completion.Wait(deadline)) co_return check->index;
  co_return absl::DeadlineExceededError("quorum check did not complete before the deadline");
}

Task<> ReadIndexBatcher::RunBatchLoop() {
  Runtime& runtime = driver_.GetRuntime();
  while (true) {
    co_await change_.WaitUntil(
        [this] { return next_check_ && running_checks_.size() < kMaxRunningCheckCount; });
    const std::shared_ptr<QuorumCheck> check =
        running_checks_.emplace_back(std::exchange(next_check_, nullptr));
    runtime.Spawn(RunCheck(check));
    const TimePoint start_time = runtime.GetTime();
    TimePoint overlap_time;
    do {
      overlap_time = runtime.GetTime() + kMaxBatchDelay;
      co_await check->completion.Wait(overlap_time);
    } while (!check->is_complete &&
             IsDelayedLocally(driver_, start_time, overlap_time, kMaxBatchDelay));
  }
}

Task<> ReadIndexBatcher::RunCheck(std::shared_ptr<QuorumCheck> check) {
  const absl::StatusOr<LogIndex> index = co_await CheckQuorum(check);
  if (check->is_complete) co_return;
  const auto position = std::ranges::find(running_checks_, check);
  // The requests of earlier checks also arrived before this one started.
  const auto first = index.ok() ? running_checks_.begin() : position;
  std::for_each(first, position + 1,
                [&](const auto& ended_check) { ended_check->SetResult(index); });
  running_checks_.erase(first, position + 1);
  change_.NotifyOne();
}

Task<absl::StatusOr<LogIndex>> ReadIndexBatcher::CheckQuorum(std::shared_ptr<QuorumCheck> check) {
  Runtime& runtime = driver_.GetRuntime();
  ConsensusCore& core = driver_.GetCore();
  if (!core.GetLeaderMember()) co_return driver_.MakeNotLeaderError();
  const TimePoint start_time = runtime.GetTime();
  ++check_number_;
  RequestQuorumVotes(check, *core.GetLeaderMember());

  Duration retry_delay = kInitialRetryDelay;
  TimePoint retry_time = start_time + retry_delay;
  while (!check->is_complete) {
    check->StoreVote(driver_.GetOptions().name, core.GetReadVote());
    const LogIndex commit_index = core.GetAcceptor().GetCommitIndex();
    if (const std::optional<LogIndex> index = core.CountReadVotes(check->votes)) {
      if (core.GetAcceptor().GetCommitIndex() > commit_index) driver_.NotifyChange();
      co_return *index;
    }
    if (check->leader_result) co_return *check->leader_result;
    if (co_await check->change.Wait(retry_time)) continue;
    // A leader that lacks a majority steps down by itself.
    const TimePoint now = runtime.GetTime();
    if (!core.GetLeaderMember() ||
        (core.GetLeader() == nullptr &&
         now >= start_time + driver_.GetOptions().settings.election_timeout)) {
      co_return driver_.MakeNotLeaderError();
    }
    if (IsDelayedLocally(driver_, start_time, retry_time, retry_delay) ||
        (retrying_check_ && retrying_check_ != check && !retrying_check_->is_complete)) {
      retry_time = now + retry_delay;
      continue;
    }
    retrying_check_ = check;
    for (const Member& member : core.GetMembership().GetAllMembers()) RequestVote(check, member);
    if (core.GetLeader() == nullptr && !std::exchange(check->has_called_leader, true)) {
      runtime.Spawn(CallLeader(check, *core.GetLeaderMember()));
    }
    retry_delay = std::min(2 * retry_delay, driver_.GetTickInterval());
    retry_time = now + retry_delay;
  }
  co_return check->index;
}

void ReadIndexBatcher::RequestQuorumVotes(const std::shared_ptr<QuorumCheck>& check,
                                          const Member& leader) {
  RequestVote(check, leader);
  const std::string& own_name = driver_.GetOptions().name;
  const std::vector<Member>& members = driver_.GetCore().GetMembership().members;
  // Starting after this master spreads the first choices of the group over its members.
  const size_t own_index = std::ranges::find(members, own_name, &Member::name) - members.begin();
  absl::InlinedVector<const Member*, 8> candidates;
  for (size_t step = 1; step <= members.size(); ++step) {
    const Member& member = members[(own_index + step) % members.size()];
    if (member.name != own_name && member.name != leader.name) candidates.push_back(&member);
  }
  for (size_t count = members.size() - candidates.size(); count <= members.size() / 2; ++count) {
    const auto best = std::ranges::max_element(candidates, {}, [this](const Member* member) {
      return voters_[member->name].timely_check_number;
    });
    RequestVote(check, **best);
    candidates.erase(best);
  }
}

void ReadIndexBatcher::RequestVote(const std::shared_ptr<QuorumCheck>& check,
                                   const Member& member) {
  if (member.name == driver_.GetOptions().name) return;
  size_t& pending_call_count = voters_[member.name].pending_call_count;
  if (pending_call_count >= kMaxPendingCallCount) return;
  ++pending_call_count;
  driver_.GetRuntime().Spawn(CallVoter(check, member));
}

Task<> ReadIndexBatcher::CallLeader(std::shared_ptr<QuorumCheck> check, Member leader) {
  wire::ReadIndexRequest request;
  *request.mutable_envelope() = driver_.MakeEnvelopeFor(leader);
  const auto reply = co_await driver_.GetRpcClient().Call(kReadIndexMethod, leader.address, request,
                                                          GetCallOptions(driver_));
  if (!reply.ok() || check->is_complete) co_return;
  if (reply->header.has_ballot() && driver_.GetCore().GetAcceptor().ContradictsCommits(
                                        {Decode(reply->header.ballot()), reply->header.index()})) {
    co_return;
  }
  check->leader_result = reply->header.index();
  check->change.NotifyAll();
}

Task<> ReadIndexBatcher::CallVoter(std::shared_ptr<QuorumCheck> check, Member member) {
  auto reply = co_await driver_.GetRpcClient().Call(
      kGetReadVoteMethod, member.address, driver_.MakeEnvelopeFor(member), GetCallOptions(driver_));
  Voter& voter = voters_[member.name];
  --voter.pending_call_count;
  if (!reply.ok() || check->is_complete) co_return;
  if (reply->header.has_promised_ballot()) voter.timely_check_number = check_number_;
  check->StoreVote(member.name, std::move(reply->header));
  check->change.NotifyAll();
}

}  // namespace rackfs::paxos
