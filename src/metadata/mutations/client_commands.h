#pragma once

#include <cstdint>
#include <string>

#include <google/protobuf/arena.h>

#include "metadata/tables.h"
#include "proto/command.pb.h"

namespace rackfs::metadata {

// Returns the team with whose rights `command` is applied.
TeamId GetCaller(const proto::ClientCommand& command);

// True if the key of `principal` can use `session`, which belongs to its team.
bool MatchesSessionKey(const Tables& tables, const Session& session, const Principal& principal);

// Applies each request of `command` unless its session already has a result for it. Returns a
// serialized MutationResponse, or a BatchResponse for a batch. `arena` holds temporary messages.
std::string ApplyClientCommand(Tables& tables, const proto::ClientCommand& command,
                               int64_t time_unix_ms, google::protobuf::Arena& arena);

// Returns true if `request` repeats one whose result its session holds.
bool HasRecordedResult(const Tables& tables, const proto::MutationRequest& request);

// Returns the length of the extents that `request` commits.
uint64_t CountCommittedBytes(const proto::MutationRequest& request);

// Seals the chunks of a session and discards its staging files. Ignores an unknown session.
void EndSession(Tables& tables, SessionId session_id, int64_t time_unix_ms);

}  // namespace rackfs::metadata
