#include "metadata/changes/mirror_support.h"

#include <absl/strings/str_format.h>

#include "metadata/namespace/resolution.h"
#include "metadata/queries/file_info.h"
#include "metadata/teams/key_path.h"
#include "protocol/mirror_attribute_keys.h"
#include "rackfs/errors.h"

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

absl::Status CheckMirrorRun(const Tables& tables, TeamId caller, const std::string& key_path,
                            const proto::MirrorRun& run) {
  proto::FileReference reference;
  reference.set_file_id(run.directory_id());
  const auto directory = ResolveInode(tables, caller, reference, proto::ACCESS_LEVEL_READ);
  if (directory.ok() && (key_path.empty() || IsInodeInKeyPath(tables, key_path, directory->slot))) {
    const auto state = FindAttribute(tables.inodes[directory->slot], kMirrorStateAttribute);
    if (state && state->ends_with(absl::StrFormat(" %x", run.run_id()))) return absl::OkStatus();
  }
  return WithReason(
      absl::AbortedError(absl::StrFormat("the run has been superseded: directory_id=%d run_id=%d",
                                         run.directory_id(), run.run_id())),
      ErrorReason::kFileChanged);
}

}  // namespace rackfs::metadata
