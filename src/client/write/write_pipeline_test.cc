#include "client/testing.h"
#include "simulation/harness/concurrent_writes.h"

namespace rackfs {
namespace {

// An appender that has an open chunk, whose replicas a test can then fail.
class WritePipelineTest : public ClientCoreTest {
 protected:
  static SimulatedClusterOptions MakeLargeChunkOptions(const WriteTuning& tuning) {
    SimulatedClusterOptions options = MakeOptions(256 * kMiB);
    options.write_tuning = tuning;
    return options;
  }

  explicit WritePipelineTest(const WriteTuning& tuning = {})
      : ClientCoreTest(MakeLargeChunkOptions(tuning)),
        writer_(RunTask(core_.OpenAppender("/log")).value()) {
    for (int count = 0; count < 10; ++count) AppendAndFlush(kBlockBytes);
    chain_ = LocateExtents("/log").back().replicas;
  }

  // Returns the seconds until the acknowledgement.
  double AppendAndFlush(size_t size) {
    const Buffer data = GenerateData(size);
    expected_ += data.GetView();
    const TimePoint start_time = world_.GetTime();
    EXPECT_OK(RunTask(writer_->Write(data)));
    EXPECT_OK(RunTask(writer_->Flush()));
    return GetSecondsSince(start_time);
  }

  void TearDown() override { ExpectContent("/log", expected_); }

  std::shared_ptr<StreamWriter> writer_;
  std::string expected_;
  std::vector<ReplicaInfo> chain_;
};

class FrameSizeTest : public ClientCoreTest, public ::testing::WithParamInterface<uint64_t> {
 protected:
  static SimulatedClusterOptions MakeLinkOptions() {
    SimulatedClusterOptions options = MakeOptions(256 * kMiB);
    options.bandwidth.host_bandwidth = GetParam() * 125'000'000;
    return options;
  }

  FrameSizeTest() : ClientCoreTest(MakeLinkOptions()) {}

  uint64_t CountWrittenBytes() {
    uint64_t byte_count = 0;
    for (const ServerNode& node : cluster_.GetNodes()) {
      if (!node.is_master) byte_count += node.disks.front()->GetCounters().written_bytes;
    }
    return byte_count;
  }
};

INSTANTIATE_TEST_SUITE_P(LinkGigabits, FrameSizeTest, ::testing::Values(1, 10));

TEST_P(FrameSizeTest, RecordHasFewerFramesOnFastLinks) {
  const Buffer record = GenerateData(4 * kMiB);
  ASSERT_OK(RunTask(core_.WriteFile({.path = "/log"}, record)));
  const uint64_t initial_bytes = CountWrittenBytes();
  ASSERT_OK(RunTask(core_.AppendRecord("/log", record)));

  // Each frame has a header sector.
  const uint64_t header_bytes = (CountWrittenBytes() - initial_bytes) / 3 - record.size();
  EXPECT_EQ(header_bytes / Buffer::kAlignment, GetParam() == 1 ? 16 : 4);
  ExpectContent("/log", std::string(record.GetView()) + std::string(record.GetView()));
}

class ReplicaFailureTest : public WritePipelineTest, public ::testing::WithParamInterface<size_t> {
 protected:
  const ReplicaInfo& GetReplica() const { return chain_.at(GetParam()); }
};

TEST_P(ReplicaFailureTest, KilledRackStallsForLessThanHalfASecond) {
  FailChunkservers(GetReplica().rack, &SimulatedHost::KillProcesses);
  EXPECT_LT(AppendAndFlush(3 * kMiB), 0.5);
}

TEST_P(ReplicaFailureTest, SilentRackStallsForLessThanASecond) {
  FailChunkservers(GetReplica().rack, &SimulatedHost::CutPower);
  EXPECT_LT(AppendAndFlush(3 * kMiB), 1);
}

TEST_P(ReplicaFailureTest, SilentRackStallsForLessThanASecondAfterSlowFrames) {
  auto& link_rate = GetClientInterface().egress.bytes_per_second;
  const auto normal_rate = std::exchange(link_rate, 4'000'000);
  AppendAndFlush(4 * kMiB);
  link_rate = normal_rate;
  chain_ = LocateExtents("/log").back().replicas;

  FailChunkservers(GetReplica().rack, &SimulatedHost::CutPower);
  EXPECT_LT(AppendAndFlush(kMiB), 1);
}

TEST_P(ReplicaFailureTest, FailedSyncMovesTheWriteToAnotherDisk) {
  GetDisk(GetReplica()).GetConditions().failing_sync_count = 1;
  EXPECT_LT(AppendAndFlush(kBlockBytes), 0.1);
  const ExtentInfo extent = LocateExtents("/log").back();
  for (const ReplicaInfo& replica : extent.replicas) {
    EXPECT_NE(replica.disk_id, GetReplica().disk_id);
  }
}

TEST_P(ReplicaFailureTest, StalledDiskIsLeft) {
  GetDisk(GetReplica()).GetConditions().is_stalled = true;
  EXPECT_LT(AppendAndFlush(kBlockBytes), 1.5);
}

TEST_P(ReplicaFailureTest, PersistentlySlowDiskIsLeft) {
  GetDisk(GetReplica()).GetConditions().slowdown_factor = 100;
  for (int count = 0; count < 4; ++count) AppendAndFlush(kBlockBytes);
  EXPECT_LT(AppendAndFlush(kBlockBytes), 0.02);
}

INSTANTIATE_TEST_SUITE_P(ChainIndex, ReplicaFailureTest,
                         ::testing::Range<size_t>(0, kReplicaCount));

TEST_F(WritePipelineTest, ServerThatOnlyOtherChunkserversCannotReachStopsGettingChunks) {
  const std::string& server_name = chain_.back().server_name;
  for (const ServerNode& node : cluster_.GetNodes()) {
    if (!node.is_master) world_.GetNetwork().Partition({node.host->GetName()}, {server_name});
  }
  int slow_write_count = 0;
  for (int index = 0; index < 60; ++index) {
    world_.RunFor(5s);
    const ClientNode client = cluster_.StartClient(absl::StrFormat("client%d", index));
    const TimePoint start_time = world_.GetTime();
    EXPECT_OK(client.RunTask(
        client.core->WriteFile({.path = absl::StrFormat("/%d", index)}, GenerateData(kMiB))));
    EXPECT_LT(GetSecondsSince(start_time), 2);
    if (GetSecondsSince(start_time) > 0.5) ++slow_write_count;
  }
  EXPECT_LE(slow_write_count, 6);
}

TEST_F(WritePipelineTest, OnlyALoneSmallFrameIsFannedOut) {
  const auto get_copy_count = [this](size_t size) {
    const uint64_t initial_bytes = GetClientInterface().egress.transferred_bytes;
    AppendAndFlush(size);
    return (GetClientInterface().egress.transferred_bytes - initial_bytes) / size;
  };
  EXPECT_EQ(get_copy_count(kBlockBytes), kReplicaCount);
  EXPECT_EQ(get_copy_count(kMiB + kBlockBytes), 1);
}

TEST_F(WritePipelineTest, ChunkSealedForIdlenessIsReplaced) {
  world_.RunFor(3 * cluster_.GetOptions().master.chunk_idle_timeout);
  EXPECT_LT(AppendAndFlush(kBlockBytes), 0.1);
  EXPECT_EQ(LocateExtents("/log").size(), 2);
}

TEST_F(LargeChunkTest, StreamCompletesIfItsChainsFailMoreOftenThanItSyncs) {
  GetClientInterface().egress.bytes_per_second = 1'000'000;
  const Buffer data = GenerateData(16 * kMiB);
  const auto result = StartInBackground(core_.WriteFile({.path = "/file"}, data));
  for (int reset_count = 0; reset_count < 40 && !result.IsSet(); ++reset_count) {
    world_.RunFor(3s);
    world_.GetHost("client").ResetConnections();
  }
  ASSERT_TRUE(result.IsSet());
  ASSERT_OK(WaitForResult(result));
  ExpectContent("/file", data.GetView());
}

// Its bursts are shorter than its commits.
class ShortBurstTest : public WritePipelineTest {
 protected:
  ShortBurstTest() : WritePipelineTest({.burst_bytes = kMiB}) {}
};

TEST_F(ShortBurstTest, DurableBytesAreRewrittenIfTheirChunkIsSealedBeforeTheCommit) {
  const Buffer data = GenerateData(kMiB);
  expected_ += data.GetView();
  ASSERT_OK(RunTask(writer_->Write(data)));
  world_.RunFor(200ms);
  client_.process->Pause();
  world_.RunFor(2 * cluster_.GetOptions().master.session_timeout);
  client_.process->Resume();

  EXPECT_OK(RunTask(writer_->Flush()));
  EXPECT_EQ(LocateExtents("/log").size(), 2);
}

TEST_F(WritePipelineTest, LeaderAndReplicaFailureInMidStreamLoseAndRepeatNothing) {
  const Buffer data = GenerateData(40 * kMiB);
  expected_ += data.GetView();
  ASSERT_OK(RunTask(writer_->Write(data)));
  world_.RunFor(100ms);
  cluster_.FindLeader()->process->Pause();
  world_.RunFor(100ms);
  FailChunkservers(chain_[1].rack, &SimulatedHost::KillProcesses);

  EXPECT_OK(RunTask(writer_->Flush()));
}

// Healthy chains that are slow for a common reason must not be abandoned over and over.
class SlowWriteTest : public LargeChunkTest {
 protected:
  double WriteFilesConcurrently(int file_count, size_t file_size) {
    return MeasureSentByteRatio(client_, GetClientInterface(), file_count, GenerateData(file_size));
  }
};

TEST_F(SlowWriteTest, SlowClientLinkCausesLittleRetransmission) {
  GetClientInterface().egress.bytes_per_second = 2'000'000;
  EXPECT_LT(WriteFilesConcurrently(8, 8 * kMiB), 1.3);
}

TEST_F(SlowWriteTest, SlowServerLinksAreNotTakenForSilence) {
  for (ServerNode& node : cluster_.GetNodes()) {
    if (node.is_master) continue;
    node.host->GetInterface().ingress.bytes_per_second = 1'000'000;
    node.host->GetInterface().egress.bytes_per_second = 1'000'000;
  }
  EXPECT_LT(WriteFilesConcurrently(8, 8 * kMiB), 1.3);
}

TEST_F(SlowWriteTest, UniformlySlowDisksCauseLittleRetransmission) {
  for (ServerNode& node : cluster_.GetNodes()) {
    if (!node.is_master) node.disks.front()->GetConditions().slowdown_factor = 30;
  }
  EXPECT_LT(WriteFilesConcurrently(8, 8 * kMiB), 1.3);
}

TEST(SlowDiskScheduleTest, UniformlySlowDisksCauseLittleRetransmission) {
  SimulatedClusterOptions options;
  options.master.chunk_bytes = 256 * kMiB;
  for (uint64_t seed = 1; seed <= 32; ++seed) {
    SimulatedCluster cluster(seed, options);
    SimulatedWorld& world = cluster.GetWorld();
    const ScopedSimulationLog log(world.GetEvents(), spdlog::level::critical);
    const ClientNode client = cluster.StartClient("client");
    world.RunFor(5s);
    for (const ServerNode& node : cluster.GetNodes()) {
      if (!node.is_master) node.disks.front()->GetConditions().slowdown_factor = 30;
    }
    const Buffer data = Buffer::CopyFrom(world.GetRandom().GetBytes(8 * kMiB));
    EXPECT_LT(MeasureSentByteRatio(client, world.GetHost("client").GetInterface(), 8, data), 1.1)
        << "seed=" << seed;
  }
}

TEST_F(SlowWriteTest, ManyWritersCauseLittleRetransmission) {
  EXPECT_LT(WriteFilesConcurrently(64, 3 * kMiB), 1.1);
}

class OverloadTest : public ClientCoreTest {
 protected:
  static SimulatedClusterOptions MakeSmallCluster() {
    SimulatedClusterOptions options = MakeOptions(256 * kMiB);
    options.rack_count = 3;
    options.chunkservers_per_rack = 1;
    options.bandwidth.host_bandwidth = 1'250'000'000;
    options.chunkserver.memory_limit_bytes = 64 * kMiB;
    return options;
  }

  OverloadTest() : ClientCoreTest(MakeSmallCluster()) {}
};

// The bytes after the flush have no credit, so a server can refuse them.
Task<absl::StatusOr<FileInfo>> WriteWithShortLastBurst(std::shared_ptr<StreamWriter> writer,
                                                       Buffer data) {
  CO_RETURN_IF_ERROR(co_await writer->Write(data.Slice(0, kWriteBurstBytes)));
  CO_RETURN_IF_ERROR((co_await writer->Flush()).status());
  CO_RETURN_IF_ERROR(co_await writer->Write(data.Slice(kWriteBurstBytes)));
  co_return co_await writer->Close({});
}

TEST_F(OverloadTest, RefusedFramesAreResentToTheSameChunk) {
  const Buffer data = GenerateData(12 * kMiB);
  std::vector<Promise<absl::StatusOr<FileInfo>>> results;
  results.reserve(10);
  for (int index = 0; index < 10; ++index) {
    results.push_back(StartInBackground(WriteWithShortLastBurst(
        core_.CreateFile({.path = absl::StrFormat("/file%d", index)}), data)));
  }
  for (const auto& result : results) ASSERT_OK(WaitForResult(result));

  // The excess shows that there were refusals.
  EXPECT_GT(GetClientInterface().egress.transferred_bytes, 10 * data.size() + kMiB);
  for (int index = 0; index < 10; ++index) {
    const std::string path = absl::StrFormat("/file%d", index);
    EXPECT_EQ(LocateExtents(path).size(), 1);
    ExpectContent(path, data.GetView());
  }
}

}  // namespace
}  // namespace rackfs
