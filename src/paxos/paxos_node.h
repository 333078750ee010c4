#pragma once

#include <memory>
#include <string>
#include <vector>

#include "paxos/paxos_options.h"
#include "paxos/protocol.h"
#include "paxos/replicated_log.h"
#include "paxos/state_machine.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"

namespace rackfs {

// One member of the master group. It stores its files in the directory "paxos" of `disk`.
//
// Thread ownership: belongs to `runtime`.
// Lifetime: the node and the constructor's arguments must outlive Runtime::Shutdown().
class PaxosNode : public ReplicatedLog {
 public:
  // Registers the Paxos methods with `rpc_server`, which the caller starts before or after Start().
  PaxosNode(Runtime& runtime, std::shared_ptr<Disk> disk, RpcServer& rpc_server,
            RpcClient& rpc_client, StateMachine& state_machine, PaxosOptions options);
  ~PaxosNode() override;

  // Loads the snapshot and the log, and joins the group in the background. Returns
  // FailedPrecondition for a directory of another cluster and Unimplemented for an unknown format.
  Task<absl::Status> Start();

  Task<absl::StatusOr<std::string>> Propose(std::string command, TimePoint deadline) override;
  Task<absl::Status> WaitForReadIndex(TimePoint deadline) override;
  std::optional<Leadership> GetLeadership() const override;
  std::optional<Member> GetLeader() const override;
  LogIndex GetAppliedIndex() const override;
  std::optional<Ballot> FindAppliedBallot(LogIndex index) const override;
  uint64_t GetRestoreEpoch() const override;
  std::string GetRestoredMemberName() const override;
  std::vector<MemberStatus> GetMemberStatuses() const override;
  Task<absl::Status> ReplaceMember(std::string old_name, Member new_member,
                                   TimePoint deadline) override;

  // An unreachable master does not lead. Paxos itself cannot detect that state: a leader needs only
  // the connections that it opens.
  void SetUnreachable(bool is_unreachable);

 private:
  struct Components;

  absl::Status CheckStarted() const;
  Task<absl::StatusOr<Message<paxos::wire::ConsensusReply>>> HandleConsensus(
      RequestContext context, Message<paxos::wire::ConsensusRequest> request);
  Task<absl::StatusOr<Message<paxos::wire::ReadIndexReply>>> HandleReadIndex(
      RequestContext context, Message<paxos::wire::ReadIndexRequest> request);
  Task<absl::StatusOr<Message<paxos::wire::ReadVote>>> HandleGetReadVote(
      RequestContext context, Message<paxos::wire::Envelope> request);
  Task<absl::StatusOr<Message<paxos::wire::ReadSnapshotReply>>> HandleReadSnapshot(
      RequestContext context, Message<paxos::wire::ReadSnapshotRequest> request);

  Runtime& runtime_;
  std::shared_ptr<Disk> disk_;
  RpcClient& rpc_client_;
  StateMachine& state_machine_;
  PaxosOptions options_;
  // Null until Start() has loaded the state.
  std::unique_ptr<Components> components_;
};

}  // namespace rackfs
