#include "master/service/feature_check.h"

#include <string>
#include <string_view>

#include "common/testing.h"

namespace rackfs {
namespace {

absl::Status CheckBatchAtLevel1(std::string_view mutation) {
  return CheckFeatureLevel({&mutation, 1}, kFeatureLevel1);
}

// Release 0.1.0 skips the field set_lock, and so would execute the directory's creation.
TEST(FeatureCheckTest, RefusesABatchThatTheReleasesWouldParseDifferently) {
  proto::MutationRequest request;
  request.mutable_create_directory()->set_path("/directory");
  const std::string creation = request.SerializeAsString();
  request.mutable_set_lock()->set_is_test(true);
  const std::string lock = request.SerializeAsString();
  std::string malformed_lock = lock;
  malformed_lock.back() = '\x80';
  request.mutable_create_directory();
  const std::string empty_creation = request.SerializeAsString();

  EXPECT_OK(CheckBatchAtLevel1(creation));
  EXPECT_FALSE(CheckBatchAtLevel1(creation + lock).ok());
  EXPECT_FALSE(CheckBatchAtLevel1(creation + malformed_lock).ok());
  EXPECT_FALSE(CheckBatchAtLevel1(creation + lock + empty_creation).ok());
}

}  // namespace
}  // namespace rackfs
