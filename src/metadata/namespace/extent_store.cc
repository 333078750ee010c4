#include "metadata/namespace/extent_store.h"

#include <algorithm>
#include <atomic>

#include <absl/container/flat_hash_set.h>

#include "common/parallel_ranges.h"
#include "metadata/metadata_limits.h"

namespace rackfs::metadata {
namespace {

constexpr size_t kMaxExaminedSegments = 128;

// Segments up to this size are copied rather than shared where they adjoin other extents, so that
// concatenations and appends after a snapshot do not accumulate tiny segments.
constexpr size_t kSmallSegmentExtents = 8;

// Returns the index of the segment that contains `offset`, or the segment count.
size_t FindSegment(const ExtentList& list, uint64_t offset) {
  const std::span<const SegmentReference> references = list.segments.GetReferences();
  return std::ranges::upper_bound(references, offset, {}, &SegmentReference::end_offset) -
         references.begin();
}

uint64_t GetStartOffset(const ExtentList& list, size_t index) {
  return index == 0 ? 0 : list.segments[index - 1].end_offset;
}

}  // namespace

uint64_t GetTotalLength(std::span<const Extent> extents) {
  uint64_t length = 0;
  for (const Extent& extent : extents) length += extent.GetLength();
  return length;
}

void ExtentStore::VisitExtents(const ExtentList& list, uint64_t offset, uint64_t length,
                               Visitor visitor) const {
  if (offset >= list.GetSize() || length == 0) return;
  const uint64_t end = offset + std::min(length, list.GetSize() - offset);
  size_t index = FindSegment(list, offset);
  for (uint64_t position = GetStartOffset(list, index);; ++index) {
    for (const Extent& extent : segments_[list.segments[index].slot].extents.GetView()) {
      const uint64_t extent_end = position + extent.GetLength();
      if (extent_end > offset) {
        const uint64_t start = std::max(position, offset);
        const Extent slice = extent.GetSlice(start - position, std::min(extent_end, end) - start);
        if (!visitor(start, slice) || extent_end >= end) return;
      }
      position = extent_end;
    }
  }
}

uint64_t ExtentStore::SkipExtents(const ExtentList& list, uint64_t offset, uint64_t end,
                                  absl::FunctionRef<bool(const Extent&)> predicate) const {
  if (offset >= list.GetSize()) return offset;
  absl::flat_hash_set<SegmentSlot> examined_slots;
  for (size_t index = FindSegment(list, offset); index < list.segments.GetCount() && offset < end &&
                                                 examined_slots.size() < kMaxExaminedSegments;
       ++index) {
    const SegmentReference& reference = list.segments[index];
    if (examined_slots.insert(reference.slot).second &&
        !std::ranges::all_of(segments_[reference.slot].extents.GetView(), predicate)) {
      break;
    }
    offset = std::min(reference.end_offset, end);
  }
  return offset;
}

uint32_t ExtentStore::GetShareCount(const ExtentList& list, uint64_t offset) const {
  return segments_[list.segments[FindSegment(list, offset)].slot].reference_count;
}

bool ExtentStore::ContainsHole(const ExtentList& list) const {
  return std::ranges::any_of(list.segments.GetReferences(), [&](const SegmentReference& reference) {
    return segments_[reference.slot].extents.HasHole();
  });
}

void ExtentStore::WriteExtents(ExtentList& list, uint64_t offset, std::span<const Extent> extents) {
  if (offset < list.GetSize()) {
    ReplaceRange(list, offset, GetTotalLength(extents), extents);
    return;
  }
  ResizeList(list, offset);
  for (const Extent& extent : extents) AppendExtent(list, extent);
}

void ExtentStore::ResizeList(ExtentList& list, uint64_t size) {
  const uint64_t old_size = list.GetSize();
  if (size > old_size) AppendExtent(list, Extent::MakeHole(size - old_size));
  if (size < old_size) ReplaceRange(list, size, old_size - size, {});
}

void ExtentStore::PlanRange(const ExtentList& source, uint64_t offset, uint64_t length,
                            ConcatenationPlan& plan) const {
  const uint64_t end = offset + length;
  plan.size += length;
  size_t index = FindSegment(source, offset);
  for (uint64_t position = offset; position < end; ++index) {
    const SegmentReference& reference = source.segments[index];
    const uint64_t piece_length = std::min(reference.end_offset, end) - position;
    const bool is_whole = piece_length == reference.end_offset - GetStartOffset(source, index);
    const bool is_at_boundary = position == offset || reference.end_offset >= end;
    if (is_whole &&
        (!is_at_boundary || segments_[reference.slot].extents.GetCount() > kSmallSegmentExtents)) {
      plan.pieces.emplace_back(ConcatenationPlan::SharedSegment{reference.slot, piece_length});
    } else {
      VisitExtents(source, position, piece_length, [&](uint64_t, const Extent& extent) {
        plan.pieces.emplace_back(extent);
        ++plan.copied_extent_count;
        return true;
      });
    }
    ++plan.segment_count;
    position += piece_length;
  }
}

ExtentList ExtentStore::BuildList(const ConcatenationPlan& plan) {
  ExtentList list;
  for (const auto& piece : plan.pieces) {
    if (const auto* segment = std::get_if<ConcatenationPlan::SharedSegment>(&piece)) {
      AppendSegment(list, segment->slot, segment->length);
    } else {
      AppendExtent(list, std::get<Extent>(piece));
    }
  }
  return list;
}

ExtentList ExtentStore::CopyList(const ExtentList& list) {
  for (const SegmentReference& reference : list.segments.GetReferences()) {
    ++segments_.GetMutable(reference.slot).reference_count;
  }
  return list;
}

void ExtentStore::ClearList(ExtentList& list) {
  for (const SegmentReference& reference : list.segments.GetReferences())
    RemoveSegmentReference(reference.slot);
  list = {};
}

void ExtentStore::ReleaseSegments(int64_t& budget) {
  while (budget > 0 && !unreferenced_slots_.empty()) {
    const SegmentSlot slot = unreferenced_slots_.extract(unreferenced_slots_.begin()).value();
    const Segment segment = std::exchange(segments_.GetMutable(slot), {});
    for (const Extent& extent : segment.extents.GetView()) {
      if (extent.IsHole()) continue;
      cluster_.RemoveReference(extent.GetChunkId(), extent.GetLength());
      if (cluster_.GetChunks().FindChunk(extent.GetChunkId())->referenced_bytes == 0) {
        budget -= kChunkRemovalCost *
                  static_cast<int64_t>(cluster_.CountCollectedChunks(extent.GetChunkId()));
      }
    }
    budget -= std::ssize(segment.extents.GetView());
    ChargeOwner(segment.owner, -1, -std::ssize(segment.extents.GetView()));
    free_slots_.insert(slot);
  }
}

bool ExtentStore::LoadReference(ExtentList& list, SegmentSlot slot) {
  if (slot >= segments_.GetSize() || segments_[slot].extents.GetCount() == 0) return false;
  Segment& segment = segments_.GetMutable(slot);
  std::atomic_ref(segment.reference_count).fetch_add(1, std::memory_order_relaxed);
  list.segments.AppendReference({list.GetSize() + GetTotalLength(segment.extents.GetView()), slot});
  list.extent_count += segment.extents.GetCount();
  return list.GetSize() <= kMaxFileBytes;
}

void ExtentStore::AssignOwner(const ExtentList& list, TeamId owner) {
  for (const SegmentReference& reference : list.segments.GetReferences()) {
    TeamId expected_owner = kAdministratorTeamId;
    std::atomic_ref(segments_.GetMutable(reference.slot).owner)
        .compare_exchange_strong(expected_owner, owner, std::memory_order_relaxed);
  }
}

void ExtentStore::FinishLoading() {
  const auto is_unreferenced = [&](SegmentSlot slot) {
    return segments_[slot].reference_count == 0;
  };
  for (const SegmentSlot slot : SelectIndexesInParallel(segments_.GetSize(), is_unreferenced)) {
    (segments_[slot].extents.GetCount() == 0 ? free_slots_ : unreferenced_slots_).insert(slot);
  }
  struct Counts {
    int64_t segment_count = 0;
    int64_t extent_count = 0;
  };
  const auto count_by_owner = [&](size_t begin, size_t end) {
    std::vector<Counts> counts;
    for (size_t slot = begin; slot < end; ++slot) {
      const Segment& segment = segments_[slot];
      if (segment.extents.GetCount() == 0) continue;
      if (segment.owner >= counts.size()) counts.resize(size_t{segment.owner} + 1);
      ++counts[segment.owner].segment_count;
      counts[segment.owner].extent_count += std::ssize(segment.extents.GetView());
    }
    return counts;
  };
  for (const std::vector<Counts>& counts :
       MapParallelRanges(segments_.GetSize(), kMinParallelElementCount, count_by_owner)) {
    for (TeamId owner = 0; owner < counts.size(); ++owner) {
      ChargeOwner(owner, counts[owner].segment_count, counts[owner].extent_count);
    }
  }
}

void ExtentStore::AppendExtent(ExtentList& list, const Extent& extent) {
  if (list.GetSize() > 0) {
    SegmentReference& last = list.segments.GetMutableLast();
    if (const Segment& segment = segments_[last.slot];
        segment.reference_count > 1 && segment.extents.GetCount() <= kSmallSegmentExtents) {
      const SegmentSlot copy = CreateSegment(ExtentArray(segment.extents).GetView());
      RemoveSegmentReference(std::exchange(last.slot, copy));
    }
    if (segments_[last.slot].reference_count == 1 &&
        TryExtendSegment(segments_.GetMutable(last.slot), extent, list.extent_count)) {
      last.end_offset += extent.GetLength();
      AddChunkReference(extent);
      return;
    }
  }
  list.segments.AppendReference({list.GetSize() + extent.GetLength(), CreateSegment({&extent, 1})});
  ++list.extent_count;
}

void ExtentStore::AppendSegment(ExtentList& list, SegmentSlot slot, uint64_t length) {
  Segment& segment = segments_.GetMutable(slot);
  ++segment.reference_count;
  list.segments.AppendReference({list.GetSize() + length, slot});
  list.extent_count += segment.extents.GetCount();
}

void ExtentStore::ReplaceRange(ExtentList& list, uint64_t offset, uint64_t length,
                               std::span<const Extent> extents) {
  // The rebuilt segments include the bytes next to the range, whose extents may merge with it.
  const uint64_t end = std::min(offset + length, list.GetSize());
  const size_t first_index = FindSegment(list, offset == 0 ? 0 : offset - 1);
  const size_t end_index = std::min(FindSegment(list, end) + 1, list.segments.GetCount());
  uint64_t position = GetStartOffset(list, first_index);

  std::vector<Extent> merged;
  const auto add_extent = [&](uint64_t, const Extent& extent) {
    if (merged.empty() || !merged.back().TryMerge(extent)) merged.push_back(extent);
    return true;
  };
  VisitExtents(list, position, offset - position, add_extent);
  for (const Extent& extent : extents) add_extent(0, extent);
  VisitExtents(list, end, GetStartOffset(list, end_index) - end, add_extent);

  // Equal parts keep the new segments at least half full.
  std::vector<SegmentReference> references;
  const size_t part_count = (merged.size() + kMaxSegmentExtents - 1) / kMaxSegmentExtents;
  for (size_t part = 0; part < part_count; ++part) {
    const std::span<const Extent> part_extents(
        merged.data() + merged.size() * part / part_count,
        merged.data() + merged.size() * (part + 1) / part_count);
    position += GetTotalLength(part_extents);
    references.push_back({position, CreateSegment(part_extents)});
  }

  for (size_t index = first_index; index < end_index; ++index) {
    list.extent_count -= segments_[list.segments[index].slot].extents.GetCount();
    RemoveSegmentReference(list.segments[index].slot);
  }
  list.extent_count += merged.size();
  list.segments.ReplaceRange(first_index, end_index, references);
}

SegmentSlot ExtentStore::CreateSegment(std::span<const Extent> extents) {
  const SegmentSlot slot = free_slots_.empty() ? static_cast<SegmentSlot>(segments_.AddElement())
                                               : free_slots_.extract(free_slots_.begin()).value();
  segments_.GetMutable(slot) = {
      .extents = ExtentArray(extents), .reference_count = 1, .owner = owner_};
  for (const Extent& extent : extents) AddChunkReference(extent);
  ChargeOwner(owner_, 1, std::ssize(extents));
  return slot;
}

void ExtentStore::RemoveSegmentReference(SegmentSlot slot) {
  if (--segments_.GetMutable(slot).reference_count == 0) unreferenced_slots_.insert(slot);
}

void ExtentStore::AddChunkReference(const Extent& extent) {
  if (!extent.IsHole()) cluster_.AddReference(extent.GetChunkId(), extent.GetLength());
}

bool ExtentStore::TryExtendSegment(Segment& segment, const Extent& extent, uint32_t& extent_count) {
  if (segment.extents.TryMerge(extent)) return true;
  if (segment.extents.GetCount() == kMaxSegmentExtents) return false;
  segment.extents.AppendExtent(extent);
  ++extent_count;
  ChargeOwner(segment.owner, 0, 1);
  return true;
}

void ExtentStore::ChargeOwner(TeamId owner, int64_t segment_count, int64_t extent_count) {
  memory_.AddBytes(owner, segment_count * kSegmentBytes + extent_count * int64_t{sizeof(Extent)});
  stored_extent_count_ += extent_count;
}

}  // namespace rackfs::metadata
