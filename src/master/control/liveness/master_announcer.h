#pragma once

#include "master/control/leader_context.h"

namespace rackfs {

// While the leader allows no changes, sends the masters' addresses to the chunkservers that have
// sent it no heartbeat. After a restore on new hosts, those know no running master. Ends with the
// term of `context`, which must outlive the call.
Task<> AnnounceMasters(LeaderContext& context);

}  // namespace rackfs
