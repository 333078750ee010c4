#pragma once

#include <absl/status/status.h>

#include "client/retry.h"
#include "proto/common.pb.h"

namespace rackfs {

// Returns true if `error`, from a chunkserver, says that its replica cannot supply the bytes.
inline bool IsReplicaDamage(const absl::Status& error) {
  return absl::IsDataLoss(error) || absl::IsNotFound(error) || absl::IsOutOfRange(error);
}

// The failures of one round over the replicas of a chunk.
class ReplicaErrors {
 public:
  void AddError(const proto::ReplicaLocation& replica, const absl::Status& error) {
    if (IsReplicaDamage(error)) {
      // The error of a damaged replica can name a remedy, which that of an absent one must not
      // hide.
      if (!absl::IsDataLoss(damage_) || absl::IsDataLoss(error)) damage_ = error;
    } else if (replica.is_dead() && !IsOverloaded(error)) {
      dead_replica_error_ = error;
    } else if (!IsOverloaded(transient_error_)) {
      transient_error_ = error;
    }
  }

  bool HasTransientError() const { return !transient_error_.ok(); }

  // Returns DataLoss or NotFound only if every replica is damaged or absent, and Aborted if all
  // others are on servers that the masters have declared dead.
  absl::Status MergeErrors() const {
    if (HasTransientError()) return transient_error_;
    if (!dead_replica_error_.ok()) return absl::AbortedError(dead_replica_error_.message());
    return damage_.ok() ? absl::DataLossError("the chunk has no replica") : damage_;
  }

 private:
  absl::Status damage_;
  absl::Status dead_replica_error_;
  absl::Status transient_error_;
};

}  // namespace rackfs
