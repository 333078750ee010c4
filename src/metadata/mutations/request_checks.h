#pragma once

#include <absl/status/status.h>

#include "metadata/tables.h"
#include "proto/master.pb.h"

namespace rackfs::metadata {

// Returns ErrorReason::kIsSymlink if the file in `slot`, which `reference` names, is a symbolic
// link.
absl::Status CheckNotSymlink(const Tables& tables, InodeSlot slot,
                             const proto::FileReference& reference);

// The same for the source of a concatenation. A link that has content passes, which recovers the
// bytes that an earlier release has written to it.
absl::Status CheckSourceNotSymlink(const Tables& tables, InodeSlot slot,
                                   const proto::FileReference& reference);

// For the leader, before it logs `request`. Refuses a field that only a leader may set, and an
// oversized string, which a stored result would quote.
absl::Status CheckLoggable(const proto::MutationRequest& request);

// For the leader, before it logs the allocation `request`. Adds the chunks that await deletion to
// the overhead of `caller`, and keeps only one placement beyond a quarter of its limit. At the
// limit it returns ErrorReason::kQuotaExceeded, with a retry delay if open chunks are most of the
// overhead.
absl::Status LimitAllocation(const Tables& tables, TeamId caller, proto::MutationRequest& request);

// Adds a retry delay if the quota has refused an allocation that LimitAllocation() had accepted,
// which concurrent allocations can cause.
void MarkAllocationRefusalTransient(proto::MutationResponse& response);

}  // namespace rackfs::metadata
