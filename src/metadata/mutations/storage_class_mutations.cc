// What Mutation does for storage classes.
#include "common/status.h"
#include "metadata/mutations/mutation.h"
#include "metadata/namespace/storage_rule.h"

namespace rackfs::metadata {

absl::Status Mutation::SetStorageClass(const proto::SetStorageClass& request) {
  StorageRule rule;
  if (request.has_rule()) {
    ASSIGN_OR_RETURN(rule, DecodeStorageRule(request.rule()));
  }
  ASSIGN_OR_RETURN(const ResolvedPath path,
                   ResolvePresentPath(tables_, caller_, request.path(), proto::ACCESS_LEVEL_WRITE));
  if (!tables_.inodes[path.slot].IsDirectory()) return MakeNotDirectoryError(request.path());
  RETURN_IF_ERROR(CheckNotReadOnly(path.slot, path.team_id));
  SetStorageRule(path.slot, rule);
  return absl::OkStatus();
}

// The change time stays, because no listing or cached attribute includes the rule.
void Mutation::SetStorageRule(InodeSlot directory, StorageRule rule) {
  tables_.copier.PreserveInode(directory);
  tables_.inodes.GetMutable(directory).SetField(&RareInodeFields::storage_rule, rule);
  tables_.storage_rule_version = tables_.IssueSequence();
}

void Mutation::CopyColdRule(InodeSlot source, InodeSlot copy) {
  const StorageRule rule = GetInheritedRule(tables_.inodes, source);
  if (!rule.is_cold || !tables_.inodes[copy].IsDirectory() ||
      GetInheritedRule(tables_.inodes, copy).is_cold) {
    return;
  }
  tables_.inodes.GetMutable(copy).SetField(&RareInodeFields::storage_rule, rule);
}

}  // namespace rackfs::metadata
