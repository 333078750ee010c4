#include "common/settings.h"

#include <gmock/gmock.h>

#include "common/testing.h"

namespace rackfs {
namespace {

TEST(SettingsTest, SetsEveryFieldRegisteredUnderOneKey) {
  BandwidthSettings first;
  BandwidthSettings second;
  SettingsRegistry registry;
  first.Register(registry);
  second.Register(registry);

  ASSERT_OK(registry.SetValue("network.host_bandwidth", "10Gbit"));

  EXPECT_EQ(first.host_bandwidth, 1'250'000'000u);
  EXPECT_EQ(second.host_bandwidth, 1'250'000'000u);
}

TEST(SettingsTest, NamesUnknownKey) {
  EXPECT_THAT(SettingsRegistry().SetValue("disk.speed", "1").ToString(),
              testing::HasSubstr("unknown key \"disk.speed\""));
}

TEST(SettingsTest, RejectsValuesOutOfRangeWithoutChangingFields) {
  Duration timeout = 1s;
  uint64_t count = 5;
  double fraction = 0.5;
  SettingsRegistry registry;
  registry.AddDuration("timeout", &timeout, "");
  registry.AddCount("count", &count, 1, 9, "");
  registry.AddFraction("fraction", &fraction, "");

  EXPECT_FALSE(registry.SetValue("timeout", "0s").ok());
  EXPECT_FALSE(registry.SetValue("count", "10").ok());
  EXPECT_FALSE(registry.SetValue("fraction", "nan").ok());
  EXPECT_FALSE(registry.SetValue("fraction", "25").ok());

  EXPECT_EQ(timeout, 1s);
  EXPECT_EQ(count, 5u);
  EXPECT_EQ(fraction, 0.5);
  ASSERT_OK(registry.SetValue("fraction", "25%"));
  EXPECT_EQ(fraction, 0.25);
}

}  // namespace
}  // namespace rackfs
