#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include <absl/status/statusor.h>

#include "common/clock.h"
#include "common/identifiers.h"
#include "master/restore/restore_state.h"
#include "metadata/cluster/cluster_state.h"
#include "paxos/replicated_log.h"
#include "proto/cluster.pb.h"
#include "runtime/task.h"

namespace rackfs {

// What the cluster controller needs from the master that contains it.
class MasterContext {
 public:
  virtual ~MasterContext() = default;

  virtual const ReplicatedLog& GetLog() const = 0;

  // The applied state. Installing a snapshot replaces it, but never while this master leads; do not
  // keep the reference across a suspension.
  virtual const ClusterState& GetClusterState() const = 0;
  virtual void SetClusterObserver(ClusterObserver* observer) = 0;

  // Proposes `command` and returns its log index once it has been applied locally, or the error of
  // ReplicatedLog::Propose() or of the state machine.
  virtual Task<absl::StatusOr<LogIndex>> ProposeCommand(proto::ClusterCommand command) = 0;

  // The client requests for the leader that this master has received, also while it did not lead.
  virtual uint64_t GetClientRequestCount() const = 0;

  // True while a client session exists, or the files that ended with one still reference chunks.
  virtual bool HasClientState() const = 0;

  // See TeamTable::GetRevokedKeyIds().
  virtual std::span<const uint64_t> GetRevokedKeyIds() const = 0;
  // Like ProposeCommand(), for RevokeKeys. Requires feature level 5.
  virtual Task<absl::Status> RevokeKeys(std::vector<uint64_t> key_ids) = 0;

  // True once a directory has had a storage class.
  virtual bool HasStorageRules() const = 0;

  // See BatchResponse.history_version.
  virtual uint64_t GetHistoryVersion() const = 0;

  virtual RestoreState GetRestoreState() const = 0;
  // True from feature level 5 on if a backup has finished since the last accepted rollback, and
  // `trash.lifetime` has passed since that. No earlier backup is then promised to be intact.
  virtual bool IsLostHistoryExpired() const = 0;
  // Only HistoryConfirmer and RollbackDetector change it.
  virtual RestoreEvidence& GetRestoreEvidence() = 0;

  // See ReplicatedLog::WaitForReadIndex().
  virtual Task<absl::Status> WaitForReadIndex(TimePoint deadline) = 0;
};

}  // namespace rackfs
