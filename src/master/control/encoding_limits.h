#pragma once

#include <cstddef>
#include <cstdint>

#include "master/control/placement/disk_catalog.h"

// Derives the concurrency of encoding from the hardware of the cluster and the load of its clients.
// The leader and the durability model share it. Performs no I/O.

namespace rackfs {

// That part of the job slots is only for the chunks that get their first parity.
inline constexpr size_t kReservedSlotDivisor = 4;
// A shorter part of a verification would not amortize the read-ahead of its sources.
inline constexpr uint64_t kMinSegmentBytes = 8 * kMiB;

// Of the disks in service. The bandwidths are in bytes per second.
struct ClusterCapacity {
  size_t server_count = 0;
  // What the disks and the links of the servers allow.
  uint64_t server_bandwidth = 0;
  // The sum of the uplinks, each limited to the links of its servers.
  uint64_t uplink_bandwidth = 0;
};

ClusterCapacity ComputeClusterCapacity(const DiskCatalog& catalog);

struct EncodingLimits {
  size_t CountUnreservedSlots() const { return job_count - job_count / kReservedSlotDivisor; }

  // At least 1.
  size_t job_count = 1;
  // More jobs divide the rate of this many among themselves.
  double full_rate_job_count = 1;
};

// `client_rate` is the sum of the clients' reads and writes on all chunkservers, and `job_rate`
// what one job reserves while nothing competes with it. Both are in bytes per second, and
// `job_rate` is zero if it is not known.
EncodingLimits ComputeEncodingLimits(const ClusterCapacity& capacity, double client_rate,
                                     double job_rate);

}  // namespace rackfs
