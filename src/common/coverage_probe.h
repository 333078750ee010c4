#pragma once

#include <array>
#include <atomic>
#include <span>
#include <string_view>

namespace rackfs {

// Records whether this process has reached a named state.
//
// Thread ownership: thread-safe. Lifetime: static, constructed before main().
class CoverageProbe {
 public:
  explicit CoverageProbe(std::string_view name);

  // Returns the probes of all linked code, in the same order in every process of one binary.
  static std::span<const CoverageProbe* const> GetAllProbes();

  std::string_view GetName() const { return name_; }
  bool IsReached() const { return is_reached_.load(std::memory_order_relaxed); }
  void MarkReached() {
    if (!IsReached()) is_reached_.store(true, std::memory_order_relaxed);
  }

 private:
  const std::string_view name_;
  std::atomic<bool> is_reached_ = false;
};

template <std::array kName>
inline CoverageProbe named_coverage_probe{kName.data()};

}  // namespace rackfs

// Marks a state that the seeded simulation must reach: `rackfs_simulate --require-coverage` fails
// unless one of its seeds executes this statement. `name` is a string literal.
#define RACKFS_COVERAGE_PROBE(name) \
  ::rackfs::named_coverage_probe<std::to_array(name)>.MarkReached()
