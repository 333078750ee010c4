#include "master/control/inventory/release_checker.h"

#include <algorithm>

#include "master/control/repair/chunk_assessment.h"

namespace rackfs {

bool ReleaseChecker::CheckReleasable(DiskIndex disk, ChunkId chunk_id,
                                     const PendingDeletion& deletion) {
  if (context_.GetChunks().FindChunk(chunk_id) == nullptr) return true;
  if (IsChunkAtRisk(chunk_id)) return false;

  // Only a trim, which has verified three replicas, records a length. That verification can be
  // arbitrarily old if the server has been absent since.
  const LogIndex registration_index =
      context_.GetServers().GetServerOfDisk(disk).registration_log_index;
  if (deletion.length != 0 && deletion.log_index > registration_index) return true;
  const auto verification = verification_indexes_.find({disk, chunk_id});
  if (verification != verification_indexes_.end() &&
      verification->second >= std::max(deletion.log_index, registration_index)) {
    return true;
  }
  request_verification_(chunk_id);
  return false;
}

void ReleaseChecker::NoteVerification(ChunkId chunk_id) {
  if (context_.GetChunks().FindChunk(chunk_id) == nullptr) return;
  for (const DiskIndex disk : context_.GetState().FindUnlistedReplicas(chunk_id)) {
    verification_indexes_[{disk, chunk_id}] = context_.master.GetLog().GetAppliedIndex();
  }
}

void ReleaseChecker::ForgetReplica(DiskIndex disk, ChunkId chunk_id) {
  verification_indexes_.erase({disk, chunk_id});
}

bool ReleaseChecker::IsChunkAtRisk(ChunkId chunk_id) const {
  // The catalog can lack a disk until the monitor has refreshed its server.
  if (context_.GetCatalog().GetDiskCount() < context_.GetServers().GetDiskCount()) return true;
  return AssessChunk(context_.GetChunks().GetReplicas(chunk_id), context_.GetCatalog().GetDisks())
             .redundancy > Redundancy::kSurplus;
}

}  // namespace rackfs
