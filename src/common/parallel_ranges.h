#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <thread>
#include <type_traits>
#include <vector>

#include <absl/functional/function_ref.h>

namespace rackfs {

// A range of fewer cheap elements does not pay for its thread.
inline constexpr size_t kMinParallelElementCount = 16'384;

inline size_t CountParallelRanges(size_t count, size_t min_range_size) {
  if (count < 2 * min_range_size) return 1;
  return std::min<size_t>(count / min_range_size,
                          std::max(std::thread::hardware_concurrency(), 1U));
}

// Divides [0, `count`) into consecutive ranges of at least `min_range_size` elements, at most one
// for each core, and calls `process_range(begin, end)` for all of them concurrently. It blocks, so
// it must not run on an event loop. A single range runs on the calling thread.
inline void RunParallelRanges(size_t count, size_t min_range_size,
                              absl::FunctionRef<void(size_t begin, size_t end)> process_range) {
  const size_t range_count = CountParallelRanges(count, min_range_size);
  std::vector<std::jthread> threads;
  for (size_t index = 1; index < range_count; ++index) {
    threads.emplace_back(process_range, count * index / range_count,
                         count * (index + 1) / range_count);
  }
  process_range(0, count / range_count);
}

// Like RunParallelRanges(), and returns the result of each range, in their order.
template <typename Function>
auto MapParallelRanges(size_t count, size_t min_range_size, Function process_range) {
  using Result = std::invoke_result_t<Function, size_t, size_t>;
  const size_t range_count = CountParallelRanges(count, min_range_size);
  std::deque<Result> results(range_count);
  RunParallelRanges(range_count, 1, [&](size_t index, size_t /*end*/) {
    results[index] = process_range(count * index / range_count, count * (index + 1) / range_count);
  });
  return results;
}

// Returns the indexes below `count` that satisfy `predicate`, in ascending order.
template <typename Predicate>
std::vector<uint32_t> SelectIndexesInParallel(size_t count, Predicate predicate) {
  const auto select_range = [&](size_t begin, size_t end) {
    std::vector<uint32_t> indexes;
    for (size_t index = begin; index < end; ++index) {
      if (predicate(index)) indexes.push_back(index);
    }
    return indexes;
  };
  std::vector<uint32_t> indexes;
  for (const auto& part : MapParallelRanges(count, kMinParallelElementCount, select_range)) {
    indexes.insert(indexes.end(), part.begin(), part.end());
  }
  return indexes;
}

}  // namespace rackfs
