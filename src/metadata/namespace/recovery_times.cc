#include "metadata/namespace/recovery_times.h"

#include <algorithm>
#include <string>

#include <absl/strings/str_cat.h>

#include "common/check.h"

namespace rackfs::metadata {
namespace {

// Decides the results of logged commands.
constexpr int kMaxLinkPeriodCount = 32;

}  // namespace

int64_t GetSnapshotTimeUnixNs(const InodeTable& inodes, InodeSlot slot) {
  if (!inodes[slot].IsDirectory()) slot = inodes[slot].parent;
  return inodes[slot].GetDirectory().snapshot_time_unix_ns;
}

int64_t GetArrivalTimeUnixNs(const InodeTable& inodes, InodeSlot slot) {
  return std::max(inodes[slot].change_time_unix_ns, GetSnapshotTimeUnixNs(inodes, slot));
}

proto::LinkHistory DecodeLinkHistory(const Inode& inode) {
  proto::LinkHistory history;
  const RareInodeFields& fields = inode.extras.GetFields();
  if (fields.link_history && fields.recovery_time_unix_ms != 0)
    RACKFS_CHECK(history.ParseFromString(*fields.link_history));
  return history;
}

proto::LinkHistory ExtendLinkHistory(const InodeTable& inodes, InodeSlot slot) {
  InodeSlot entry = slot;
  std::string relative_path;
  for (; inodes[entry].state != InodeState::kTrashed; entry = inodes[entry].parent)
    relative_path = absl::StrCat("/", std::string(inodes[entry].GetName()), relative_path);
  const Detachment& deletion = *inodes[entry].GetDetachment();

  proto::LinkHistory history = DecodeLinkHistory(inodes[slot]);
  if (history.periods_size() >= kMaxLinkPeriodCount) {
    history.mutable_periods()->DeleteSubrange(0, 1);
    history.set_is_truncated(true);
  }
  proto::LinkHistory::Period& period = *history.add_periods();
  period.set_arrival_time_unix_ns(entry == slot ? deletion.previous_change_time_unix_ns
                                                : GetArrivalTimeUnixNs(inodes, slot));
  period.set_deletion_time_unix_ms(deletion.time_unix_ms);
  period.set_deletion_sequence(inodes[entry].link_sequence);
  period.set_is_changed_by_no_purge_key(inodes[slot].is_changed_by_no_purge_key);
  period.set_path(deletion.path + relative_path);
  return history;
}

}  // namespace rackfs::metadata
