#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <span>
#include <utility>

#include <absl/container/btree_map.h>

#include "metadata/namespace/inode.h"
#include "proto/master.pb.h"

namespace rackfs::metadata {

inline bool IsRootId(FileId file_id) { return static_cast<InodeSlot>(file_id) == kRootSlot; }

// The id of a tree is that of its top directory. The root has an id for each team, in place of its
// generation, so that a change concerns only the teams that can see it.
inline FileId GetTreeId(FileId directory_id, TeamId team_id) {
  return IsRootId(directory_id) ? FileId{team_id} << 32 : directory_id;
}
inline TeamId GetRootTreeTeam(FileId tree_id) { return static_cast<TeamId>(tree_id >> 32); }

// The latest renames and removals of directories, under each tree that contained them. It is not in
// snapshots and differs between masters, so no result of a command may depend on it.
class DirectoryHistory {
 public:
  struct Change {
    FileId directory_id = 0;
    SessionId session_id = 0;
    // The owner of the directory before the change.
    TeamId team_id = kAdministratorTeamId;
  };

  static constexpr size_t kMaxChangeCount = 262'144;
  // Bounds the work of one query.
  static constexpr size_t kMaxListedCount = 16'384;

  // Declares that changes up to `version` are unknown.
  void SetStartVersion(uint64_t version) { start_version_ = version; }

  // `version` must not decrease.
  void AddChange(FileId tree_id, uint64_t version, Change change);

  // Declares that `team_id` has lost a grant, and so will not be told of some later changes.
  void RecordWithdrawal(TeamId team_id, uint64_t version) {
    withdrawal_versions_[team_id] = version;
  }

  // Only an evicted change of one of `team_ids` makes the result incomplete, so a busy team does
  // not cause full checks in the mounts of others. kAdministratorTeamId stands for every team.
  // So does a withdrawal from the caller, which is the first team.
  proto::DirectoryChanges ListChanges(std::span<const FileId> tree_ids,
                                      std::span<const TeamId> team_ids,
                                      const proto::ListDirectoryChanges& request) const;

 private:
  // The tree and the version.
  using Key = std::pair<FileId, uint64_t>;

  absl::btree_map<Key, Change> changes_;
  std::deque<Key> keys_by_age_;
  // The version of the last evicted change, by team.
  absl::btree_map<TeamId, uint64_t> evicted_versions_;
  absl::btree_map<TeamId, uint64_t> withdrawal_versions_;
  uint64_t start_version_ = 1;
};

}  // namespace rackfs::metadata
