#pragma once

namespace rackfs {

// Requests transparent huge pages for the heap, once an arena of the allocator has grown to tens of
// MiB. A small process keeps its resident size. Has no effect in a build without jemalloc.
void EnableHugePagesForLargeHeap();

// Returns the free pages of all arenas to the system at once. Has no effect without jemalloc.
void ReleaseFreeHeapPages();

}  // namespace rackfs
