#pragma once

#include <deque>
#include <optional>

#include <absl/status/statusor.h>

#include "common/clock.h"
#include "simulation/harness/file_model.h"

namespace rackfs {

struct HistoryEntry {
  FileOperation operation;
  TimePoint invocation_time;
  // Both are unset if the outcome is unknown: the operation may take effect at any time after its
  // invocation, or never. A result that is neither OK, NotFound nor AlreadyExists had no effect.
  TimePoint completion_time = kNoDeadline;
  std::optional<absl::StatusOr<Observation>> result;
};

// In order of invocation.
using History = std::deque<HistoryEntry>;

// Searches for an order of the operations that respects real time and that an initially empty
// FileModel accepts (the Wing and Gong algorithm with memoization). If there is none, the error
// lists the history and marks the first operation that no order explains.
absl::Status CheckLinearizability(const History& history, const DataPool& pool);

}  // namespace rackfs
