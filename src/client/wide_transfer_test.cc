// Transfers that use many disks at once, at a tenth of the speed and a sixteenth of the sizes.

#include <set>

#include "client/testing.h"
#include "simulation/harness/simulated_transfer.h"

namespace rackfs {
namespace {

constexpr uint64_t kServerBandwidth = 12'500'000;
constexpr uint64_t kChunkBytes = 16 * kMiB;
constexpr uint64_t kFileBytes = 192 * kMiB;

class WideTransferTest : public ClientCoreTest {
 protected:
  static SimulatedClusterOptions MakeWideOptions(uint64_t chunk_bytes) {
    SimulatedClusterOptions options = MakeOptions(chunk_bytes);
    options.rack_count = 8;
    options.chunkservers_per_rack = 4;
    options.use_encryption = false;
    options.bandwidth.host_bandwidth = kServerBandwidth;
    options.master.compaction_interval = 2s;
    options.write_tuning = {.window_bytes = 8 * kMiB,
                            .commit_bytes = kMiB,
                            .burst_bytes = kMiB,
                            .chain_window_bytes = 4 * kMiB,
                            .min_stripe_bytes = 4 * kMiB,
                            .min_stripe_backlog_bytes = 2 * kMiB,
                            .min_wide_read_bytes = 2 * kMiB};
    return options;
  }

  explicit WideTransferTest(uint64_t chunk_bytes = kChunkBytes)
      : ClientCoreTest(MakeWideOptions(chunk_bytes)) {}
  // The coroutines of the client refer to the members.
  ~WideTransferTest() override { world_.KillProcesses(); }

  Task<absl::StatusOr<FileInfo>> UploadFile() {
    return UploadToNewFile({executor_, {}, {.min_segment_bytes = 2 * kMiB}}, source_,
                           {.path = "/file"}, "");
  }

  Task<absl::StatusOr<FileInfo>> WriteStream(std::shared_ptr<StreamWriter> writer, Buffer data) {
    CO_RETURN_IF_ERROR(co_await writer->Write(std::move(data)));
    co_return co_await writer->Close({});
  }

  // Returns the rate at which `transfer` moves the file, in server links.
  double MeasureLinkCount(const std::function<void()>& transfer) {
    const TimePoint start_time = world_.GetTime();
    transfer();
    return kFileBytes / GetSecondsSince(start_time) / kServerBandwidth;
  }

  size_t CountChunks() {
    std::set<ChunkId> chunk_ids;
    for (const ExtentInfo& extent : LocateExtents("/file")) chunk_ids.insert(extent.chunk_id);
    return chunk_ids.size();
  }

  // Returns the bytes that a new stream has fetched but not returned after `byte_count`.
  uint64_t MeasureReadAhead(uint64_t byte_count) {
    const uint64_t initial_bytes = GetClientInterface().ingress.transferred_bytes;
    const auto stream = RunTask(core_.OpenReadStream("/file")).value();
    uint64_t offset = 0;
    while (offset < byte_count) offset += RunTask(stream->ReadNext()).value().size();
    world_.RunFor(20s);
    return GetClientInterface().ingress.transferred_bytes - initial_bytes - offset;
  }

  const SimulatedSourceFile file_{GenerateData(kFileBytes)};
  const Buffer& data_ = file_.content;
  SimulatedUploadSource source_{file_};
  SimulatedExecutor executor_{core_};
};

TEST_F(WideTransferTest, StreamIsWrittenAndReadThroughManyLinks) {
  EXPECT_GT(
      MeasureLinkCount([&] { ASSERT_OK(RunTask(core_.WriteFile({.path = "/file"}, data_))); }), 4);
  EXPECT_GT(MeasureLinkCount([&] { ExpectContent("/file", data_.GetView()); }), 6);
}

TEST_F(WideTransferTest, UploadUsesManyLinksWithFewExtents) {
  EXPECT_GT(MeasureLinkCount([&] { ASSERT_OK(RunTask(UploadFile())); }), 4);
  EXPECT_LT(LocateExtents("/file").size(), 3 * kFileBytes / kChunkBytes);
  EXPECT_GT(MeasureLinkCount([&] { ExpectContent("/file", data_.GetView()); }), 6);
}

TEST_F(WideTransferTest, NoStripeWaitsForAChainWithASlowLink) {
  WriteRandomFile("/first", 100);
  const ExtentInfo first_extent = LocateExtents("/first").at(0);
  world_.GetHost(first_extent.replicas.at(0).server_name).GetInterface().ingress.bytes_per_second =
      kServerBandwidth / 3;

  ASSERT_OK(RunTask(core_.WriteFile({.path = "/file"}, data_.Slice(0, 64 * kMiB))));

  EXPECT_LE(
      std::ranges::count(LocateExtents("/file"), first_extent.chunk_id, &ExtentInfo::chunk_id), 2);
}

TEST_F(WideTransferTest, ClientWithASlowLinkStaysNarrow) {
  GetClientInterface().egress.bytes_per_second = kServerBandwidth / 4;
  ASSERT_OK(RunTask(UploadFile()));
  EXPECT_LE(CountChunks(), kFileBytes / kChunkBytes + TransferTuning().worker_count);

  GetClientInterface().ingress.bytes_per_second = kServerBandwidth / 4;
  EXPECT_LT(MeasureReadAhead(32 * kMiB), 6 * kMiB);
}

TEST_F(WideTransferTest, ReadNarrowsOnServersThatDeliverAFractionOfTheirBandwidth) {
  ASSERT_OK(RunTask(UploadFile()));
  EXPECT_GT(MeasureReadAhead(48 * kMiB), 2 * kChunkBytes);

  for (ServerNode& node : cluster_.GetNodes()) {
    if (!node.is_master) node.host->GetInterface().egress.bytes_per_second = kServerBandwidth / 4;
  }
  EXPECT_LT(MeasureReadAhead(48 * kMiB), 6 * kMiB);
}

TEST_F(WideTransferTest, TransfersSurviveTheLossOfARack) {
  const auto upload = StartInBackground(UploadFile());
  const auto write = StartInBackground(core_.WriteFile({.path = "/stream"}, data_));
  world_.RunFor(1500ms);
  FailChunkservers("rack1", &SimulatedHost::CutPower);
  ASSERT_OK(WaitForResult(upload));
  ASSERT_OK(WaitForResult(write));

  const auto read = StartInBackground(core_.ReadFile("/stream"));
  world_.RunFor(700ms);
  FailChunkservers("rack2", &SimulatedHost::CutPower);
  EXPECT_TRUE(WaitForResult(read).value().GetView() == data_.GetView());
  ExpectContent("/file", data_.GetView());
}

TEST_F(WideTransferTest, WideFileSupportsAppendsOverwritesSnapshotsAndCompaction) {
  constexpr uint64_t kPartBytes = kFileBytes / 3;
  constexpr uint64_t kOverwriteOffset = 10 * kMiB + 123;
  ASSERT_OK(RunTask(core_.WriteFile({.path = "/file"}, data_.Slice(0, kPartBytes))));
  const auto appender = RunTask(core_.OpenAppender("/file")).value();
  ASSERT_OK(RunTask(WriteStream(appender, data_.Slice(kPartBytes, kPartBytes))));
  ASSERT_OK(RunTask(core_.CreateSnapshot("/file", "/snapshot")));
  const Buffer replacement = data_.Slice(2 * kPartBytes);
  ASSERT_OK(RunTask(WriteStream(core_.OpenWriterAt("/file", kOverwriteOffset), replacement)));
  std::string expected(data_.GetView().substr(0, 2 * kPartBytes));
  ExpectContent("/snapshot", expected);
  expected.replace(kOverwriteOffset, kPartBytes, replacement.GetView());
  ExpectContent("/file", expected);

  // The chunks of the first part are then mostly unreferenced.
  ASSERT_OK(RunTask(core_.Remove("/snapshot", {.purge = true})));
  const ChunkId first_chunk_id = LocateExtents("/file").at(0).chunk_id;
  world_.RunFor(1min);
  EXPECT_NE(LocateExtents("/file").at(0).chunk_id, first_chunk_id);
  ExpectContent("/file", expected);
}

class LargeChunkWideTest : public WideTransferTest {
 protected:
  LargeChunkWideTest() : WideTransferTest(256 * kMiB) {}
};

TEST_F(LargeChunkWideTest, StreamThatWidensAgainReturnsToItsChunks) {
  const auto write = StartInBackground(core_.WriteFile({.path = "/file"}, data_));
  uint64_t& link_rate = GetClientInterface().egress.bytes_per_second;
  world_.RunFor(500ms);
  for (uint64_t other_rate = kServerBandwidth; !write.IsSet(); world_.RunFor(400ms)) {
    std::swap(link_rate, other_rate);
  }

  ASSERT_OK(WaitForResult(write));
  // One for each chain that the 32 disks permit.
  EXPECT_LE(CountChunks(), 10);
  ExpectContent("/file", data_.GetView());
}

class DistantWriteTest : public ClientCoreTest {
 protected:
  static SimulatedClusterOptions MakeDistantOptions() {
    SimulatedClusterOptions options = MakeOptions(256 * kMiB);
    options.rack_count = 8;
    options.chunkservers_per_rack = 4;
    options.use_encryption = false;
    options.network.min_latency = options.network.max_latency = 10ms;
    return options;
  }

  DistantWriteTest() : ClientCoreTest(MakeDistantOptions()) {}
};

// The link is too fast for the check of slow links.
TEST_F(DistantWriteTest, StreamLeavesAChainThatIsFarSlowerThanItsOthers) {
  WriteRandomFile("/first", 100);
  world_.GetHost(LocateExtents("/first").at(0).replicas.at(0).server_name)
      .GetInterface()
      .ingress.bytes_per_second = 8'000'000;
  const Buffer data = GenerateData(160 * kMiB);
  const TimePoint start_time = world_.GetTime();

  ASSERT_OK(RunTask(core_.WriteFile({.path = "/file"}, data)));

  // The first stripe would take 4.2 s.
  EXPECT_LT(GetSecondsSince(start_time), 4);
  ExpectContent("/file", data.GetView());
}

}  // namespace
}  // namespace rackfs
