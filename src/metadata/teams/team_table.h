#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "common/copy_on_write.h"
#include "metadata/cluster/cluster_state.h"
#include "metadata/namespace/inode_table.h"
#include "metadata/teams/usage.h"
#include "proto/command.pb.h"
#include "proto/master.pb.h"
#include "rpc/credentials.h"

namespace rackfs::metadata {

inline constexpr const char* kAdministratorTeamName = "admin";

inline bool IsRestricted(const proto::KeyOptions& key) {
  return key.forbids_purge() || !key.path().empty() || key.expiry_time_unix_ms() != 0;
}

// A read-only snapshot, or an expired one that has not been changed.
struct ReadOnlyTree {
  int64_t end_time_unix_ms = 0;
  int64_t size = 0;
  // The part of `size` that counts against the quota.
  int64_t charged_bytes = 0;
  // True until a scan has found the charge of a snapshot that was created without one.
  bool is_unscanned = false;
};

struct Team {
  Usage GetActiveUsage() const { return linked_usage + staged_usage; }
  // What the quota limits.
  Usage GetChargedUsage() const { return GetActiveUsage() - Usage{.byte_count = uncharged_bytes}; }

  // Empty for a removed team.
  std::string name;
  // Zero means unlimited.
  uint64_t max_bytes = 0;
  uint64_t max_files = 0;
  // By grantee.
  absl::btree_map<TeamId, proto::AccessLevel> grants;
  absl::btree_set<uint64_t> key_ids;
  // For those of `key_ids` that have any.
  absl::btree_map<uint64_t, proto::KeyOptions> key_options;
  // By the id of the top inode.
  absl::btree_map<FileId, ReadOnlyTree> read_only_trees;
  // The sum over `read_only_trees`.
  int64_t uncharged_bytes = 0;

  // Derived from the inodes.
  Usage linked_usage;
  Usage staged_usage;
  Usage trashed_usage;
};

// What a staging file adds to the active usage and to the trash of its team.
struct StagingCharge {
  Usage active;
  Usage trashed;
};

StagingCharge GetStagingCharge(StagingRole role, const Usage& usage);

void DescribeKeys(const Team& team, google::protobuf::RepeatedPtrField<proto::DescribedKey>& keys);

// The teams, with their keys, grants and quotas. Ids are dense and start with the administrator.
class TeamTable {
 public:
  using Teams = CopyOnWriteArray<Team, 16>;

  // The ids must fit into the datagram that answers a heartbeat.
  static constexpr size_t kMaxRevokedKeyCount = 64;

  // `cluster` supplies the feature level, and must outlive the table.
  explicit TeamTable(const ClusterState& cluster) : cluster_(cluster) {}

  size_t GetTeamCount() const { return teams_.GetSize(); }
  const Team& operator[](TeamId team_id) const { return teams_[team_id]; }

  // The name, the grants, the read-only trees and the usage must not be changed.
  Team& GetMutable(TeamId team_id) { return teams_.GetMutable(team_id); }

  const absl::btree_map<std::string, TeamId>& GetIdsByName() const { return ids_by_name_; }
  std::optional<TeamId> FindTeam(const std::string& name) const;

  // Returns team `name` if `caller` is that team or the administrator. For other callers, the error
  // does not reveal whether the team exists.
  absl::StatusOr<TeamId> FindAdministeredTeam(TeamId caller, const std::string& name) const;

  absl::Status Authenticate(const Principal& principal) const;

  // Returns default options for a server, and for a key that has none or does not exist.
  const proto::KeyOptions& GetKeyOptions(const Principal& principal) const;
  void SetKeyOptions(TeamId team_id, uint64_t key_id, const proto::KeyOptions& options);
  // From feature level 5 on, these two add the key to GetRevokedKeyIds(). The second accepts the
  // key of any team, and one that does not exist.
  void RevokeKey(TeamId team_id, uint64_t key_id);
  void RepeatRevocation(uint64_t key_id);
  // Like RevokeKey(), but without that record, because a restored state repeats an expiry.
  void EraseKey(TeamId team_id, uint64_t key_id);
  // The last kMaxRevokedKeyCount revoked keys, oldest first. The chunkservers store them, so that
  // they outlast a restore of the masters.
  const std::vector<uint64_t>& GetRevokedKeyIds() const { return revoked_key_ids_; }
  void RecordRevocation(uint64_t key_id);
  // Returns the key that has expired first, if any has by `time_unix_ms`.
  std::optional<Principal> FindExpiredKey(int64_t time_unix_ms) const;

  // True if `caller` has at least `level` on the files of `owner`.
  bool HasAccess(TeamId caller, TeamId owner, proto::AccessLevel level) const;

  // Returns ResourceExhausted if a quantity would grow and then exceed its limit: the quota for
  // active usage, and twice the quota for active usage and trash together.
  absl::Status CheckQuota(TeamId team_id, const Usage& active_change,
                          const Usage& trash_change = {}) const;

  // The part of CheckQuota() that limits the sizes of a team's files, charged or not.
  absl::Status CheckTotalBytes(TeamId team_id, int64_t added_bytes) const;

  // Returns ErrorReason::kOverloaded if the team has unscanned read-only snapshots, and another one
  // of `added_bytes` would raise their total size above its quota.
  absl::Status CheckUnscannedBytes(TeamId team_id, int64_t added_bytes) const;

  // The part of CheckQuota() that limits the inodes of all teams.
  absl::Status CheckEntryCount(int64_t added_count) const;

  // Returns the quota and the largest growth that it allows.
  proto::QuotaBalance GetQuotaBalance(TeamId team_id) const;

  // Returns how many more chunks the team may open, or ResourceExhausted if none. The capacity of
  // its open chunks and its unreferenced bytes may reach twice the quota plus the allowance,
  // less the amount by which the team exceeds the quota.
  absl::StatusOr<int64_t> CountAllocatableChunks(TeamId team_id, const ChunkOverhead& overhead,
                                                 const proto::AllocateChunks& request) const;

  // Returns the teams that have given `grantee_id` any access.
  const absl::btree_set<TeamId>& GetGrantors(TeamId grantee_id) const {
    return grantors_.at(grantee_id);
  }
  // Visits the teams whose files `caller` may read.
  void VisitReadableTeams(TeamId caller, absl::FunctionRef<void(const Team&)> visitor) const;
  void SetGrant(TeamId team_id, TeamId grantee_id, proto::AccessLevel level);

  // Adds or replaces an entry of Team::read_only_trees.
  void SetReadOnlyTree(TeamId team_id, FileId file_id, const ReadOnlyTree& tree);
  // Ignores an id that has no entry. The tree is then charged in full. The other trees may share
  // its bytes, so they take over its previous charge until the next scan.
  void RemoveReadOnlyTree(TeamId team_id, FileId file_id);
  void RemoveReadOnlyTrees(TeamId team_id,
                           absl::FunctionRef<bool(FileId, const ReadOnlyTree&)> predicate);
  void SetSnapshotCharges(const proto::SetSnapshotCharges& command);

  // `team.name` must be new or empty.
  TeamId AddTeam(Team team);

  // The team must have no usage. Its id stays valid, because chunks and sessions may refer to it.
  void RemoveTeam(TeamId team_id);

  // Charges `change` to the inodes at `location`. Released and detached inodes are not charged.
  void AddUsage(const InodeLocation& location, const Usage& change);

  Teams::Capture CaptureTeams() { return teams_.CaptureElements(); }

 private:
  // Returns the charge of the entry, which must exist.
  uint64_t EraseReadOnlyTree(TeamId team_id, FileId file_id);
  // Adds up to `byte_count` to the charges of the team's read-only trees.
  void DistributeCharge(TeamId team_id, uint64_t byte_count);

  const ClusterState& cluster_;
  Teams teams_;
  absl::btree_map<std::string, TeamId> ids_by_name_;
  absl::btree_map<TeamId, absl::btree_set<TeamId>> grantors_;
  int64_t entry_count_ = 0;
  // The expiry time, team and id of the keys that have one.
  absl::btree_set<std::tuple<int64_t, TeamId, uint64_t>> key_expiries_;
  std::vector<uint64_t> revoked_key_ids_;
};

// Returns PermissionDenied unless `caller` is the administrator.
absl::Status CheckAdministrator(TeamId caller, std::string_view operation);

}  // namespace rackfs::metadata
