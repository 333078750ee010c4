#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include <absl/status/statusor.h>

#include "common/clock.h"
#include "common/identifiers.h"

namespace rackfs {

struct DelegationLimits {
  // Delegations and holders together.
  size_t max_team_count = 131'072;
  // Bounds the work of one commit. Half is reserved for holders with write access.
  size_t max_file_count = 32'768;
};

// The read delegations that one master has granted. It is I/O-free and not replicated.
class DelegationTable {
 public:
  struct HolderKey {
    auto operator<=>(const HolderKey&) const = default;

    TeamId team_id = 0;
    uint64_t holder_id = 0;
    // The rest of the principal.
    uint64_t key_id = 0;
    bool is_server = false;
  };

  struct Recall {
    uint64_t sequence = 0;
    uint64_t delegation_id = 0;
    FileId file_id = 0;
  };

  // A delegation for which a commit waits.
  struct Conflict {
    HolderKey holder;
    uint64_t delegation_id = 0;
    // The version that the holder must confirm. With zero it must only give up the read right.
    uint64_t version = 0;
  };

  struct Entry {
    HolderKey holder;
    uint64_t delegation_id = 0;
    FileId file_id = 0;
  };

  explicit DelegationTable(DelegationLimits limits = {}) : limits_(limits) {}

  // Extends the lifetime of the holder, which is created with `new_epoch` if it is missing. Returns
  // its epoch, or ResourceExhausted.
  absl::StatusOr<uint64_t> RenewHolder(HolderKey key, SessionId session_id, uint64_t new_epoch,
                                       TimePoint now);

  // Returns zero if the holder is missing.
  uint64_t GetEpoch(HolderKey key) const;

  // The holder must exist for the next three methods.

  // Creates the delegation if it is missing, and records that its holder has seen `version`.
  absl::Status ConfirmVersion(HolderKey key, uint64_t delegation_id, FileId file_id,
                              uint64_t version, bool grants_read_right, bool has_write_access);
  // Ignores an unknown `delegation_id`.
  void ReleaseDelegation(HolderKey key, uint64_t delegation_id);
  // Discards the recalls up to `received_sequence`, and returns the first ones after it.
  std::vector<Recall> ListRecalls(HolderKey key, uint64_t received_sequence, size_t max_count);

  bool HasDelegation(HolderKey key, uint64_t delegation_id) const;

  // Recalls the delegations that conflict with the commit of `version` by `session_id`. Before its
  // proposal, `version` is zero.
  std::vector<Conflict> RecallFile(FileId file_id, uint64_t version, SessionId session_id);

  // Returns the delegation that follows `entry`. A default Entry precedes all of them.
  std::optional<Entry> FindNextDelegation(const Entry& entry) const;

  // Like FindNextDelegation(), but in the order of the holders and only for one team. Without
  // `previous`, it returns the first one.
  std::optional<Entry> FindNextTeamDelegation(TeamId team_id,
                                              const std::optional<Entry>& previous) const;
  std::vector<TeamId> ListTeams() const;
  bool HasTeam(TeamId team_id) const { return team_counts_.contains(team_id); }

  // Like RecallFile() for one existing delegation. Returns false if it has no conflict.
  bool RecallDelegation(const Conflict& conflict);

  // Returns the expiry time of the holder, or TimePoint::min() once the conflict is resolved.
  TimePoint GetConflictEnd(const Conflict& conflict) const;

  // Records that a recall has been unconfirmed for a whole lifetime. Commits do not wait for the
  // delegation until its next confirmation.
  void MarkExpired(const Conflict& conflict);

  // Removes up to `max_count` delegations and records of expired holders. Returns true if more
  // remain.
  bool RemoveExpired(TimePoint now, size_t max_count);

  bool HasDelegationInGroup(uint32_t group) const { return group_counts_.contains(group); }

 private:
  enum class ReadRight { kNone, kGranted, kRecalled };

  struct Delegation {
    bool HasConflict(uint64_t version) const {
      return version == 0 ? read_right != ReadRight::kNone : confirmed_version < version;
    }

    FileId file_id = 0;
    uint64_t confirmed_version = 0;
    // Its key in Holder::recalls, if it is there.
    uint64_t recall_sequence = 0;
    bool is_expired = false;
    ReadRight read_right = ReadRight::kNone;
  };

  struct Holder {
    uint64_t epoch = 0;
    SessionId session_id = 0;
    TimePoint expiry_time;
    uint64_t last_recall_sequence = 0;
    std::map<uint64_t, Delegation> delegations;
    // Delegation ids by recall sequence.
    std::map<uint64_t, uint64_t> recalls;
  };

  absl::Status CheckTeamLimit(TeamId team_id);

  const DelegationLimits limits_;
  std::map<HolderKey, Holder> holders_;
  std::map<FileId, std::set<std::pair<HolderKey, uint64_t>>> delegations_by_file_;
  std::map<TeamId, size_t> team_counts_;
  std::map<uint32_t, size_t> group_counts_;
};

// The log records delegations only by group: 64 consecutive slots of the inode table, which are
// usually files that were created together.
inline uint32_t GetDelegationGroup(FileId file_id) { return static_cast<uint32_t>(file_id) / 64; }

}  // namespace rackfs
