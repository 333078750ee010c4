#include "master/control/placement/zone_spreader.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace rackfs {
namespace {

constexpr size_t kSlotsPerSlice = 256;
constexpr size_t kSlotsPerCall = 256 * kSlotsPerSlice;

}  // namespace

Task<> ZoneSpreader::RequestMoves(size_t max_move_count) {
  const size_t slot_count = context_.GetChunks().GetRecords().GetSize();
  if (context_.GetCatalog().GetZoneCount() == 0 || slot_count == 0) co_return;
  // Terms that are shorter than a cycle must not all scan the same chunks.
  if (!next_slot_) next_slot_ = context_.runtime.GetRandomBelow(slot_count);
  for (size_t count = 1;
       count <= std::min(slot_count, kSlotsPerCall) && tracker_.GetMoves().size() < max_move_count;
       ++count) {
    const ChunkSlot slot = *next_slot_;
    next_slot_ = (slot + 1) % slot_count;
    const uint64_t zone_version = context_.GetCatalog().GetZoneVersion();
    const bool needs_move =
        context_.GetChunks().IsSlotUsed(slot) && NeedsMove(context_.GetChunks().GetChunkId(slot));
    if (zone_version != zone_version_) zone_change_time_ = context_.GetTime();
    if (std::exchange(zone_version_, zone_version) != zone_version || needs_move) {
      spread_slot_count_ = 0;
      is_spread_complete_ = false;
    } else if (++spread_slot_count_ >= slot_count) {
      is_spread_complete_ = true;
    }
    if (needs_move) {
      const ChunkId chunk_id = context_.GetChunks().GetChunkId(slot);
      if (const auto move = FindMove(chunk_id)) {
        tracker_.RequestMove(chunk_id, *move);
        spreads_.RecordCopy(chunk_id, move->destination);
      }
    }
    if (count % kSlotsPerSlice == 0 && !co_await context_.EndSlice()) break;
  }
}

bool ZoneSpreader::IsSpreadComplete() const {
  return context_.GetChunks().GetChunkCount() == 0 ||
         (is_spread_complete_ && zone_version_ == context_.GetCatalog().GetZoneVersion());
}

bool ZoneSpreader::NeedsMove(ChunkId chunk_id) const {
  const CopySpread spread = context_.GetCatalog().GetSpread(ListDisks(chunk_id));
  return !GetChunkCopies(context_.GetChunks(), chunk_id)
              .policy.HasEnoughRacks(spread.GetZoneCount()) &&
         context_.GetCatalog().HasUnusedZone(spread);
}

DiskList ZoneSpreader::ListDisks(ChunkId chunk_id) const {
  const ChunkCopies copies = GetChunkCopies(context_.GetChunks(), chunk_id);
  const bool has_surplus = copies.policy.HasSurplus(copies.replicas.size());
  DiskList disks;
  for (const Replica& replica : copies.replicas) {
    const DiskIndex disk{replica.disk_index};
    // A dead replica stays listed after a repair has replaced it.
    if (!has_surplus || context_.GetCatalog().GetDisk(disk).condition < DiskCondition::kDead) {
      disks.push_back(disk);
    }
  }
  return disks;
}

bool ZoneSpreader::AwaitsDeadReplica(ChunkId chunk_id, const CopySpread& spread) const {
  if (context_.GetTime() >= zone_change_time_ + context_.settings.mass_silence_hold) return false;
  return std::ranges::any_of(context_.GetChunks().GetReplicas(chunk_id), [&](Replica replica) {
    const DiskView& view = context_.GetCatalog().GetDisk(replica.disk_index);
    return replica.state == ReplicaState::kGood && view.condition == DiskCondition::kDead &&
           !view.is_draining && !context_.GetServers().GetDisk(replica.disk_index).is_failed &&
           RedundancyPolicy::AllowsCopy(spread, view.GetDomain(), /*requires_new_zone=*/true);
  });
}

std::optional<ReplicaMove> ZoneSpreader::FindMove(ChunkId chunk_id) const {
  if (!context_.GetChunks().FindChunk(chunk_id)->is_sealed || !tracker_.IsChunkMovable(chunk_id))
    return std::nullopt;
  const DiskCatalog& catalog = context_.GetCatalog();
  DiskList disks = ListDisks(chunk_id);
  const CopySpread spread = catalog.GetSpread(disks);
  if (AwaitsDeadReplica(chunk_id, spread)) return std::nullopt;

  // The source is the fullest disk whose zone has another replica.
  std::ranges::sort(disks, std::greater(),
                    [&](DiskIndex disk) { return catalog.GetDisk(disk).GetUsedFraction(); });
  for (size_t index = 0; index < disks.size(); ++index) {
    DiskList kept_disks = disks;
    kept_disks.erase(kept_disks.begin() + index);
    if (catalog.GetSpread(kept_disks).GetZoneCount() < spread.GetZoneCount()) continue;
    DiskList destinations = placement_.FindSubstituteCandidates(kept_disks);
    if (destinations.empty()) continue;
    const DiskList conflicts = spreads_.FindConflicts(chunk_id, kept_disks, destinations);
    const auto has_conflict = [&](DiskIndex disk) {
      return std::ranges::count(conflicts, disk) > 0;
    };
    destinations.erase(std::ranges::remove_if(destinations, has_conflict).begin(),
                       destinations.end());
    // As in a repair, few destinations keep the number of copysets low.
    const size_t choice_count = std::min(
        destinations.size(),
        placement_.GetSubstituteLimit(disks[index], catalog.GetDisk(disks[index]).stored_bytes));
    return ReplicaMove{disks[index], destinations[GetChunkSlot(chunk_id) % choice_count]};
  }
  return std::nullopt;
}

}  // namespace rackfs
