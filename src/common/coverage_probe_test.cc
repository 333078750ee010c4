#include "common/coverage_probe.h"

#include <map>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace rackfs {
namespace {

void ExecuteBranch(bool is_first) {
  if (is_first) {
    RACKFS_COVERAGE_PROBE("test.first_branch");
  } else {
    RACKFS_COVERAGE_PROBE("test.second_branch");
  }
}

TEST(CoverageProbeTest, ListsAlsoTheProbesThatWereNotReached) {
  ExecuteBranch(/*is_first=*/true);

  std::map<std::string_view, bool> states;
  for (const CoverageProbe* probe : CoverageProbe::GetAllProbes()) {
    states[probe->GetName()] = probe->IsReached();
  }
  EXPECT_THAT(states, testing::IsSupersetOf({testing::Pair("test.first_branch", true),
                                             testing::Pair("test.second_branch", false)}));
}

}  // namespace
}  // namespace rackfs
