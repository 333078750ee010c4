#pragma once

#include "master/control/leader_context.h"

namespace rackfs {

// With 200 ms for the refreshes of the silence and of the result, this is shorter than a client's
// detection of a silent server, so that its next chunk avoids that rack.
inline constexpr Duration kLateHeartbeatAge = 400ms;

// Returns up to `max_count` writable disks that live chunkservers in two racks cannot reach, or
// whose own server cannot reach two racks. Failures with one rack can be that rack's own fault.
DiskList FindDisksUnreachableByPeers(const LeaderContext& context, size_t max_count);

// Returns the writable disks whose servers have missed a heartbeat but are not suspect yet.
// Returns none if they exceed about two racks or a third of the disks, which suggests that the
// leader's own link is at fault.
DiskList FindDisksWithLateHeartbeats(const LeaderContext& context);

// Returns the writable disks with DiskView::is_slow, or none if they exceed the same limit, which
// suggests a common cause.
DiskList FindSlowDisks(const DiskCatalog& catalog);

}  // namespace rackfs
