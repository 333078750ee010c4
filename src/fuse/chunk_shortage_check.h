#pragma once

#include <optional>

#include "common/clock.h"
#include "rackfs/client.h"

namespace rackfs {

// Tells whether the team's quota leaves few chunks. A mount that keeps its chunks allocates none,
// so no refusal tells it that other clients are waiting.
//
// Thread ownership: not thread-safe. Lifetime: `client` must outlive it.
class ChunkShortageCheck {
 public:
  explicit ChunkShortageCheck(Client& client) : client_(client) {}

  // Uses the earlier answers of the leader, and periodically asks it again. Does not block.
  bool HasShortage();

 private:
  Client& client_;
  std::optional<Future<absl::StatusOr<bool>>> query_;
  TimePoint next_query_time_ = TimePoint::min();
  TimePoint shortage_end_time_ = TimePoint::min();
};

}  // namespace rackfs
