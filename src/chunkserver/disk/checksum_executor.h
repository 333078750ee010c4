#pragma once

#include <cstdint>
#include <memory>
#include <type_traits>
#include <utility>

#include "runtime/runtime.h"

namespace rackfs {

// Runs a pass over bulk data on the event loop, or on another thread if it is long enough to repay
// the handoff. See journal/dense-servers.md.
//
// Thread ownership: belongs to `runtime`.
class ChecksumExecutor {
 public:
  ChecksumExecutor(Runtime& runtime, uint64_t min_offloaded_bytes)
      : runtime_(runtime), min_offloaded_bytes_(min_offloaded_bytes) {}

  bool ShouldOffload(uint64_t byte_count) const { return byte_count >= min_offloaded_bytes_; }

  // Returns the result of `work`, which reads `byte_count` bytes and must own them, as for
  // Runtime::Offload(). Suspends only if ShouldOffload(byte_count).
  template <typename Work, typename Result = std::invoke_result_t<Work>>
  Task<Result> RunWork(uint64_t byte_count, Work work) const {
    if (!ShouldOffload(byte_count)) co_return work();
    const auto result = std::make_shared<Result>();
    co_await runtime_.Offload([result, work = std::move(work)] { *result = work(); });
    co_return std::move(*result);
  }

 private:
  Runtime& runtime_;
  const uint64_t min_offloaded_bytes_;
};

}  // namespace rackfs
