#pragma once

#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>

#include "master/control/inventory/deletion_blocker.h"
#include "master/control/leader_context.h"

namespace rackfs {

enum class RemovalKind : uint8_t {
  // The leader deletes the file of the replica.
  kFile,
  // An operator takes the drained disk away, which needs no request to it and no delay.
  kDisk,
};

// Decides whether a replica may be deleted, or removed with its disk.
//
// Thread ownership: belongs to the runtime. Lifetime: one term of leadership.
class DeletionChecker {
 public:
  // `request_verification` must lead to RecordVerification() once the required replicas have been
  // verified.
  DeletionChecker(LeaderContext& context, std::function<void(ChunkId)> request_verification)
      : context_(context), request_verification_(std::move(request_verification)) {}

  // Returns the first reason to keep the replica of `chunk_id` on `disk`, or nullopt. Every
  // deletion passes this check, so a new reason belongs here.
  std::optional<DeletionBlocker> FindBlocker(DiskIndex disk, ChunkId chunk_id,
                                             RemovalKind kind = RemovalKind::kFile) const;

  // The part of FindBlocker() that is equal for all files of `disk`.
  std::optional<DeletionBlocker> FindDiskBlocker(DiskIndex disk) const;

  // True if the trimmed replicas of `disk` wait only for DeletionDelayTracker::kShortDelay, because
  // they would soon keep it from accepting new chunks.
  bool IsNearlyFull(DiskIndex disk) const;

  // Like FindBlocker(), and requests the verification if that is the result.
  std::optional<DeletionBlocker> PrepareRemoval(DiskIndex disk, ChunkId chunk_id, RemovalKind kind);

  // Ends the pending deletions among the sorted `chunk_ids` for which `disk` has no file, as after
  // a failed copy. Does nothing if the disk cannot be asked.
  Task<absl::Status> DropAbsentReplicas(DiskIndex disk, std::vector<ChunkId> chunk_ids);

  // Returns a replica on `disk` with bytes that this state lacks, as long as another backup may
  // need them. No repair copies those bytes.
  Task<absl::StatusOr<std::optional<ChunkId>>> FindReplicaOfOtherBackup(DiskIndex disk);

  void RecordVerification(ChunkId chunk_id);
  void ForgetReplica(DiskIndex disk, ChunkId chunk_id);

 private:
  DeletionBlocker ExplainUnscheduledReplica(ChunkId chunk_id) const;
  bool MayMasterLackCompaction(ChunkId chunk_id, const PendingDeletion& deletion) const;
  bool IsChunkAtRisk(ChunkId chunk_id) const;
  // True if the chunk has the copy count one, and its stripe lacks a member, or a spread for which
  // the unlisted replica on `disk` has to stay.
  bool IsColdStripeAtRisk(DiskIndex disk, ChunkId chunk_id) const;
  bool IsChunkVerified(DiskIndex disk, ChunkId chunk_id, const PendingDeletion& deletion) const;

  LeaderContext& context_;
  const std::function<void(ChunkId)> request_verification_;
  // By unlisted replica: the applied log index at the latest verification of its chunk.
  absl::btree_map<std::pair<DiskIndex, ChunkId>, LogIndex> verification_indexes_;
};

}  // namespace rackfs
