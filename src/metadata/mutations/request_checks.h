#pragma once

#include <optional>
#include <string>

#include <absl/status/status.h>

#include "metadata/tables.h"
#include "proto/master.pb.h"

namespace rackfs::metadata {

// Returns ErrorReason::kIsSymlink if the file in `slot`, which `reference` names, is a symbolic
// link.
absl::Status CheckNotSymlink(const Tables& tables, InodeSlot slot,
                             const proto::FileReference& reference);

// The same for the source of a concatenation. A link that has content passes, which recovers the
// bytes that an earlier release has written to it.
absl::Status CheckSourceNotSymlink(const Tables& tables, InodeSlot slot,
                                   const proto::FileReference& reference);

// What a mutation expects of the entry that it removes, creates or updates.
struct ExpectedEntry {
  std::string path;
  // Zero for an absent one.
  std::optional<FileId> file_id;
  // Has kLogIndexVersionFlag.
  std::optional<uint64_t> unchanged_since_version;
};

// For the leader below feature level 3. Returns the error that level 3 has for another entry than
// the `expected` one, unless `request` has a stored result.
absl::Status CheckExpectedEntry(const Tables& tables, TeamId caller,
                                const proto::MutationRequest& request,
                                const ExpectedEntry& expected);

// The condition of PublishOptions.absent_since_version.
struct AbsentPath {
  std::string path;
  uint64_t version = 0;
  bool ignores_evicted_removals = false;
};

// For the leader below feature level 3. Also returns false if this master cannot tell.
bool HasStayedAbsent(const Tables& tables, TeamId caller, const AbsentPath& condition);

// For the leader, before it logs `request`. Refuses what the rules of the current feature level
// would apply harmfully: an oversized string, which a stored result would quote, and the content of
// a symbolic link.
absl::Status CheckLoggable(const Tables& tables, TeamId caller,
                           const proto::MutationRequest& request);

// For the leader, before it logs the allocation `request`. Adds the chunks that await deletion to
// the overhead of `caller`, and removes the placements that exceed its limit. Returns
// ErrorReason::kQuotaExceeded if none would remain.
absl::Status LimitAllocation(const Tables& tables, TeamId caller, proto::MutationRequest& request);

}  // namespace rackfs::metadata
