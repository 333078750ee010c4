#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include <absl/status/statusor.h>

#include "client/write/chunk_writer.h"

namespace rackfs {

class ChunkPool;

// The exclusive use of an open chunk. Destruction returns the chunk to its pool, which may then
// seal it, so a lease must be held until the frames written under it are committed or discarded.
struct OpenChunk {
  OpenChunk(ChunkPool& chunk_pool, std::shared_ptr<ChunkWriter> chunk_writer)
      : pool(chunk_pool), writer(std::move(chunk_writer)) {}
  OpenChunk(const OpenChunk&) = delete;
  OpenChunk& operator=(const OpenChunk&) = delete;
  ~OpenChunk();

  ChunkPool& pool;
  std::shared_ptr<ChunkWriter> writer;
  // The holder's sequence number of the last frame that it wrote here.
  uint64_t last_sequence = 0;
  // Set if the masters are known to have sealed the chunk.
  bool is_sealed = false;
};

// The open chunks of the session that nobody is writing. It allocates them in batches, ahead of
// demand, and seals those that have become unusable or idle, because each counts against the quota
// of the team.
//
// Thread ownership: belongs to the runtime. Lifetime: must outlive its leases.
class ChunkPool {
 public:
  explicit ChunkPool(ClientContext& context);

  // Returns a chunk with room for `byte_count` bytes, preferably a partly used one.
  Task<absl::StatusOr<std::shared_ptr<OpenChunk>>> AcquireChunk(uint64_t byte_count,
                                                                TimePoint deadline);

  // Returns the permission to keep `lease_count` leases without writing to them, or null if the
  // idle writers already keep too many.
  Semaphore::Permit TryReserveIdleLeases(size_t lease_count) {
    return idle_leases_.TryAcquire(lease_count);
  }

  // Returns the lane to the first server of `chunk` that the fewest streams use. Over a long round
  // trip, the chains on one connection would share its window.
  uint32_t ChooseStreamLane(const proto::AllocatedChunk& chunk) const;

  // Makes ChooseStreamLane() pass over a slow connection until it has been closed as idle.
  void AvoidStreamLane(const proto::AllocatedChunk& chunk, uint32_t lane);

  // As in the latest allocation. Zero if it is unknown.
  size_t GetClusterDiskCount() const { return cluster_disk_count_; }

 private:
  friend struct OpenChunk;

  // Follows the `refusal` of an allocation by the quota. Returns OK if another attempt may succeed.
  Task<absl::Status> WaitForQuota(absl::Status refusal, TimePoint deadline);
  std::shared_ptr<ChunkWriter> TakeChunk(uint64_t byte_count);
  void ReturnChunk(std::shared_ptr<ChunkWriter> chunk);
  void StartIdleCheck();
  Task<> ReleaseIdleChunks();
  void StartAllocation(TimePoint deadline);
  Task<> AllocateChunks(TimePoint deadline);
  // False without write streams, and with so many chunks that they spread evenly anyway.
  bool ShouldAvoidStreams() const;
  // Returns at most `max_count` disks of the chunks that this client is streaming to, preferring
  // those with the most chunks.
  std::vector<DiskId> ListBusyDisks(size_t max_count) const;
  // Returns how many disks an allocation of `chunk_count` chunks can avoid.
  size_t GetAvoidableDiskCount(size_t chunk_count) const;
  // Returns the number of leased chunks that take further frames.
  size_t CountChains() const;
  // Returns true if the cluster has enough disks for a stream's chain beside those chunks.
  bool CanAddDisjointChain() const;
  // Returns true if a new chunk would be faster than `chunk`, which shares a disk with a stream.
  bool CollidesWithStream(const ChunkWriter& chunk) const;
  void UpdateBatchSize();
  void ReleaseChunk(ChunkWriter& chunk);
  void ReleaseChunksOfSealingServer(const ChunkWriter& failed_chunk);
  Task<> SendReleases();

  ClientContext& context_;
  ConditionVariable allocation_end_;
  ConditionVariable lease_end_;
  // Includes the idle leases.
  std::vector<const OpenChunk*> leases_;
  Semaphore idle_leases_;
  // Taken from the front. Partly used chunks come first, the most recently used at the front.
  std::deque<std::shared_ptr<ChunkWriter>> chunks_;
  size_t waiter_count_ = 0;
  bool is_allocating_ = false;
  bool is_checking_idle_chunks_ = false;
  absl::Status allocation_status_;
  TimePoint allocation_time_ = TimePoint::min();
  uint64_t batch_size_ = 1;
  uint64_t chunk_capacity_;
  size_t cluster_disk_count_ = 0;
  // The values are expiries.
  std::map<std::pair<Address, uint32_t>, TimePoint> avoided_lanes_;
  std::vector<ChunkId> released_chunk_ids_;
};

}  // namespace rackfs
