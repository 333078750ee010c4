#include "master/control/inventory/range_search.h"

#include "protocol/inventory_ranges.h"

namespace rackfs {
namespace {

constexpr int kRangesPerStep = 64;
// Bounds the time for which one request occupies the event loop of the chunkserver.
constexpr int kRangesPerRequest = 8 * kRangesPerStep;

SlotRange GetRange(const proto::CompareSlotRangesRequest& request, int index) {
  return {index == 0 ? request.first_slot() : request.last_slots(index - 1) + 1,
          request.last_slots(index)};
}

// Continues `request` with up to kRangesPerStep ranges. Returns true if they reach the last slot.
bool AddRanges(const absl::btree_set<ChunkSlot>& slots, proto::CompareSlotRangesRequest& request) {
  auto slot = request.last_slots().empty() ? slots.lower_bound(request.first_slot())
                                           : slots.upper_bound(*request.last_slots().rbegin());
  const auto end = slots.end();
  for (int range_count = 0; range_count < kRangesPerStep; ++range_count) {
    uint64_t digest = 0;
    for (uint32_t count = 0; count < kReplicasPerRange && slot != end; ++count, ++slot) {
      digest += HashSlot(*slot);
    }
    request.add_digests(digest);
    request.add_last_slots(slot == end ? UINT32_MAX : *slot - 1);
    if (slot == end) return true;
  }
  return false;
}

}  // namespace

Task<absl::StatusOr<std::vector<SlotRange>>> FindDifferingRanges(LeaderContext& context,
                                                                 DiskIndex disk) {
  std::vector<SlotRange> ranges;
  ChunkSlot first_slot = 0;
  for (bool is_complete = false; !is_complete;) {
    proto::CompareSlotRangesRequest request;
    request.set_disk_id(context.GetDiskId(disk));
    request.set_first_slot(first_slot);
    if (!co_await context.EndSlice()) co_return absl::CancelledError();
    while (!is_complete && request.digests_size() < kRangesPerRequest) {
      if (!co_await context.EndStep()) co_return absl::CancelledError();
      is_complete = AddRanges(context.GetChunks().GetInventory(disk).slots, request);
    }
    CO_ASSIGN_OR_RETURN(const proto::CompareSlotRangesResponse response,
                        co_await context.CallServerOfDisk(kCompareSlotRangesMethod, disk, request));
    for (const uint32_t index : response.differing_range_indexes()) {
      if (index >= static_cast<uint32_t>(request.digests_size())) {
        co_return absl::AbortedError(absl::StrFormat("unknown slot range: index=%d", index));
      }
      ranges.push_back(GetRange(request, static_cast<int>(index)));
    }
    first_slot = *request.last_slots().rbegin() + 1;
  }
  co_return ranges;
}

}  // namespace rackfs
