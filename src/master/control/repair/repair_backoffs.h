#pragma once

#include <optional>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "common/exponential_backoff.h"
#include "master/control/leader_context.h"
#include "master/control/repair/repair_scheduler.h"
#include "proto/chunkserver.pb.h"

namespace rackfs {

// The failed repair attempts of each chunk, and the time of its next attempt.
//
// Lifetime: `assessed_disks`, the views under which chunks are assessed, must outlive it.
class RepairBackoffs {
 public:
  RepairBackoffs(const LeaderContext& context, const std::vector<DiskView>& assessed_disks)
      : context_(context), assessed_disks_(assessed_disks) {}

  bool IsEmpty() const { return backoffs_.empty(); }
  bool HasHistory(ChunkId chunk_id) const { return backoffs_.contains(chunk_id); }
  RepairHistory GetHistory(ChunkId chunk_id) const;
  bool IsWaiting(ChunkId chunk_id) const;

  // Returns the end of the earliest backoff, or kNoDeadline.
  TimePoint GetNextEndTime() const;
  // Returns each chunk once after its backoff has ended.
  std::optional<ChunkId> PopEndedBackoff();

  // These three require that the chunk exists.
  void RecordFailure(ChunkId chunk_id, proto::ReplicaOutcome outcome, const RepairTask& task);
  void RecordFileBytes(ChunkId chunk_id, uint32_t file_bytes) {
    backoffs_[chunk_id].history.file_bytes = file_bytes;
  }
  // Ends the backoff if the disks of the chunk, other than `ignored_disk`, have changed, and
  // forgets most of the history if they include a new source. Returns true in the second case.
  bool ReviseBackoff(ChunkId chunk_id, std::optional<DiskIndex> ignored_disk);

  // Ends the backoff, and keeps only the persistent fields of the history, which must exist.
  void ResetBackoff(ChunkId chunk_id);
  void ForgetBackoff(ChunkId chunk_id);

 private:
  // The disks of a chunk that determine whether another attempt can achieve more.
  struct ChunkDisks {
    void EraseDisk(DiskIndex disk);

    // With the log index of the server's registration, since a restart can bring new files.
    std::vector<std::pair<DiskIndex, LogIndex>> readable_disks;
    DiskList member_disks;

    bool operator==(const ChunkDisks&) const = default;
  };

  struct Backoff {
    ExponentialBackoff delays;
    RepairHistory history;
    TimePoint end_time;
    // As of the failure. A change ends the backoff.
    ChunkDisks disks;
    // A failed copy leaves a pending deletion but no file, so these are no new sources. Each has
    // the log index of its server's registration.
    absl::btree_map<DiskIndex, LogIndex> failed_destinations;
  };

  // See RepairHistory::full_holders.
  DiskList FindFullHolders(ChunkId chunk_id) const;
  ChunkDisks ListChunkDisks(ChunkId chunk_id, const Backoff& backoff) const;
  LogIndex GetRegistrationIndex(DiskIndex disk) const;

  const LeaderContext& context_;
  const std::vector<DiskView>& assessed_disks_;
  absl::btree_map<ChunkId, Backoff> backoffs_;
  absl::btree_set<std::pair<TimePoint, ChunkId>> backoff_timers_;
};

}  // namespace rackfs
