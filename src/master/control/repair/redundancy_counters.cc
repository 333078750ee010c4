#include "master/control/repair/redundancy_counters.h"

#include <utility>

namespace rackfs {

void RedundancyCounters::SetRedundancy(ChunkSlot slot, Redundancy redundancy) {
  const size_t page_index = slot / kSlotsPerPage;
  if (page_index >= redundancy_pages_.size()) redundancy_pages_.resize(page_index + 1);
  auto& page = redundancy_pages_[page_index];
  if (page == nullptr && redundancy == Redundancy::kFull) return;
  if (page == nullptr) page = std::make_unique<std::array<Redundancy, kSlotsPerPage>>();
  // The count of kFull is not used.
  --redundancy_counts_[static_cast<size_t>(
      std::exchange((*page)[slot % kSlotsPerPage], redundancy))];
  ++redundancy_counts_[static_cast<size_t>(redundancy)];
}

}  // namespace rackfs
