#pragma once

#include <map>
#include <string>

#include "paxos/core/consensus_core.h"
#include "paxos/paxos_options.h"
#include "paxos/storage/log_store.h"
#include "rpc/rpc_client.h"
#include "runtime/synchronization.h"

namespace rackfs::paxos {

// Connects a ConsensusCore to the clock, the log store and the other masters.
//
// Thread ownership: belongs to `runtime`.
// Lifetime: the driver and the constructor's arguments must outlive Runtime::Shutdown().
class CoreDriver {
 public:
  CoreDriver(Runtime& runtime, RpcClient& rpc_client, LogStore& store, const PaxosOptions& options,
             AcceptorState state);

  Task<absl::StatusOr<wire::ConsensusReply>> HandleRequest(wire::ConsensusRequest request,
                                                           TimePoint deadline);

  // A caller that changes the core must call NotifyChange().
  ConsensusCore& GetCore() { return core_; }
  void NotifyChange() { change_.NotifyAll(); }

  // Resumes after the next change of the core or the state machine, and at each tick.
  Waiter WaitForChange(TimePoint deadline = kNoDeadline) { return change_.Wait(deadline); }

  Runtime& GetRuntime() const { return runtime_; }
  RpcClient& GetRpcClient() const { return rpc_client_; }
  const PaxosOptions& GetOptions() const { return options_; }
  Duration GetTickInterval() const;
  Duration GetCallTimeout() const;

  wire::Envelope MakeEnvelopeFor(const Member& recipient) const;
  absl::Status ValidateIncomingEnvelope(const wire::Envelope& envelope) const;

  // Returns Unavailable with ErrorReason::kNotLeader, and a leader hint if another master leads.
  absl::Status MakeNotLeaderError() const;

 private:
  void RestartIfSuperseded(uint64_t sender_epoch, uint64_t accepted_epoch);

  Task<> RunTickLoop();
  Task<> RunSendLoop();
  Task<> RunWriteLoop();
  Task<> RunProbeLoop();
  Task<> SendRequest(OutgoingRequest outgoing);
  Task<absl::StatusOr<wire::ConsensusReply>> CallMember(Member recipient,
                                                        wire::ConsensusRequest request);
  void ReportState();

  Runtime& runtime_;
  RpcClient& rpc_client_;
  LogStore& store_;
  const PaxosOptions& options_;
  ConsensusCore core_;
  ConditionVariable change_;
  // Set at each tick. A follower that needs the commit index sooner gets it with a read vote.
  bool is_commit_announcement_due_ = false;
  bool is_superseded_ = false;
  bool has_written_since_probe_ = false;

  // What was last logged, so that only changes are.
  std::string reported_state_;
  std::map<std::string, absl::Status> reported_refusals_;
};

}  // namespace rackfs::paxos
