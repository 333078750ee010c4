#include "master/service/feature_check.h"

#include <gtest/gtest.h>

namespace rackfs {
namespace {

TEST(FeatureCheckTest, RefusesOnlyAFieldAboveTheLevel) {
  proto::MutationRequest mutation;
  mutation.mutable_remove()->set_path("/file");
  EXPECT_EQ(CheckFeatureLevel(mutation, kFeatureLevel2), absl::OkStatus());

  mutation.mutable_remove()->set_expected_file_id(1);
  EXPECT_TRUE(absl::IsFailedPrecondition(CheckFeatureLevel(mutation, kFeatureLevel2)));
  EXPECT_EQ(CheckFeatureLevel(mutation, kFeatureLevel3), absl::OkStatus());
}

}  // namespace
}  // namespace rackfs
