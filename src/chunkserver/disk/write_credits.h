#pragma once

#include <cstdint>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include "common/identifiers.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Grants the buffer space of one disk to write streams, one burst at a time. Streams that share the
// space evenly get batches too short to amortize a seek, so the others wait with their data in the
// client. Admission control does not depend on credits. See journal/write-credits.md.
//
// Thread ownership: belongs to `runtime`.
class WriteCredits {
 public:
  struct Burst {
    bool operator==(const Burst&) const = default;
    uint64_t GetEnd() const { return offset + length; }

    TeamId team_id;
    ChunkId chunk_id;
    uint64_t offset;
    uint64_t length;
  };

  // `bandwidth` is the lower of the disk's and the link's, in bytes per second.
  WriteCredits(Runtime& runtime, uint64_t bandwidth) : runtime_(runtime), bandwidth_(bandwidth) {}

  // Bounds the granted bytes. One burst is granted even if it exceeds the bound.
  void SetCapacity(uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }

  // Returns false at `deadline`. A prompt repetition keeps the position in the queue.
  Task<absl::StatusOr<bool>> AcquireCredit(Burst burst, TimePoint deadline);

  // Stops charging a credit whose holder waits for another disk, so that this one does not idle.
  // AcquireCredit() resumes it from the front of the queue.
  void SuspendCredit(const Burst& burst);

  // Releases the credits of `chunk_id` up to `end_offset`. `is_stream` is as in WriteChunkRequest.
  void RecordDurableFrame(ChunkId chunk_id, uint64_t end_offset, bool is_stream);

  // True if the windows of the current streams exceed the capacity, or a stream waits.
  bool IsContended() const;

  // The time that the granted bursts take at the configured bandwidth.
  Duration GetBacklog() const { return GetTransferTime(granted_bytes_); }

 private:
  struct Credit {
    Burst burst;
    TimePoint expiry;
    Promise<bool> grant;
    bool is_suspended = false;
  };

  Duration GetTransferTime(uint64_t byte_count) const;
  // Removes expired entries, and grants the free space to the teams that hold the fewest credits.
  void GrantCredits();

  Runtime& runtime_;
  const uint64_t bandwidth_;
  uint64_t capacity_bytes_ = 0;
  uint64_t granted_bytes_ = 0;
  std::vector<Credit> granted_;
  // In arrival order.
  std::vector<Credit> waiting_;
  absl::flat_hash_map<ChunkId, TimePoint> stream_expiries_;
};

}  // namespace rackfs
