#pragma once

#include <malloc.h>

#include <cstdint>

#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
#include <sanitizer/allocator_interface.h>
#endif

namespace rackfs {

// Returns the bytes that the process has allocated from the C library or a sanitizer and has not
// freed. For tests and benchmarks that do not link jemalloc.
inline int64_t GetAllocatedBytes() {
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
  return static_cast<int64_t>(__sanitizer_get_current_allocated_bytes());
#else
  const struct mallinfo2 info = mallinfo2();
  return static_cast<int64_t>(info.uordblks + info.hblkhd);
#endif
}

}  // namespace rackfs
