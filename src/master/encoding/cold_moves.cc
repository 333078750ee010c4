#include "master/encoding/cold_moves.h"

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "master/control/placement/cold_code.h"

namespace rackfs {
namespace {

constexpr size_t kMaxMoveCount = 2048;

// Returns a move that gives the chunk on `disks` a position in `layout`, and costs no rack or zone.
std::optional<ReplicaMove> PlanMove(LeaderTerm& term, const ColdLayout& layout, ChunkId chunk_id,
                                    const DiskList& disks, bool keeps_standard_spread) {
  const DiskCatalog& catalog = term.GetContext().GetCatalog();
  const auto find_source = [&](DiskIndex destination) {
    return std::ranges::find_if(disks, [&](DiskIndex source) {
      DiskList kept_disks = disks;
      kept_disks.erase(std::ranges::find(kept_disks, source));
      return !catalog.GetSpread(kept_disks).HasRack(catalog.GetDisk(destination).rack) &&
             catalog.KeepsZones(kept_disks, source, destination) &&
             term.GetStripeSpreads().KeepsRetiredSpread(chunk_id, kept_disks, destination) &&
             (!keeps_standard_spread ||
              term.GetStripeSpreads().KeepsSpread(chunk_id, kept_disks, destination));
    });
  };
  const std::optional<DiskIndex> destination = ChooseColdDisk(
      catalog, layout, [&](DiskIndex disk) { return find_source(disk) != disks.end(); },
      std::bind_front(&Runtime::GetRandomBelow, &term.GetContext().runtime));
  if (!destination) return std::nullopt;
  return ReplicaMove{*find_source(*destination), *destination};
}

}  // namespace

bool RequestColdMoves(LeaderTerm& term, ColdLayout layout, std::span<const ChunkId> chunk_ids) {
  const LeaderContext& context = term.GetContext();
  RedundancyTracker& tracker = term.GetTracker();
  std::vector<std::pair<ChunkId, DiskList>> members;
  bool is_moving = false;
  for (const ChunkId chunk_id : chunk_ids) {
    if (context.GetChunks().FindChunk(chunk_id) == nullptr) return false;
    is_moving |= tracker.GetMoves().contains(chunk_id);
    members.emplace_back(chunk_id, ListGoodDisks(context, chunk_id));
    if (members.back().second.empty()) return false;
  }
  const auto is_movable = [&](ChunkId chunk_id) {
    return tracker.IsChunkMovable(chunk_id) ||
           (context.GetChunks().FindChunk(chunk_id)->is_single_copy &&
            !tracker.FindPriority(chunk_id));
  };
  // The members that are left without a position should be those that can move.
  const auto movable_members = std::ranges::partition(
      members, [&](const auto& member) { return !is_movable(member.first); });
  std::ranges::sort(movable_members, {}, [](const auto& member) {
    return std::pair(member.second.size(), member.first);
  });
  std::erase_if(members, [&](const auto& member) { return layout.AddMember(member.second); });
  if (members.empty()) return false;
  if (is_moving || tracker.GetMoves().size() >= kMaxMoveCount) return true;
  for (const auto& [chunk_id, disks] : members) {
    if (!is_movable(chunk_id)) continue;
    // A single copy that only shares its host still fills its rack.
    ColdLayout others = layout;
    for (const auto& [other_id, other_disks] : members) {
      if (other_id != chunk_id && other_disks.size() == 1)
        others.AddExcessMember(other_disks.front());
    }
    std::optional<ReplicaMove> move;
    if (context.GetState().GetStripes().IsCommittedMember(chunk_id))
      move = PlanMove(term, others, chunk_id, disks, /*keeps_standard_spread=*/true);
    if (!move) move = PlanMove(term, others, chunk_id, disks, /*keeps_standard_spread=*/false);
    if (!move) continue;
    layout.AddMember({&move->destination, 1});
    tracker.RequestMove(chunk_id, *move);
    term.GetStripeSpreads().RecordCopy(chunk_id, move->destination);
    is_moving = true;
  }
  return is_moving;
}

}  // namespace rackfs
