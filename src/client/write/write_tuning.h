#pragma once

#include <cstdint>

#include "common/client_buffer_limits.h"
#include "common/constants.h"

namespace rackfs {

struct WriteTuning {
  // The uncommitted bytes of one stream, apart from the memory of wide transfers.
  uint64_t window_bytes = kWriteWindowBytes;
  // Without a flush, a commit of a stream waits for this many bytes, or for its timer.
  uint64_t commit_bytes = 8 * kMiB;
  // A stream collects this many bytes before it sends them. A chunk with fewer needs no credit.
  uint64_t burst_bytes = kWriteBurstBytes;
  // While a chunk on spinning disks has further frames, it is synced only after this many bursts.
  uint64_t bursts_per_sync = 4;
  // The unacknowledged bytes on one chain: one burst in transit, one queued and one being written.
  uint64_t chain_window_bytes = 3 * kWriteBurstBytes;
  // A chunk is left for another one after at least this many bytes, which bounds the number of
  // extents, and only while its chain has this backlog.
  uint64_t min_stripe_bytes = 32 * kMiB;
  uint64_t min_stripe_backlog_bytes = 16 * kMiB;
  // A shorter read stream would not repay the connections to further disks.
  uint64_t min_wide_read_bytes = 8 * kMiB;
  // See MemoryBudget. The clients of a simulation stand for separate processes.
  bool shares_wide_memory = false;
};

}  // namespace rackfs
