#include "simulation/harness/coverage_counts.h"

#include <sys/mman.h>

#include <atomic>

#include "common/check.h"
#include "common/coverage_probe.h"

namespace rackfs {

CoverageCounts::CoverageCounts() {
  // A mapping cannot be empty.
  const size_t count = CoverageProbe::GetAllProbes().size() + 1;
  void* memory = mmap(nullptr, count * sizeof(uint64_t), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  RACKFS_CHECK(memory != MAP_FAILED);
  counts_ = {static_cast<uint64_t*>(memory), count};
}

CoverageCounts::~CoverageCounts() { munmap(counts_.data(), counts_.size_bytes()); }

void CoverageCounts::AddReachedProbes() {
  for (size_t index = 0; const CoverageProbe* probe : CoverageProbe::GetAllProbes()) {
    std::atomic_ref(counts_[index++]).fetch_add(probe->IsReached() ? 1 : 0);
  }
}

std::map<std::string_view, uint64_t> CoverageCounts::GetCountsByName() const {
  std::map<std::string_view, uint64_t> counts;
  for (size_t index = 0; const CoverageProbe* probe : CoverageProbe::GetAllProbes()) {
    counts[probe->GetName()] = counts_[index++];
  }
  return counts;
}

}  // namespace rackfs
