#pragma once

#include <string_view>

#include <absl/status/status.h>

#include "metadata/tables.h"

namespace rackfs::metadata {

// Returns DataLoss for a snapshot that violates `invariant`.
absl::Status MakeSnapshotError(std::string_view invariant);

// Checks the relations between the loaded records of `tables`, and rebuilds what is derived from
// them: indexes, team usage and pending copies. Returns DataLoss if they are inconsistent.
absl::Status FinishLoading(Tables& tables);

}  // namespace rackfs::metadata
