#pragma once

#include <absl/status/status.h>

#include "common/feature_level.h"
#include "master/control/liveness/liveness.h"
#include "master/control/master_context.h"
#include "runtime/task.h"

namespace rackfs {

// Decides on the leader whether servers support a feature level.
//
// Thread ownership: that of `liveness`. Lifetime: the constructor's arguments must outlive it.
class FeatureLevelChecker {
 public:
  FeatureLevelChecker(MasterContext& context, const LivenessMonitor& liveness)
      : context_(context), liveness_(liveness) {}

  // Returns FailedPrecondition with the names of the masters and chunkservers that prevent a change
  // to `level`, and InvalidArgument if `level` is below the current one or is unknown.
  // Silent servers do not prevent kMinServedFeatureLevel, because no change is served without it.
  Task<absl::Status> CheckNewLevel(FeatureLevel level);

  // Returns FailedPrecondition if `member` answers and does not support the current level. The
  // membership change itself reports a master that is not running.
  Task<absl::Status> CheckNewMaster(Member member);

 private:
  MasterContext& context_;
  const LivenessMonitor& liveness_;
};

}  // namespace rackfs
