#pragma once

#include <vector>

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include "metadata/cluster/cluster_state.h"

// The rule by which a committed stripe releases a data member, which means that the stripe is
// removed, or replaced without that member. The log applies it from feature level 5 on, and the
// leader at every level.

namespace rackfs {

// True if a file references the existing chunk, or one of a backup or a lagging master may.
bool IsLiveChunk(const ClusterState& state, ChunkId chunk_id);

// Returns the committed stripe of the data member `chunk_id` whose class differs from that of
// `stripe`, or null.
const Stripe* FindStripeOfOtherClass(const ClusterState& state, const Stripe& stripe,
                                     ChunkId chunk_id);

// Returns FailedPrecondition unless `stripe` may release `chunk_id`; see proto::MemberRelease.
absl::Status ValidateRelease(const ClusterState& state, const Stripe& stripe, ChunkId chunk_id,
                             absl::FunctionRef<bool(DiskIndex)> is_disk_healthy,
                             bool allows_no_parity);

// Returns the committed stripes of `storage_class` that contain any of `chunk_ids`, ordered by id.
std::vector<const Stripe*> ListReplacedStripes(const ClusterState& state,
                                               proto::StorageClass storage_class,
                                               const absl::btree_set<ChunkId>& chunk_ids);

}  // namespace rackfs
