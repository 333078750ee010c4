#pragma once

#include <cstdint>

#include <absl/cleanup/cleanup.h>

#include "master/control/liveness/liveness.h"
#include "master/control/master_context.h"
#include "metadata/metadata_state.h"
#include "paxos/replicated_log.h"
#include "proto/command.pb.h"
#include "rpc/invocation.h"
#include "runtime/runtime.h"

namespace rackfs {

// The replicated log and its state machine, with typed commands that carry the cluster time.
//
// Thread ownership: belongs to `runtime`. Lifetime: the constructor's arguments must outlive it.
class CommandLog : public MasterContext {
 public:
  // `liveness` is not used during construction.
  CommandLog(Runtime& runtime, ReplicatedLog& log, MetadataState& state,
             const LivenessMonitor& liveness, const Duration& trash_lifetime);

  const ReplicatedLog& GetLog() const override { return log_; }
  ReplicatedLog& GetLog() { return log_; }
  const MetadataState& GetState() const { return state_; }
  const ClusterState& GetClusterState() const override { return state_.GetClusterState(); }

  // The time that a command proposed now would carry.
  int64_t GetCommandTimeMs() const { return liveness_.GetClusterTime().earliest_ms; }

  Duration GetTrashLifetime() const { return trash_lifetime_; }

  uint64_t GetHistoryVersion() const override;
  RestoreState GetRestoreState() const override;
  bool IsLostHistoryExpired() const override;

  // True below kMinServedFeatureLevel, unless a simulation creates the state of a lower level.
  bool NeedsMigration() const;
  RestoreEvidence& GetRestoreEvidence() override { return restore_evidence_; }

  bool HasClientState() const override;
  bool HasStorageRules() const override { return state_.GetStorageRuleVersion() != 0; }

  std::span<const uint64_t> GetRevokedKeyIds() const override { return state_.GetRevokedKeyIds(); }
  Task<absl::Status> RevokeKeys(std::vector<uint64_t> key_ids) override;

  uint64_t GetClientRequestCount() const override;

  // Makes a request count again at each GetClientRequestCount() until the result is destroyed. Its
  // client asks the followers meanwhile, which must not look like a leader that no client reaches.
  [[nodiscard]] auto TrackWaitingRequest() {
    ++waiting_request_count_;
    return absl::MakeCleanup([this] { --waiting_request_count_; });
  }

  void SetClusterObserver(ClusterObserver* observer) override {
    state_.SetClusterObserver(observer);
  }

  Task<absl::Status> WaitForReadIndex(TimePoint deadline) override {
    return log_.WaitForReadIndex(deadline);
  }

  // Returns Unavailable with ErrorReason::kNotLeader and a leader hint unless this master leads.
  absl::Status CheckLeadership() const;

  // Returns FailedPrecondition for a client that sends no feature level. Such a client may be of a
  // release that continues its writes across a restore.
  static absl::Status CheckClientRelease(const RequestContext& context);

  // Checks the restore state, the feature level and the release of the client. Requires a read
  // index.
  absl::Status AdmitQuery(const RequestContext& context) const;

  // Counts a request that only the leader serves. Returns the error of CheckLeadership() or
  // CheckClientRelease().
  absl::Status AdmitLeaderRequest(const RequestContext& context);

  // Each has the errors of ReplicatedLog::Propose(). The first two return the state machine's
  // errors inside the response, and the other two as their status. A command is refused as
  // overloaded until the cluster time is known.
  Task<absl::StatusOr<proto::MutationResponse>> ProposeClientCommand(proto::ClientCommand command,
                                                                     TimePoint deadline);
  Task<absl::StatusOr<proto::BatchResponse>> ProposeClientBatch(proto::ClientCommand command,
                                                                TimePoint deadline);
  Task<absl::StatusOr<LogIndex>> ProposeInternalCommand(proto::Command command);
  Task<absl::StatusOr<LogIndex>> ProposeCommand(proto::ClusterCommand command) override;

 private:
  // See LoggedRestoreStatus.
  bool IsRestorePending() const;
  bool IsRestoreRecent() const;
  bool HasBackupOfEpoch() const;
  // True for `trash.lifetime` after the last accepted rollback.
  bool IsEpochRecent() const;

  template <typename Result>
  Task<absl::StatusOr<Result>> Propose(proto::Command command, TimePoint deadline);

  Runtime& runtime_;
  ReplicatedLog& log_;
  MetadataState& state_;
  const LivenessMonitor& liveness_;
  const Duration& trash_lifetime_;

  RestoreEvidence restore_evidence_;
  mutable uint64_t client_request_count_ = 0;
  uint64_t waiting_request_count_ = 0;
};

}  // namespace rackfs
