#include "common/feature_level.h"

#include <gtest/gtest.h>

#include "common/release_version.h"
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

TEST_F(ControlTest, NewClusterKeepsTheHighestFeatureLevel) {
  StartCluster(1);
  const auto raise_level = [&](FeatureLevel level) {
    return Administer(
        [&](auto& request) { request.mutable_raise_feature_level()->set_feature_level(level); });
  };

  EXPECT_TRUE(absl::IsInvalidArgument(raise_level(kMaxFeatureLevel - 1)));
  EXPECT_TRUE(absl::IsInvalidArgument(raise_level(kMaxFeatureLevel + 1)));
  EXPECT_OK(raise_level(kMaxFeatureLevel));

  const proto::ClusterStatus status = FetchStatus();
  EXPECT_EQ(status.feature_level(), kMaxFeatureLevel);
  for (const auto& master : status.masters())
    EXPECT_EQ(master.release_version(), GetReleaseVersion());
}

}  // namespace
}  // namespace rackfs
