#pragma once

#include <span>
#include <string_view>

#include <absl/status/status.h>

#include "common/feature_level.h"
#include "metadata/cluster/cluster_state.h"
#include "proto/master.pb.h"

namespace rackfs {

// Below level 3, removes the fields that only narrow a race or lower a charge. A leader of an
// earlier release ignores them, so a refusal could contradict an attempt that it has applied.
void DropOptionalFields(proto::MutationRequest& mutation, FeatureLevel level);

// Each returns FailedPrecondition if a mutation, or one of a batch, has a field or operation that
// the state machine would ignore at `level`.
absl::Status CheckFeatureLevel(const proto::MutationRequest& mutation, FeatureLevel level);
absl::Status CheckFeatureLevel(std::span<const std::string_view> mutations, FeatureLevel level);

// Below level 3, a key id depends only on the epoch and the log, so two restores of one backup can
// issue the same key. Returns Unavailable for a mutation that issues one, until a majority of the
// chunkservers has stored the epoch and would therefore reveal its reuse.
absl::Status CheckKeyIsUnique(const proto::MutationRequest& mutation, const ClusterState& state);

}  // namespace rackfs
