#include <vector>

#include "chunkserver/resource_limits.h"
#include "chunkserver/testing.h"

namespace rackfs {
namespace {

class WriteFlowTest : public ChunkserverTest {
 protected:
  proto::AcquireCreditRequest MakeCreditRequest(const Chain& chain, ChunkId chunk_id) {
    proto::AcquireCreditRequest request;
    request.set_write_token(SignGrant(MakeGrant(chunk_id, chain)));
    request.set_length(kWriteBurstBytes);
    request.set_stall_timeout_ms(1000);
    return request;
  }

  Task<absl::StatusOr<Message<proto::WriteChunkResponse>>> SendFrame(ChunkId chunk_id,
                                                                     uint64_t offset,
                                                                     bool defers_sync = false) {
    auto request = MakeWriteRequest(chain_, chunk_id, offset, frame_.GetView());
    request.set_defers_sync(defers_sync);
    request.set_stall_timeout_ms(1000);
    return Call(kWriteChunkMethod, first_, request, frame_);
  }

  const Buffer frame_ = Buffer::AllocateZeroed(kMiB / 2);
};

TEST_F(WriteFlowTest, LaterFrameSyncsTheDeferredOnes) {
  ASSERT_OK(Await(SendFrame(1, 0)));
  const uint64_t initial_sync_count = third_.disk->GetCounters().sync_count;
  for (const uint64_t index : {1, 2}) {
    ASSERT_OK(Await(SendFrame(1, index * frame_.size(), /*defers_sync=*/true)));
  }
  EXPECT_EQ(third_.disk->GetCounters().sync_count, initial_sync_count);

  // After a refusal, the frame that syncs can be a repetition.
  ASSERT_OK(Await(SendFrame(1, 2 * frame_.size())));

  for (TestNode* node : {&first_, &second_, &third_}) {
    node->disk->GetConditions().survival_probability = 0;
    CyclePower(*node);
    EXPECT_TRUE(HasContent(*node, {1, std::string(3 * frame_.size(), '\0')}));
  }
}

TEST_F(WriteFlowTest, ReplyNamesASlowDiskButNotALongQueue) {
  second_.disk->GetConditions().seek_time = 8ms;
  second_.disk->GetConditions().bytes_per_second = 150'000'000;
  const TimePoint start_time = world_.GetTime();
  std::vector<Task<absl::StatusOr<Message<proto::WriteChunkResponse>>>> writes;
  for (ChunkId chunk_id = 1; chunk_id <= 120; ++chunk_id) writes.push_back(SendFrame(chunk_id, 0));
  for (const auto& reply : Await(WaitForAll(runtime_, std::move(writes)))) {
    ASSERT_OK(reply);
    ASSERT_THAT(reply->header.slow_disk_ids(), testing::IsEmpty());
  }
  EXPECT_GT(world_.GetTime() - start_time, 2s);

  second_.disk->GetConditions().slowdown_factor = 100;
  ASSERT_OK(Await(SendFrame(1, frame_.size())));
  ASSERT_OK_AND_ASSIGN(const auto reply, Await(SendFrame(2, frame_.size())));
  EXPECT_THAT(reply.header.slow_disk_ids(), testing::ElementsAre(second_.disk_id));
}

TEST_F(WriteFlowTest, CreditNamesTheBandwidthThatARepairLeaves) {
  const auto get_bandwidth = [&](ChunkId chunk_id) {
    return Await(Call(kAcquireCreditMethod, first_, MakeCreditRequest(chain_, chunk_id)))
        .value()
        .header.bandwidth();
  };
  const uint64_t bandwidth = get_bandwidth(1);

  heartbeat_reply_.set_is_repair_active(true);
  world_.RunFor(3s);

  EXPECT_NEAR(get_bandwidth(2), 0.65 * bandwidth, 2);
}

TEST_F(WriteFlowTest, StalledDiskFailsFramesAndCreditRequests) {
  third_.disk->GetConditions().is_stalled = true;
  const TimePoint start_time = world_.GetTime();
  for (const absl::Status& status :
       {Await(SendFrame(1, 0)).status(),
        Await(Call(kAcquireCreditMethod, first_, MakeCreditRequest(chain_, 2))).status()}) {
    EXPECT_TRUE(absl::IsDeadlineExceeded(status)) << status;
    EXPECT_EQ(GetDetail(status, ErrorDetail::kDiskId), third_.disk_id);
  }
  EXPECT_LT(world_.GetTime() - start_time, 1500ms);
}

TEST_F(WriteFlowTest, FastServerKeepsFramesInOrderAndRejectsADamagedOne) {
  TestNode& node = DefineNode();
  node.options.bandwidth.host_bandwidth = node.options.bandwidth.disk_bandwidth = 3'000'000'000;
  ASSERT_LE(ComputeResourceLimits(node.options).min_offloaded_checksum_bytes, frame_.size());
  ASSERT_OK(StartNode(node));
  // Each short frame is verified on the event loop, while a thread verifies the one before it.
  std::string content;
  std::vector<Task<absl::StatusOr<Message<proto::WriteChunkResponse>>>> writes;
  for (int index = 0; index < 20; ++index) {
    const std::string data = world_.GetRandom().GetBytes(index % 2 == 0 ? frame_.size() : 100);
    writes.push_back(Call(kWriteChunkMethod, node,
                          MakeWriteRequest({&node}, 1, content.size(), data),
                          Buffer::CopyFrom(data)));
    content += data;
  }
  for (const auto& reply : Await(WaitForAll(runtime_, std::move(writes)))) ASSERT_OK(reply);

  const auto request = MakeWriteRequest({&node}, 1, content.size(), frame_.GetView());
  frame_.data()[frame_.size() - 1] = 1;
  EXPECT_TRUE(absl::IsDataLoss(Await(Call(kWriteChunkMethod, node, request, frame_)).status()));
  EXPECT_TRUE(HasContent(node, {1, content}));
}

TEST_F(WriteFlowTest, HungDisksLeaveTheCreditsToAHealthyOne) {
  constexpr int kDiskCount = 12;
  TestNode& node = DefineNode();
  node.options.settings.memory_limit_bytes = 128 * kMiB;
  std::vector<SimulatedDisk*> disks = {node.disk};
  for (int index = 1; index < kDiskCount; ++index) {
    node.options.disk_directories.push_back(absl::StrFormat("/data%d", index));
    disks.push_back(&node.host->AddDisk(node.options.disk_directories.back()));
  }
  ASSERT_OK(StartNode(node));
  timeout_ = 2s;
  const Buffer frame = Buffer::AllocateZeroed(kMaxFrameBytes);
  const auto write_frame = [&](int disk_index, ChunkId chunk_id, uint64_t offset) {
    TestNode target = node;
    target.disk_id = GetRegistration(node).disks(disk_index).disk_id();
    auto credit_request = MakeCreditRequest({&target}, chunk_id);
    credit_request.set_offset(offset);
    credit_request.set_stall_timeout_ms(0);
    RETURN_IF_ERROR(Await(Call(kAcquireCreditMethod, node, credit_request)).status());
    auto request = MakeWriteRequest({&target}, chunk_id, offset, frame.GetView());
    request.set_has_credit(true);
    return Await(Call(kWriteChunkMethod, node, request, frame)).status();
  };
  for (int index = 1; index < kDiskCount; ++index) {
    ASSERT_OK(write_frame(index, /*chunk_id=*/1, 0));
    disks[index]->GetConditions().is_stalled = true;
    // The first frame is in a running write, and the second one is queued.
    EXPECT_FALSE(write_frame(index, /*chunk_id=*/1, frame.size()).ok());
    EXPECT_FALSE(write_frame(index, /*chunk_id=*/2, 0).ok());
  }

  EXPECT_OK(write_frame(0, /*chunk_id=*/1, 0));
}

TEST_F(WriteFlowTest, ChainsThatWaitForABusyServerLeaveTheOthersFree) {
  const auto request_credits = [this](const Chain& chain) {
    for (ChunkId chunk_id = 1; chunk_id <= 16; ++chunk_id) {
      StartTask(runtime_,
                Call(kAcquireCreditMethod, *chain[0], MakeCreditRequest(chain, chunk_id)));
    }
    world_.RunFor(300ms);
  };
  request_credits({&third_});
  request_credits({&first_, &third_});
  const TimePoint start_time = world_.GetTime();

  ASSERT_OK_AND_ASSIGN(const auto reply, Await(Call(kAcquireCreditMethod, first_,
                                                    MakeCreditRequest({&first_, &second_}, 17))));

  EXPECT_EQ(reply.header.length(), kWriteBurstBytes);
  EXPECT_FALSE(reply.header.is_congested());
  EXPECT_LT(world_.GetTime() - start_time, 20ms);
}

TEST_F(WriteFlowTest, CreditRequestNeedsAWriteTokenAValidRangeAndAReplicaOfItsChain) {
  auto request = MakeCreditRequest(chain_, 1);
  const auto send_request = [&](Buffer payload = {}) {
    return Await(Call(kAcquireCreditMethod, first_, request, std::move(payload))).status();
  };
  EXPECT_OK(send_request());
  EXPECT_TRUE(absl::IsInvalidArgument(send_request(Buffer::AllocateZeroed(4096))));
  request.set_replica_index(3);
  EXPECT_TRUE(absl::IsInvalidArgument(send_request()));
  request.set_replica_index(0);
  request.set_length(kWriteBurstBytes + 1);
  EXPECT_TRUE(absl::IsInvalidArgument(send_request()));
  request.set_length(1);
  request.set_write_token(SignGrant(MakeGrant(1)));
  EXPECT_TRUE(absl::IsPermissionDenied(send_request()));
}

}  // namespace
}  // namespace rackfs
