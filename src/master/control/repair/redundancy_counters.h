#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "master/control/repair/chunk_assessment.h"

namespace rackfs {

// Stores the latest Redundancy of each chunk slot, which is kFull at first, and counts the slots by
// their value. Performs no I/O.
class RedundancyCounters {
 public:
  void SetRedundancy(ChunkSlot slot, Redundancy redundancy);

  // `redundancy` must not be kFull.
  uint64_t GetCount(Redundancy redundancy) const {
    return redundancy_counts_[static_cast<size_t>(redundancy)];
  }

 private:
  static constexpr size_t kSlotsPerPage = 1 << 16;

  // One byte per slot, in pages that are allocated when they first hold a value other than kFull.
  std::vector<std::unique_ptr<std::array<Redundancy, kSlotsPerPage>>> redundancy_pages_;
  std::array<uint64_t, kRedundancyCount> redundancy_counts_ = {};
};

}  // namespace rackfs
