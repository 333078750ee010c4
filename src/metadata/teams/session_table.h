#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include <absl/container/btree_map.h>

#include "common/copy_on_write.h"
#include "common/identifiers.h"
#include "metadata/teams/memory_ledger.h"
#include "proto/master.pb.h"

namespace rackfs::metadata {

// The results of one client's mutations, which make retries exactly-once.
struct Session {
  TeamId team_id = kAdministratorTeamId;
  // Read-only keys share no session with the other keys of the team, whose results can hold new
  // keys and write tokens.
  bool is_read_only = false;
  // If not zero, only this key can use the session. Otherwise no key with restrictions can.
  uint64_t restricted_key_id = 0;
  uint64_t first_pending_sequence = 0;
  // Serialized MutationResponse messages by sequence.
  absl::btree_map<uint64_t, std::string> results;
  size_t result_bytes = 0;
  // Only LockTable changes them.
  absl::btree_map<FileId, std::vector<proto::FileLock>> locks;
  // For a key with KeyOptions::forbids_purge, from feature level 5 on: the files that the session
  // has changed last, with the resulting change times.
  absl::btree_map<FileId, int64_t> changed_files;
};

class SessionTable {
 public:
  using Shards = CopyOnWritePages<absl::btree_map<SessionId, Session>>;

  // Any change of the table invalidates the pointer.
  const Session* FindSession(SessionId session_id) const;

  // The session must exist.
  Session& GetMutable(SessionId session_id);

  size_t GetSessionCount(TeamId team_id) const;

  // In ascending order.
  std::vector<SessionId> ListSessionIds() const;

  // `session_id` must be new.
  Session& AddSession(SessionId session_id, TeamId team_id);

  // The session must exist.
  void RemoveSession(SessionId session_id);

  // `session` must be in this table.
  void AddResult(Session& session, uint64_t sequence, std::string result);
  // Discards the results below `sequence`, unless `first_pending_sequence` is already higher.
  void AdvanceFirstPending(Session& session, uint64_t sequence);

  // Can forget the older half of `changed_files`, if that is full or the half is not later than
  // `expired_unix_ns`.
  void RecordChangedFile(Session& session, FileId file_id, int64_t change_time_unix_ns,
                         int64_t expired_unix_ns = INT64_MIN);

  void ChargeLocks(const Session& session, int64_t lock_count) {
    memory_.AddBytes(session.team_id, lock_count * kLockBytes);
  }
  const MemoryLedger& GetMemory() const { return memory_; }

  Shards::Capture CaptureShards() { return shards_.CapturePages(); }

 private:
  static constexpr size_t kShardCount = 251;
  // Decides the results of logged commands.
  static constexpr size_t kMaxChangedFileCount = 1 << 17;

  Shards shards_{kShardCount};
  absl::btree_map<TeamId, size_t> session_counts_;
  MemoryLedger memory_;
};

}  // namespace rackfs::metadata
