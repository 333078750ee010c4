#include "protocol/request_batch.h"

#include <gmock/gmock.h>

#include "common/testing.h"

namespace rackfs {
namespace {

TEST(RequestBatchTest, SplitsWhatWasAppended) {
  proto::BatchRequest message;
  message.set_session_id(7);
  std::string batch;
  AppendToBatch("", batch);
  AppendToBatch(message, batch);

  ASSERT_OK_AND_ASSIGN(const auto messages, SplitBatch(batch));

  EXPECT_THAT(messages, testing::ElementsAre("", message.SerializeAsString()));
}

TEST(RequestBatchTest, RefusesTruncatedAndOverlongBatches) {
  std::string batch;
  AppendToBatch("message", batch);
  for (size_t length = 1; length < batch.size(); ++length) {
    EXPECT_TRUE(absl::IsInvalidArgument(SplitBatch(batch.substr(0, length)).status()));
  }
  for (size_t count = 1; count < kMaxRequestsPerBatch; ++count) AppendToBatch("", batch);
  EXPECT_OK(SplitBatch(batch));
  AppendToBatch("", batch);
  EXPECT_TRUE(absl::IsInvalidArgument(SplitBatch(batch).status()));
}

TEST(RequestBatchTest, ExcludesAuditedOverwrites) {
  proto::MutationRequest request;
  request.mutable_commit()->mutable_create();
  EXPECT_TRUE(IsBatchable(request));
  request.mutable_commit()->mutable_create()->set_overwrite(true);
  EXPECT_FALSE(IsBatchable(request));
  request.mutable_publish_staging_file()->mutable_target()->set_overwrite(true);
  EXPECT_FALSE(IsBatchable(request));
}

}  // namespace
}  // namespace rackfs
