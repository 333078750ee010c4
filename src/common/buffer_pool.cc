#include "common/buffer_pool.h"

#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <utility>

#include "common/check.h"

namespace rackfs {
namespace {

std::shared_ptr<char> MapMemory(size_t size) {
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  RACKFS_CHECK(address != MAP_FAILED);
  // Only a hint, which fails on a kernel without transparent huge pages.
  madvise(address, size, MADV_HUGEPAGE);
  return {static_cast<char*>(address), [size](char* memory) { munmap(memory, size); }};
}

}  // namespace

BufferPool& BufferPool::GetInstance() {
  static BufferPool* const pool = [] {
    // The child of a fork() has none of the threads that could hold the mutex.
    const auto unlock_pool = [] { GetInstance().mutex_.unlock(); };
    RACKFS_CHECK(pthread_atfork([] { GetInstance().mutex_.lock(); }, unlock_pool, unlock_pool) ==
                 0);
    return new BufferPool;
  }();
  return *pool;
}

std::shared_ptr<char> BufferPool::AllocateBytes(size_t size) {
  if (size > kSegmentBytes) return MapMemory(size);
  const size_t unit_count = (size + kUnitBytes - 1) / kUnitBytes;
  const MutexLock lock(mutex_);
  for (auto segment = segments_.begin();; ++segment) {
    if (segment == segments_.end()) segment = segments_.insert(segment, {MapMemory(kSegmentBytes)});
    const size_t first_unit = FindFreeUnits(*segment, unit_count);
    if (first_unit == kUnitCount) continue;
    ToggleUnits(*segment, first_unit, unit_count);
    segment->free_unit_count -= unit_count;
    return {segment->memory.get() + first_unit * kUnitBytes,
            [=, this](char* /*memory*/) { ReleaseUnits(segment, first_unit, unit_count); }};
  }
}

void BufferPool::ReleaseIdleSegments() {
  // Destroyed after `lock`, so that unmapping does not block other threads.
  SegmentList released_segments;
  const MutexLock lock(mutex_);
  for (auto next_segment = segments_.begin(); next_segment != segments_.end();) {
    const auto segment = next_segment++;
    if (!std::exchange(segment->is_recently_used, false) &&
        segment->free_unit_count == kUnitCount) {
      released_segments.splice(released_segments.end(), segments_, segment);
    }
  }
}

size_t BufferPool::GetMappedBytes() {
  const MutexLock lock(mutex_);
  return segments_.size() * kSegmentBytes;
}

size_t BufferPool::FindFreeUnits(const Segment& segment, size_t unit_count) {
  if (segment.free_unit_count < unit_count) return kUnitCount;
  // Holds the units at which `run_length` free units start.
  UnitSet run_starts = segment.free_units;
  for (size_t run_length = 1; run_length < unit_count;) {
    const size_t shift = std::min(run_length, unit_count - run_length);
    run_starts &= run_starts >> shift;
    run_length += shift;
  }
  return run_starts._Find_first();
}

void BufferPool::ToggleUnits(Segment& segment, size_t first_unit, size_t unit_count) {
  segment.free_units ^= UnitSet().set() >> (kUnitCount - unit_count) << first_unit;
  segment.is_recently_used = true;
}

void BufferPool::ReleaseUnits(SegmentList::iterator segment, size_t first_unit, size_t unit_count) {
  const MutexLock lock(mutex_);
  ToggleUnits(*segment, first_unit, unit_count);
  segment->free_unit_count += unit_count;
}

}  // namespace rackfs
