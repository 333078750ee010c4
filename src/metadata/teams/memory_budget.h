#pragma once

#include <cstdint>

#include <absl/status/statusor.h>

#include "common/identifiers.h"
#include "proto/command.pb.h"

namespace rackfs::metadata {

struct Tables;

struct MemoryLimits {
  // For the metadata of all teams together.
  int64_t cluster_bytes = 0;
  // The part of `cluster_bytes`, less what the other teams use, that one team may use. The
  // administrator may use all of it.
  double team_share = 0;
};

// Decides which requests the leader may log without exhausting the memory of the masters. It takes
// no part in applying commands. journal/metadata-budget.md has the alternatives.
//
// Lifetime: until the state changes.
class MemoryBudget {
 public:
  MemoryBudget(const Tables& tables, const MemoryLimits& limits)
      : tables_(tables), limits_(limits) {}

  // These include sessions, entries that tree snapshots have yet to copy, and uncollected garbage.
  int64_t GetClusterBytes() const;
  int64_t GetTeamBytes(TeamId team_id) const;

  // Returns the bytes that the team may still add, which can be negative.
  int64_t GetHeadroom(TeamId team_id) const;

  // Returns the least headroom of the teams that `command` charges, after its snapshot if it is
  // one. If a request that can add metadata has none, returns ErrorReason::kQuotaExceeded instead.
  // Returns ErrorReason::kOverloaded for a snapshot of a team that has too many incomplete ones.
  absl::StatusOr<int64_t> CheckCommand(const proto::ClientCommand& command) const;

  // Returns the error of CheckCommand() for `request` if only another team's budget can cause it.
  absl::Status CheckOwner(TeamId caller, const proto::MutationRequest& request) const;

  // False if completing the pending tree snapshots would exceed the budget by far. That takes a
  // leader with a larger budget, or without one.
  bool CanCompleteCopies() const;

 private:
  absl::StatusOr<int64_t> CheckRequest(TeamId caller, const proto::MutationRequest& request) const;
  absl::StatusOr<int64_t> CheckGrowth(TeamId team_id, int64_t added_bytes) const;

  const Tables& tables_;
  MemoryLimits limits_;
};

// True if what `command` adds depends on the size of existing files rather than on its own.
bool IsCopyCommand(const proto::ClientCommand& command);

// Returns an upper bound of what `command`, with `request_count` requests, adds to a budget. The
// entries of a snapshot are not included.
int64_t GetMaxAddedBytes(const proto::ClientCommand& command, size_t request_count);

}  // namespace rackfs::metadata
