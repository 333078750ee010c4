// Writes that are slow but advance must finish, and excess ones must be refused early.

#include <tuple>
#include <vector>

#include "client/testing.h"

namespace rackfs {
namespace {

using Upload = Promise<absl::StatusOr<FileInfo>>;

// With the default timeouts of the masters, since keep-alives share the link.
class SlowClientLinkTest : public ClientCoreTest {
 protected:
  static SimulatedClusterOptions MakeClusterOptions() {
    SimulatedClusterOptions options = MakeOptions(256 * kMiB);
    options.master.chunk_idle_timeout = options.master.session_timeout = 1min;
    return options;
  }

  SlowClientLinkTest() : ClientCoreTest(MakeClusterOptions()) {}
};

TEST_F(SlowClientLinkTest, FrameThatTakesLongerThanTheTimeoutIsSentOnce) {
  GetClientInterface().egress.bytes_per_second = 15'000;

  const Buffer data = WriteRandomFile("/file", kMiB);

  EXPECT_LT(GetClientInterface().egress.transferred_bytes, data.size() * 3 / 2);
}

TEST_F(SlowClientLinkTest, FilesThatWaitForTheSendWindowDoNotTimeOut) {
  GetClientInterface().egress.bytes_per_second = 200'000;
  const Buffer data = GenerateData(kMiB);
  std::vector<std::shared_ptr<StreamWriter>> writers;
  std::vector<Upload> uploads;
  for (int index = 0; index < 20; ++index) {
    writers.push_back(core_.CreateFile({.path = absl::StrFormat("/file%d", index)}));
    ASSERT_OK(RunTask(writers.back()->Write(data)));
    uploads.push_back(StartInBackground(writers.back()->Close({})));
  }

  for (const Upload& upload : uploads) EXPECT_OK(WaitForResult(upload));
}

class ShortIdleTimeoutTest : public ClientCoreTest {
 protected:
  static SimulatedClusterOptions MakeClusterOptions() {
    SimulatedClusterOptions options;
    options.master.chunk_idle_timeout = options.master.session_timeout = 8s;
    return options;
  }

  ShortIdleTimeoutTest() : ClientCoreTest(MakeClusterOptions()) {}
};

// No commit waits for the frame of a small file.
TEST_F(ShortIdleTimeoutTest, ChunkStaysOpenWhileAFrameIsLate) {
  for (ServerNode& node : cluster_.GetNodes()) {
    if (!node.is_master) node.host->GetInterface().ingress.bytes_per_second = 10'000;
  }

  const Buffer data = WriteRandomFile("/file", 64 * kKiB);

  // The frame, and the echoes of one link check.
  EXPECT_LT(GetClientInterface().egress.transferred_bytes, 4 * data.size());
}

// The parameters are the index of the slow replica in its chain, and whether it receives slowly or
// sends slowly.
class DegradedLinkTest : public ClientCoreTest,
                         public testing::WithParamInterface<std::tuple<size_t, bool>> {
 protected:
  explicit DegradedLinkTest(size_t rack_count = 5) : ClientCoreTest(MakeRacks(rack_count)) {}

  static SimulatedClusterOptions MakeRacks(size_t rack_count) {
    SimulatedClusterOptions options = MakeOptions(256 * kMiB);
    options.rack_count = rack_count;
    options.chunkservers_per_rack = 1;
    options.bandwidth.host_bandwidth = 12'500'000;
    return options;
  }

  // Slows a link of the chain that the next write uses, and returns the seconds of that write.
  double WriteOverSlowLink(const Buffer& data) {
    WriteRandomFile("/first", 100);
    const auto [replica_index, is_ingress] = GetParam();
    NetworkInterface& interface =
        world_.GetHost(LocateExtents("/first").at(0).replicas.at(replica_index).server_name)
            .GetInterface();
    (is_ingress ? interface.ingress : interface.egress).bytes_per_second = 250'000;
    const TimePoint start_time = world_.GetTime();
    EXPECT_OK(RunTask(core_.WriteFile({.path = "/file"}, data)));
    return GetSecondsSince(start_time);
  }
};

TEST_P(DegradedLinkTest, WriterLeavesTheChain) {
  const Buffer data = GenerateData(16 * kMiB);

  // The slow chain needs 67 s.
  EXPECT_LT(WriteOverSlowLink(data), 30);

  ExpectContent("/file", data.GetView());
}

INSTANTIATE_TEST_SUITE_P(, DegradedLinkTest,
                         testing::Combine(testing::Range<size_t>(0, kReplicaCount),
                                          testing::Bool()));

// All links are far below their configured bandwidth, so the leader's measurements have no result.
class ClientPathTest : public ClientCoreTest, public testing::WithParamInterface<size_t> {
 protected:
  ClientPathTest() : ClientCoreTest(MakeOptions(256 * kMiB)) {}
};

TEST_P(ClientPathTest, WriterDoesNotWaitForTheEchoOfASlowPath) {
  for (ServerNode& node : cluster_.GetNodes())
    node.host->GetInterface().egress.bytes_per_second = 10'000'000;
  WriteRandomFile("/first", 100);
  const std::string name = LocateExtents("/first").at(0).replicas.at(GetParam()).server_name;
  world_.GetHost(name).GetInterface().max_packet_bytes = 1400;
  const TimePoint start_time = world_.GetTime();

  const Buffer data = WriteRandomFile("/file", 2 * kMiB);

  EXPECT_LT(GetSecondsSince(start_time), 5);
  ExpectContent("/file", data.GetView());
}

INSTANTIATE_TEST_SUITE_P(, ClientPathTest, testing::Range<size_t>(0, kReplicaCount));

class UnavoidableLinkTest : public DegradedLinkTest {
 protected:
  UnavoidableLinkTest() : DegradedLinkTest(/*rack_count=*/3) {}
};

TEST_P(UnavoidableLinkTest, WriterDoesNotResend) {
  const Buffer data = GenerateData(32 * kMiB);

  WriteOverSlowLink(data);

  // The rest is for the echoes.
  EXPECT_LT(GetClientInterface().egress.transferred_bytes, data.size() + 4 * kMiB);
}

INSTANTIATE_TEST_SUITE_P(, UnavoidableLinkTest, testing::Values(std::tuple(1, true)));

class ShortCreditTest : public ClientCoreTest {
 protected:
  static constexpr uint64_t kLinkBytesPerSecond = 12'500'000;

  static SimulatedClusterOptions MakeClusterOptions() {
    SimulatedClusterOptions options = MakeOptions(256 * kMiB);
    options.bandwidth.host_bandwidth = kLinkBytesPerSecond;
    options.network.min_latency = options.network.max_latency = 5ms;
    return options;
  }

  ShortCreditTest() : ClientCoreTest(MakeClusterOptions()) {}
};

TEST_F(ShortCreditTest, ChainDoesNotIdleBetweenCredits) {
  WriteRandomFile("/first", kMiB);
  const TimePoint start_time = world_.GetTime();

  const Buffer data = WriteRandomFile("/file", 15 * kMiB);

  EXPECT_GT(data.size() / GetSecondsSince(start_time) / kLinkBytesPerSecond, 0.65);
}

class SlowServerLinkTest : public ClientCoreTest {
 protected:
  static constexpr uint64_t kLinkBytesPerSecond = 600'000;

  static SimulatedClusterOptions MakeSlowCluster() {
    SimulatedClusterOptions options = MakeOptions(256 * kMiB);
    options.rack_count = 3;
    options.chunkservers_per_rack = 1;
    options.bandwidth.host_bandwidth = kLinkBytesPerSecond;
    return options;
  }

  SlowServerLinkTest() : ClientCoreTest(MakeSlowCluster()) {}
};

TEST_F(SlowServerLinkTest, ConcurrentUploadsBelowOneBurstSucceedOrAreRefusedEarly) {
  const Buffer data = GenerateData(2 * kMiB);
  std::vector<Upload> uploads;
  for (int index = 0; index < 30; ++index) {
    const std::string name = absl::StrFormat("writer%d", index);
    const ClientNode client = cluster_.StartClient(name);
    uploads.push_back(StartTask(client.process->GetRuntime(),
                                client.core->WriteFile({.path = "/" + name}, data)));
  }
  world_.RunFor(30s);
  const auto is_pending = [](const Upload& upload) { return !upload.IsSet(); };
  std::erase_if(uploads, std::not_fn(is_pending));
  while (std::ranges::any_of(uploads, is_pending)) world_.RunFor(1s);

  EXPECT_FALSE(uploads.empty());
  for (const Upload& upload : uploads) EXPECT_OK(WaitForResult(upload));
}

}  // namespace
}  // namespace rackfs
