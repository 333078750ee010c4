#pragma once

#include <span>
#include <string_view>

#include <absl/status/status.h>

#include "common/feature_level.h"
#include "proto/master.pb.h"

namespace rackfs {

// Below level 3, removes the fields that only narrow a race or lower a charge. A leader of an
// earlier release ignores them, so a refusal could contradict an attempt that it has applied.
void DropOptionalFields(proto::MutationRequest& mutation, FeatureLevel level);

// Each returns FailedPrecondition if a mutation, or one of a batch, has a field or operation that
// the state machine would ignore at `level`.
absl::Status CheckFeatureLevel(const proto::MutationRequest& mutation, FeatureLevel level);
absl::Status CheckFeatureLevel(std::span<const std::string_view> mutations, FeatureLevel level);

}  // namespace rackfs
