#pragma once

#include <cstdint>

#include "master/control/leader_context.h"

namespace rackfs {

// Returns the size of the files that would fill the cluster. It examines every disk.
uint64_t ComputeWritableBytes(const LeaderContext& context);

struct WritableSpace {
  // As from ComputeWritableBytes().
  uint64_t byte_count = 0;
  // Less than a tenth of the space is left for files. A silent disk counts as of its last heartbeat
  // until it is dead. False while too few racks remain, because freed space would admit no write.
  bool is_nearly_full = false;
};

// Computes the writable space at most once a second. Lifetime: `context` must outlive it.
class WritableSpaceCache {
 public:
  explicit WritableSpaceCache(const LeaderContext& context) : context_(context) {}

  WritableSpace GetSpace();

 private:
  const LeaderContext& context_;
  WritableSpace space_;
  TimePoint expiry_ = TimePoint::min();
};

}  // namespace rackfs
