#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "mirror/partial_tree.h"

namespace rackfs::mirror {

// An instant of the destination whose files need not be kept, because the source has had them.
struct ReplaceableInstant {
  // Lower versions may belong to a history that a restore has abandoned.
  uint64_t min_version = 0;
  uint64_t max_version = 0;
  // A change of properties has no version.
  int64_t max_change_time_unix_ns = 0;
  // If not zero, the history id of the destination, from which the source has copied this instant,
  // and which has not been restored since.
  uint64_t copied_history_id = 0;
};

// Decides which files of the destination a mirror may change or delete. Each `destination` must
// know the ancestors of `path`.
struct FileOwnership {
  // True if a mirror of `source` has written the file last, and has put it and its directories
  // where they are.
  bool IsOwnCopy(const PartialTree& source, const PartialTree& destination,
                 const std::string& path) const;
  // True if the source has or has had everything that the file holds, at its path.
  bool IsReplaceable(const PartialTree& source, const PartialTree& destination,
                     const std::string& path) const;

  uint64_t source_history_id = 0;
  // MirrorState::settled_version.
  uint64_t settled_version = 0;
  std::optional<ReplaceableInstant> replaceable_instant;
};

}  // namespace rackfs::mirror
