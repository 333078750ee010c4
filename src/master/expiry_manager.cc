#include "master/expiry_manager.h"

#include <algorithm>
#include <cstdlib>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

namespace rackfs {
namespace {

constexpr int kTicksPerTimeout = 4;

// These bound the time that one command holds the event loop. A command ends with the session that
// reaches the second, and the limits of a session bound the excess.
constexpr int kMaxIdsPerCommand = 256;
constexpr size_t kMaxResourcesPerCommand = 4096;
constexpr Duration kMaintenancePollInterval = 200ms;

// Counts the consecutive ticks at which each id was observed with the same progress value.
class IdleCounter {
 public:
  // Starts a tick, and forgets the ids that the previous one did not observe.
  void StartTick() { previous_ = std::exchange(current_, {}); }

  // Returns true if `progress` has not changed for a whole timeout.
  bool Observe(uint64_t id, uint64_t progress) {
    Entry entry = {.progress = progress};
    if (const auto old = previous_.find(id);
        old != previous_.end() && old->second.progress == progress) {
      entry.idle_tick_count = old->second.idle_tick_count + 1;
    }
    current_[id] = entry;
    return entry.idle_tick_count >= kTicksPerTimeout;
  }

 private:
  struct Entry {
    uint64_t progress = 0;
    int idle_tick_count = 0;
  };

  absl::flat_hash_map<uint64_t, Entry> previous_;
  absl::flat_hash_map<uint64_t, Entry> current_;
};

}  // namespace

void ExpiryManager::Start() {
  runtime_.Spawn(ExpireIdleSessions());
  runtime_.Spawn(SealIdleChunks());
  runtime_.Spawn(MaintainNamespace());
}

void ExpiryManager::RenewSession(SessionId session_id) {
  if (log_.GetState().HasSession(session_id)) renewed_sessions_.insert(session_id);
}

// In the three loops, a failed proposal is repeated at a later tick.

Task<> ExpiryManager::ExpireIdleSessions() {
  IdleCounter idle_counter;
  while (true) {
    co_await runtime_.Sleep(settings_.session_timeout / kTicksPerTimeout);
    idle_counter.StartTick();
    const auto renewed_sessions = std::exchange(renewed_sessions_, {});
    if (!log_.GetLog().GetLeadership()) continue;

    std::vector<SessionId> session_ids = log_.GetState().ListSessionIds();
    std::erase_if(session_ids, [&](SessionId session_id) {
      return renewed_sessions.contains(session_id) || pinned_sessions_.contains(session_id) ||
             !idle_counter.Observe(session_id, 0);
    });
    co_await ExpireSessions(std::move(session_ids), /*keeps_renewed=*/true);
  }
}

Task<> ExpiryManager::ExpireSessions(std::vector<SessionId> session_ids, bool keeps_renewed) {
  for (size_t index = 0; index < session_ids.size();) {
    proto::Command command;
    auto& ids = *command.mutable_expire_sessions()->mutable_session_ids();
    for (size_t resource_count = 0; index < session_ids.size() && ids.size() < kMaxIdsPerCommand &&
                                    resource_count < kMaxResourcesPerCommand;
         ++index) {
      // The client can have returned during an earlier command.
      if (keeps_renewed && renewed_sessions_.contains(session_ids[index])) continue;
      ids.Add(session_ids[index]);
      resource_count += log_.GetState().CountSessionResources(session_ids[index]);
    }
    if (ids.empty() || !(co_await log_.ProposeInternalCommand(std::move(command))).ok()) break;
  }
}

Task<> ExpiryManager::SealIdleChunks() {
  IdleCounter idle_counter;
  while (true) {
    co_await runtime_.Sleep(settings_.chunk_idle_timeout / kTicksPerTimeout);
    idle_counter.StartTick();
    const auto writing_sessions = std::exchange(writing_sessions_, {});
    for (ChunkId cursor = 0; log_.GetLog().GetLeadership(); co_await runtime_.Yield()) {
      const ClusterState& cluster = log_.GetClusterState();
      auto chunk = cluster.GetOpenChunks().upper_bound(cursor);
      if (chunk == cluster.GetOpenChunks().end()) break;
      proto::ClusterCommand command;
      for (int count = 0; count < kMaxIdsPerCommand && chunk != cluster.GetOpenChunks().end();
           ++count, ++chunk) {
        cursor = chunk->first;
        if (!pinned_sessions_.contains(chunk->second) &&
            !writing_sessions.contains(chunk->second) &&
            !writing_sessions_.contains(chunk->second) &&
            idle_counter.Observe(cursor, cluster.GetChunks().FindChunk(cursor)->length)) {
          command.mutable_seal_chunks()->add_chunk_ids(cursor);
        }
      }
      if (command.has_seal_chunks() && !(co_await log_.ProposeCommand(std::move(command))).ok())
        break;
    }
  }
}

uint64_t ExpiryManager::GetEffectiveLifetimeMs(Duration lifetime) const {
  // The logged times outlast a restart of this master. The restore epoch is the Unix time of the
  // restore, unless an earlier one had a fast clock.
  const auto is_recent = [&](int64_t logged_time_ms) {
    return logged_time_ms != 0 &&
           std::abs(log_.GetCommandTimeMs() - logged_time_ms) < ToMilliseconds(lifetime);
  };
  const bool is_suspended =
      !AllowsChanges(log_.GetRestoreState()) ||
      (rollback_time_ && runtime_.GetTime() - *rollback_time_ <= lifetime) ||
      is_recent(static_cast<int64_t>(log_.GetLog().GetRestoreEpoch()) * 1000) ||
      is_recent(log_.GetClusterState().GetEpochStartUnixMs());
  return is_suspended ? UINT64_MAX : ToMilliseconds(lifetime);
}

Task<> ExpiryManager::MaintainNamespace() {
  proto::Command command;
  proto::MaintainNamespace& maintenance = *command.mutable_maintain_namespace();
  const auto get_used_bytes = [this] {
    return log_.GetState().GetMemoryBudget(memory_limits_).GetClusterBytes();
  };
  while (true) {
    // A session of the restored state would let its client continue behind lost changes.
    if (log_.GetLog().GetLeadership() && !log_.GetClusterState().CheckNotFrozen().ok()) {
      co_await ExpireSessions(log_.GetState().ListSessionIds(), /*keeps_renewed=*/false);
    }
    if (log_.GetRestoreState() == RestoreState::kFrozen) rollback_time_ = runtime_.GetTime();
    maintenance.set_trash_lifetime_ms(GetEffectiveLifetimeMs(settings_.trash_lifetime));
    const bool is_lifetime_logged =
        std::ranges::count(log_.GetClusterState().GetLoggedSettings().entries(), "trash.lifetime",
                           &proto::LoggedSettings::Entry::key) != 0;
    maintenance.set_file_trash_lifetime_ms(
        is_lifetime_logged ? 0 : ToMilliseconds(settings_.trash_lifetime));
    maintenance.set_staging_lifetime_ms(GetEffectiveLifetimeMs(settings_.staging_lifetime));
    maintenance.set_replicated_log_index(log_.GetLog().GetMinStoredCommitIndex());
    const bool is_paused = !log_.GetState().GetMemoryBudget(memory_limits_).CanCompleteCopies();
    if (is_paused && !maintenance.is_copying_paused()) {
      spdlog::error(
          "tree snapshots are paused, because they exceed metadata.budget: purge them, or raise "
          "the budget");
    }
    maintenance.set_is_copying_paused(is_paused);
    const bool is_needed = log_.GetLog().GetLeadership() &&
                           log_.GetState().NeedsMaintenance(log_.GetCommandTimeMs(), maintenance);
    const int64_t previous_bytes = get_used_bytes();
    // Paused snapshots need maintenance indefinitely, so only freed memory counts as progress.
    if (is_needed && (co_await log_.ProposeInternalCommand(command)).ok() &&
        (!is_paused || get_used_bytes() < previous_bytes)) {
      continue;
    }
    co_await runtime_.Sleep(kMaintenancePollInterval);
  }
}

}  // namespace rackfs
