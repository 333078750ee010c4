#pragma once

#include <cstdint>
#include <string>

#include <google/protobuf/arena.h>

#include "metadata/tables.h"
#include "proto/command.pb.h"

namespace rackfs::metadata {

// Applies `command` unless its session already has a result for it, and returns that result, a
// serialized MutationResponse. `arena` holds temporary messages.
std::string ApplyClientCommand(Tables& tables, const proto::ClientCommand& command,
                               int64_t time_unix_ms, google::protobuf::Arena& arena);

// Seals the chunks of a session and discards its staging files. Ignores an unknown session.
void EndSession(Tables& tables, SessionId session_id, int64_t time_unix_ms);

}  // namespace rackfs::metadata
