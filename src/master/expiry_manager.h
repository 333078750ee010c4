#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "master/command_log.h"
#include "master/master_options.h"

namespace rackfs {

// On the leader, proposes the commands that end idle sessions, seal idle chunks, and expire trash
// and staging files. Idle time is counted in timer ticks of this leader, so a new leader restarts
// the timers and a paused one expires nothing. A freeze ends all sessions.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown().
class ExpiryManager {
 public:
  ExpiryManager(Runtime& runtime, CommandLog& log, const MasterSettings& settings,
                const metadata::MemoryLimits& memory_limits)
      : runtime_(runtime), log_(log), settings_(settings), memory_limits_(memory_limits) {}

  void Start();

  // Restarts the timer of a session. Ignores an unknown one.
  void RenewSession(SessionId session_id);

  // Restarts the idle timers of the open chunks of an existing session.
  void RenewChunks(SessionId session_id) { writing_sessions_.insert(session_id); }

  // Neither a pinned session nor its open chunks expire under this leader.
  void PinSession(SessionId session_id) { pinned_sessions_.insert(session_id); }
  void UnpinSession(SessionId session_id) { pinned_sessions_.erase(session_id); }

  Duration GetSessionTimeout() const { return settings_.session_timeout; }

 private:
  Task<> ExpireIdleSessions();
  Task<> SealIdleChunks();
  Task<> MaintainNamespace();
  Task<> ExpireSessions(std::vector<SessionId> session_ids, bool keeps_renewed);

  // Returns an infinite lifetime during a freeze and for `lifetime` after it: the lost history may
  // have undeleted or published what is due to expire in the restored state.
  uint64_t GetEffectiveLifetimeMs(Duration lifetime) const;

  Runtime& runtime_;
  CommandLog& log_;
  const MasterSettings& settings_;
  const metadata::MemoryLimits& memory_limits_;
  // The sessions that sent a request since the last tick.
  absl::flat_hash_set<SessionId> renewed_sessions_;
  // The sessions that reported a slow write since the last tick of the chunk timers.
  absl::flat_hash_set<SessionId> writing_sessions_;
  absl::flat_hash_set<SessionId> pinned_sessions_;
  // When this master last saw a pending rollback.
  std::optional<TimePoint> rollback_time_;
};

}  // namespace rackfs
