#pragma once

#include <vector>

#include "cli/output.h"
#include "common/clock.h"

namespace rackfs {

// Returns {count, p50_ms, p99_ms, max_ms}, with nearest-rank percentiles. They are null if
// `latencies` is empty.
Json SummarizeLatencies(std::vector<Duration> latencies);

// Prints a benchmark's `report`: as JSON, or as one line for each scalar with its dotted key.
void PrintReport(const Json& report, bool use_json);

}  // namespace rackfs
