#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <utility>

#include "chunkserver/replica/replica_reader.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Verified blocks of chunks, with the checksums that their writer computed. The byte at a chunk id
// and offset never changes, so nothing is invalidated. Concurrent reads of a range share one load.
// Ranges leave in the order of their loads, when space is needed or after kLifetime.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive its pending calls.
class BlockCache {
 public:
  static constexpr Duration kLifetime = 10s;

  // Returns a nonempty verified prefix of `length` bytes at `offset`.
  using Loader = std::function<Task<absl::StatusOr<BlockRange>>(uint64_t offset, uint64_t length)>;

  struct Read {
    ChunkId chunk_id = 0;
    uint64_t offset = 0;
    uint64_t length = 0;
    // Bounds the wait for the loads of other reads.
    TimePoint deadline = kNoDeadline;
    Loader load_range;
  };

  struct Result {
    BlockRange range;
    // False if this read had to load some of the bytes.
    bool is_hit = true;
  };

  BlockCache(Runtime& runtime, uint64_t capacity_bytes)
      : runtime_(runtime), capacity_bytes_(capacity_bytes) {}

  // Returns a nonempty prefix of the range, and no byte outside it. Errors are not cached.
  Task<absl::StatusOr<Result>> ReadRange(Read read);

  // Call periodically, so that an unused cache holds no memory.
  void EvictEntries();

  uint64_t GetUsedBytes() const { return used_bytes_; }

 private:
  // A chunk id and an offset.
  using Key = std::pair<ChunkId, uint64_t>;

  struct Entry {
    Entry(Runtime& runtime, Key start, uint64_t end)
        : key(start), end_offset(end), load_end(runtime) {}

    Key key;
    uint64_t end_offset;
    // Empty during the load.
    BlockRange range;
    TimePoint expiry;
    ConditionVariable load_end;
  };

  // Returns the loaded entry that contains `offset`. The references must outlive the task.
  Task<absl::StatusOr<std::shared_ptr<const Entry>>> AcquireEntry(const Read& read, uint64_t offset,
                                                                  bool& is_hit);

  Runtime& runtime_;
  const uint64_t capacity_bytes_;
  uint64_t used_bytes_ = 0;
  // The ranges do not overlap.
  std::map<Key, std::shared_ptr<Entry>> entries_;
  // The loaded entries, oldest first.
  std::deque<std::shared_ptr<const Entry>> load_order_;
};

}  // namespace rackfs
