#pragma once

#include <cstdint>
#include <vector>

#include "metadata/cluster/chunk_table.h"
#include "proto/cluster.pb.h"

namespace rackfs {

// Maps each slot to a time since which its replica on one disk has been written or verified. It
// keeps a bounded number of slot ranges, and a merged range has the earlier time, so a result is
// never later than the true time.
class VerificationHistory {
 public:
  static constexpr size_t kMaxRangeCount = 64;
  static constexpr ChunkSlot kLastSlot = UINT32_MAX;

  explicit VerificationHistory(int64_t initial_unix_ms) : ranges_{{0, initial_unix_ms}} {}

  // Sets the time of the slots [first_slot, last_slot].
  void RecordVerification(ChunkSlot first_slot, ChunkSlot last_slot, int64_t unix_ms);
  int64_t GetVerificationUnixMs(ChunkSlot slot) const;

  // These convert only ScrubHistory::ranges.
  void LoadRanges(const proto::ScrubHistory& stored);
  void SaveRanges(proto::ScrubHistory& stored) const;

 private:
  struct Range {
    ChunkSlot first_slot;
    int64_t unix_ms;
  };

  void MergeClosestRanges();

  // Sorted. The first one starts at slot zero, and each ends at the next.
  std::vector<Range> ranges_;
};

}  // namespace rackfs
