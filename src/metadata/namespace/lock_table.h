#pragma once

#include <cstddef>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/status/status.h>

#include "metadata/teams/session_table.h"

namespace rackfs::metadata {

// The advisory locks of all sessions. Session::locks stores them, and this class indexes them by
// file. The owner of a lock is its session and FileLock.owner.
//
// Lifetime: `sessions` must outlive it. Each `session_id` parameter must name a session in it.
class LockTable {
 public:
  explicit LockTable(SessionTable& sessions) : sessions_(sessions) {}

  // Returns, by session, a lock of another owner that prevents `lock`.
  absl::btree_map<SessionId, proto::FileLock> FindConflicts(SessionId session_id, FileId file_id,
                                                            const proto::FileLock& lock) const;

  bool HasLocks(SessionId session_id, FileId file_id) const {
    return locking_sessions_.contains({file_id, session_id});
  }

  // Returns true from RecordRevocation() until the next SetLock() of the session on that file.
  bool HasRevocation(SessionId session_id, FileId file_id) const;
  // Releases the session's locks on the file. The record is one lock with MODE_UNLOCKED.
  void RecordRevocation(SessionId session_id, FileId file_id);

  // Replaces what the owner holds in the range of `lock`. Does not check for conflicts. Returns
  // ResourceExhausted if the file or the team would have too many locks. Half of the file's limit
  // is reserved for sessions with write access.
  absl::Status SetLock(SessionId session_id, FileId file_id, const proto::FileLock& lock,
                       bool has_write_access = true);

  void ReleaseFileLocks(SessionId session_id, FileId file_id);
  void ReleaseSessionLocks(SessionId session_id);

 private:
  std::vector<SessionId> ListLockingSessions(FileId file_id) const;
  absl::Status CheckLimits(TeamId team_id, FileId file_id, size_t added_count,
                           size_t file_limit) const;

  SessionTable& sessions_;
  absl::btree_set<std::pair<FileId, SessionId>> locking_sessions_;
  absl::btree_map<TeamId, size_t> lock_counts_;
};

// Returns InvalidArgument unless the mode is known and the range has at least one byte.
absl::Status ValidateLock(const proto::FileLock& lock);

struct Tables;

// For the leader, after `request` of `session_id` has been refused.
proto::LockBlocker FindLockBlocker(const Tables& tables, TeamId caller, SessionId session_id,
                                   const proto::SetLock& request);

}  // namespace rackfs::metadata
