#include "metadata/cluster/chunk_table.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/parallel_ranges.h"
#include "common/replica_digest.h"

namespace rackfs {
namespace {

uint32_t GetGeneration(uint32_t tag) { return tag & kMaxGeneration; }

ChunkOverhead ComputeOverhead(const ChunkRecord& record) {
  if (record.IsFree()) return {};
  const uint64_t length = record.length;
  return {.chunk_count = 1,
          .open_chunk_count = record.is_sealed ? 0 : 1,
          .unreferenced_bytes =
              static_cast<int64_t>(length - std::min(length, record.referenced_bytes)),
          .single_copy_bytes =
              record.is_single_copy && record.referenced_bytes > 0 ? record.length : 0};
}

void ChangeOverhead(const ChunkOverhead& before, const ChunkOverhead& after, ChunkOverhead& total) {
  total.chunk_count += after.chunk_count - before.chunk_count;
  total.open_chunk_count += after.open_chunk_count - before.open_chunk_count;
  total.unreferenced_bytes += after.unreferenced_bytes - before.unreferenced_bytes;
  total.single_copy_bytes += after.single_copy_bytes - before.single_copy_bytes;
}

void SetMembership(absl::btree_set<ChunkSlot>& slots, ChunkSlot slot, bool is_member) {
  if (is_member) {
    // Slots mostly arrive in ascending order, for which the hint makes insertion O(1).
    slots.insert(slots.end(), slot);
  } else {
    slots.erase(slot);
  }
}

}  // namespace

template <typename Visitor>
void ChunkTable::VisitIndexEntries(ChunkSlot slot, Visitor visitor) const {
  const ChunkRecord& record = records_[slot];
  const ChunkId chunk_id = GetChunkId(slot);
  for (const Replica replica : GetReplicas(chunk_id)) {
    visitor(IndexEntry{chunk_id, record.length, record.is_sealed, replica});
  }
}

const ChunkRecord* ChunkTable::FindChunk(ChunkId chunk_id) const {
  const ChunkSlot slot = GetChunkSlot(chunk_id);
  if (slot >= records_.GetSize()) return nullptr;
  const ChunkRecord& record = records_[slot];
  return record.tag == static_cast<uint32_t>(chunk_id) && !record.IsFree() ? &record : nullptr;
}

ReplicaList ChunkTable::GetReplicas(ChunkId chunk_id) const {
  const ChunkSlot slot = GetChunkSlot(chunk_id);
  const ChunkRecord& record = records_[slot];
  ReplicaList replicas(record.first_replicas.begin(), record.first_replicas.end());
  while (replicas.back().disk_index == kUnusedDiskIndex) replicas.pop_back();
  const ExtraReplicaShard& shard = extra_replicas_.GetPage(slot % kExtraReplicaShardCount);
  if (const auto extra = shard.find(slot); extra != shard.end()) {
    replicas.insert(replicas.end(), extra->second.begin(), extra->second.end());
  }
  return replicas;
}

std::optional<ReplicaState> ChunkTable::FindReplica(ChunkId chunk_id, DiskIndex disk_index) const {
  if (FindChunk(chunk_id) == nullptr) return std::nullopt;
  for (const Replica& replica : GetReplicas(chunk_id)) {
    if (replica.disk_index == disk_index) return ReplicaState{replica.state};
  }
  return std::nullopt;
}

const DiskInventory& ChunkTable::GetInventory(DiskIndex disk_index) const {
  static const auto* empty_inventory = new DiskInventory;
  return disk_index < inventories_.size() ? inventories_[disk_index] : *empty_inventory;
}

ChunkOverhead ChunkTable::GetOverhead(TeamId team_id) const {
  const auto entry = overheads_.find(team_id);
  return entry == overheads_.end() ? ChunkOverhead() : entry->second;
}

int64_t ChunkTable::CountUnreferencedBytes() const {
  int64_t byte_count = 0;
  for (const auto& [team_id, overhead] : overheads_) {
    if (team_id != kStripeOwner) byte_count += overhead.unreferenced_bytes;
  }
  return byte_count;
}

bool ChunkTable::WasIssued(ChunkId chunk_id, uint32_t epoch) const {
  const ChunkSlot slot = GetChunkSlot(chunk_id);
  const auto tag = static_cast<uint32_t>(chunk_id);
  return slot < records_.GetSize() && GetChunkEpoch(chunk_id) == epoch && tag <= records_[slot].tag;
}

ChunkId ChunkTable::CreateChunk(std::span<const DiskIndex> disks, uint32_t epoch, TeamId owner,
                                std::optional<uint64_t> seed) {
  RACKFS_CHECK(disks.size() == kReplicaCount || disks.size() == 1);
  ChunkSlot slot = 0;
  if (reusable_slots_.empty()) {
    slot = records_.AddElement();
    owners_.AddElement();
  } else {
    slot = *reusable_slots_.begin();
    reusable_slots_.erase(reusable_slots_.begin());
    --unused_slot_count_;
  }
  ChunkRecord& record = records_.GetMutable(slot);
  uint32_t generation = GetGeneration(record.tag) + 1;
  // Clusters that were restored from one backup diverge at the new epoch.
  if (seed && (generation <= kMinRandomGeneration || GetChunkEpoch(record.tag) != epoch)) {
    generation = kMinRandomGeneration + HashReplica(*seed, slot) % kRandomGenerationCount;
  }
  record.tag = epoch << kGenerationBits | generation;
  record.is_single_copy = disks.size() == 1;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    record.first_replicas[index] = {.disk_index =
                                        index < disks.size() ? disks[index] : kUnusedDiskIndex};
  }
  owners_.GetMutable(slot) = owner;
  ChargeOwner(slot, {});
  IndexReplicas(slot, /*is_addition=*/true);
  return GetChunkId(slot);
}

void ChunkTable::RemoveChunk(ChunkId chunk_id) {
  const ChunkSlot slot = GetChunkSlot(chunk_id);
  IndexReplicas(slot, /*is_addition=*/false);
  SetExtraReplicas(slot, {});
  ChargeOwner(slot,
              std::exchange(records_.GetMutable(slot), {.tag = static_cast<uint32_t>(chunk_id)}));
  ReleaseSlot(slot);
  irregular_slots_.erase(slot);
}

void ChunkTable::SetCommittedPrefix(ChunkId chunk_id, uint32_t length, uint32_t crc32c) {
  ChunkRecord& record = records_.GetMutable(GetChunkSlot(chunk_id));
  RACKFS_CHECK(!record.is_sealed);
  const ChunkRecord old_record = record;
  record.length = length;
  record.crc32c = crc32c;
  ChargeOwner(GetChunkSlot(chunk_id), old_record);
}

void ChunkTable::SealChunk(ChunkId chunk_id) {
  const ChunkSlot slot = GetChunkSlot(chunk_id);
  IndexReplicas(slot, /*is_addition=*/false);
  const ChunkRecord old_record = records_[slot];
  records_.GetMutable(slot).is_sealed = true;
  ChargeOwner(slot, old_record);
  IndexReplicas(slot, /*is_addition=*/true);
}

void ChunkTable::SetOwner(ChunkId chunk_id, TeamId owner) {
  const ChunkSlot slot = GetChunkSlot(chunk_id);
  const ChunkOverhead overhead = ComputeOverhead(records_[slot]);
  ChangeOverhead(overhead, {}, overheads_[std::exchange(owners_.GetMutable(slot), owner)]);
  ChangeOverhead({}, overhead, overheads_[owner]);
}

void ChunkTable::SetSingleCopy(ChunkId chunk_id, bool is_single_copy) {
  const ChunkSlot slot = GetChunkSlot(chunk_id);
  const ChunkRecord old_record = records_[slot];
  records_.GetMutable(slot).is_single_copy = is_single_copy;
  ChargeOwner(slot, old_record);
  UpdateIrregularSlots(slot);
}

uint64_t ChunkTable::ChangeReferencedBytes(ChunkId chunk_id, int64_t byte_delta) {
  RACKFS_CHECK(FindChunk(chunk_id) != nullptr);
  const ChunkSlot slot = GetChunkSlot(chunk_id);
  const ChunkRecord old_record = records_[slot];
  RACKFS_CHECK(byte_delta >= 0 ||
               old_record.referenced_bytes >= static_cast<uint64_t>(-byte_delta));
  records_.GetMutable(slot).referenced_bytes += byte_delta;
  ChargeOwner(slot, old_record);
  return records_[slot].referenced_bytes;
}

void ChunkTable::SetReplicas(ChunkId chunk_id, const ReplicaList& replicas) {
  const ChunkSlot slot = GetChunkSlot(chunk_id);
  RACKFS_CHECK(!replicas.empty());
  IndexReplicas(slot, /*is_addition=*/false);
  auto& first_replicas = records_.GetMutable(slot).first_replicas;
  const size_t first_count = std::min(replicas.size(), first_replicas.size());
  first_replicas.fill({.disk_index = kUnusedDiskIndex});
  std::copy_n(replicas.begin(), first_count, first_replicas.begin());
  SetExtraReplicas(slot, std::span(replicas).subspan(first_count));
  IndexReplicas(slot, /*is_addition=*/true);
  UpdateIrregularSlots(slot);
}

void ChunkTable::LoadRecord(const ChunkRecord& record) {
  const ChunkSlot slot = records_.AddElement();
  records_.GetMutable(slot) = record;
  record.IsFree() ? ReleaseSlot(slot) : UpdateIrregularSlots(slot);
}

void ChunkTable::LoadOwner(TeamId owner) {
  const ChunkSlot slot = owners_.AddElement();
  owners_.GetMutable(slot) = owner;
  ChargeOwner(slot, {});
}

// Inserting in slot order would miss the cache for every replica. Instead each batch of slots is
// partitioned by disk, and one thread fills the few inventories of each partition.
void ChunkTable::BuildInventories(size_t disk_count) {
  constexpr size_t kPartitionCount = 32;
  constexpr size_t kSlotsPerRun = 32768;
  const size_t slot_count = records_.GetSize();
  const size_t min_range_size = slot_count > kSlotsPerRun ? 1 : kPartitionCount;
  const auto disks_per_partition = static_cast<uint32_t>(disk_count / kPartitionCount + 1);
  inventories_.resize(disk_count);

  // A batch consists of kPartitionCount runs of consecutive slots.
  std::vector<std::array<std::vector<IndexEntry>, kPartitionCount>> runs(kPartitionCount);
  for (size_t start = 0; start < slot_count; start += runs.size() * kSlotsPerRun) {
    RunParallelRanges(runs.size(), min_range_size, [&](size_t begin, size_t end) {
      const size_t end_slot = std::min(start + end * kSlotsPerRun, slot_count);
      for (size_t slot = start + begin * kSlotsPerRun; slot < end_slot; ++slot) {
        if (records_[slot].IsFree()) continue;
        auto& partitions = runs[(slot - start) / kSlotsPerRun];
        VisitIndexEntries(slot, [&](const IndexEntry& entry) {
          partitions[entry.replica.disk_index / disks_per_partition].push_back(entry);
        });
      }
    });
    RunParallelRanges(kPartitionCount, min_range_size, [&](size_t begin, size_t end) {
      for (size_t partition = begin; partition < end; ++partition) {
        for (auto& run : runs) {
          for (const IndexEntry& entry : run[partition]) IndexReplica(entry, /*is_addition=*/true);
          run[partition].clear();
        }
      }
    });
  }
}

void ChunkTable::ReleaseSlot(ChunkSlot slot) {
  ++unused_slot_count_;
  if (GetGeneration(records_[slot].tag) < kMaxGeneration) reusable_slots_.insert(slot);
}

void ChunkTable::UpdateIrregularSlots(ChunkSlot slot) {
  const ChunkRecord& record = records_[slot];
  const size_t used_count = std::ranges::count_if(record.first_replicas, [](Replica replica) {
    return replica.disk_index != kUnusedDiskIndex;
  });
  SetMembership(irregular_slots_, slot, used_count != record.GetCopyCount());
}

void ChunkTable::ChargeOwner(ChunkSlot slot, const ChunkRecord& old_record) {
  const ChunkOverhead before = ComputeOverhead(old_record);
  const ChunkOverhead after = ComputeOverhead(records_[slot]);
  if (before != after) ChangeOverhead(before, after, overheads_[owners_[slot]]);
}

void ChunkTable::SetExtraReplicas(ChunkSlot slot, std::span<const Replica> replicas) {
  const size_t shard_index = slot % kExtraReplicaShardCount;
  if (!replicas.empty()) {
    extra_replicas_.GetMutablePage(shard_index)[slot].assign(replicas.begin(), replicas.end());
  } else if (extra_replicas_.GetPage(shard_index).contains(slot)) {
    extra_replicas_.GetMutablePage(shard_index).erase(slot);
  }
}

void ChunkTable::IndexReplicas(ChunkSlot slot, bool is_addition) {
  VisitIndexEntries(slot, [&](const IndexEntry& entry) {
    if (entry.replica.disk_index >= inventories_.size()) {
      inventories_.resize(entry.replica.disk_index + 1);
    }
    IndexReplica(entry, is_addition);
  });
}

void ChunkTable::IndexReplica(const IndexEntry& entry, bool is_addition) {
  DiskInventory& inventory = inventories_[entry.replica.disk_index];
  const ChunkSlot slot = GetChunkSlot(entry.chunk_id);
  const ReplicaState state = entry.replica.state;
  SetMembership(inventory.slots, slot, is_addition);
  if (state != ReplicaState::kGood) SetMembership(inventory.bad_slots, slot, is_addition);
  if (!entry.is_sealed) {
    SetMembership(inventory.open_slots, slot, is_addition);
  } else if (state != ReplicaState::kMissing) {
    inventory.digest ^= HashReplica(entry.chunk_id, entry.length);
    inventory.sealed_bytes += is_addition ? entry.length : -uint64_t{entry.length};
  }
}

}  // namespace rackfs
