#include "metadata/namespace/lock_table.h"

#include <algorithm>
#include <span>

#include "common/status.h"
#include "metadata/mutations/mutation.h"

namespace rackfs::metadata {
namespace {

using Lock = proto::FileLock;

// These values decide the results of logged commands. They bound the work of one SetLock, and the
// memory of one team.
constexpr size_t kMaxFileLocks = 1024;
constexpr size_t kMaxTeamLocks = 16'384;

bool HasOverlap(const Lock& first, const Lock& second) {
  return first.first_byte() <= second.last_byte() && second.first_byte() <= first.last_byte();
}

bool IsFollowedBy(const Lock& first, const Lock& second) {
  return second.first_byte() != 0 && first.last_byte() == second.first_byte() - 1;
}

// Returns the locks of one session and file after `change`, with ranges split and merged.
std::vector<Lock> ApplyChange(std::span<const Lock> locks, const Lock& change) {
  std::vector<Lock> result;
  Lock merged = change;
  for (const Lock& lock : locks) {
    const bool has_same_owner =
        lock.owner() == change.owner() && lock.is_flock() == change.is_flock();
    if (has_same_owner && lock.mode() == change.mode() &&
        (HasOverlap(lock, change) || IsFollowedBy(lock, change) || IsFollowedBy(change, lock))) {
      merged.set_first_byte(std::min(merged.first_byte(), lock.first_byte()));
      merged.set_last_byte(std::max(merged.last_byte(), lock.last_byte()));
    } else if (has_same_owner && HasOverlap(lock, change)) {
      if (lock.first_byte() < change.first_byte()) {
        result.emplace_back(lock).set_last_byte(change.first_byte() - 1);
      }
      if (lock.last_byte() > change.last_byte()) {
        result.emplace_back(lock).set_first_byte(change.last_byte() + 1);
      }
    } else {
      result.push_back(lock);
    }
  }
  if (change.mode() != Lock::MODE_UNLOCKED) result.push_back(std::move(merged));
  return result;
}

bool HasWriteAccess(const Tables& tables, SessionId session_id, TeamId owner_id) {
  const Session& session = *tables.sessions.FindSession(session_id);
  return !session.is_read_only &&
         tables.teams.HasAccess(session.team_id, owner_id, proto::ACCESS_LEVEL_WRITE);
}

}  // namespace

absl::Status ValidateLock(const Lock& lock) {
  if (Lock::Mode_IsValid(lock.mode()) && lock.first_byte() <= lock.last_byte()) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      absl::StrFormat("invalid lock: mode=%d first_byte=%d last_byte=%d", lock.mode(),
                      lock.first_byte(), lock.last_byte()));
}

absl::btree_map<SessionId, Lock> LockTable::FindConflicts(SessionId session_id, FileId file_id,
                                                          const Lock& lock) const {
  absl::btree_map<SessionId, Lock> conflicts;
  if (lock.mode() == Lock::MODE_UNLOCKED) return conflicts;
  for (const SessionId holder_id : ListLockingSessions(file_id)) {
    for (const Lock& held : sessions_.FindSession(holder_id)->locks.at(file_id)) {
      if ((holder_id != session_id || held.owner() != lock.owner()) &&
          held.is_flock() == lock.is_flock() && HasOverlap(held, lock) &&
          (held.mode() == Lock::MODE_EXCLUSIVE || lock.mode() == Lock::MODE_EXCLUSIVE)) {
        conflicts.emplace(holder_id, held);
        break;
      }
    }
  }
  return conflicts;
}

bool LockTable::HasRevocation(SessionId session_id, FileId file_id) const {
  return !HasLocks(session_id, file_id) &&
         sessions_.FindSession(session_id)->locks.contains(file_id);
}

void LockTable::RecordRevocation(SessionId session_id, FileId file_id) {
  Session& session = sessions_.GetMutable(session_id);
  if (session.locks.contains(file_id)) ReleaseFileLocks(session_id, file_id);
  session.locks[file_id].emplace_back();
  ++lock_counts_[session.team_id];
  sessions_.ChargeLocks(session, 1);
}

absl::Status LockTable::SetLock(SessionId session_id, FileId file_id, const Lock& lock,
                                bool has_write_access) {
  Session& session = sessions_.GetMutable(session_id);
  std::span<const Lock> old_locks;
  if (const auto entry = session.locks.find(file_id); entry != session.locks.end()) {
    old_locks = entry->second;
  }
  // Unknown fields would be stored without being charged.
  Lock change = lock;
  change.DiscardUnknownFields();
  std::vector<Lock> locks = ApplyChange(old_locks, change);
  std::erase_if(locks, [](const Lock& held) { return held.mode() == Lock::MODE_UNLOCKED; });
  if (const size_t old_count = HasLocks(session_id, file_id) ? old_locks.size() : 0;
      locks.size() > old_count) {
    RETURN_IF_ERROR(CheckLimits(session.team_id, file_id, locks.size() - old_count,
                                has_write_access ? kMaxFileLocks : kMaxFileLocks / 2));
  }
  size_t& lock_count = lock_counts_[session.team_id];
  lock_count = lock_count + locks.size() - old_locks.size();
  sessions_.ChargeLocks(session, std::ssize(locks) - std::ssize(old_locks));
  if (locks.empty()) {
    session.locks.erase(file_id);
    locking_sessions_.erase({file_id, session_id});
  } else {
    session.locks[file_id] = std::move(locks);
    locking_sessions_.emplace(file_id, session_id);
  }
  return absl::OkStatus();
}

void LockTable::ReleaseFileLocks(SessionId session_id, FileId file_id) {
  Session& session = sessions_.GetMutable(session_id);
  const auto lock_count = std::ssize(session.locks.at(file_id));
  session.locks.erase(file_id);
  lock_counts_[session.team_id] -= lock_count;
  sessions_.ChargeLocks(session, -lock_count);
  locking_sessions_.erase({file_id, session_id});
}

void LockTable::ReleaseSessionLocks(SessionId session_id) {
  const Session& session = sessions_.GetMutable(session_id);
  while (!session.locks.empty()) ReleaseFileLocks(session_id, session.locks.begin()->first);
}

std::vector<SessionId> LockTable::ListLockingSessions(FileId file_id) const {
  std::vector<SessionId> session_ids;
  for (auto entry = locking_sessions_.lower_bound({file_id, 0});
       entry != locking_sessions_.end() && entry->first == file_id; ++entry) {
    session_ids.push_back(entry->second);
  }
  return session_ids;
}

absl::Status LockTable::CheckLimits(TeamId team_id, FileId file_id, size_t added_count,
                                    size_t file_limit) const {
  size_t file_count = added_count;
  for (const SessionId session_id : ListLockingSessions(file_id)) {
    file_count += sessions_.FindSession(session_id)->locks.at(file_id).size();
  }
  const auto team = lock_counts_.find(team_id);
  const size_t team_count = added_count + (team == lock_counts_.end() ? 0 : team->second);
  if (file_count <= file_limit && team_count <= kMaxTeamLocks) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrFormat(
      "too many locks: file_lock_count=%d file_limit=%d team_lock_count=%d team_limit=%d",
      file_count, file_limit, team_count, kMaxTeamLocks));
}

proto::LockBlocker FindLockBlocker(const Tables& tables, TeamId caller, SessionId session_id,
                                   const proto::SetLock& request) {
  proto::LockBlocker blocker;
  const auto file = ResolveFile(tables, caller, request.file(), proto::ACCESS_LEVEL_READ);
  if (!file.ok()) return blocker;
  for (const auto& [holder_id, lock] : tables.locks.FindConflicts(
           session_id, tables.inodes.GetFileId(file->slot), request.lock())) {
    blocker.set_session_id(holder_id);
    blocker.set_has_write_access(HasWriteAccess(tables, holder_id, file->team_id));
    if (!blocker.has_write_access()) break;
  }
  return blocker;
}

absl::Status Mutation::SetLock(const proto::SetLock& request) {
  RETURN_IF_ERROR(ValidateLock(request.lock()));
  FileId file_id = request.file().file_id();
  TeamId owner_id = caller_;
  // A purge of the file, or the loss of a grant, must not prevent the release.
  if (request.lock().mode() != Lock::MODE_UNLOCKED || file_id == 0) {
    const bool needs_write_access =
        request.lock().mode() == Lock::MODE_EXCLUSIVE && !request.is_test();
    ASSIGN_OR_RETURN(
        const ResolvedFile file,
        ResolveFile(tables_, caller_, request.file(),
                    needs_write_access ? proto::ACCESS_LEVEL_WRITE : proto::ACCESS_LEVEL_READ));
    file_id = tables_.inodes.GetFileId(file.slot);
    owner_id = file.team_id;
  }
  const auto has_write_access = [&](SessionId session_id) {
    return HasWriteAccess(tables_, session_id, owner_id);
  };
  LockTable& locks = tables_.locks;
  response_.set_session_id(session_id_);
  response_.set_had_locks(locks.HasLocks(session_id_, file_id));
  const auto conflicts = locks.FindConflicts(session_id_, file_id, request.lock());
  for (const auto& [holder_id, lock] : conflicts) {
    if (request.revokes_readers() && !has_write_access(holder_id)) continue;
    *response_.mutable_conflicting_lock() = lock;
    break;
  }
  const bool keeps_revocation = request.lock().mode() == Lock::MODE_UNLOCKED &&
                                request.keeps_revocation() &&
                                locks.HasRevocation(session_id_, file_id);
  if (!response_.has_conflicting_lock() && !request.is_test() && !keeps_revocation) {
    RETURN_IF_ERROR(
        locks.SetLock(session_id_, file_id, request.lock(), has_write_access(session_id_)));
    for (const auto& [holder_id, lock] : conflicts) {
      if (tables_.cluster.HasFeatureLevel(kFeatureLevel3)) {
        locks.RecordRevocation(holder_id, file_id);
      } else {
        locks.ReleaseFileLocks(holder_id, file_id);
      }
    }
  }
  response_.set_has_locks(locks.HasLocks(session_id_, file_id));
  return absl::OkStatus();
}

}  // namespace rackfs::metadata
