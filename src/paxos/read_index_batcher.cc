#include "paxos/read_index_batcher.h"

#include "common/status.h"

namespace rackfs::paxos {

ReadIndexBatcher::ReadIndexBatcher(CoreDriver& driver)
    : driver_(driver), batch_available_(driver.GetRuntime()) {
  driver.GetRuntime().Spawn(RunBatchLoop());
}

Task<absl::StatusOr<LogIndex>> ReadIndexBatcher::GetReadIndex(TimePoint deadline) {
  if (!next_batch_) {
    next_batch_ = std::make_shared<Batch>(driver_.GetRuntime());
    batch_available_.NotifyOne();
  }
  const std::shared_ptr<Batch> batch = next_batch_;
  if (co_await batch->completion.Wait(deadline)) co_return batch->index;
  co_return absl::DeadlineExceededError("quorum check did not complete before the deadline");
}

Task<> ReadIndexBatcher::RunBatchLoop() {
  while (true) {
    while (!next_batch_) co_await batch_available_.Wait();
    const std::shared_ptr<Batch> batch = std::exchange(next_batch_, nullptr);
    const bool is_leader = driver_.GetCore().GetLeader() != nullptr;
    Task<absl::StatusOr<LogIndex>> task = is_leader ? CheckQuorum() : CallLeader();
    batch->index = co_await task;
    batch->completion.NotifyAll();
  }
}

Task<absl::StatusOr<LogIndex>> ReadIndexBatcher::CheckQuorum() {
  ConsensusCore& core = driver_.GetCore();
  const Leadership leadership = core.GetLeader()->GetLeadership();
  const uint64_t read_round = core.GetLeader()->StartReadRound();
  driver_.NotifyChange();
  while (core.GetLeader() != nullptr && core.GetLeader()->GetLeadership() == leadership) {
    if (const std::optional<LogIndex> index = core.GetLeader()->GetReadIndex(read_round)) {
      co_return *index;
    }
    co_await driver_.WaitForChange();
  }
  co_return driver_.MakeNotLeaderError();
}

Task<absl::StatusOr<LogIndex>> ReadIndexBatcher::CallLeader() {
  const std::optional<Member> leader = driver_.GetCore().GetLeaderMember();
  if (!leader) co_return driver_.MakeNotLeaderError();
  wire::ReadIndexRequest request;
  *request.mutable_envelope() = driver_.MakeEnvelopeFor(*leader);
  const TimePoint deadline =
      driver_.GetRuntime().GetTime() + driver_.GetOptions().settings.election_timeout;
  const auto reply = co_await driver_.GetRpcClient().Call(
      kReadIndexMethod, leader->address, request, {.deadline = deadline, .lane = kConsensusLane});
  if (!reply.ok()) co_return driver_.MakeNotLeaderError();
  co_return reply->header.index();
}

}  // namespace rackfs::paxos
