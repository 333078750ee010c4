#pragma once

#include <bitset>
#include <cstddef>
#include <list>
#include <memory>

#include "common/constants.h"
#include "common/mutex.h"

namespace rackfs {

// Allocates large buffers from mappings on huge pages, and recycles them. malloc would fault in
// each frame again, and its 4 KiB pages split a frame into several requests to the device. See
// journal/buffer-pool.md.
//
// Thread ownership: thread-safe. Lifetime: must outlive its allocations.
class BufferPool {
 public:
  static constexpr size_t kSegmentBytes = 8 * kMiB;

  // The pool of Buffer::Allocate().
  static BufferPool& GetInstance();

  // Returns `size` > 0 page-aligned bytes.
  std::shared_ptr<char> AllocateBytes(size_t size);

  // Unmaps the segments that have been unused since the previous call.
  void ReleaseIdleSegments();

  // Excludes allocations above kSegmentBytes, which are mapped separately.
  size_t GetMappedBytes();

 private:
  static constexpr size_t kUnitBytes = 16 * kKiB;
  static constexpr size_t kUnitCount = kSegmentBytes / kUnitBytes;
  using UnitSet = std::bitset<kUnitCount>;

  struct Segment {
    std::shared_ptr<char> memory;
    UnitSet free_units = UnitSet().set();
    size_t free_unit_count = kUnitCount;
    bool is_recently_used = true;
  };
  using SegmentList = std::list<Segment>;

  // Returns the first of `unit_count` consecutive free units, or kUnitCount.
  static size_t FindFreeUnits(const Segment& segment, size_t unit_count);
  static void ToggleUnits(Segment& segment, size_t first_unit, size_t unit_count);
  void ReleaseUnits(SegmentList::iterator segment, size_t first_unit, size_t unit_count);

  Mutex mutex_;
  // Allocation is first-fit, so the last segments are the first to become unused.
  SegmentList segments_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
