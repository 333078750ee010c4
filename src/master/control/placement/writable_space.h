#pragma once

#include <cstdint>

#include "master/control/leader_context.h"

namespace rackfs {

// Returns the size of the files that would fill the cluster. It examines every disk.
uint64_t ComputeWritableBytes(const LeaderContext& context);

struct WritableSpace {
  // As from ComputeWritableBytes().
  uint64_t byte_count = 0;
  // Less than a tenth of the space of the disks in service is left for files. False while too few
  // racks are in service, because freed space would then admit no write.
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
