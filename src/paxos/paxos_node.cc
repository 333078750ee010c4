#include "paxos/paxos_node.h"

#include <algorithm>
#include <functional>

#include "paxos/applier.h"
#include "paxos/core/read_index_batcher.h"
#include "paxos/core_driver.h"
#include "paxos/member_replacer.h"
#include "paxos/storage/snapshot_manager.h"
#include "paxos/storage/state_loader.h"

namespace rackfs {
namespace {

namespace wire = paxos::wire;

// Several segments fit between two snapshots, so that most of the log can then be removed.
uint64_t GetSegmentBytes(const PaxosSettings& settings) {
  const uint64_t block_count = settings.snapshot_log_bytes / 4 / Buffer::kAlignment;
  return std::clamp<uint64_t>(block_count * Buffer::kAlignment, 32 * kKiB, paxos::kMaxSegmentBytes);
}

bool IsStateRetained(const paxos::AcceptorState& loaded, const paxos::RecoveredState& expected) {
  return loaded.integrity == wire::INTEGRITY_INTACT &&
         loaded.promised_ballot >= expected.promised_ballot &&
         loaded.log.GetLastPosition() >= expected.last_position;
}

}  // namespace

struct PaxosNode::Components {
  Components(PaxosNode& node, paxos::StoredState& state)
      : store(node.runtime_, *node.disk_, state.manifest, GetSegmentBytes(node.options_.settings)),
        driver(node.runtime_, node.rpc_client_, store, node.options_, std::move(state.acceptor)),
        applier(
            driver, node.state_machine_, state.snapshot ? state.snapshot->last.index : 0,
            [this](const wire::ControlEntry& control) { snapshots.HandleControlEntry(control); }),
        snapshots(driver, applier, store, *node.disk_, node.state_machine_, state),
        reads(driver),
        membership_mutex(node.runtime_, 1) {}

  paxos::LogStore store;
  paxos::CoreDriver driver;
  paxos::Applier applier;
  paxos::SnapshotManager snapshots;
  paxos::ReadIndexBatcher reads;
  Semaphore membership_mutex;
};

PaxosNode::PaxosNode(Runtime& runtime, std::shared_ptr<Disk> disk, RpcServer& rpc_server,
                     RpcClient& rpc_client, StateMachine& state_machine, PaxosOptions options)
    : runtime_(runtime),
      disk_(std::move(disk)),
      rpc_client_(rpc_client),
      state_machine_(state_machine),
      options_(std::move(options)) {
  rpc_server.RegisterHandler(paxos::kConsensusMethod,
                             std::bind_front(&PaxosNode::HandleConsensus, this));
  rpc_server.RegisterHandler(paxos::kReadIndexMethod,
                             std::bind_front(&PaxosNode::HandleReadIndex, this));
  rpc_server.RegisterHandler(paxos::kGetReadVoteMethod,
                             std::bind_front(&PaxosNode::HandleGetReadVote, this));
  rpc_server.RegisterHandler(paxos::kReadSnapshotMethod,
                             std::bind_front(&PaxosNode::HandleReadSnapshot, this));
}

PaxosNode::~PaxosNode() = default;

Task<absl::Status> PaxosNode::Start() {
  CO_RETURN_IF_ERROR(paxos::ValidateMembers(options_.initial_members));
  CO_RETURN_IF_ERROR(co_await disk_->CreateDirectory(paxos::kDirectoryPath));
  if (options_.recovered_state && options_.recovered_state->is_superseded) {
    const Ballot ballot = std::exchange(options_.recovered_state, std::nullopt)->promised_ballot;
    CO_RETURN_IF_ERROR(co_await paxos::MoveSupersededState(*disk_, paxos::GetRestoreEpoch(ballot)));
  }
  CO_ASSIGN_OR_RETURN(paxos::StoredState state,
                      co_await paxos::LoadStoredState(runtime_, *disk_, options_.cluster_id,
                                                      options_.name, &state_machine_));
  // A full disk may need this space for the first log record.
  paxos::LogStore store(runtime_, *disk_, state.manifest, /*segment_bytes=*/0);
  co_await store.RemoveUnusedFiles(state.acceptor.integrity);
  if (state.snapshot_loader) state.snapshot_loader->Install();
  state.acceptor.is_recovered_at_start =
      options_.recovered_state && IsStateRetained(state.acceptor, *options_.recovered_state);
  components_ = std::make_unique<Components>(*this, state);
  co_return absl::OkStatus();
}

Task<absl::StatusOr<std::string>> PaxosNode::Propose(std::string command, TimePoint deadline) {
  CO_RETURN_IF_ERROR(CheckStarted());
  static const QueueWaitMetric wait_metric("paxos_commit");
  const TimePoint start_time = runtime_.GetTime();
  auto result = co_await components_->applier.Propose(std::move(command), deadline);
  wait_metric.RecordWait(runtime_.GetTime() - start_time);
  co_return result;
}

Task<absl::Status> PaxosNode::WaitForReadIndex(TimePoint deadline) {
  CO_RETURN_IF_ERROR(CheckStarted());
  // A master that cannot catch up soon sends its clients to the leader.
  const paxos::ConsensusCore& core = components_->driver.GetCore();
  if (core.IsDiverged() || core.IsDiskFailing() || core.GetAcceptor().HasLostCommits() ||
      !core.GetRestoredMemberName().empty() || core.GetAcceptor().GetRequiredSnapshotIndex() > 0) {
    co_return components_->driver.MakeNotLeaderError();
  }
  static const QueueWaitMetric wait_metric("paxos_read_index");
  CO_ASSIGN_OR_RETURN(
      const LogIndex index,
      co_await MeasureWait(runtime_, wait_metric, components_->reads.GetReadIndex(deadline)));
  const TimePoint apply_deadline =
      std::min(deadline, runtime_.GetTime() + options_.settings.election_timeout);
  if (co_await components_->applier.WaitUntilApplied(index, apply_deadline)) {
    co_return absl::OkStatus();
  }
  if (apply_deadline < deadline) co_return components_->driver.MakeNotLeaderError();
  co_return absl::DeadlineExceededError(absl::StrFormat(
      "state is behind the read index: read_index=%d applied_index=%d", index, GetAppliedIndex()));
}

std::optional<Leadership> PaxosNode::GetLeadership() const {
  if (!components_) return std::nullopt;
  const paxos::Leader* leader = components_->driver.GetCore().GetLeader();
  if (leader == nullptr || GetAppliedIndex() < leader->GetLeadership().first_log_index) {
    return std::nullopt;
  }
  return leader->GetLeadership();
}

std::optional<Member> PaxosNode::GetLeader() const {
  return components_ ? components_->driver.GetCore().GetLeaderMember() : std::nullopt;
}

LogIndex PaxosNode::GetAppliedIndex() const {
  return components_ ? components_->applier.GetAppliedIndex() : 0;
}

std::optional<Ballot> PaxosNode::FindAppliedBallot(LogIndex index) const {
  if (!components_) return std::nullopt;
  const paxos::MemoryLog& log = components_->driver.GetCore().GetAcceptor().GetLog();
  if (index <= log.GetBaseIndex() || index > std::min(GetAppliedIndex(), log.GetLastIndex())) {
    return std::nullopt;
  }
  return log.GetPosition(index).ballot;
}

uint64_t PaxosNode::GetRestoreEpoch() const {
  if (!components_) return 0;
  return paxos::GetRestoreEpoch(components_->driver.GetCore().GetAcceptor().GetPromisedBallot());
}

std::string PaxosNode::GetRestoredMemberName() const {
  return components_ ? components_->driver.GetCore().GetRestoredMemberName() : "";
}

std::vector<MemberStatus> PaxosNode::GetMemberStatuses() const {
  const paxos::ConsensusCore* core = components_ ? &components_->driver.GetCore() : nullptr;
  const paxos::Leader* leader = core != nullptr ? core->GetLeader() : nullptr;
  std::vector<MemberStatus> statuses;
  for (const Member& member :
       core != nullptr ? core->GetMembership().GetAllMembers() : options_.initial_members) {
    MemberStatus& status = statuses.emplace_back(MemberStatus{member});
    if (leader == nullptr) continue;
    status = leader->GetMemberStatus(member);
    status.is_lagging |= status.durable_log_index < core->GetEarlierCommitIndex();
    status.has_failed_snapshot =
        member.name == options_.name && components_->snapshots.HasOperationFailed();
  }
  return statuses;
}

Task<absl::Status> PaxosNode::ReplaceMember(std::string old_name, Member new_member,
                                            TimePoint deadline) {
  CO_RETURN_IF_ERROR(CheckStarted());
  const Semaphore::Permit lock = co_await components_->membership_mutex.Acquire(1, deadline);
  if (!lock) co_return absl::DeadlineExceededError("another membership change is in progress");
  co_return co_await paxos::ReplaceMember(components_->driver, std::move(old_name),
                                          std::move(new_member), deadline);
}

void PaxosNode::SetUnreachable(bool is_unreachable) {
  if (components_) components_->driver.GetCore().SetUnreachable(is_unreachable);
}

absl::Status PaxosNode::CheckStarted() const {
  if (components_) return absl::OkStatus();
  return WithReason(absl::UnavailableError(
                        absl::StrFormat("master is loading its state: name=%s", options_.name)),
                    ErrorReason::kNotLeader);
}

Task<absl::StatusOr<Message<wire::ConsensusReply>>> PaxosNode::HandleConsensus(
    RequestContext context, Message<wire::ConsensusRequest> request) {
  CO_RETURN_IF_ERROR(CheckStarted());
  // The core checks the restore epoch, because an empty master adopts that of the request.
  CO_RETURN_IF_ERROR(
      paxos::ValidateEnvelope(request.header.envelope(), options_.cluster_id, options_.name));
  Message<wire::ConsensusReply> reply;
  CO_ASSIGN_OR_RETURN(reply.header, co_await components_->driver.HandleRequest(
                                        std::move(request.header), context.deadline));
  reply.header.set_rack(options_.rack);
  co_return reply;
}

Task<absl::StatusOr<Message<wire::ReadIndexReply>>> PaxosNode::HandleReadIndex(
    RequestContext context, Message<wire::ReadIndexRequest> request) {
  CO_RETURN_IF_ERROR(CheckStarted());
  paxos::CoreDriver& driver = components_->driver;
  CO_RETURN_IF_ERROR(driver.ValidateIncomingEnvelope(request.header.envelope()));
  if (driver.GetCore().GetLeader() == nullptr) co_return driver.MakeNotLeaderError();
  CO_ASSIGN_OR_RETURN(const LogIndex index,
                      co_await components_->reads.GetReadIndex(context.deadline));
  // The log may have been compacted beyond `index`. A master that no longer leads may lack it.
  const paxos::Acceptor& acceptor = driver.GetCore().GetAcceptor();
  if (acceptor.GetCommitIndex() < index) co_return driver.MakeNotLeaderError();
  const paxos::LogPosition position = acceptor.GetLog().GetPosition(acceptor.GetCommitIndex());
  Message<wire::ReadIndexReply> reply;
  reply.header.set_index(position.index);
  *reply.header.mutable_ballot() = paxos::Encode(position.ballot);
  co_return reply;
}

Task<absl::StatusOr<Message<wire::ReadVote>>> PaxosNode::HandleGetReadVote(
    RequestContext /*context*/, Message<wire::Envelope> request) {
  CO_RETURN_IF_ERROR(CheckStarted());
  CO_RETURN_IF_ERROR(components_->driver.ValidateIncomingEnvelope(request.header));
  co_return Message<wire::ReadVote>{components_->driver.GetCore().GetReadVote()};
}

Task<absl::StatusOr<Message<wire::ReadSnapshotReply>>> PaxosNode::HandleReadSnapshot(
    RequestContext /*context*/, Message<wire::ReadSnapshotRequest> request) {
  CO_RETURN_IF_ERROR(CheckStarted());
  CO_RETURN_IF_ERROR(components_->driver.ValidateIncomingEnvelope(request.header.envelope()));
  co_return co_await components_->snapshots.ReadSnapshot(std::move(request.header));
}

}  // namespace rackfs
