#include "master/control/inventory/blocked_deletion_counter.h"

#include <algorithm>
#include <utility>

namespace rackfs {
namespace {

// These limit a pass to about 100,000 disks and replicas per second.
constexpr size_t kItemsPerSlice = 512;
constexpr Duration kSlicePause = 5ms;

constexpr Duration kPassPause = 1s;

// Returns the least chunk id from `first_chunk_id` on that has a hold of either kind.
std::optional<ChunkId> FindHeldChunk(const ClusterState& state, ChunkId first_chunk_id) {
  std::optional<ChunkId> chunk_id;
  for (const BackupHolds* holds : {&state.GetBackupHolds(), &state.GetMemberHolds()}) {
    const auto hold = holds->GetHolds().lower_bound(first_chunk_id);
    if (hold == holds->GetHolds().end()) continue;
    chunk_id = std::min(hold->first, chunk_id.value_or(hold->first));
  }
  return chunk_id;
}

}  // namespace

BlockedDeletionCounter::BlockedDeletionCounter(LeaderContext& context,
                                               const DeletionChecker& checker)
    : context_(context), checker_(checker) {
  context_.Spawn(RunPasses());
}

void BlockedDeletionCounter::FillStatus(proto::ClusterStatus& status) const {
  for (const auto& [blocker, count] : counts_) {
    const DeletionBlockerText text = DescribeBlocker(blocker);
    proto::ClusterStatus::BlockedDeletions& entry = *status.add_blocked_deletions();
    entry.set_reason(text.reason);
    entry.set_description(text.description);
    entry.set_replicas(count);
  }
}

Task<> BlockedDeletionCounter::RunPasses() {
  while (co_await context_.Sleep(kPassPause)) {
    if (!co_await CountPendingDeletions()) co_return;
    if (!co_await CountHeldChunks()) co_return;
    counts_ = std::exchange(partial_counts_, {});
  }
}

Task<bool> BlockedDeletionCounter::CountPendingDeletions() {
  ChunkId next_chunk_id = 0;
  for (DiskIndex disk = 0; disk < context_.GetServers().GetDiskCount();) {
    const PendingDeletions& deletions = context_.GetState().GetPendingDeletions(disk);
    if (const auto entry = deletions.lower_bound(next_chunk_id); entry != deletions.end()) {
      CountReplica(disk, entry->first);
      next_chunk_id = entry->first + 1;
    } else {
      next_chunk_id = 0;
    }
    if (next_chunk_id == 0) ++disk;
    if (++slice_item_count_ >= kItemsPerSlice && !co_await EndSlice()) co_return false;
  }
  co_return true;
}

Task<bool> BlockedDeletionCounter::CountHeldChunks() {
  ChunkId next_chunk_id = 0;
  while (const std::optional<ChunkId> chunk_id =
             FindHeldChunk(context_.GetState(), next_chunk_id)) {
    next_chunk_id = *chunk_id + 1;
    for (const Replica replica : context_.GetChunks().GetReplicas(*chunk_id)) {
      CountReplica(replica.disk_index, *chunk_id);
      ++slice_item_count_;
    }
    if (slice_item_count_ >= kItemsPerSlice && !co_await EndSlice()) co_return false;
  }
  co_return true;
}

Task<bool> BlockedDeletionCounter::EndSlice() {
  slice_item_count_ = 0;
  return context_.Sleep(kSlicePause);
}

void BlockedDeletionCounter::CountReplica(DiskIndex disk, ChunkId chunk_id) {
  const std::optional<DeletionBlocker> blocker = checker_.FindBlocker(disk, chunk_id);
  if (blocker && *blocker != DeletionBlocker::kInUse) ++partial_counts_[*blocker];
}

}  // namespace rackfs
