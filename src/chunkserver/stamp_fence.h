#pragma once

#include <absl/status/status.h>

#include "proto/chunkserver_storage.pb.h"

namespace rackfs {

// Orders the states of one history as a fence passes through them.
bool IsOlderState(const proto::FenceState& left, const proto::FenceState& right);

// Returns true if the states differ at most in their applied log index.
bool HasSameLeader(const proto::FenceState& left, const proto::FenceState& right);

// Refuses the commands of deposed leaders, and of master groups whose state is foreign, emptied or
// older than one that this server has seen. Performs no I/O.
class StampFence {
 public:
  // Adopts a state read from a disk if it is newer. Returns an error if it has another history.
  absl::Status MergeStoredState(const proto::FenceState& stored);

  // Advances the fence to `stamp`, or returns FailedPrecondition. After a rollback is detected,
  // every stamp is refused until the epoch rises. The caller must persist GetState().
  absl::Status AcceptStamp(const proto::LeaderStamp& stamp);

  // Returns FailedPrecondition if AcceptStamp() would, so that running work can stop.
  absl::Status CheckStamp(const proto::LeaderStamp& stamp) const;

  const proto::FenceState& GetState() const { return state_; }

  // Sets highest_stamp of a heartbeat or registration. It stays absent if this server has never
  // accepted a stamp, and is present but empty if the server has lost its fence.
  template <typename Report>
  void FillReport(Report& report) const {
    if (state_.has_highest_stamp() || state_.is_stamp_lost()) {
      *report.mutable_highest_stamp() = state_.highest_stamp();
    }
  }

 private:
  bool IsRollback(const proto::LeaderStamp& stamp) const;

  proto::FenceState state_;
};

}  // namespace rackfs
