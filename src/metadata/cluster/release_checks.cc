#include "metadata/cluster/release_checks.h"

#include <algorithm>

#include <absl/strings/str_format.h>

#include "metadata/cluster/redundancy_policy.h"

namespace rackfs {

bool IsLiveChunk(const ClusterState& state, ChunkId chunk_id) {
  if (state.GetChunks().FindChunk(chunk_id)->referenced_bytes > 0) return true;
  // A vacant member is held only for the decoding of other chunks.
  return state.GetChunks().GetOwner(chunk_id) != kStripeOwner &&
         (state.GetBackupHolds().IsHeld(chunk_id) || state.GetMemberHolds().IsHeld(chunk_id));
}

const Stripe* FindStripeOfOtherClass(const ClusterState& state, const Stripe& stripe,
                                     ChunkId chunk_id) {
  return state.GetStripes().FindCommittedStripe(
      chunk_id, stripe.IsCold() ? proto::STORAGE_CLASS_STANDARD : proto::STORAGE_CLASS_COLD);
}

absl::Status ValidateRelease(const ClusterState& state, const Stripe& stripe, ChunkId chunk_id,
                             absl::FunctionRef<bool(DiskIndex)> is_disk_healthy,
                             bool allows_no_parity) {
  if (!IsLiveChunk(state, chunk_id)) return absl::OkStatus();
  const ServerTable& servers = state.GetServers();
  CopySpread spread;
  for (const Replica& replica : state.GetChunks().GetReplicas(chunk_id)) {
    const DiskIndex disk = replica.disk_index;
    if (replica.state == ReplicaState::kGood && servers.IsDiskAvailable(disk) &&
        servers.GetDisk(disk).is_reconciled && is_disk_healthy(disk)) {
      spread.AddCopy({servers.GetServerOfDisk(disk).rack_index});
    }
  }
  const ChunkRecord& record = *state.GetChunks().FindChunk(chunk_id);
  const char* problem = nullptr;
  if (record.is_single_copy || !kStandardRedundancy.IsSatisfied(spread)) {
    problem = "lacks three healthy copies";
  } else if (record.referenced_bytes > 0 && !allows_no_parity &&
             FindStripeOfOtherClass(state, stripe, chunk_id) == nullptr) {
    problem = "has no other parity";
  }
  if (problem == nullptr) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrFormat("a chunk that would leave its stripe %s: stripe_id=%d chunk_id=%016x",
                      problem, stripe.stripe_id, chunk_id));
}

std::vector<const Stripe*> ListReplacedStripes(const ClusterState& state,
                                               proto::StorageClass storage_class,
                                               const absl::btree_set<ChunkId>& chunk_ids) {
  std::vector<const Stripe*> stripes;
  for (const ChunkId chunk_id : chunk_ids) {
    const Stripe* stripe = state.GetStripes().FindCommittedStripe(chunk_id, storage_class);
    if (stripe != nullptr && std::ranges::count(stripes, stripe) == 0) stripes.push_back(stripe);
  }
  std::ranges::sort(stripes, {}, &Stripe::stripe_id);
  return stripes;
}

}  // namespace rackfs
