#pragma once

#include <cstdint>

#include "common/client_buffer_limits.h"
#include "common/constants.h"

namespace rackfs {

struct WriteTuning {
  // The uncommitted bytes of one stream.
  uint64_t window_bytes = kWriteWindowBytes;
  // Without a flush, a commit of a stream waits for this many bytes, or for its timer.
  uint64_t commit_bytes = 8 * kMiB;
  // A chunk is left for another one only after this many bytes, which bounds the number of extents,
  // and only while its chain has this backlog.
  uint64_t min_stripe_bytes = 32 * kMiB;
  uint64_t min_stripe_backlog_bytes = 16 * kMiB;
};

}  // namespace rackfs
