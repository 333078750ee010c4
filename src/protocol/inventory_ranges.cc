#include "protocol/inventory_ranges.h"

#include <vector>

#include <absl/strings/str_format.h>

namespace rackfs {

absl::StatusOr<proto::CompareSlotRangesResponse> CompareSlotRanges(
    const proto::CompareSlotRangesRequest& request,
    absl::FunctionRef<proto::ListReplicasResponse(ChunkId, int)> list_replicas) {
  constexpr int kPageSize = 4096;
  const int range_count = request.last_slots_size();
  if (request.digests_size() != range_count) {
    return absl::InvalidArgumentError(
        absl::StrFormat("each slot range needs one digest: range_count=%d digest_count=%d",
                        range_count, request.digests_size()));
  }
  std::vector<uint64_t> digests(range_count);
  int index = 0;
  for (ChunkId start = GetListingStart(request.first_slot()); index < range_count;) {
    const proto::ListReplicasResponse page = list_replicas(start, kPageSize);
    for (const ChunkId chunk_id : page.chunk_ids()) {
      const auto slot = static_cast<uint32_t>(chunk_id >> 32);
      while (index < range_count && slot > request.last_slots(index)) ++index;
      if (index < range_count) digests[index] += HashSlot(slot);
      start = chunk_id;
    }
    if (!page.has_more() || page.chunk_ids().empty()) break;
  }
  proto::CompareSlotRangesResponse response;
  for (index = 0; index < range_count; ++index) {
    if (digests[index] != request.digests(index)) response.add_differing_range_indexes(index);
  }
  return response;
}

}  // namespace rackfs
