#pragma once

#include <cstdint>
#include <stop_token>

#include "cli/bench/archive_dataset.h"
#include "cli/output.h"
#include "common/clock.h"

namespace rackfs {

struct ArchiveLoad {
  uint64_t seed = 1;
  uint64_t offered_bytes_per_second = 0;
  Duration duration{};
  // If set, ErrorReason::kOverloaded is counted as a refusal instead of an error.
  bool expects_refusals = false;
};

// Offers Poisson arrivals of 70% reads and 30% appends to Zipf-distributed teams and files of
// `dataset`, for `load.duration` or until a stop is requested. Latency is measured from the
// scheduled arrival. Fills `report`, and returns the first error of an operation.
absl::Status RunArchiveLoad(ArchiveDataset& dataset, const ArchiveLayout& layout,
                            const ArchiveLoad& load, const std::stop_token& stop_token,
                            Json& report);

}  // namespace rackfs
