#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/identifiers.h"
#include "proto/master.pb.h"
#include "rpc/credentials.h"

// Relates mutations to the read rights that they end. Nothing here is replicated.
namespace rackfs::metadata {

struct Tables;

// The read rights that have a name with the prefix `name`, which ends with "/".
struct ReadScope {
  std::string name;
  // The regular file that is the only present member, or zero.
  FileId file_id = 0;
  bool has_many_files = false;
  // Only this team, its grantees and the administrator hold these rights. Unset for any team.
  std::optional<TeamId> team_id;
};

struct ReadScopeChange {
  // The files that the mutation moves, replaces or makes unreadable.
  std::vector<ReadScope> scopes;
  // Set if it makes files unreadable. It is their owner, or the administrator for any team.
  std::optional<TeamId> ending_team_id;
};

// Omits what `caller` has no right to change.
ReadScopeChange FindReadScopeChange(const Tables& tables, TeamId caller,
                                    const proto::MutationRequest& mutation);

// Returns true if `mutation` can change the names of existing read rights.
bool IsMove(const proto::MutationRequest& mutation);

// Returns the names of the right of `holder` to read a file, or none unless that is a regular one.
std::vector<std::string> ListReadRightNames(const Tables& tables, const Principal& holder,
                                            FileId file_id);

// Returns true for a staging file, and for a regular file that entered the trash up to
// `deletion_unix_ms`. Both can disappear without a request.
bool MayExpire(const Tables& tables, FileId file_id, int64_t deletion_unix_ms);

}  // namespace rackfs::metadata
