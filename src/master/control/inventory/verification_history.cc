#include "master/control/inventory/verification_history.h"

#include <algorithm>
#include <cstdlib>
#include <iterator>

namespace rackfs {

void VerificationHistory::RecordVerification(ChunkSlot first_slot, ChunkSlot last_slot,
                                             int64_t unix_ms) {
  std::vector<Range> new_ranges = {{first_slot, unix_ms}};
  auto end = ranges_.end();
  if (last_slot != kLastSlot) {
    new_ranges.push_back({last_slot + 1, GetVerificationUnixMs(last_slot + 1)});
    end = std::ranges::upper_bound(ranges_, last_slot + 1, {}, &Range::first_slot);
  }
  const auto start = std::ranges::lower_bound(ranges_, first_slot, {}, &Range::first_slot);
  ranges_.insert(ranges_.erase(start, end), new_ranges.begin(), new_ranges.end());
  while (ranges_.size() > kMaxRangeCount) MergeClosestRanges();
}

int64_t VerificationHistory::GetVerificationUnixMs(ChunkSlot slot) const {
  return std::prev(std::ranges::upper_bound(ranges_, slot, {}, &Range::first_slot))->unix_ms;
}

void VerificationHistory::LoadRanges(const proto::ScrubHistory& stored) {
  for (const proto::ScrubHistory::Range& range : stored.ranges()) {
    RecordVerification(range.first_slot(), kLastSlot, range.verification_unix_ms());
  }
}

void VerificationHistory::SaveRanges(proto::ScrubHistory& stored) const {
  for (const Range& range : ranges_) {
    proto::ScrubHistory::Range& output = *stored.add_ranges();
    output.set_first_slot(range.first_slot);
    output.set_verification_unix_ms(range.unix_ms);
  }
}

void VerificationHistory::MergeClosestRanges() {
  const auto get_distance = [](auto range) { return std::abs(range[1].unix_ms - range->unix_ms); };
  auto closest = ranges_.begin();
  for (auto range = closest; std::next(range) != ranges_.end(); ++range) {
    if (get_distance(range) < get_distance(closest)) closest = range;
  }
  closest->unix_ms = std::min(closest->unix_ms, closest[1].unix_ms);
  ranges_.erase(std::next(closest));
}

}  // namespace rackfs
