#pragma once

namespace rackfs {

// Requests transparent huge pages for the heap, once an arena of the allocator has grown to tens of
// MiB. A small process keeps its resident size. Has no effect in a build without jemalloc.
void EnableHugePagesForLargeHeap();

}  // namespace rackfs
