#include "protocol/inventory_ranges.h"

#include <set>

#include <gmock/gmock.h>

#include "common/testing.h"

namespace rackfs {
namespace {

TEST(CompareSlotRangesTest, FindsTheRangesWithAMissingOrAnAddedReplica) {
  proto::CompareSlotRangesRequest request;
  request.set_first_slot(1000);
  std::set<ChunkId> chunk_ids;
  for (uint32_t slot = 0; slot < 12'000; slot += 2) chunk_ids.insert(ChunkId{slot} << 32 | 7);
  for (uint32_t first_slot = 1000; first_slot < 11'000; first_slot += 1000) {
    uint64_t digest = 0;
    for (uint32_t slot = first_slot; slot < first_slot + 1000; slot += 2) digest += HashSlot(slot);
    request.add_last_slots(first_slot + 999);
    request.add_digests(digest);
  }
  const auto list_replicas = [&](ChunkId start_after_chunk_id, int limit) {
    proto::ListReplicasResponse page;
    auto id = chunk_ids.upper_bound(start_after_chunk_id);
    while (id != chunk_ids.end() && page.chunk_ids_size() < limit) page.add_chunk_ids(*id++);
    page.set_has_more(id != chunk_ids.end());
    return page;
  };
  chunk_ids.erase(ChunkId{1000} << 32 | 7);
  chunk_ids.insert(ChunkId{4000} << 32 | 8);
  chunk_ids.insert(ChunkId{10'999} << 32 | 7);
  ASSERT_OK_AND_ASSIGN(const auto response, CompareSlotRanges(request, list_replicas));
  EXPECT_THAT(response.differing_range_indexes(), testing::ElementsAre(0, 3, 9));

  request.add_digests(0);
  EXPECT_TRUE(absl::IsInvalidArgument(CompareSlotRanges(request, list_replicas).status()));
}

}  // namespace
}  // namespace rackfs
