#pragma once

#include <vector>

#include "master/control/master_context.h"

namespace rackfs {

// A master that has stored no entry of this term can hold a commit of an earlier one that was never
// chosen. A recovery from that master applies the commit, so earlier terms' chunks without
// committed bytes must stay until it has caught up or is replaced.
//
// Must be created before the term allocates a chunk. `master` must outlive it.
class UnchosenCommits {
 public:
  UnchosenCommits(const MasterContext& master, const Leadership& leadership);

  // Tests a replica of a chunk that has been removed.
  bool MayReferenceReplica(ChunkId chunk_id, const PendingDeletion& deletion) const;

 private:
  bool HasUnmatchedMember() const;
  bool IsInherited(ChunkId chunk_id) const;

  const MasterContext& master_;
  const LogIndex first_log_index_;
  const LogIndex initial_applied_index_;
  // Sorted. The chunks that were open or unconfirmed at `initial_applied_index_`.
  std::vector<ChunkId> inherited_chunk_ids_;
};

}  // namespace rackfs
