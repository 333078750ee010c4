#include "metadata/cluster/failure_tolerance.h"

#include <bit>
#include <random>
#include <vector>

#include <gtest/gtest.h>

namespace rackfs {
namespace {

constexpr uint32_t kDomainCount = 9;

// Tries every set of failed domains.
int SearchToleratedFailures(const std::vector<DomainSet>& members, size_t parity_count) {
  int tolerated_count = kDomainCount;
  for (uint32_t failed_mask = 0; failed_mask < 1U << kDomainCount; ++failed_mask) {
    const size_t absent_count = std::ranges::count_if(members, [&](const DomainSet& domains) {
      return std::ranges::all_of(domains,
                                 [&](uint64_t domain) { return (failed_mask >> domain & 1) != 0; });
    });
    if (absent_count <= parity_count) continue;
    tolerated_count = std::min(tolerated_count, std::popcount(failed_mask) - 1);
  }
  return tolerated_count;
}

TEST(FailureToleranceTest, NeverExceedsAnExhaustiveSearchAndIsExactForSingleCopies) {
  for (uint32_t seed = 0; seed < 3000; ++seed) {
    std::mt19937 random(seed);
    const size_t max_copy_count = 1 + random() % 4;
    const size_t parity_count = 1 + random() % 6;
    std::vector<DomainSet> members(parity_count + 1 + random() % 12);
    for (DomainSet& domains : members) {
      for (size_t index = 0; index < max_copy_count; ++index) {
        if (random() % 8 != 0) AddDomain(random() % kDomainCount, domains);
      }
    }
    const int expected_count = SearchToleratedFailures(members, parity_count);
    const int actual_count = CountToleratedStripeFailures(members, parity_count);
    ASSERT_LE(actual_count, expected_count) << "seed=" << seed;
    if (max_copy_count == 1) ASSERT_EQ(actual_count, expected_count) << "seed=" << seed;
  }
}

TEST(FailureToleranceTest, ReachesThePromisesOfStandardStripes) {
  using Members = std::vector<DomainSet>;
  EXPECT_EQ(CountToleratedStripeFailures(Members{{0, 1, 2}, {3, 4, 5}, {6, 7, 8}}, 2), 8);
  EXPECT_EQ(CountToleratedStripeFailures(Members{{0, 1, 2}, {0, 1, 2}, {0, 1, 3}, {0, 1, 3}}, 2),
            3);
  EXPECT_EQ(CountToleratedStripeFailures(Members{{0, 1, 2}, {0, 1, 2}, {0, 1, 2}}, 2), 2);
}

TEST(FailureToleranceTest, MembersWithThreeCopiesDoNotLowerTheCountOfTwoRacks) {
  // RS(12,6) with three members in a rack, after a merge and before the reduction.
  std::vector<DomainSet> members(6, DomainSet{0, 1, 4});
  for (uint64_t index = 0; index < 12; ++index) members.push_back({index / 3});
  EXPECT_EQ(CountToleratedStripeFailures(members, 6), 2);
}

}  // namespace
}  // namespace rackfs
