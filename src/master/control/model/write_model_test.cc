#include "master/control/model/write_model.h"

#include <gmock/gmock.h>

#include "master/control/model/power_cut.h"

namespace rackfs {
namespace {

TEST(WriteModelTest, ActiveCopysetsKeepTheRiskOfNewChunksBelowATenthOfAPercent) {
  WriteModelOptions options = {.cluster = {.rack_sizes = std::vector<size_t>(400, 30)},
                               .write_bytes_per_second = 1.3e9,
                               .open_chunk_count = 3000,
                               .duration = 4h};
  const double set_loss_probability = PowerCut{12'000, 0.01}.GetProbability(3);
  const WriteModelResult result = SimulateWrites(options);
  EXPECT_LT(result.exposed_set_count * set_loss_probability, 0.001);
  EXPECT_LT(result.parity_fraction, 0.04);

  options.uses_active_copysets = false;
  options.duration = 1h;
  EXPECT_GT(SimulateWrites(options).exposed_set_count * set_loss_probability, 0.005);
}

TEST(WriteModelTest, StripeThatIsReplacedAtItsFourthVacancyHasOneAndAHalfOnAverage) {
  EXPECT_NEAR(SimulateVacancy(64, 24h, 1).vacant_fraction, 1.5 / 64, 0.001);
  EXPECT_NEAR(SimulateVacancy(64, 24h, 1).replacements_per_second * ToSeconds(24h), 15.6, 0.5);
}

}  // namespace
}  // namespace rackfs
