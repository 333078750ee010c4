#include "metadata/namespace/recovery_times.h"

#include <algorithm>

namespace rackfs::metadata {

int64_t GetSnapshotTimeUnixNs(const InodeTable& inodes, InodeSlot slot) {
  if (!inodes[slot].IsDirectory()) slot = inodes[slot].parent;
  return inodes[slot].GetDirectory().snapshot_time_unix_ns;
}

int64_t GetArrivalTimeUnixNs(const InodeTable& inodes, InodeSlot slot) {
  return std::max(inodes[slot].change_time_unix_ns, GetSnapshotTimeUnixNs(inodes, slot));
}

LinkPeriod ExtendEarlierPeriod(const InodeTable& inodes, InodeSlot slot,
                               int64_t recovery_time_unix_ms) {
  constexpr int64_t kNanosecondsPerMs = 1'000'000;
  InodeSlot entry = slot;
  while (inodes[entry].state != InodeState::kTrashed) entry = inodes[entry].parent;
  const Detachment& deletion = *inodes[entry].GetDetachment();
  const int64_t arrival_time_unix_ns =
      entry == slot ? deletion.previous_change_time_unix_ns : GetArrivalTimeUnixNs(inodes, slot);
  const LinkPeriod& period = inodes[slot].extras.GetFields().earlier_period;
  if (period == LinkPeriod()) return {arrival_time_unix_ns, deletion.time_unix_ms};
  if (arrival_time_unix_ns / kNanosecondsPerMs >= recovery_time_unix_ms) return period;
  return {period.change_time_unix_ns, deletion.time_unix_ms};
}

}  // namespace rackfs::metadata
