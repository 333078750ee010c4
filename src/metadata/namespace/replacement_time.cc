#include "metadata/namespace/replacement_time.h"

#include <algorithm>

#include "common/path.h"
#include "metadata/namespace/resolution.h"

namespace rackfs::metadata {
namespace {

int64_t GetDeletionTimeUnixNs(const Inode& inode) {
  return ToChangeTimeUnixNs(inode.GetDetachment()->time_unix_ms);
}

}  // namespace

int64_t FindReplacementTimeUnixNs(const Tables& tables, InodeSlot slot) {
  const InodeTable& inodes = tables.inodes;
  const Inode& inode = inodes[slot];
  const auto& trash = inodes.GetIndexes().trash;
  if (inode.change_time_unix_ns != 0 || inode.IsDirectory() || trash.empty()) return 0;
  const InodeLocation location = inodes.LocateInode(slot);
  if (location.state != InodeState::kLinked) return 0;
  PathComponents components;
  for (; slot != kRootSlot; slot = inodes[slot].parent)
    components.push_back(inodes[slot].GetName());
  std::ranges::reverse(components);

  const TrashKey key{location.team_id, JoinPath(components) + "/", UINT64_MAX};
  auto entry = trash.upper_bound(key);
  const auto find_next_predecessor = [&]() -> const Inode* {
    if (entry == trash.begin()) return nullptr;
    --entry;
    const bool has_path = entry->first.team_id == key.team_id && entry->first.path == key.path;
    return has_path ? &inodes[entry->second] : nullptr;
  };
  const Inode* predecessor = find_next_predecessor();
  if (predecessor == nullptr) return 0;
  int64_t previous_time_unix_ns = predecessor->modification_time_unix_ns;
  if (const Inode* earlier = find_next_predecessor()) {
    previous_time_unix_ns = std::max(previous_time_unix_ns, GetDeletionTimeUnixNs(*earlier));
  }
  if (inode.modification_time_unix_ns > previous_time_unix_ns) return 0;
  return GetDeletionTimeUnixNs(*predecessor);
}

void StoreReplacementTime(Tables& tables, InodeSlot trash_slot) {
  if (!tables.cluster.HasFeatureLevel(kFeatureLevel4)) return;
  const absl::StatusOr<ResolvedPath> path =
      ResolvePath(tables, kAdministratorTeamId, tables.inodes[trash_slot].GetDetachment()->path,
                  proto::ACCESS_LEVEL_READ);
  if (!path.ok() || !path->IsPresent()) return;
  const int64_t time_unix_ns = FindReplacementTimeUnixNs(tables, path->slot);
  if (time_unix_ns == 0) return;
  tables.copier.PreserveInode(path->slot);
  tables.inodes.GetMutable(path->slot).change_time_unix_ns = time_unix_ns;
}

}  // namespace rackfs::metadata
