#pragma once

#include <deque>
#include <optional>

#include <absl/container/btree_map.h>

#include "common/clock.h"
#include "common/identifiers.h"

namespace rackfs {

// Remembers the chunks that were recently deleted or sealed while absent, so that a late write or
// repair does not leave a replica that the masters do not know.
class TombstoneSet {
 public:
  void AddTombstone(ChunkId chunk_id, LogIndex deletion_index, TimePoint now);

  // Returns the highest deletion index of the chunk.
  std::optional<LogIndex> FindTombstone(ChunkId chunk_id, TimePoint now);

  // Returns the highest deletion index of the tombstones that have expired.
  LogIndex GetExpiredDeletionIndex(TimePoint now);

 private:
  struct Expiry {
    TimePoint time;
    ChunkId chunk_id;
  };

  void RemoveExpired(TimePoint now);

  absl::btree_map<ChunkId, LogIndex> deletion_indexes_;
  std::deque<Expiry> expiries_;
  LogIndex expired_deletion_index_ = 0;
};

}  // namespace rackfs
