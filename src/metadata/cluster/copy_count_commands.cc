// The commands of ClusterState that change the copy count of a chunk.
#include "common/status.h"
#include "metadata/cluster/cluster_state.h"

namespace rackfs {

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
