#pragma once

#include <cstdint>
#include <vector>

#include <absl/container/btree_map.h>

#include "master/control/repair/repair_queue.h"

// Plans all copies of a short repair at once. Copies at the full rate run in rounds, of which the
// last is nearly idle, and a greedy choice of their disks often needs one more. Concurrent copies
// that divide each resource end when the busiest one has carried its bytes. Performs no I/O.
// journal/bugs/K16-repair-exceeds-bound.md has the measurements.

namespace rackfs {

// The chunks of `group` may be read from any one of `sources`, and written to any of its candidate
// destinations, of which at most `unused_destination_count` may be new to it.
struct CopyChoices {
  RepairGroup* group = nullptr;
  DiskList sources;
  size_t unused_destination_count = 0;
  // For each chunk, the destinations that it uses only if it has no other.
  absl::btree_map<ChunkId, DiskList> conflicts;
};

struct PlannedCopy {
  RepairGroup* group = nullptr;
  ChunkId chunk_id = 0;
  uint32_t byte_count = 0;
  DiskIndex source = 0;
  DiskIndex destination = 0;
  ResourceList resources;
  uint64_t bytes_per_second = 0;
};

// Returns copies whose rates together fit into the free part of the budget. It omits
// short chunks whose rate would be tiny. The result is empty if the repair is too long for
// concurrent copies, or if it needs a resource that other tasks occupy.
std::vector<PlannedCopy> PlanConcurrentCopies(const std::vector<CopyChoices>& choices,
                                              const DiskCatalog& catalog,
                                              const BandwidthBudget& budget);

}  // namespace rackfs
