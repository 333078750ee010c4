#pragma once

#include <string>

#include "paxos/core_driver.h"

namespace rackfs::paxos {

// As ReplicatedLog::ReplaceMember(). `driver` must outlive the call, and one call may be pending.
Task<absl::Status> ReplaceMember(CoreDriver& driver, std::string old_name, Member new_member,
                                 TimePoint deadline);

}  // namespace rackfs::paxos
