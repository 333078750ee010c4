#include "master/control/chunk_classes.h"

#include <utility>

namespace rackfs {
namespace {

constexpr size_t kSlotsPerByte = 4;
constexpr size_t kSlotsPerPage = 1 << 18;
constexpr unsigned kUseMask = 3;

unsigned GetShift(ChunkSlot slot) { return 2 * (slot % kSlotsPerByte); }

}  // namespace

ChunkClasses::Use ChunkClasses::UseMap::GetUse(ChunkSlot slot) const {
  if (slot / kSlotsPerPage >= pages_.size() || pages_[slot / kSlotsPerPage].empty())
    return Use::kNone;
  const uint8_t byte = pages_[slot / kSlotsPerPage][slot % kSlotsPerPage / kSlotsPerByte];
  return static_cast<Use>(byte >> GetShift(slot) & kUseMask);
}

void ChunkClasses::UseMap::AddUse(ChunkSlot slot, Use use) {
  const Use old_use = GetUse(slot);
  if (use <= old_use) return;
  if (slot / kSlotsPerPage >= pages_.size()) pages_.resize(slot / kSlotsPerPage + 1);
  std::vector<uint8_t>& page = pages_[slot / kSlotsPerPage];
  page.resize(kSlotsPerPage / kSlotsPerByte);
  page[slot % kSlotsPerPage / kSlotsPerByte] +=
      (static_cast<unsigned>(use) - static_cast<unsigned>(old_use)) << GetShift(slot);
}

TargetClass ChunkClasses::GetTargetClass(ChunkId chunk_id) const {
  if (endangered_chunk_ids_.contains(chunk_id)) return TargetClass::kStandard;
  if (compacted_chunk_ids.contains(chunk_id)) return TargetClass::kCold;
  const Use use = uses_.GetUse(GetChunkSlot(chunk_id));
  if (use == Use::kStandard) return TargetClass::kStandard;
  return use == Use::kCold ? TargetClass::kCold : TargetClass::kUnchanged;
}

void ChunkClasses::SetUses(UseMap uses) { uses_ = std::move(uses); }

void ChunkClasses::SetEndangeredChunks(absl::btree_set<ChunkId> chunk_ids) {
  endangered_chunk_ids_ = std::move(chunk_ids);
}

}  // namespace rackfs
