#include "master/control/model/durability_model.h"

#include <cmath>

#include <gmock/gmock.h>

namespace rackfs {
namespace {

using ::testing::Each;
using ::testing::Gt;
using ::testing::IsEmpty;
using ::testing::Not;

constexpr size_t kServerCount = 400;
constexpr uint64_t kRandomScatterWidth = 1'000'000;

// A thirtieth of the servers, with a quarter of the samples per disk. A power cut kills 12 servers.
DurabilityModel::Options MakeOptions(uint64_t scatter_width) {
  return {.cluster = {.rack_sizes = std::vector<size_t>(40, 10),
                      .placement = {.scatter_width = scatter_width}},
          .disk_capacities = {3'500'000'000'000},
          .sample_count = 80'000,
          .power_cut_fraction = 0.03};
}

TEST(DurabilityModelTest, PowerCutLossFollowsTheNumberOfCopysets) {
  for (const uint64_t scatter_width : {uint64_t{60}, uint64_t{200}, kRandomScatterWidth}) {
    DurabilityModel::Options options = MakeOptions(scatter_width);
    options.disk_failure_rate = options.rack_loss_rate = options.power_cut_rate = 0;
    DurabilityModel model(options);
    const auto copyset_count = static_cast<double>(model.GetLayout().CountCopysets());
    const double expected = -std::expm1(-copyset_count * (12.0 * 11 * 10) / (400.0 * 399 * 398));
    // The formula treats overlapping copysets as independent.
    EXPECT_NEAR(model.RunYear().power_cut_loss_probability, expected, 0.2 * expected)
        << scatter_width;
  }
}

TEST(DurabilityModelTest, NarrowScatterLosesLessButRepairsMoreSlowly) {
  const auto run_year = [](uint64_t scatter_width) {
    return DurabilityModel(MakeOptions(scatter_width)).RunYear();
  };
  const DurabilityModel::YearResult narrow = run_year(60);
  const DurabilityModel::YearResult random = run_year(kRandomScatterWidth);
  EXPECT_LT(narrow.power_cut_loss_probability, random.power_cut_loss_probability / 4);
  const auto kind = static_cast<size_t>(DurabilityModel::IncidentKind::kDiskFailure);
  ASSERT_THAT(narrow.repair_seconds[kind], Not(IsEmpty()));
  ASSERT_THAT(random.repair_seconds[kind], Not(IsEmpty()));
  EXPECT_THAT(narrow.repair_seconds[kind], Each(Gt(std::ranges::min(random.repair_seconds[kind]))));
}

TEST(DurabilityModelTest, RepairAndRebalancingKeepTheNumberOfCopysetsBounded) {
  DurabilityModel::Options options = MakeOptions(30);
  options.turnover_fraction = options.power_cut_rate = 0;
  options.disk_failure_rate = 0.15;
  DurabilityModel model(options);
  const size_t initial_count = model.GetLayout().CountCopysets();
  // Each disk is replaced about twice. Unrestricted division would approach the sample count,
  // which is 40 times the initial count.
  for (int year = 0; year < 16; ++year) EXPECT_LT(model.RunYear().copyset_count, 5 * initial_count);
  EXPECT_GT(model.GetLayout().GetDisks().size(), 3 * kServerCount);
}

TEST(DurabilityModelTest, RepairAndRebalancingKeepStripesOnDistinctServers) {
  const auto get_overlapping_fraction = [](bool keeps_spread) {
    DurabilityModel::Options options = MakeOptions(0);
    options.sample_count /= 8;
    options.has_parity = true;
    options.keeps_spread = keeps_spread;
    return DurabilityModel(options).RunYear().stripes.overlapping_fraction;
  };
  EXPECT_EQ(get_overlapping_fraction(true), 0);
  EXPECT_GT(get_overlapping_fraction(false), 0.5);
}

TEST(DurabilityModelTest, UnequalRacksAndDisksStayBalanced) {
  DurabilityModel::Options options = MakeOptions(60);
  options.disk_capacities = {1'500'000'000'000, 3'000'000'000'000, 6'000'000'000'000};
  for (size_t rack = 0; rack < options.cluster.rack_sizes.size(); ++rack) {
    options.cluster.rack_sizes[rack] = 2 + rack % 5 * 4;
  }
  DurabilityModel model(options);
  for (int year = 0; year < 3; ++year) {
    const DurabilityModel::YearResult result = model.RunYear();
    EXPECT_LT(result.max_used_fraction - result.min_used_fraction, 0.15);
  }
}

}  // namespace
}  // namespace rackfs
