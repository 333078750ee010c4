#pragma once

#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>

#include "master/control/leader_context.h"

namespace rackfs {

// Decides whether an unlisted replica, which awaits deletion, may be deleted or removed with its
// disk. It is kept while its chunk lacks a rack, and until three listed replicas have been read.
//
// Thread ownership: belongs to the runtime. Lifetime: one term of leadership.
class DeletionChecker {
 public:
  // `request_verification` must lead to RecordVerification() once three replicas have been
  // verified.
  DeletionChecker(LeaderContext& context, std::function<void(ChunkId)> request_verification)
      : context_(context), request_verification_(std::move(request_verification)) {}

  // `deletion` is the pending deletion of `chunk_id` on `disk`. Requests a verification if only
  // that prevents the release.
  bool CheckReleasable(DiskIndex disk, ChunkId chunk_id, const PendingDeletion& deletion);

  // Ends the pending deletions among the sorted `chunk_ids` for which `disk` has no file, as after
  // a failed copy. Does nothing if the disk cannot be asked.
  Task<absl::Status> DropAbsentReplicas(DiskIndex disk, std::vector<ChunkId> chunk_ids);

  // Returns a replica on `disk` with bytes that this state lacks, as long as another backup may
  // need them. No repair copies those bytes.
  Task<absl::StatusOr<std::optional<ChunkId>>> FindReplicaOfOtherBackup(DiskIndex disk);

  void RecordVerification(ChunkId chunk_id);
  void ForgetReplica(DiskIndex disk, ChunkId chunk_id);

 private:
  bool IsChunkAtRisk(ChunkId chunk_id) const;

  LeaderContext& context_;
  const std::function<void(ChunkId)> request_verification_;
  // By unlisted replica: the applied log index at the latest verification of its chunk.
  absl::btree_map<std::pair<DiskIndex, ChunkId>, LogIndex> verification_indexes_;
};

}  // namespace rackfs
