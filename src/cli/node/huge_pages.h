#pragma once

namespace rackfs {

// Requests transparent huge pages for the heap, once an arena of the allocator has grown to tens of
// MiB. A small process keeps its resident size. Has no effect in a build without jemalloc.
void EnableHugePagesForLargeHeap();

// Exempts the later allocations of the calling thread, because the first access to a huge page can
// stall it for 10 ms on a virtual machine. See journal/master-background-work.md.
void DisableHugePagesForThread();

}  // namespace rackfs
