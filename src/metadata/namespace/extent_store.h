#pragma once

#include <cstdint>
#include <span>
#include <variant>
#include <vector>

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "common/copy_on_write.h"
#include "metadata/cluster/cluster_state.h"
#include "metadata/namespace/extent.h"
#include "metadata/namespace/extent_array.h"
#include "metadata/namespace/segment_list.h"
#include "metadata/teams/memory_ledger.h"

namespace rackfs::metadata {

// Up to kMaxSegmentExtents consecutive extents, which files can share. A free slot has none.
struct Segment {
  ExtentArray extents;
  uint32_t reference_count = 0;
  // The team that is charged for the segment: that of the first file that used it.
  TeamId owner = kAdministratorTeamId;
};
static_assert(sizeof(Segment) == 32);

// The content of one file. Only ExtentStore changes it.
struct ExtentList {
  uint64_t GetSize() const { return segments.GetCount() == 0 ? 0 : segments.GetLast().end_offset; }

  [[no_unique_address]] SegmentList segments;
  uint32_t extent_count = 0;
};
static_assert(sizeof(ExtentList) == 16);

// The content of a file that is yet to be built from ranges of other files.
struct ConcatenationPlan {
  struct SharedSegment {
    SegmentSlot slot = 0;
    uint64_t length = 0;
  };

  std::vector<std::variant<Extent, SharedSegment>> pieces;
  uint64_t size = 0;
  size_t copied_extent_count = 0;
  // An upper bound for the resulting list.
  size_t segment_count = 0;
};

// The extents of all files, in reference-counted segments. A segment holds the chunk references of
// its extents once, however many files share it, and is changed in place only if it is not shared.
// Unreferenced segments keep their chunk references until ReleaseSegments().
//
// Lifetime: `cluster` must outlive the store.
class ExtentStore {
 public:
  using Segments = CopyOnWriteArray<Segment, 32>;
  using Visitor = absl::FunctionRef<bool(uint64_t file_offset, const Extent&)>;

  explicit ExtentStore(ClusterState& cluster) : cluster_(cluster) {}

  // Selects the team that is charged for the segments that are created from now on.
  void SetOwner(TeamId owner) { owner_ = owner; }
  // Includes unreferenced segments.
  const MemoryLedger& GetMemory() const { return memory_; }
  int64_t GetStoredExtentCount() const { return stored_extent_count_; }

  // Visits the extents of a range, cut at its ends and at the end of the list, until `visitor`
  // returns false. `visitor` must not change the store.
  void VisitExtents(const ExtentList& list, uint64_t offset, uint64_t length,
                    Visitor visitor) const;

  // Returns an offset from `offset` to `end` before which all extents from `offset` on satisfy
  // `predicate`. It examines a shared segment once, and a bounded number of extents.
  uint64_t SkipExtents(const ExtentList& list, uint64_t offset, uint64_t end,
                       absl::FunctionRef<bool(const Extent&)> predicate) const;

  // Lets the cache misses of an append overlap with those of its validation.
  void PrefetchLastSegment(const ExtentList& list) const {
    if (list.GetSize() == 0) return;
    __builtin_prefetch(&segments_[list.segments.GetLast().slot].extents.GetView().back());
  }

  // Returns the number of references to the segment at `offset`, which must lie within `list`.
  uint32_t GetShareCount(const ExtentList& list, uint64_t offset) const;

  // Takes time proportional to the number of segments.
  bool ContainsHole(const ExtentList& list) const;

  // Replaces the bytes at `offset` with `extents`. A gap after the end of `list` becomes a hole.
  void WriteExtents(ExtentList& list, uint64_t offset, std::span<const Extent> extents);

  // Removes the bytes after `size`, or appends a hole.
  void ResizeList(ExtentList& list, uint64_t size);

  // Adds a range, which must lie within `source`, to `plan`.
  void PlanRange(const ExtentList& source, uint64_t offset, uint64_t length,
                 ConcatenationPlan& plan) const;
  ExtentList BuildList(const ConcatenationPlan& plan);

  ExtentList CopyList(const ExtentList& list);
  void ClearList(ExtentList& list);

  size_t GetUnreferencedCount() const { return unreferenced_slots_.size(); }

  // Frees unreferenced segments while `budget` is positive, and subtracts the cost from it.
  void ReleaseSegments(int64_t& budget);

  const Segments& GetSegments() const { return segments_; }
  Segments::Capture CaptureSegments() { return segments_.CaptureElements(); }

  // To load a snapshot, add every slot, rebuild every list, assign the owners, and then call
  // FinishLoading(). Several threads may call LoadReference() or AssignOwner() at once.
  void LoadSegments(Segments::Fragment segments) { segments_.AppendFragment(std::move(segments)); }
  // Returns false if `slot` holds no segment or `list` would exceed kMaxFileBytes.
  bool LoadReference(ExtentList& list, SegmentSlot slot);
  // Loaded segments belong to the administrator. This passes those of `list` on to `owner`.
  void AssignOwner(const ExtentList& list, TeamId owner);
  void FinishLoading();

 private:
  void AppendExtent(ExtentList& list, const Extent& extent);
  void AppendSegment(ExtentList& list, SegmentSlot slot, uint64_t length);

  // The range must either reach the end of `list` or have the total length of `extents`.
  void ReplaceRange(ExtentList& list, uint64_t offset, uint64_t length,
                    std::span<const Extent> extents);

  // Returns a segment with one reference.
  SegmentSlot CreateSegment(std::span<const Extent> extents);
  void RemoveSegmentReference(SegmentSlot slot);
  void AddChunkReference(const Extent& extent);
  // Returns false if `segment` is full. Increments `extent_count` unless `extent` is merged.
  bool TryExtendSegment(Segment& segment, const Extent& extent, uint32_t& extent_count);
  void ChargeOwner(TeamId owner, int64_t segment_count, int64_t extent_count);

  ClusterState& cluster_;
  Segments segments_;
  absl::btree_set<SegmentSlot> free_slots_;
  absl::btree_set<SegmentSlot> unreferenced_slots_;
  TeamId owner_ = kAdministratorTeamId;
  MemoryLedger memory_;
  int64_t stored_extent_count_ = 0;
};

uint64_t GetTotalLength(std::span<const Extent> extents);

}  // namespace rackfs::metadata
