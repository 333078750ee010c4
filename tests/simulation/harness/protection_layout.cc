#include "simulation/harness/protection_layout.h"

#include <algorithm>
#include <bit>

namespace rackfs {

int CountFatalFailures(DomainMask failed_domains, std::vector<DomainMask> members, int lost_count,
                       int limit) {
  const int failed_count = std::popcount(failed_domains);
  if (failed_count >= limit) return limit;
  lost_count -= static_cast<int>(
      std::erase_if(members, [&](DomainMask member) { return (member & ~failed_domains) == 0; }));
  if (lost_count <= 0) return failed_count;
  while (std::ssize(members) >= lost_count && failed_count + 1 < limit) {
    // Each later iteration covers the sets in which this member survives.
    const DomainMask domains = failed_domains | members.back();
    members.pop_back();
    if (std::popcount(domains) < limit)
      limit = CountFatalFailures(domains, members, lost_count - 1, limit);
  }
  return limit;
}

ProtectionLayout::ProtectionLayout(const ClusterState& state) {
  const ChunkTable& table = state.GetChunks();
  for (ChunkSlot slot = 0; slot < table.GetRecords().GetSize(); ++slot) {
    if (!table.IsSlotUsed(slot) || table.GetRecords()[slot].length == 0) continue;
    const ChunkId chunk_id = table.GetChunkId(slot);
    const ChunkRecord& record = table.GetRecords()[slot];
    Chunk& chunk = chunks_[chunk_id];
    chunk.is_referenced = record.referenced_bytes != 0;
    chunk.is_sealed = record.is_sealed;
    chunk.is_single_copy = record.is_single_copy;
    for (const Replica replica : table.GetReplicas(chunk_id)) {
      const bool is_good = replica.state == ReplicaState::kGood &&
                           state.GetServers().IsDiskAvailable(replica.disk_index);
      (is_good ? chunk.good_disks : chunk.bad_disks).push_back(DiskIndex{replica.disk_index});
    }
    for (const StripeId stripe_id : state.GetStripes().ListStripesOfChunk(chunk_id)) {
      const Stripe& stripe = *state.GetStripes().FindStripe(stripe_id);
      if (stripe.IsPending()) continue;
      chunk.stripe_ids.push_back(stripe_id);
      stripes_.try_emplace(stripe_id, stripe);
    }
  }
}

void ProtectionLayout::DropSurplusReplicas(const ProtectionLayout& previous) {
  for (auto& [chunk_id, chunk] : chunks_) {
    const size_t copy_count = chunk.is_single_copy ? 1 : kReplicaCount;
    if (chunk.good_disks.size() <= copy_count) continue;
    if (const auto old = previous.chunks_.find(chunk_id); old != previous.chunks_.end()) {
      std::ranges::partition(chunk.good_disks, [&](DiskIndex disk) {
        return std::ranges::count(old->second.good_disks, disk) > 0;
      });
    }
    chunk.good_disks.resize(copy_count);
  }
}

const Stripe* ProtectionLayout::FindColdStripe(ChunkId chunk_id) const {
  for (const StripeId stripe_id : chunks_.at(chunk_id).stripe_ids) {
    if (GetStripe(stripe_id).IsCold()) return &GetStripe(stripe_id);
  }
  return nullptr;
}

int ProtectionLayout::CountToleratedFailures(ChunkId chunk_id, DomainFinder find_domain,
                                             int limit) const {
  const auto find_domains = [&](ChunkId member_id) {
    DomainMask domains = 0;
    for (const DiskIndex disk : chunks_.at(member_id).good_disks)
      domains |= find_domain(member_id, disk);
    return domains;
  };
  const DomainMask own_domains = find_domains(chunk_id);
  int fatal_count = std::min(std::popcount(own_domains), limit + 1);
  for (const StripeId stripe_id : chunks_.at(chunk_id).stripe_ids) {
    if (fatal_count > limit) break;
    const Stripe& stripe = GetStripe(stripe_id);
    std::vector<DomainMask> members;
    for (const ChunkId member_id : stripe.chunk_ids) {
      if (member_id != chunk_id) members.push_back(find_domains(member_id));
    }
    fatal_count = std::max(fatal_count, CountFatalFailures(own_domains, std::move(members),
                                                           stripe.parity_count, limit + 1));
  }
  return fatal_count - 1;
}

}  // namespace rackfs
