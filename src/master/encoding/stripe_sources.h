#pragma once

#include <absl/functional/function_ref.h>

#include "metadata/cluster/cluster_state.h"
#include "proto/parity.pb.h"

namespace rackfs {

proto::ReplicaLocation LocateDisk(const ServerTable& servers, DiskIndex disk);

// Describes `stripe` with the committed lengths and CRCs of its members. `select_sources` returns
// the disks from which a member is to be read. A deleted member of a retired stripe has none.
proto::StripeLayout BuildStripeLayout(const ClusterState& state, const Stripe& stripe,
                                      absl::FunctionRef<DiskList(ChunkId)> select_sources);

// Returns true if enough other members have sources to decode the member `chunk_id`.
bool CanDecodeMember(const proto::StripeLayout& layout, ChunkId chunk_id);

}  // namespace rackfs
