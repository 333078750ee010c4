#include "metadata/changes/mirror_support.h"

namespace rackfs::metadata {

void AddMirrorFields(const Tables& tables, InodeSlot slot, proto::FileInfo& info) {
  info.set_link_sequence(tables.inodes[slot].link_sequence);
  if (info.retain_until_unix_ms() == 0) return;
  const auto& trees = tables.teams[tables.inodes.LocateInode(slot).team_id].read_only_trees;
  const auto tree = trees.find(info.file_id());
  // A file can get a retention lock once its snapshot has ended.
  info.set_is_read_only_snapshot(tree != trees.end() &&
                                 tree->second.end_time_unix_ms == info.retain_until_unix_ms());
}

}  // namespace rackfs::metadata
