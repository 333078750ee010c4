#include "rpc/field_count.h"

#include <gtest/gtest.h>

#include "proto/master.pb.h"

namespace rackfs {
namespace {

bool IsAccepted(const google::protobuf::Message& message, size_t copy_count = 1) {
  const std::string bytes = message.SerializeAsString();
  return CheckFieldCount(*message.GetDescriptor(), std::vector<std::string_view>(copy_count, bytes))
      .ok();
}

TEST(FieldCountTest, AcceptsTheLargestConcatenation) {
  proto::MutationRequest request;
  for (int index = 0; index < 10'000; ++index) {
    proto::Concatenate::Source& source = *request.mutable_concatenate()->add_sources();
    source.mutable_file()->set_path(std::string(200, 'p'));
    source.set_offset(1);
    source.set_length(1);
    source.set_expected_version(1);
    request.mutable_concatenate()->add_discarded_file_ids(UINT64_MAX);
  }
  EXPECT_TRUE(IsAccepted(request));
}

TEST(FieldCountTest, CountsNestedItemsAcrossMessages) {
  proto::MutationRequest request;
  for (size_t index = 0; index < kMaxRequestFieldCount * 3 / 4; ++index) {
    request.mutable_commit()->add_extents();
  }
  EXPECT_TRUE(IsAccepted(request));
  EXPECT_FALSE(IsAccepted(request, /*copy_count=*/2));
}

}  // namespace
}  // namespace rackfs
