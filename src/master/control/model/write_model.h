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
  // These compete with the encoding of new chunks. All are zero in a cluster that only writes.
  double read_bytes_per_second = 0;
  double replaced_stripes_per_second = 0;
  // The outages beyond the dead timeout of each server in a year, and what each has to repair.
  double outage_rate = 0;
  double server_bytes = 0;
  Duration failover_interval{};
};

// Means over the second half of the duration.
struct WriteModelResult {
  double unprotected_chunk_count = 0;
  // The sets of three servers that hold such a chunk.
  double exposed_set_count = 0;
  // Relative to the encoded data, without the merges of narrow stripes.
  double parity_fraction = 0;
  // The members of the committed stripes, in bytes per second.
  double new_member_rate = 0;
  double replaced_member_rate = 0;
};

WriteModelResult SimulateWrites(const WriteModelOptions& options);

struct VacancyResult {
  // The mean fraction of the data members that are vacant.
  double vacant_fraction = 0;
  double replacements_per_second = 0;
};

// Follows one full stripe whose chunks are deleted independently after a mean of `chunk_lifetime`.
VacancyResult SimulateVacancy(size_t data_count, Duration chunk_lifetime, uint64_t seed);

}  // namespace rackfs
