#include "metadata/changes/directory_history.h"

#include <algorithm>
#include <iterator>
#include <set>

#include "metadata/mutations/mutation.h"

namespace rackfs::metadata {

void DirectoryHistory::AddChange(FileId tree_id, uint64_t version, Change change) {
  changes_[keys_by_age_.emplace_back(tree_id, version)] = change;
  if (keys_by_age_.size() <= kMaxChangeCount) return;
  const Key& key = keys_by_age_.front();
  for (const TeamId team_id : {changes_.at(key).team_id, kAdministratorTeamId}) {
    evicted_versions_[team_id] = key.second;
  }
  changes_.erase(key);
  keys_by_age_.pop_front();
}

proto::DirectoryChanges DirectoryHistory::ListChanges(
    std::span<const FileId> tree_ids, std::span<const TeamId> team_ids,
    const proto::ListDirectoryChanges& request) const {
  uint64_t start_version = start_version_;
  for (const TeamId team_id : team_ids) {
    const auto evicted = evicted_versions_.find(team_id);
    if (evicted != evicted_versions_.end())
      start_version = std::max(start_version, evicted->second);
  }
  proto::DirectoryChanges result;
  // A withdrawal issues no version, so it can follow a query that returned the same one.
  const auto withdrawal = withdrawal_versions_.find(team_ids.front());
  result.set_is_incomplete(
      request.after_version() < start_version ||
      (withdrawal != withdrawal_versions_.end() && request.after_version() <= withdrawal->second));
  result.set_tree_version(start_version);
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
                                        {inodes.GetFileId(path.slot), session_id_, path.team_id});
  }
}

}  // namespace rackfs::metadata
