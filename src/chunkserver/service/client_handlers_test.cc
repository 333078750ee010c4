#include "chunkserver/testing.h"

namespace rackfs {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

using WriteTest = ChunkserverTest;
using ReadTest = ChunkserverTest;

TEST_F(WriteTest, PipelinedFramesOfAnySizeReachEveryReplica) {
  const TestChunk chunk = MakeChunk(12 * kMiB);
  std::vector<Task<absl::Status>> writes;
  uint64_t offset = 0;
  for (const uint64_t length : {1UL, 4031UL, 4032UL, 4033UL, 4096UL, 65535UL, 65536UL, 65537UL, 7UL,
                                kMaxFrameBytes, kMiB + 1, kMaxFrameBytes, kMaxFrameBytes}) {
    writes.push_back(WriteFrame(chain_, chunk, offset, length));
    offset += length;
  }
  EXPECT_THAT(Await(WaitForAll(runtime_, std::move(writes))), Each(absl::OkStatus()));
  for (const TestNode* node : chain_) EXPECT_TRUE(HasContent(*node, chunk));
}

TEST_F(WriteTest, TinyAppendCostsOneSectorAndOneSync) {
  const TestChunk chunk = MakeChunk(200);
  ASSERT_OK(Await(WriteFrame(chain_, chunk, 0, 100)));
  const DiskCounters before = first_.disk->GetCounters();
  ASSERT_OK(Await(WriteFrame(chain_, chunk, 100, 100)));
  EXPECT_EQ(first_.disk->GetCounters().written_bytes - before.written_bytes, 4096);
  EXPECT_EQ(first_.disk->GetCounters().sync_count - before.sync_count, 1);
}

TEST_F(WriteTest, ConcurrentFramesShareSyncs) {
  const TestChunk chunk = MakeChunk(100'000);
  const uint64_t initial_sync_count = first_.disk->GetCounters().sync_count;
  std::vector<Task<absl::Status>> writes;
  for (uint64_t offset = 0; offset < chunk.data.size(); offset += 1000) {
    writes.push_back(WriteFrame(chain_, chunk, offset, 1000));
  }
  EXPECT_THAT(Await(WaitForAll(runtime_, std::move(writes))), Each(absl::OkStatus()));
  EXPECT_LE(first_.disk->GetCounters().sync_count - initial_sync_count, 4);
}

TEST_F(WriteTest, BurstIsOneWriteAndDoesNotWaitForAMissingFrame) {
  first_.disk->GetConditions().seek_time = 8ms;
  const TestChunk chunk = MakeChunk(4 * kMiB);
  ASSERT_OK(Await(WriteFrame({&first_}, chunk, 0, kMiB)));
  const uint64_t initial_sync_count = first_.disk->GetCounters().sync_count;
  const auto send_frame = [&](uint64_t index) -> Task<absl::Status> {
    co_await runtime_.Sleep(index * 20ms);
    const Buffer frame = Buffer::CopyFrom(std::string_view(chunk.data).substr(index * kMiB, kMiB));
    auto request = MakeWriteRequest({&first_}, chunk.id, index * kMiB, frame.GetView());
    request.set_has_more_frames(true);
    co_return (co_await Call(kWriteChunkMethod, first_, request, frame)).status();
  };
  std::vector<Task<absl::Status>> writes;
  for (const uint64_t index : {1, 2, 3}) writes.push_back(send_frame(index));
  EXPECT_THAT(Await(WaitForAll(runtime_, std::move(writes))), Each(absl::OkStatus()));
  EXPECT_EQ(first_.disk->GetCounters().sync_count - initial_sync_count, 1);
}

TEST_F(WriteTest, RepetitionIsIdempotentAndAnyOtherOverlapIsRefused) {
  const TestChunk chunk = WriteChunk(chain_, MakeChunk(3000), 1000);
  EXPECT_OK(Await(WriteFrame(chain_, chunk, 0, 1000)));
  const TestChunk other{chunk.id, std::string(5000, 'x')};
  EXPECT_TRUE(absl::IsAlreadyExists(Await(WriteFrame(chain_, other, 1000, 1000))));
  EXPECT_TRUE(absl::IsAlreadyExists(Await(WriteFrame(chain_, chunk, 1000, 2000))));
  EXPECT_TRUE(absl::IsOutOfRange(Await(WriteFrame(chain_, other, 3001, 1000))));
  EXPECT_TRUE(absl::IsOutOfRange(Await(WriteFrame(chain_, MakeChunk(10), 1, 9))));
  EXPECT_TRUE(HasContent(third_, chunk));
}

TEST_F(WriteTest, RefusesCorruptAndMalformedFrames) {
  auto request = MakeWriteRequest(chain_, 1, 0, "data");
  const auto send_frame = [&](std::string_view frame) {
    return Await(Call(kWriteChunkMethod, first_, request, Buffer::CopyFrom(frame))).status();
  };
  EXPECT_TRUE(absl::IsDataLoss(send_frame("dada")));
  EXPECT_TRUE(absl::IsInvalidArgument(send_frame("")));
  request.set_replica_index(3);
  EXPECT_TRUE(absl::IsInvalidArgument(send_frame("data")));
  request.set_replica_index(0);
  request.set_offset(UINT64_MAX - 1);
  EXPECT_TRUE(absl::IsInvalidArgument(send_frame("data")));
  EXPECT_EQ(first_.FindReplicaPath({1}), "");
}

TEST_F(WriteTest, FailedSyncIsFinalAndNamesItsDisk) {
  const TestChunk chunk = MakeChunk(3000);
  ASSERT_OK(Await(WriteFrame(chain_, chunk, 0, 1000)));
  third_.disk->GetConditions().failing_sync_count = 1;
  for (const uint64_t offset : {1000, 1000, 2000}) {
    const absl::Status status = Await(WriteFrame(chain_, chunk, offset, 1000));
    EXPECT_TRUE(absl::IsInternal(status)) << status;
    EXPECT_EQ(GetDetail(status, ErrorDetail::kDiskId), third_.disk_id);
    EXPECT_EQ(GetDetail(status, ErrorDetail::kErrno), EIO);
  }
  EXPECT_EQ(Await(Seal(third_, chunk.GetPrefix(1000))), kOk);
  CyclePower(third_);
  EXPECT_EQ(Await(Verify(third_, chunk.GetPrefix(1000))), kOk);
}

TEST_F(WriteTest, StalledOrSilentReplicaIsNamedBeforeTheDeadline) {
  timeout_ = 1s;
  third_.disk->GetConditions().is_stalled = true;
  EXPECT_EQ(GetDetail(Await(WriteFrame(chain_, MakeChunk(10), 0, 10)), ErrorDetail::kDiskId),
            third_.disk_id);
  second_.host->CutPower();
  EXPECT_EQ(GetDetail(Await(WriteFrame(chain_, MakeChunk(10), 0, 10)), ErrorDetail::kDiskId),
            second_.disk_id);
}

TEST_F(WriteTest, RestartLeavesReplicaReadableButNotWritable) {
  const TestChunk chunk = MakeChunk(2000);
  ASSERT_OK(Await(WriteFrame(chain_, chunk, 0, 1000)));
  RestartNode(first_);
  for (const uint64_t offset : {0, 1000}) {
    EXPECT_EQ(GetReason(Await(WriteFrame(chain_, chunk, offset, 1000))), ErrorReason::kChunkSealed);
  }
  EXPECT_TRUE(HasContent(first_, chunk.GetPrefix(1000)));
}

TEST_F(WriteTest, RecordCountIsBounded) {
  constexpr uint64_t kRecordCount = 32768;
  const TestChunk chunk = MakeChunk(kRecordCount + 1);
  for (uint64_t offset = 0; offset < kRecordCount;) {
    std::vector<Task<absl::Status>> writes;
    while (writes.size() < 1024) writes.push_back(WriteFrame({&first_}, chunk, offset++, 1));
    ASSERT_THAT(Await(WaitForAll(runtime_, std::move(writes))), Each(absl::OkStatus()));
  }
  EXPECT_EQ(GetReason(Await(WriteFrame({&first_}, chunk, kRecordCount, 1))),
            ErrorReason::kChunkSealed);
  EXPECT_EQ(Await(Seal(first_, chunk.GetPrefix(kRecordCount))), kOk);
  RestartNode(first_);
  EXPECT_TRUE(HasContent(first_, chunk.GetPrefix(kRecordCount)));
  EXPECT_THAT(GetFindings(first_), IsEmpty());
}

TEST_F(ReadTest, ReturnsExactlyTheRequestedRangeAndItsCrc) {
  const TestChunk chunk = WriteSealedChunk({&first_}, 2 * kMiB, 100'003);
  RestartNode(first_);
  for (int iteration = 0; iteration < 100; ++iteration) {
    const uint64_t offset = world_.GetRandom().GetBelow(chunk.data.size());
    const uint64_t length = world_.GetRandom().GetLogUniform(chunk.data.size() - offset);
    const std::string expected = chunk.data.substr(offset, length);
    ASSERT_TRUE(Await(Read(first_, chunk.id, offset, length)).value() == expected);
    auto request = MakeReadRequest<proto::CheckRangeRequest>(first_, chunk.id, offset, length);
    request.set_verify_data(iteration % 2 == 0);
    ASSERT_OK_AND_ASSIGN(const auto reply, Await(Call(kCheckRangeMethod, first_, request)));
    ASSERT_EQ(reply.header.crc32c(), ComputeCrc32c(expected));
    ASSERT_THAT(reply.header.damaged_ranges(), IsEmpty());
  }
}

TEST_F(ReadTest, StopsAtDamagedBlockAndRecordsFinding) {
  const TestChunk chunk = WriteSealedChunk({&first_}, 4 * kBlockBytes);
  ASSERT_OK(first_.disk->FlipBit(first_.FindReplicaPath(chunk), 4096 + kBlockBytes + 5));
  EXPECT_EQ(Await(Read(first_, chunk.id, 0, chunk.data.size())).value().size(), kBlockBytes);
  EXPECT_TRUE(absl::IsDataLoss(Await(Read(first_, chunk.id, kBlockBytes + 100, 1)).status()));
  EXPECT_EQ(Await(Read(first_, chunk.id, 2 * kBlockBytes, 10)).value(),
            chunk.data.substr(2 * kBlockBytes, 10));
  EXPECT_THAT(GetFindings(first_), ElementsAre(Pair(chunk.id, kDamaged)));
  EXPECT_TRUE(AwaitHeartbeat(first_).has_findings());
}

TEST_F(ReadTest, CheckRangeReportsDamagedBlocks) {
  const TestChunk chunk = WriteSealedChunk({&first_}, 4 * kBlockBytes);
  ASSERT_OK(first_.disk->FlipBit(first_.FindReplicaPath(chunk), 4096 + kBlockBytes));
  auto request = MakeReadRequest<proto::CheckRangeRequest>(first_, chunk.id, 0, chunk.data.size());
  request.set_verify_data(true);
  ASSERT_OK_AND_ASSIGN(const auto reply, Await(Call(kCheckRangeMethod, first_, request)));
  ASSERT_EQ(reply.header.damaged_ranges_size(), 1);
  EXPECT_EQ(reply.header.damaged_ranges(0).offset(), kBlockBytes);
  EXPECT_EQ(reply.header.damaged_ranges(0).length(), kBlockBytes);
  EXPECT_THAT(GetFindings(first_), ElementsAre(Pair(chunk.id, kDamaged)));
}

TEST_F(ReadTest, AbsentReplicaAndRangeBeyondTheEndAreNotFindings) {
  const TestChunk chunk = WriteSealedChunk({&first_}, 1000);
  EXPECT_TRUE(absl::IsNotFound(Await(Read(first_, 999, 0, 1)).status()));
  EXPECT_TRUE(absl::IsDataLoss(Await(Read(first_, chunk.id, 1000, 1)).status()));
  EXPECT_EQ(Await(Read(first_, chunk.id, 0, 2000)).value(), chunk.data);
  EXPECT_THAT(GetFindings(first_), IsEmpty());
}

class TokenTest : public ChunkserverTest {
 protected:
  absl::Status ReadWithToken(std::string token, uint64_t offset = 100, uint64_t length = 100) {
    auto request = MakeReadRequest<proto::ReadChunkRequest>(first_, chunk_.id, offset, length);
    request.set_read_token(std::move(token));
    return Await(Call(kReadChunkMethod, first_, request)).status();
  }

  const TestChunk chunk_ = WriteSealedChunk({&first_}, 1000);
  proto::ChunkGrant grant_ = MakeGrant(chunk_.id);
};

TEST_F(TokenTest, RefusesInvalidSignature) {
  const std::string bytes = grant_.SerializeAsString();
  const ClusterKeys other_keys = ClusterKeys::Create({std::string(32, 'x')}).value();
  for (const std::string& token :
       {std::string(), bytes, other_keys.Sign(SignaturePurpose::kChunkToken, bytes),
        keys_.Sign(SignaturePurpose::kHeartbeat, bytes)}) {
    EXPECT_TRUE(absl::IsPermissionDenied(ReadWithToken(token)));
  }
}

TEST_F(TokenTest, RefusesUnknownVersion) {
  grant_.set_format_version(kChunkTokenFormatVersion + 1);
  EXPECT_TRUE(absl::IsUnimplemented(ReadWithToken(SignGrant(grant_))));
}

TEST_F(TokenTest, CoversOnlyItsOperationAndRange) {
  grant_.set_offset(100);
  grant_.set_length(100);
  EXPECT_OK(ReadWithToken(SignGrant(grant_)));
  EXPECT_TRUE(absl::IsPermissionDenied(ReadWithToken(SignGrant(grant_), 99, 10)));
  EXPECT_TRUE(absl::IsPermissionDenied(ReadWithToken(SignGrant(grant_), 101, 100)));
  EXPECT_TRUE(absl::IsPermissionDenied(ReadWithToken(SignGrant(MakeGrant(chunk_.id, chain_)))));

  auto request = MakeWriteRequest(chain_, 9, 0, "data");
  request.set_write_token(SignGrant(MakeGrant(9)));
  EXPECT_TRUE(absl::IsPermissionDenied(
      Await(Call(kWriteChunkMethod, first_, request, Buffer::CopyFrom("data"))).status()));
}

TEST_F(TokenTest, IsNotCheckedAgainstTheLocalClockAfterARestart) {
  const std::string expired_token = SignGrant(grant_);
  world_.RunFor(2min);
  first_.host->ShiftWallClock(-1h);
  sends_time_ = false;
  RestartNode(first_);
  world_.RunFor(2s);
  EXPECT_TRUE(absl::IsUnavailable(ReadWithToken(expired_token)));
  sends_time_ = true;
  world_.RunFor(2s);
  EXPECT_EQ(GetReason(ReadWithToken(expired_token)), ErrorReason::kTokenExpired);
}

TEST_F(TokenTest, IsAcceptedFromTheRegistrationOn) {
  sends_time_ = false;
  RestartNode(first_);
  proto::GetRegistrationRequest request;
  request.set_time_unix_ms(runtime_.GetUnixTimeMs());
  ASSERT_OK(Await(Call(kGetRegistrationMethod, first_, request)));
  world_.RunFor(2s);
  EXPECT_OK(ReadWithToken(SignGrant(grant_)));
}

TEST_F(TokenTest, ExpiresByTheClockOfTheMasters) {
  first_.host->ShiftWallClock(24h);
  world_.RunFor(59s);
  EXPECT_OK(ReadWithToken(SignGrant(grant_)));
  first_.host->ShiftWallClock(-48h);
  world_.RunFor(2s);
  EXPECT_EQ(GetReason(ReadWithToken(SignGrant(grant_))), ErrorReason::kTokenExpired);
}

}  // namespace
}  // namespace rackfs
