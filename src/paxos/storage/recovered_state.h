#pragma once

#include <functional>
#include <optional>

#include "paxos/protocol.h"

namespace rackfs::paxos {

// What a recovered master had stored when it requested a restart within its process. It is valid
// only for that restart, and must never be stored: it shows that the disk is not an old one.
struct RecoveredState {
  Ballot promised_ballot;
  LogPosition last_position;
  // The group has accepted a later restore, so the master moves this state away and starts empty.
  bool is_superseded = false;
};

// The argument is nullopt if the master is unrecovered.
using RestartCallback = std::function<void(std::optional<RecoveredState>)>;

}  // namespace rackfs::paxos
