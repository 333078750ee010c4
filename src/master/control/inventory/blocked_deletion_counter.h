#pragma once

#include <cstdint>
#include <map>

#include "master/control/inventory/deletion_checker.h"
#include "proto/administration.pb.h"

namespace rackfs {

// Counts the unused replicas by their DeletionBlocker. A cluster can have millions, so this scans
// them in the background and reports its last complete pass.
//
// Thread ownership: belongs to the runtime. Lifetime: one term of leadership.
class BlockedDeletionCounter {
 public:
  BlockedDeletionCounter(LeaderContext& context, const DeletionChecker& checker);

  void FillStatus(proto::ClusterStatus& status) const;

 private:
  Task<> RunPasses();

  // All three return false if the term has ended.
  Task<bool> CountPendingDeletions();
  Task<bool> CountHeldChunks();
  Task<bool> EndSlice();

  void CountReplica(DiskIndex disk, ChunkId chunk_id);

  LeaderContext& context_;
  const DeletionChecker& checker_;
  std::map<DeletionBlocker, uint64_t> counts_;
  std::map<DeletionBlocker, uint64_t> partial_counts_;
  size_t slice_item_count_ = 0;
};

}  // namespace rackfs
