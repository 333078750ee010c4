#pragma once

#include <algorithm>
#include <cstddef>
#include <thread>
#include <vector>

#include <absl/functional/function_ref.h>

namespace rackfs {

// Divides [0, `count`) into consecutive ranges of at least `min_range_size` elements, at most one
// for each core, and calls `process_range(begin, end)` for all of them concurrently. It blocks, so
// it must not run on an event loop. A single range runs on the calling thread.
inline void RunParallelRanges(size_t count, size_t min_range_size,
                              absl::FunctionRef<void(size_t begin, size_t end)> process_range) {
  const size_t range_count = std::max<size_t>(
      1, std::min<size_t>(count / min_range_size, std::thread::hardware_concurrency()));
  std::vector<std::jthread> threads;
  for (size_t index = 1; index < range_count; ++index) {
    threads.emplace_back(process_range, count * index / range_count,
                         count * (index + 1) / range_count);
  }
  process_range(0, count / range_count);
}

}  // namespace rackfs
