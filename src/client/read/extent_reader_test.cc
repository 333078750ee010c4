#include "client/testing.h"
#include "common/crc32c.h"
#include "protocol/chunkserver_methods.h"
#include "rpc/rpc_server.h"

namespace rackfs {
namespace {

using ::testing::HasSubstr;

class ExtentReaderTest : public LargeChunkTest {
 protected:
  // Returns the seconds of the slowest of `count` small reads.
  double MeasureSlowestRead(int count) {
    double slowest_seconds = 0;
    for (int index = 0; index < count; ++index) {
      const TimePoint start_time = world_.GetTime();
      const uint64_t offset = world_.GetRandom().GetBits() % (data_.size() - 4096);
      EXPECT_TRUE(RunTask(core_.ReadFile("/file", {offset, 4096})).value().GetView() ==
                  data_.GetView().substr(offset, 4096));
      slowest_seconds = std::max(slowest_seconds, GetSecondsSince(start_time));
    }
    return slowest_seconds;
  }

  const Buffer data_ = WriteRandomFile("/file", 12 * kMiB);
  const std::vector<ReplicaInfo> replicas_ = LocateExtents("/file").at(0).replicas;
};

TEST_F(ExtentReaderTest, SequentialReadUsesOneDisk) {
  const auto get_read_bytes = [&] {
    std::vector<uint64_t> counts;
    counts.reserve(replicas_.size());
    for (const auto& replica : replicas_)
      counts.push_back(GetDisk(replica).GetCounters().read_bytes);
    return counts;
  };
  const std::vector<uint64_t> before = get_read_bytes();
  ExpectContent("/file", data_.GetView());
  const std::vector<uint64_t> after = get_read_bytes();

  size_t used_disk_count = 0;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    if (after[index] > before[index]) ++used_disk_count;
  }
  EXPECT_EQ(used_disk_count, 1);
}

TEST_F(ExtentReaderTest, ReadsAroundABlockThatIsDamagedInTwoReplicas) {
  for (const size_t replica_index : {0, 1}) DamageByte("/file", data_, 3'000'000, replica_index);
  for (int count = 0; count < 3; ++count) ExpectContent("/file", data_.GetView());
}

TEST_F(ExtentReaderTest, MergesThreeDifferentlyDamagedReplicas) {
  for (size_t block = 0; block < 9; ++block) {
    DamageByte("/file", data_, block * kBlockBytes + 100, block % kReplicaCount);
    DamageByte("/file", data_, block * kBlockBytes + 200, (block + 1) % kReplicaCount);
  }
  ExpectContent("/file", data_.GetView());
}

TEST_F(ExtentReaderTest, LostBlockIsNamedAndTheBytesAroundItAreDelivered) {
  const uint64_t block_offset = 5 * kMiB + 3 * kBlockBytes;
  for (const size_t index : {0, 1, 2}) DamageByte("/file", data_, block_offset + 100, index);
  ASSERT_OK_AND_ASSIGN(const auto stream, RunTask(core_.OpenReadStream("/file")));

  std::string output;
  const absl::Status status = DrainStream(*stream, output);

  EXPECT_TRUE(absl::IsDataLoss(status)) << status;
  EXPECT_THAT(status.ToString(),
              HasSubstr(absl::StrFormat("[%d, %d)", block_offset, block_offset + kBlockBytes)));
  EXPECT_TRUE(output == data_.GetView().substr(0, block_offset));
  EXPECT_TRUE(RunTask(core_.ReadFile("/file", {block_offset + kBlockBytes})).value().GetView() ==
              data_.GetView().substr(block_offset + kBlockBytes));
}

TEST_F(ExtentReaderTest, DamageThatAReadFindsIsRepairedBeforeTheNextScrub) {
  for (const size_t index : {0, 1, 2}) DamageByte("/file", data_, index * kMiB + 100, index);
  ExpectContent("/file", data_.GetView());
  world_.RunFor(5s);

  EXPECT_LT(RunTask(core_.CheckFile("/file", {.verify_data = true}))->problems.size(), 3);
}

TEST_F(ExtentReaderTest, UnreachableReplicaIsNotDataLoss) {
  for (const size_t replica_index : {0, 1}) DamageByte("/file", data_, 100, replica_index);
  const ClientNode client = cluster_.StartClient("other", 100ms);
  world_.GetHost(replicas_[2].server_name).CutPower();

  const absl::Status status = client.RunTask(client.core->ReadFile("/file")).status();

  EXPECT_TRUE(IsRetryable(status)) << status;
}

TEST_F(ExtentReaderTest, SlowDiskIsHedged) {
  MeasureSlowestRead(50);
  GetDisk(replicas_[0]).GetConditions().slowdown_factor = 1000;
  EXPECT_LT(MeasureSlowestRead(200), 0.02);
}

TEST_F(ExtentReaderTest, ReadThatOutlastsTheInitialCallTimeoutSucceeds) {
  // Each access takes 5.5 to 16.5 s, and the first call expires after 5 s.
  for (const auto& replica : replicas_) GetDisk(replica).GetConditions().access_latency = 11s;

  ASSERT_OK_AND_ASSIGN(const Buffer bytes, RunTask(core_.ReadFile("/file", {0, 100})));

  EXPECT_TRUE(bytes.GetView() == data_.GetView().substr(0, 100));
}

TEST_F(ExtentReaderTest, SlowReadsProbeTheReplicasAndAvoidThoseThatDoNotAnswer) {
  GetClientInterface().ingress.bytes_per_second = 10'000'000;
  const auto measure_read_seconds = [&] {
    const TimePoint start_time = world_.GetTime();
    EXPECT_OK(RunTask(core_.ReadFile("/file", {0, kMiB})));
    return GetSecondsSince(start_time);
  };
  for (int count = 0; count < 30; ++count) measure_read_seconds();
  const double healthy_seconds = measure_read_seconds();
  for (const size_t index : {0, 1}) world_.GetHost(replicas_[index].server_name).CutPower();
  for (int count = 0; count < 10; ++count) EXPECT_LT(measure_read_seconds(), 1.2 * healthy_seconds);
}

TEST_F(ExtentReaderTest, SlowReadsAvoidDisksThatAnotherClientKeepsBusy) {
  GetClientInterface().ingress.bytes_per_second = 10'000'000;
  for (int count = 0; count < 30; ++count) ASSERT_OK(RunTask(core_.ReadFile("/file", {0, kMiB})));
  for (size_t round = 0; round < 6; ++round) {
    const ClientNode other = cluster_.StartClient(absl::StrFormat("other%d", round));
    // The hedges of the other client's read leave an operation pending on each disk.
    for (const ReplicaInfo& replica : replicas_) GetDisk(replica).GetConditions().is_stalled = true;
    StartTask(other.process->GetRuntime(), other.core->ReadFile("/file", {0, 100}));
    world_.RunFor(2s);
    GetDisk(replicas_[round % kReplicaCount]).GetConditions().is_stalled = false;
    world_.RunFor(200ms);
    const TimePoint start_time = world_.GetTime();

    ASSERT_OK(RunTask(core_.ReadFile("/file", {0, kMiB})));

    EXPECT_LT(GetSecondsSince(start_time), 0.15);
    for (const ReplicaInfo& replica : replicas_)
      GetDisk(replica).GetConditions().is_stalled = false;
    world_.RunFor(1s);
  }
}

TEST_F(ExtentReaderTest, TwoSilentReplicasStallForLessThanASecond) {
  MeasureSlowestRead(50);
  for (const size_t index : {0, 1}) world_.GetHost(replicas_[index].server_name).CutPower();
  EXPECT_LT(MeasureSlowestRead(200), 1);
}

TEST_F(ExtentReaderTest, ReadInFlightSurvivesAPowerCutOfAllItsReplicas) {
  MeasureSlowestRead(50);
  for (const ReplicaInfo& replica : replicas_) GetDisk(replica).GetConditions().is_stalled = true;
  const auto result = StartInBackground(core_.ReadFile("/file", {7 * kMiB, 100}));
  world_.RunFor(1s);
  for (const ReplicaInfo& replica : replicas_) {
    world_.GetHost(replica.server_name).CutPower();
    GetDisk(replica).GetConditions().is_stalled = false;
    cluster_.StartNode(cluster_.GetNode(replica.server_name));
  }

  EXPECT_TRUE(WaitForResult(result).value().GetView() == data_.GetView().substr(7 * kMiB, 100));
}

TEST_F(ExtentReaderTest, SlowClientLinkCausesFewHedges) {
  GetClientInterface().ingress.bytes_per_second = 2'000'000;
  for (int count = 0; count < 3; ++count) ExpectContent("/file", data_.GetView());
  EXPECT_LT(GetClientInterface().ingress.transferred_bytes, 4 * data_.size());
}

TEST_F(ExtentReaderTest, FirstReadOnAVerySlowClientLinkRepeatsAtMostOnePiece) {
  NetworkLink& link = GetClientInterface().ingress;
  link = {.bytes_per_second = 375'000};
  ExpectContent("/file", data_.GetView());
  EXPECT_LT(link.transferred_bytes, data_.size() + 3 * kMiB / 2);
}

TEST_F(ExtentReaderTest, StreamLeavesAReplicaWithASlowLink) {
  for (const ReplicaInfo& replica : replicas_) {
    uint64_t& rate = world_.GetHost(replica.server_name).GetInterface().egress.bytes_per_second;
    const uint64_t normal_rate = std::exchange(rate, 375'000);
    for (int count = 0; count < 5; ++count) {
      const TimePoint start_time = world_.GetTime();
      ExpectContent("/file", data_.GetView());
      EXPECT_LT(GetSecondsSince(start_time), 1.5);
      world_.RunFor(15s);
    }
    rate = normal_rate;
  }
}

TEST_F(ExtentReaderTest, FirstStreamOfAClientLeavesAReplicaWithASlowLink) {
  world_.GetHost(replicas_[0].server_name).GetInterface().egress.bytes_per_second = 375'000;
  for (int index = 0; index < 12; ++index) {
    const ClientNode client = cluster_.StartClient(absl::StrCat("reader", index));
    const TimePoint start_time = world_.GetTime();
    ASSERT_OK(client.RunTask(client.core->ReadFile("/file")));
    EXPECT_LT(GetSecondsSince(start_time), 1.5);
    world_.RunFor(15s);
  }
}

TEST_F(ExtentReaderTest, ReadDoesNotTimeOutWhileASlowLinkDeliversData) {
  const ClientNode client = cluster_.StartClient("other", 10s);
  world_.GetHost("other").GetInterface().ingress.bytes_per_second = 100'000;

  ASSERT_OK_AND_ASSIGN(const Buffer data, client.RunTask(client.core->ReadFile("/file")));

  EXPECT_TRUE(data.GetView() == data_.GetView());
}

TEST_F(ExtentReaderTest, SlowReplicaThatFallsSilentIsLeftWithinSeconds) {
  const auto get_egress = [&](const ReplicaInfo& replica) -> NetworkLink& {
    return world_.GetHost(replica.server_name).GetInterface().egress;
  };
  for (const ReplicaInfo& replica : replicas_) get_egress(replica).bytes_per_second = 500'000;
  ExpectContent("/file", data_.GetView());
  world_.RunFor(20s);
  for (const ReplicaInfo& replica : replicas_) get_egress(replica).transferred_bytes = 0;
  const auto result = StartInBackground(core_.ReadFile("/file", {0, kMiB}));
  world_.RunFor(1s);
  const auto source = std::ranges::max_element(replicas_, {}, [&](const ReplicaInfo& replica) {
    return get_egress(replica).transferred_bytes;
  });
  world_.GetHost(source->server_name).CutPower();
  const TimePoint fault_time = world_.GetTime();

  EXPECT_OK(WaitForResult(result));
  // Another replica needs 2.1 s for the data.
  EXPECT_LT(GetSecondsSince(fault_time), 4.5);
}

TEST_F(ExtentReaderTest, ReplicaThatReturnsIsUsedWhileAnotherOneIsStalled) {
  GetDisk(replicas_[2]).GetConditions().is_stalled = true;
  for (const size_t index : {0, 1}) world_.GetHost(replicas_[index].server_name).KillProcesses();
  const auto result = StartInBackground(core_.ReadFile("/file", {0, 100}));
  world_.RunFor(500ms);
  cluster_.StartNode(cluster_.GetNode(replicas_[0].server_name));
  const TimePoint restart_time = world_.GetTime();

  EXPECT_OK(WaitForResult(result));
  EXPECT_LT(GetSecondsSince(restart_time), 2);
}

TEST_F(ExtentReaderTest, BlockThatIsDamagedOnAllLiveServersFailsWithoutWaitingForADeadOne) {
  world_.GetHost(replicas_[2].server_name).CutPower();
  for (const size_t index : {0, 1}) DamageByte("/file", data_, 100, index);
  world_.RunFor(6min);
  const TimePoint start_time = world_.GetTime();

  const absl::Status status = RunTask(core_.ReadFile("/file", {0, 1000})).status();

  EXPECT_TRUE(IsRetryable(status)) << status;
  EXPECT_THAT(status.ToString(), HasSubstr("no replica on a live server is intact"));
  EXPECT_LT(GetSecondsSince(start_time), 10);
}

TEST_F(ExtentReaderTest, ReadWhoseReplicasAreAllOnDeadServersFailsQuicklyUntilOneReturns) {
  for (const ReplicaInfo& replica : replicas_) world_.GetHost(replica.server_name).CutPower();
  world_.RunFor(1min);
  const TimePoint start_time = world_.GetTime();

  const absl::Status status = RunTask(core_.ReadFile("/file", {0, 1000})).status();

  EXPECT_TRUE(IsRetryable(status)) << status;
  EXPECT_THAT(status.ToString(), HasSubstr("no replica on a live server is intact"));
  EXPECT_LT(GetSecondsSince(start_time), 5);
  cluster_.StartNode(cluster_.GetNode(replicas_[0].server_name));
  world_.RunFor(1s);
  ExpectContent("/file", data_.GetView());
}

class UnencryptedTest : public ClientCoreTest {
 protected:
  UnencryptedTest() : ClientCoreTest({.use_encryption = false}) {}
};

TEST_F(UnencryptedTest, CorruptionInTransitIsNeitherStoredNorReturned) {
  world_.GetNetwork().GetConditions().stream_corruption_probability = 0.01;
  const Buffer data = WriteRandomFile("/file", 20 * kMiB);
  for (int count = 0; count < 10; ++count) ExpectContent("/file", data.GetView());
  EXPECT_GT(GetClientInterface().ingress.transferred_bytes, 10 * data.size() + kMiB);
}

Task<absl::StatusOr<Message<proto::ReadChunkResponse>>> ReturnCorruptPayload(
    ChunkId chunk_id, RequestContext /*context*/, Message<proto::ReadChunkRequest> request) {
  const uint64_t length = request.header.length();
  proto::ReadChunkResponse header;
  header.set_chunk_id(chunk_id);
  header.set_offset(request.header.offset());
  header.add_block_lengths(length);
  header.add_block_crc32cs(~ComputeZerosCrc32c(length));
  co_return Message<proto::ReadChunkResponse>{std::move(header), Buffer::AllocateZeroed(length)};
}

TEST_F(UnencryptedTest, CorruptionOfEveryReplyIsRetryable) {
  WriteRandomFile("/file", 1000);
  const ExtentInfo extent = LocateExtents("/file").at(0);
  for (const ReplicaInfo& replica : extent.replicas) {
    SimulatedHost& host = world_.GetHost(replica.server_name);
    host.KillProcesses();
    SimulatedProcess& process = host.StartProcess();
    auto& server = process.CreateComponent<RpcServer>(
        process.GetRuntime(), ClusterKeys::Create({std::string(32, 'k')}).value(),
        RpcServerOptions{.address = replica.address, .use_encryption = false});
    server.RegisterHandler(kReadChunkMethod,
                           std::bind_front(&ReturnCorruptPayload, extent.chunk_id));
    ASSERT_OK(server.Start());
  }

  const absl::Status status = RunTask(core_.ReadFile("/file")).status();

  EXPECT_TRUE(IsRetryable(status)) << status;
}

}  // namespace
}  // namespace rackfs
