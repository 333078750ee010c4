#include "simulation/harness/protection_layout.h"

#include <algorithm>
#include <bit>

#include <gtest/gtest.h>

#include "runtime/simulated/seeded_random.h"

namespace rackfs {
namespace {

TEST(ProtectionLayoutTest, FatalFailureCountEqualsThatOfAnExhaustiveSearch) {
  constexpr int kDomainCount = 9;
  SeededRandom random(1);
  const auto draw_domains = [&] {
    DomainMask domains = 0;
    for (uint64_t count = random.GetBelow(4); count > 0; --count)
      domains |= DomainMask{1} << random.GetBelow(kDomainCount);
    return domains;
  };
  for (int iteration = 0; iteration < 2000; ++iteration) {
    const DomainMask failed_domains = draw_domains();
    std::vector<DomainMask> members(random.GetInRange(1, 12));
    std::ranges::generate(members, draw_domains);
    const auto lost_count = static_cast<int>(random.GetInRange(1, 6));
    const auto limit = static_cast<int>(random.GetInRange(1, kDomainCount));
    int expected_count = limit;
    for (DomainMask domains = 0; domains < DomainMask{1} << kDomainCount; ++domains) {
      const auto is_lost = [&](DomainMask member) { return (member & ~domains) == 0; };
      if (is_lost(failed_domains) && std::ranges::count_if(members, is_lost) >= lost_count)
        expected_count = std::min(expected_count, std::popcount(domains));
    }

    ASSERT_EQ(CountFatalFailures(failed_domains, members, lost_count, limit), expected_count)
        << "iteration=" << iteration;
  }
}

}  // namespace
}  // namespace rackfs
