#pragma once

#include <cstdint>

#include "master/control/model/cluster_model.h"

// Models single chunks from their allocation until they have parity, and from their deletion until
// their stripe is replaced. It drives the active copysets, the stripe planner and the replacement
// rule. docs/scale.md states the assumptions.

namespace rackfs {

struct WriteModelOptions {
  ClusterModel::Options cluster;
  double write_bytes_per_second = 0;
  // The mean over time. Each stays open for an exponentially distributed time.
  size_t open_chunk_count = 0;
  uint64_t chunk_bytes = 256 * kMiB;
  Duration duration = 12h;
  bool uses_active_copysets = true;
};

// Means over the second half of the duration.
struct WriteModelResult {
  double unprotected_chunk_count = 0;
  // The sets of three servers that hold such a chunk.
  double exposed_set_count = 0;
  // Relative to the encoded data, without the merges of narrow stripes.
  double parity_fraction = 0;
};

WriteModelResult SimulateWrites(const WriteModelOptions& options);

// Returns the mean fraction of the data members of full stripes that are vacant, if the chunks are
// deleted independently after a mean of `chunk_lifetime`.
double SimulateVacancy(size_t data_count, Duration chunk_lifetime, uint64_t seed);

}  // namespace rackfs
