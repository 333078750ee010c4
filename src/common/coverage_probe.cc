#include "common/coverage_probe.h"

#include <vector>

namespace rackfs {
namespace {

std::vector<const CoverageProbe*>& GetRegistry() {
  static std::vector<const CoverageProbe*> probes;
  return probes;
}

}  // namespace

CoverageProbe::CoverageProbe(std::string_view name) : name_(name) { GetRegistry().push_back(this); }

std::span<const CoverageProbe* const> CoverageProbe::GetAllProbes() { return GetRegistry(); }

}  // namespace rackfs
