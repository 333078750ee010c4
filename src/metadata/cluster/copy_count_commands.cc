// The commands of ClusterState that change the copy count of a chunk.
#include <algorithm>

#include "common/status.h"
#include "metadata/cluster/cluster_state.h"
#include "metadata/cluster/reduction_checks.h"

namespace rackfs {

absl::Status ClusterState::ReduceCopies(const proto::ReduceCopies& command) {
  ASSIGN_OR_RETURN(const std::vector<DiskIndex> kept_disks,
                   ValidateReduction(*this, command, time_unix_ms_));
  const std::span<const ChunkId> data_ids =
      stripes_.FindStripe(command.stripe_id())->GetDataChunkIds();
  for (size_t index = 0; index < data_ids.size(); ++index) {
    const ChunkId chunk_id = data_ids[index];
    if (std::ranges::count(command.chunk_ids(), chunk_id) == 0) continue;
    chunks_.SetSingleCopy(chunk_id, true);
    for (const Replica replica : chunks_.GetReplicas(chunk_id)) {
      if (replica.disk_index != kept_disks[index]) TrimReplica(chunk_id, replica.disk_index);
    }
    NotifyChunkChanged(chunk_id);
  }
  return absl::OkStatus();
}

absl::Status ClusterState::RestoreCopies(const proto::RestoreCopies& command) {
  RETURN_IF_ERROR(CheckNotFrozen());
  for (const ChunkId chunk_id : command.chunk_ids()) {
    const ChunkRecord* record = chunks_.FindChunk(chunk_id);
    if (record == nullptr || !record->is_single_copy || record->referenced_bytes == 0) continue;
    chunks_.SetSingleCopy(chunk_id, false);
    NotifyChunkChanged(chunk_id);
  }
  return absl::OkStatus();
}

}  // namespace rackfs
