#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "common/identifiers.h"
#include "metadata/cluster/cluster_state.h"
#include "metadata/queries/read_scopes.h"
#include "metadata/teams/memory_budget.h"
#include "paxos/state_machine.h"
#include "proto/command.pb.h"
#include "proto/master.pb.h"
#include "rpc/credentials.h"

namespace rackfs {

namespace metadata {
struct Tables;
}  // namespace metadata

// The highest known Command.format_version.
inline constexpr uint32_t kCommandFormatVersion = kMaxFeatureLevel;

// The replicated state of the masters: namespace, teams, sessions and the ClusterState. It applies
// serialized proto::Command messages, and is deterministic and I/O-free.
//
// Thread ownership: the event loop of the PaxosNode.
// Lifetime: must outlive its snapshot loaders. Snapshot readers are independent of it.
class MetadataState : public StateMachine {
 public:
  MetadataState();
  ~MetadataState() override;

  // Returns the serialized result that proto/command.proto specifies. Ends the process if the
  // version of `command` exceeds kCommandFormatVersion.
  std::string Apply(LogIndex log_index, std::string_view command) override;
  void RecordProposer(LogIndex log_index, uint64_t boot_id) override;
  std::unique_ptr<SnapshotReader> CreateSnapshotReader() override;
  std::unique_ptr<SnapshotLoader> CreateSnapshotLoader() override;

  // Returns Unauthenticated unless the access key of `principal` exists and is not revoked. A
  // server has no access key; it passes, and has the rights of the administrator.
  absl::Status Authenticate(const Principal& principal) const;

  // Authenticates `principal` and answers `request`. The caller adds replica locations, tokens,
  // secrets, capacity and verification time. For GetAccessKey and GetCapacity this only checks the
  // rights of `principal`: the caller parses the requested key and passes it to Authenticate().
  absl::StatusOr<proto::QueryResponse> Query(const Principal& principal,
                                             const proto::QueryRequest& request) const;

  // As Query(), into an empty `response`, which can be on an arena.
  absl::Status AnswerQuery(const Principal& principal, const proto::QueryRequest& request,
                           proto::QueryResponse& response) const;

  // Returns false if a path of `rename` does not resolve.
  bool IsMoveBetweenTeams(TeamId caller, const proto::Rename& rename) const;

  // Returns the id of the longest prefix of `path` that exists, or zero if it cannot be resolved.
  FileId FindDeepestEntry(const std::string& path) const;

  // See metadata::LimitAllocation().
  absl::Status LimitAllocation(TeamId caller, proto::MutationRequest& request) const;

  // Makes the following queries for `files` faster.
  void PrefetchFiles(std::span<const proto::FileReference* const> files) const;

  // Installing a snapshot invalidates the reference.
  const ClusterState& GetClusterState() const;

  // `observer` may be null. It stays registered when a snapshot is installed.
  void SetClusterObserver(ClusterObserver* observer);

  // Calls `listener` whenever ClusterState::GetLoggedSettings() may have changed, before anything
  // else sees the new state.
  void SetSettingsListener(std::function<void(const proto::LoggedSettings&)> listener) {
    settings_listener_ = std::move(listener);
  }

  metadata::MemoryBudget GetMemoryBudget(const metadata::MemoryLimits& limits) const {
    return {*tables_, limits};
  }

  bool HasSession(SessionId session_id) const { return FindSessionTeam(session_id).has_value(); }
  std::optional<TeamId> FindSessionTeam(SessionId session_id) const;
  // True if the session exists and the key of `principal` can use it.
  bool IsSessionOwner(const Principal& principal, SessionId session_id) const;

  // The number of staging files, open chunks, locked files and results that the end of the session
  // would release.
  size_t CountSessionResources(SessionId session_id) const;

  // In ascending order.
  std::vector<SessionId> ListSessionIds() const;

  // See TeamTable::GetRevokedKeyIds().
  std::span<const uint64_t> GetRevokedKeyIds() const;

  // See proto::UpdateDelegationGroups. Installing a snapshot invalidates the reference.
  const absl::btree_set<uint32_t>& GetDelegationGroups() const;

  // Returns `path` itself unless it begins with the id of an existing directory.
  std::string GetAbsolutePath(const std::string& path) const;

  // `principal` must be authenticated.
  bool HasWriteAccess(const Principal& principal, FileId file_id) const;
  bool HasTeamWriteAccess(TeamId caller, TeamId owner) const;
  // See metadata::FindLockBlocker().
  proto::LockBlocker FindLockBlocker(TeamId caller, SessionId session_id,
                                     const proto::SetLock& request) const;
  // See metadata/read_scopes.h for the next three.
  metadata::ReadScopeChange FindReadScopeChange(TeamId caller,
                                                const proto::MutationRequest& mutation) const;
  std::vector<std::string> ListReadRightNames(const Principal& holder, FileId file_id) const;
  bool MayExpire(FileId file_id, int64_t deletion_unix_ms) const;
  // Returns the teams to which `team_id` has granted access.
  std::vector<TeamId> ListGrantees(TeamId team_id) const;

  // Returns an empty string for an unknown team.
  std::string GetTeamName(TeamId team_id) const;

  // Calls `visitor` for the extents of a file, holes included, from `file_offset` on and until it
  // returns false. The first extent is cut at `file_offset`. Checks no access rights. Returns false
  // if `file_id` is not a file.
  bool VisitExtents(
      FileId file_id, uint64_t file_offset,
      absl::FunctionRef<bool(uint64_t file_offset, const proto::Extent&)> visitor) const;

  // Returns how often snapshots and concatenations use the stored extent at `file_offset`, this use
  // included. ChunkRecord::referenced_bytes counts those uses once. The byte must exist.
  uint32_t GetShareCount(FileId file_id, uint64_t file_offset) const;

  // Calls `visitor` for the files, including staged and trashed ones, in `slot_count` slots of the
  // inode table from `cursor` on. Returns the next cursor, or zero, the first one, at the end.
  uint64_t ScanFiles(uint64_t cursor, size_t slot_count,
                     absl::FunctionRef<void(const proto::FileInfo&)> visitor) const;

  // For the scans of the leader. Installing a snapshot invalidates the reference.
  const metadata::Tables& GetTables() const { return *tables_; }
  // Changes with each SetStorageClass, and is zero before the first.
  uint64_t GetStorageRuleVersion() const;

  // True if MaintainNamespace has released files to free, and no tree snapshot delays that.
  bool HasCollectableGarbage() const;

  // True if `command` would do work at `time_unix_ms`. The leader polls this and, while it is true,
  // proposes one MaintainNamespace after another without delay.
  bool NeedsMaintenance(int64_t time_unix_ms, const proto::MaintainNamespace& command) const;

 private:
  std::unique_ptr<metadata::Tables> tables_;
  ClusterObserver* cluster_observer_ = nullptr;
  std::function<void(const proto::LoggedSettings&)> settings_listener_ = [](const auto&) {};
};

}  // namespace rackfs
