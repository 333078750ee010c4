#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include <absl/container/btree_map.h>

#include "common/constants.h"
#include "common/identifiers.h"

namespace rackfs::metadata {

// The latest changes of the inodes of the teams that are mirrored. Only the set of teams is
// replicated. The changes are not in snapshots, so no result of a command may depend on them.
class ChangeHistory {
 public:
  enum class Kind : uint8_t { kModified, kLinked, kUnlinked };

  struct Change {
    Kind kind = Kind::kModified;
    // For kUnlinked, the directory that had the entry.
    FileId file_id = 0;
    // Only for kUnlinked.
    std::unique_ptr<const std::string> name;
  };

  struct TeamChanges {
    // Changes up to this version are unknown.
    uint64_t start_version = 0;
    // By version. A kModified can be replaced by a later one of the same inode.
    absl::btree_map<uint64_t, Change> changes;
    size_t byte_count = 0;
  };

  // Above `max_bytes`, the team with the largest history loses its oldest changes.
  explicit ChangeHistory(size_t max_bytes = 256 * kMiB) : max_bytes_(max_bytes) {}

  // Has no effect on a team that is already tracked.
  void TrackTeam(TeamId team_id, uint64_t start_version);
  const absl::btree_map<TeamId, TeamChanges>& GetTeams() const { return teams_; }

  // `team_id` must be tracked, and `version` must increase.
  void AddChange(TeamId team_id, uint64_t version, Change change);

 private:
  void EraseChange(TeamChanges& team, absl::btree_map<uint64_t, Change>::iterator entry);
  void EvictChanges();

  const size_t max_bytes_;
  absl::btree_map<TeamId, TeamChanges> teams_;
  size_t byte_count_ = 0;
  // A direct-mapped cache from a file id to its last kModified, so that a stream of writes to one
  // file evicts nothing.
  std::vector<uint64_t> modification_versions_;
};

}  // namespace rackfs::metadata
