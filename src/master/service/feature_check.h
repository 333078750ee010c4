#pragma once

#include <absl/status/status.h>

#include "common/feature_level.h"
#include "proto/master.pb.h"

namespace rackfs {

// Returns FailedPrecondition if `mutation` has a field or operation that the state machine would
// ignore at `level`.
absl::Status CheckFeatureLevel(const proto::MutationRequest& mutation, FeatureLevel level);

}  // namespace rackfs
