#include "cli/node/huge_pages.h"

#include <jemalloc/jemalloc.h>
#include <sys/mman.h>

#include <absl/strings/str_format.h>

#include "common/constants.h"

// Null in executables that use the allocator of a sanitizer or of the C library.
#pragma weak mallctl

namespace rackfs {
namespace {

// An arena maps regions of exponentially growing size.
constexpr size_t kMinHugePageRegionBytes = 16 * kMiB;

extent_hooks_t* default_hooks = nullptr;

void* AllocateRegion(extent_hooks_t* /*hooks*/, void* address, size_t size, size_t alignment,
                     bool* is_zeroed, bool* is_committed, unsigned arena_index) {
  void* const region = default_hooks->alloc(default_hooks, address, size, alignment, is_zeroed,
                                            is_committed, arena_index);
  if (region != nullptr && size >= kMinHugePageRegionBytes) madvise(region, size, MADV_HUGEPAGE);
  return region;
}

// Adjacent mappings can always be merged. The default hook initializes the allocator state of a
// thread that has only freed memory so far, which allocates while the arena is locked and
// deadlocks.
bool MergeRegions(extent_hooks_t* /*hooks*/, void* /*first_address*/, size_t /*first_size*/,
                  void* /*second_address*/, size_t /*second_size*/, bool /*is_committed*/,
                  unsigned /*arena_index*/) {
  constexpr bool kHasFailed = false;
  return kHasFailed;
}

template <typename Value>
bool ReadAllocatorValue(const char* name, Value& value) {
  size_t size = sizeof(Value);  // NOLINT(bugprone-sizeof-expression): some values are pointers.
  return mallctl(name, static_cast<void*>(&value), &size, nullptr, 0) == 0;
}

}  // namespace

// jemalloc's own option applies to every role of the executable, and from the first allocation.
void EnableHugePagesForLargeHeap() {
  unsigned arena_count = 0;
  if (mallctl == nullptr || !ReadAllocatorValue("opt.narenas", arena_count) ||
      !ReadAllocatorValue("arena.0.extent_hooks", default_hooks)) {
    return;
  }
  static extent_hooks_t hooks = *default_hooks;
  hooks.alloc = AllocateRegion;
  hooks.merge = MergeRegions;
  extent_hooks_t* new_hooks = &hooks;
  for (unsigned index = 0; index < arena_count; ++index) {
    mallctl(absl::StrFormat("arena.%d.extent_hooks", index).c_str(), nullptr, nullptr,
            static_cast<void*>(&new_hooks), sizeof(extent_hooks_t*));
  }
}

void ReleaseFreeHeapPages() {
  if (mallctl == nullptr) return;
  mallctl(absl::StrFormat("arena.%d.purge", MALLCTL_ARENAS_ALL).c_str(), nullptr, nullptr, nullptr,
          0);
}

}  // namespace rackfs
