#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

#include <absl/container/flat_hash_map.h>

#include "common/identifiers.h"
#include "common/path.h"

namespace rackfs::metadata {

// The paths of the latest removals and renames. It tells a path that has
// stayed absent from one that was created and removed again. A change of a directory's attributes
// counts as the removal of the earlier ones. Replicated from feature level 3 on.
//
// A version is a value of Tables::last_sequence. Every link raises it, so the removal of an entry
// that was linked after a lookup has a higher version than that lookup.
class RemovalHistory {
 public:
  struct Removal {
    // The owner and the CRC32C of the path. No team can cause a collision with another's path.
    uint64_t key = 0;
    uint64_t version = 0;
  };

  // Decides the results of logged commands.
  static constexpr size_t kMaxRemovalCount = 65'536;

  // `version` must not decrease.
  void AddRemoval(TeamId team_id, const PathComponents& path, uint64_t version);
  void AddRemoval(Removal removal);

  // Returns false only if neither `path` nor an ancestor has a removal above `version`, or with
  // `ignores_evicted` none that is still in the history.
  bool MayHaveRemoval(TeamId team_id, const PathComponents& path, uint64_t version,
                      bool ignores_evicted = false) const;

  // Oldest first.
  const std::deque<Removal>& GetRemovals() const { return removals_; }
  uint64_t GetEvictedVersion() const { return evicted_version_; }
  void SetEvictedVersion(uint64_t version) { evicted_version_ = version; }

 private:
  std::deque<Removal> removals_;
  // Lacks only keys whose latest version is at most `evicted_version_`.
  absl::flat_hash_map<uint64_t, uint64_t> latest_versions_;
  uint64_t evicted_version_ = 0;
};

// The RemovalHistory has the attribute changes of a directory under a child with an empty name, so
// that they do not concern its entries.
inline PathComponents GetAttributePath(PathComponents directory) {
  directory.emplace_back();
  return directory;
}

}  // namespace rackfs::metadata
