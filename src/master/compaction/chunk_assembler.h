#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include <absl/status/statusor.h>

#include "master/control/leader_term.h"

namespace rackfs {

// Returns the healthy disks with a good replica, or with a damaged one if the chunk
// LacksGoodReplica().
DiskList ListSourceDisks(const LeaderContext& context, ChunkId chunk_id);

// Returns one of those disks, which `salt` selects.
std::optional<DiskIndex> FindSourceDisk(const LeaderContext& context, ChunkId chunk_id,
                                        uint64_t salt = 0);

// Returns the fraction of the background budget that compaction may use now. It is zero while the
// cluster is frozen and while any chunk waits for a task of the repair scheduler.
double GetCompactionRateFraction(LeaderTerm& term);

// Makes one disk write a replica of an open chunk from ranges of other replicas. It reserves
// bandwidth for one short request at a time, so that it delays a repair by no more than that.
//
// Lifetime: `term` must outlive the assembler, and the assembler its call.
class ChunkAssembler {
 public:
  struct Source {
    proto::Extent extent;
    DiskIndex disk = 0;
    // If set, the replica is read only if its stored checksums yield this length and CRC.
    std::optional<proto::ChunkSummary> required_chunk;
    // If true, another disk of ListSourceDisks() may replace `disk` after a failed request.
    bool is_disk_replaceable = false;
  };

  ChunkAssembler(LeaderTerm& term, ChunkId chunk_id, DiskIndex destination,
                 std::vector<Source> sources, TimePoint job_start_time);

  // Returns the CRC32C of each source once the replica is synced. Returns Aborted as soon as
  // GetCompactionRateFraction() is zero.
  Task<absl::StatusOr<std::vector<uint32_t>>> WriteReplica();

  // Reads the written replica from the device. Returns OK only if it matches `chunk`.
  Task<absl::Status> VerifyReplica(proto::ChunkSummary chunk);

 private:
  // Waits until enough bandwidth is free on `resources`, and returns the reserved rate.
  Task<absl::StatusOr<uint64_t>> ReserveRate(const ResourceList& resources);

  // Returns the request for the next `max_bytes` at most, and the disks that it reads.
  std::pair<proto::AssembleReplicaRequest, DiskList> BuildRequest(uint64_t max_bytes) const;

  // Also returns OK, without progress, if a shorter request must follow.
  Task<absl::Status> SendNextRequest();

  // Returns false if no request shorter than `failed_request` can be expected to succeed.
  bool ReduceRequestLimit(const proto::AssembleReplicaRequest& failed_request,
                          const DiskList& source_disks);

  // Moves the remaining sources off the servers of `suspect_disks` where another replica exists.
  void ReplaceSourceDisks(const DiskList& suspect_disks);
  void RecordPiece(uint64_t length, uint32_t crc32c);

  LeaderTerm& term_;
  LeaderContext& context_;
  const ChunkId chunk_id_;
  const DiskIndex destination_;
  // See Transfer.
  const TimePoint job_start_time_;
  std::vector<Source> sources_;
  std::vector<uint32_t> crc32cs_;
  // Decreases after a failed request, and increases after a successful one.
  uint64_t request_limit_bytes_;
  // The position of the next byte in `sources_`, and in the new chunk.
  size_t source_index_ = 0;
  uint64_t source_offset_ = 0;
  uint64_t chunk_offset_ = 0;
};

}  // namespace rackfs
