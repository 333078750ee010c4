// Copies whose source files are larger than their task expects.
#include "chunkserver/testing.h"

namespace rackfs {
namespace {

using ExpectedFileSizeTest = ChunkserverTest;

TEST_F(ExpectedFileSizeTest, LaterBytesOfARepairInPlaceAreNotPacedAsPadding) {
  const TestChunk chunk = WriteSealedChunk({&first_, &second_}, 4 * kMiB);
  ASSERT_OK(first_.disk->FlipBit(first_.FindReplicaPath(chunk), 8192));
  auto request = MakeRepairRequest(first_, {chunk.GetPrefix(kBlockBytes)}, {&second_}, 4 * kMiB);
  request.set_placement_log_index(12);
  request.mutable_chunks(0)->set_keeps_later_bytes(true);
  proto::ReplicaFileSize& size = *request.add_expected_file_sizes();
  size.set_chunk_id(chunk.id);
  size.set_file_bytes(kBlockBytes);
  timeout_ = 5s;

  ASSERT_OK_AND_ASSIGN(const auto refusal, Await(Call(kRepairReplicasMethod, first_, request)));
  EXPECT_EQ(refusal.header.outcomes(0), kRetry);
  ASSERT_EQ(refusal.header.exceeding_file_sizes_size(), 1);
  size = refusal.header.exceeding_file_sizes(0);
  request.set_placement_log_index(13);
  ASSERT_OK_AND_ASSIGN(const auto reply, Await(Call(kRepairReplicasMethod, first_, request)));

  EXPECT_EQ(reply.header.outcomes(0), kOk);
  EXPECT_TRUE(HasContent(first_, chunk));
}

}  // namespace
}  // namespace rackfs
