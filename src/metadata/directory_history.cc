#include "metadata/directory_history.h"

#include <algorithm>
#include <iterator>
#include <set>

#include "metadata/mutation.h"

namespace rackfs::metadata {

void DirectoryHistory::AddChange(FileId tree_id, uint64_t version, Change change) {
  changes_[keys_by_age_.emplace_back(tree_id, version)] = change;
  if (keys_by_age_.size() <= kMaxChangeCount) return;
  start_version_ = keys_by_age_.front().second;
  changes_.erase(keys_by_age_.front());
  keys_by_age_.pop_front();
}

proto::DirectoryChanges DirectoryHistory::ListChanges(
    std::span<const FileId> tree_ids, const proto::ListDirectoryChanges& request) const {
  proto::DirectoryChanges result;
  result.set_is_incomplete(request.after_version() < start_version_);
  result.set_tree_version(start_version_);
  size_t visited_count = 0;
  for (const FileId tree_id : tree_ids) {
    for (auto entry = std::reverse_iterator(changes_.lower_bound({tree_id + 1, 0}));
         entry != changes_.rend() && entry->first.first == tree_id; ++entry) {
      const uint64_t version = entry->first.second;
      result.set_tree_version(std::max(result.tree_version(), version));
      if (result.is_incomplete() || version <= request.after_version()) break;
      result.set_is_incomplete(++visited_count > kMaxListedCount);
      if (entry->second.session_id != request.ignored_session_id()) {
        result.add_directory_ids(entry->second.directory_id);
      }
    }
  }
  if (result.is_incomplete()) result.clear_directory_ids();
  return result;
}

void Mutation::RecordDirectoryChange(const ResolvedPath& path) {
  const InodeTable& inodes = tables_.inodes;
  if (!tables_.cluster.HasFeatureLevel(kFeatureLevel2) || !path.IsPresent() ||
      !inodes[path.slot].IsDirectory()) {
    return;
  }
  std::set<FileId> tree_ids = {GetTreeId(inodes.GetFileId(kRootSlot), kAdministratorTeamId)};
  for (InodeSlot slot = path.slot; slot != kRootSlot;) {
    slot = inodes[slot].parent;
    tree_ids.insert(GetTreeId(inodes.GetFileId(slot), path.team_id));
  }
  response_.set_tree_version(tables_.IssueSequence());
  for (const FileId tree_id : tree_ids) {
    response_.add_changed_tree_ids(tree_id);
    tables_.directory_history.AddChange(tree_id, response_.tree_version(),
                                        {inodes.GetFileId(path.slot), session_id_});
  }
}

}  // namespace rackfs::metadata
