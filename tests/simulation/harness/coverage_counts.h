#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string_view>

namespace rackfs {

// Counts the forked processes that have reached each CoverageProbe, in shared memory.
class CoverageCounts {
 public:
  CoverageCounts();
  CoverageCounts(const CoverageCounts&) = delete;
  CoverageCounts& operator=(const CoverageCounts&) = delete;
  ~CoverageCounts();

  // Adds the probes that the calling process has reached.
  void AddReachedProbes();

  std::map<std::string_view, uint64_t> GetCountsByName() const;

 private:
  // In the order of CoverageProbe::GetAllProbes().
  std::span<uint64_t> counts_;
};

}  // namespace rackfs
