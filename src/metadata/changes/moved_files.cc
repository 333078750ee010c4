#include "metadata/changes/moved_files.h"

#include <algorithm>
#include <string>

#include "common/status.h"
#include "metadata/metadata_limits.h"
#include "metadata/namespace/resolution.h"

namespace rackfs::metadata {
namespace {

// The inodes that one page visits, counting each ancestor of each file.
constexpr size_t kMaxVisitedInodeCount = 16'384;

// What a file and its ancestors have in common.
struct Ancestry {
  // The top-level entry or trash entry that contains the file.
  InodeSlot top_slot = kRootSlot;
  size_t inode_count = 0;
  uint64_t max_link_sequence = 0;
  bool contains_directory = false;
};

Ancestry GetAncestry(const InodeTable& inodes, InodeSlot slot, FileId directory_id) {
  Ancestry ancestry;
  for (;; slot = inodes[slot].parent) {
    const Inode& inode = inodes[slot];
    ancestry.top_slot = slot;
    ++ancestry.inode_count;
    ancestry.max_link_sequence = std::max(ancestry.max_link_sequence, inode.link_sequence);
    ancestry.contains_directory |= inodes.GetFileId(slot) == directory_id;
    if (inode.state != InodeState::kLinked || inode.parent == kRootSlot) return ancestry;
  }
}

std::string GetFilePath(const InodeTable& inodes, InodeSlot slot) {
  PathComponents components;
  for (; slot != kRootSlot && inodes[slot].state == InodeState::kLinked;
       slot = inodes[slot].parent) {
    components.push_back(inodes[slot].GetName());
  }
  std::ranges::reverse(components);
  const std::string top_path = slot == kRootSlot ? "" : inodes[slot].GetDetachment()->path;
  return components.empty() ? top_path : top_path + JoinPath(components);
}

// The files of an incomplete snapshot do not resolve, but they are new.
bool IsReadable(const Tables& tables, TeamId caller, FileId file_id) {
  proto::FileReference reference;
  reference.set_file_id(file_id);
  const auto file = ResolveInode(tables, caller, reference, proto::ACCESS_LEVEL_READ);
  return file.ok() && file->state != InodeState::kStaged;
}

// Ignores the targets of the uploads, which a grantee must not learn.
bool MayHaveHiddenUploads(const Tables& tables, TeamId caller, const PathComponents& components) {
  if (caller == kAdministratorTeamId) return false;
  const auto& uploads = tables.inodes.GetIndexes().visible_staging;
  size_t visited_count = 0;
  for (const TeamId team_id : tables.teams.GetGrantors(caller)) {
    if (team_id == caller ||
        (!components.empty() && tables.teams[team_id].name != components.front()))
      continue;
    for (auto upload = uploads.lower_bound({team_id, 0});
         upload != uploads.end() && upload->first == team_id; ++upload) {
      const Detachment& staging = *tables.inodes[upload->second].GetDetachment();
      if (staging.team_id == team_id && staging.creator_team_id != caller) return true;
      if (++visited_count > kMaxVisitedInodeCount) return true;
    }
  }
  return false;
}

}  // namespace

absl::Status ListMovedFiles(const Tables& tables, TeamId caller,
                            const proto::ListMovedFiles& request, proto::MovedFiles& page) {
  ASSIGN_OR_RETURN(const PathComponents components, SplitPath(request.path()));
  const std::string prefix = components.empty() ? "/" : JoinPath(components) + "/";
  page.set_current_version(tables.last_sequence);
  if (!request.has_after_version()) {
    page.set_may_have_hidden_uploads(MayHaveHiddenUploads(tables, caller, components));
    return absl::OkStatus();
  }
  if (request.after_version() == tables.last_sequence) return absl::OkStatus();
  const InodeTable& inodes = tables.inodes;
  // The scan descends, so that it ends however fast files are created.
  uint64_t cursor = inodes.GetSlotCount();
  if (request.cursor() != 0) cursor = std::min(cursor, request.cursor());
  size_t path_bytes = 0;
  for (size_t visited_count = 0;
       cursor > 0 && visited_count < kMaxVisitedInodeCount && path_bytes <= kMaxPageBytes &&
       page.entries_size() < static_cast<int>(kMaxPageEntries);
       ++visited_count) {
    const auto slot = static_cast<InodeSlot>(--cursor);
    if (inodes[slot].state == InodeState::kFree || inodes[slot].IsDirectory()) continue;
    const Ancestry ancestry = GetAncestry(inodes, slot, request.directory_id());
    visited_count += ancestry.inode_count - 1;
    if (ancestry.max_link_sequence <= request.after_version() ||
        !IsReadable(tables, caller, inodes.GetFileId(slot))) {
      continue;
    }
    const std::string path = GetFilePath(inodes, slot);
    path_bytes += path.size();
    if (!ancestry.contains_directory && !(path + "/").starts_with(prefix)) continue;
    proto::MovedFiles::Entry& entry = *page.add_entries();
    entry.set_file_id(inodes.GetFileId(slot));
    entry.set_path(path);
    if (inodes[ancestry.top_slot].state == InodeState::kTrashed) {
      entry.set_trash_id(inodes.GetFileId(ancestry.top_slot));
    }
  }
  page.set_next_cursor(cursor);
  return absl::OkStatus();
}

}  // namespace rackfs::metadata
