#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "mirror/mirror_executor.h"

namespace rackfs::mirror {

// What a run stores beside its staged content before it changes the tree, so that the destination
// can reach the instant of that run without the source.
struct PublicationJournal {
  // The name in the StagingArea of the journal with this MirrorState::publishing_version.
  static std::string GetStagingName(uint64_t publishing_version);
  // Returns the entries of `source` at the paths that `plan` changes.
  static PartialTree SelectChangedEntries(const PartialTree& source, const MirrorPlan& plan);
  // Returns nullopt if there is none.
  static absl::StatusOr<std::optional<PublicationJournal>> LoadJournal(const TreeRoot& destination,
                                                                       uint64_t publishing_version);

  // Also succeeds if the destination is full, so that it can receive the deletions that make room.
  absl::Status StoreIfSpaceAllows(const TreeRoot& destination) const;

  // The state once all changes are applied.
  MirrorState final_state;
  // As in proto::TreeChanges, for the destination's version in that state.
  int64_t max_change_time_unix_ns = 0;
  std::vector<std::string> excluded_patterns;
  PartialTree source_tree;
  // Of a staged part only `hole_bytes` is stored, because a later run gives its file a new id.
  PreparedContents contents;
};

}  // namespace rackfs::mirror
