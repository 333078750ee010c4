#pragma once

#include <cstdint>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "common/replica_digest.h"
#include "proto/chunkserver.pb.h"
#include "proto/inventory_ranges.pb.h"
#include "rpc/method.h"

namespace rackfs {

inline constexpr Method<proto::CompareSlotRangesRequest, proto::CompareSlotRangesResponse>
    kCompareSlotRangesMethod{360, "CompareSlotRanges", MethodAccess::kServer};

// Part of the wire format. It omits the rest of the chunk id and the length, for which the leader
// would have to read each chunk record.
constexpr uint64_t HashSlot(uint32_t slot) { return HashReplica(slot, 1); }

// Returns the chunk id after which a listing of the slots from `first_slot` on starts.
constexpr ChunkId GetListingStart(uint32_t first_slot) {
  return first_slot == 0 ? 0 : (ChunkId{first_slot} << 32) - 1;
}

// Answers `request` from the pages that `list_replicas(start_after_chunk_id, limit)` returns.
// Returns InvalidArgument if the arrays of `request` differ in size.
absl::StatusOr<proto::CompareSlotRangesResponse> CompareSlotRanges(
    const proto::CompareSlotRangesRequest& request,
    absl::FunctionRef<proto::ListReplicasResponse(ChunkId, int)> list_replicas);

}  // namespace rackfs
