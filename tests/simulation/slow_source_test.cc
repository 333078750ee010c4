// Every path that fetches data, beside one chunkserver with each SlowServerFault.
#include <gmock/gmock.h>

#include "common/metrics.h"
#include "simulation/harness/reader_crowd.h"
#include "simulation/harness/slow_server_faults.h"
#include "simulation/repair/cold_fixture.h"

namespace rackfs {
namespace {

class SlowSourceFixture : public ColdTest {
 protected:
  static constexpr uint64_t kChunkMib = 16;

  SlowSourceFixture() {
    seed_ += ::testing::GTEST_FLAG(random_seed);
    options_.rack_count = 6;
    options_.use_encryption = false;
    options_.bandwidth.host_bandwidth = 125'000'000;
    options_.master.enable_parity = false;
    options_.master.chunk_bytes = kChunkMib * kMiB;
    options_.master.control.scrub_period = 1000h;
    options_.master.control.mass_silence_fraction = 0.5;
  }

  void StartColdCluster(uint64_t chunk_count = 6) {
    const uint64_t file_mib = chunk_count * kChunkMib;
    StartCluster(file_mib);
    ASSERT_OK(SetRule("/data"));
    ASSERT_TRUE(WaitForColdStatus(
        [&](const proto::ColdStatus& cold) { return cold.cold_bytes() == file_mib * kMiB; }));
    GetWorld().RunFor(30s);
  }

  Duration MeasureRead(size_t reader_count) {
    const TimePoint start_time = GetWorld().GetTime();
    const ReaderCrowd::Outcome outcome =
        ReaderCrowd(*cluster_, reader_count, "/data/file", content_).WaitForReaders();
    EXPECT_OK(outcome.status);
    return outcome.end_time - start_time;
  }

  static double GetDecodedBytes() {
    return GetCounter("rackfs_chunkserver_decoded_read_bytes_total", "").Value();
  }
};

class SlowSourceTest : public SlowSourceFixture,
                       public ::testing::WithParamInterface<SlowServerFault> {
 protected:
  void ExpectBoundedDelay(Duration duration, Duration normal_duration) {
    RecordProperty("delay_seconds", absl::StrCat(ToSeconds(duration - normal_duration)));
    EXPECT_LE(ToSeconds(duration), ToSeconds(normal_duration + kMaxSlowServerDelay));
  }

  void ExpectReadLeaves(ServerNode& node, size_t reader_count = 1) {
    const Duration normal_duration = MeasureRead(reader_count);
    // Empties the caches.
    GetWorld().RunFor(1min);
    InjectFault(node, GetParam());
    ExpectBoundedDelay(MeasureRead(reader_count), normal_duration);
  }

  // Returns the first chunkserver that sends a block.
  ServerNode& WaitForSender() {
    const Nodes nodes = SelectNodes();
    auto sender = nodes.end();
    const auto get_sent_bytes = [](ServerNode* node) -> uint64_t& {
      return node->host->GetInterface().egress.transferred_bytes;
    };
    for (int step = 0; sender == nodes.end(); ++step) {
      RACKFS_CHECK(step < 60'000);
      for (ServerNode* node : nodes) get_sent_bytes(node) = 0;
      GetWorld().RunFor(1ms);
      sender = std::ranges::find_if(
          nodes, [&](ServerNode* node) { return get_sent_bytes(node) >= kBlockBytes / 4; });
    }
    return **sender;
  }

  // Runs `start_cluster` twice. Each time, a holder of the first chunk is lost, and the second time
  // the first server that sends data for the repair gets the fault.
  void ExpectRepairLeaves(const std::function<void()>& start_cluster) {
    std::vector<Duration> durations;
    for (const bool has_fault : {false, true}) {
      log_.reset();
      start_cluster();
      const ChunkId chunk_id = ListChunkIds().front();
      const Nodes holders = ListHolders(chunk_id);
      const TimePoint start_time = GetWorld().GetTime();
      CutPower({holders.front()});
      ServerNode& source = WaitForSender();
      if (has_fault) InjectFault(source, GetParam());
      ASSERT_TRUE(WaitUntil([&] {
        return std::ranges::count_if(ListHolders(chunk_id), &ServerNode::IsRunning) >=
               std::ssize(holders);
      }));
      durations.push_back(GetWorld().GetTime() - start_time);
      faults_ = {};
    }
    ExpectBoundedDelay(durations.back(), durations.front());
  }
};

TEST_P(SlowSourceTest, ReadLeavesAReplica) {
  options_.rack_count = 3;
  options_.chunkservers_per_rack = 1;
  StartCluster(6 * kChunkMib);
  ExpectReadLeaves(*SelectNodes().front());
}

TEST_P(SlowSourceTest, ColdReadLeavesItsOnlyCopy) {
  StartColdCluster();
  ExpectReadLeaves(*ListHolders(ListChunkIds()[1]).front());
}

TEST_P(SlowSourceTest, DegradedReadLeavesAMember) {
  StartColdCluster();
  SetRepairRate(0);
  const std::vector<ChunkId> chunk_ids = ListChunkIds();
  CutPower(ListHolders(chunk_ids.front()));
  GetWorld().RunFor(5s);
  ExpectReadLeaves(*ListHolders(chunk_ids[1]).front());
}

TEST_P(SlowSourceTest, CacheServersLeaveAReplica) {
  StartCluster(2 * kChunkMib);
  ExpectReadLeaves(*ListHolders(ListChunkIds().front()).front(), /*reader_count=*/20);
}

TEST_P(SlowSourceTest, CrowdLeavesACacheServer) {
  StartCluster(2 * kChunkMib);
  Nodes nodes = SelectNodes();
  std::erase_if(nodes, [](ServerNode* node) { return !ListReplicas({node}).empty(); });
  ExpectReadLeaves(*nodes.front(), /*reader_count=*/20);
}

TEST_P(SlowSourceTest, CrowdLeavesTheOnlyCopyOfAColdChunk) {
  StartColdCluster();
  ExpectReadLeaves(*ListHolders(ListChunkIds()[1]).front(), /*reader_count=*/6);
}

TEST_P(SlowSourceTest, RepairLeavesItsSource) {
  ExpectRepairLeaves([&] { StartCluster(kChunkMib); });
}

TEST_P(SlowSourceTest, RebuildLeavesAMember) {
  ExpectRepairLeaves([&] { StartColdCluster(); });
}

INSTANTIATE_TEST_SUITE_P(, SlowSourceTest, ::testing::ValuesIn(kSlowServerFaults),
                         [](const auto& info) { return GetFaultName(info.param); });

class BusyUplinkTest : public SlowSourceFixture {
 protected:
  static FileRange GetChunkRange(size_t index) {
    return {index * kChunkMib * kMiB, kChunkMib * kMiB};
  }

  static Task<> ReadContinuously(ClientNode client, FileRange range) {
    while (true) (co_await client.core->ReadFile("/data/file", range)).IgnoreError();
  }

  // Returns the indexes of two chunks that are on different servers of one rack.
  std::optional<std::pair<size_t, size_t>> FindChunksOfOneRack() {
    Nodes holders;
    for (const ChunkId chunk_id : ListChunkIds()) {
      ServerNode* const holder = ListHolders(chunk_id).front();
      const auto other = std::ranges::find_if(holders, [&](ServerNode* node) {
        return node != holder &&
               node->host->GetInterface().rack_uplink == holder->host->GetInterface().rack_uplink;
      });
      if (other != holders.end()) return std::pair(other - holders.begin(), holders.size());
      holders.push_back(holder);
    }
    return std::nullopt;
  }
};

TEST_F(BusyUplinkTest, DoesNotExplainASlowLink) {
  options_.bandwidth.rack_bandwidth = options_.bandwidth.host_bandwidth * 3 / 2;
  StartColdCluster(/*chunk_count=*/16);
  const auto [busy_index, slow_index] = FindChunksOfOneRack().value();
  const ClientNode reader = cluster_->StartClientInRack("reader", "reader");
  reader.process->GetRuntime().Spawn(ReadContinuously(reader, GetChunkRange(busy_index)));
  GetWorld().RunFor(3s);
  InjectFault(*ListHolders(ListChunkIds()[slow_index]).front(), SlowServerFault::kSlowLink);
  const TimePoint start_time = GetWorld().GetTime();

  ASSERT_OK(
      client_.RunTask(client_.core->ReadFile("/data/file", GetChunkRange(slow_index))).status());

  RecordProperty("delay_seconds", absl::StrCat(ToSeconds(GetWorld().GetTime() - start_time)));
  EXPECT_LT(GetWorld().GetTime() - start_time, kMaxSlowServerDelay);
}

TEST_F(BusyUplinkTest, ReadLeavesASlowPathFromABusyServer) {
  options_.rack_count = 3;
  options_.chunkservers_per_rack = 1;
  StartCluster(2 * kChunkMib);
  const ClientNode neighbor =
      cluster_->StartClientInRack("neighbor", SimulatedCluster::GetRackName(2));
  neighbor.process->GetRuntime().Spawn(ReadContinuously(neighbor, GetChunkRange(1)));
  GetWorld().RunFor(1s);
  SelectNodes().back()->host->GetInterface().rack_uplink->egress.bytes_per_second = 1'000'000;

  for (int index = 0; index < 6; ++index) {
    const ClientNode reader = cluster_->StartClient(absl::StrCat("reader", index));
    const TimePoint start_time = GetWorld().GetTime();
    ASSERT_OK(reader.RunTask(reader.core->ReadFile("/data/file", GetChunkRange(0))).status());
    RecordProperty(absl::StrCat("read", index, "_seconds"),
                   absl::StrCat(ToSeconds(GetWorld().GetTime() - start_time)));
    EXPECT_LT(GetWorld().GetTime() - start_time, kMaxSlowServerDelay);
    // Lets the replies that were left drain.
    GetWorld().RunFor(5s);
  }
}

using DeadSourceTest = SlowSourceFixture;

TEST_F(DeadSourceTest, UndecodableDamageFailsWithoutWaitingForADeadServer) {
  options_.master.enable_parity = true;
  options_.master.chunk_bytes = kMiB;
  StartCluster(12);
  ASSERT_TRUE(WaitForParity());
  SetRepairRate(0);
  const Stripe stripe = GetFirstStripe();
  CutPower({ListHolders(ListChunkIds().front()).front()});
  for (const ChunkId chunk_id : stripe.chunk_ids) DamageAllReplicas(chunk_id);
  ASSERT_TRUE(WaitForStatus([](const auto& status) { return status.chunkservers().dead() == 1; }));
  const TimePoint start_time = GetWorld().GetTime();

  const absl::Status status =
      client_.RunTask(client_.core->ReadFile("/data/file", {0, kMiB})).status();

  EXPECT_THAT(status.ToString(), ::testing::HasSubstr("no replica on a live server is intact"));
  EXPECT_LT(GetWorld().GetTime() - start_time, kMaxSlowServerDelay);
}

using BusySourceTest = SlowSourceFixture;

TEST_F(BusySourceTest, ReadersOfAFullLinkDecodeNothing) {
  options_.chunkserver.cache_bytes = 0;
  StartColdCluster();
  const double initial_bytes = GetDecodedBytes();
  EXPECT_GT(MeasureRead(/*reader_count=*/40), 4s);
  EXPECT_EQ(GetDecodedBytes(), initial_bytes);
}

TEST_F(BusySourceTest, ReadersOfLinksFarBelowTheConfiguredBandwidthDecodeLittle) {
  constexpr size_t kReaderCount = 8;
  options_.chunkserver.cache_bytes = 0;
  StartColdCluster();
  for (ServerNode* node : SelectNodes()) {
    NetworkInterface& interface = node->host->GetInterface();
    interface.egress.bytes_per_second = interface.ingress.bytes_per_second =
        options_.bandwidth.host_bandwidth / 20;
  }
  const double initial_bytes = GetDecodedBytes();
  MeasureRead(kReaderCount);
  const double decoded_fraction =
      (GetDecodedBytes() - initial_bytes) / static_cast<double>(kReaderCount * content_.size());
  RecordProperty("decoded_fraction", absl::StrCat(decoded_fraction));
  // Each reader still decodes a piece a minute as a trial.
  EXPECT_LT(decoded_fraction, 0.06);
}

TEST_F(BusySourceTest, ReadersOfAFullDiskDecodeNothing) {
  options_.chunkserver.cache_bytes = 0;
  options_.bandwidth.disk_bandwidth = 20'000'000;
  StartColdCluster();
  for (ServerNode* node : SelectNodes())
    node->disks.front()->GetConditions().bytes_per_second = options_.bandwidth.disk_bandwidth;
  const double initial_bytes = GetDecodedBytes();
  EXPECT_GT(MeasureRead(/*reader_count=*/12), 4s);
  EXPECT_EQ(GetDecodedBytes(), initial_bytes);
}

TEST_F(BusySourceTest, SlowClientLinkCarriesLittleTwice) {
  StartColdCluster();
  NetworkLink& link = client_.process->GetHost().GetInterface().ingress;
  link = {.bytes_per_second = 1'000'000};
  const double initial_bytes = GetDecodedBytes();
  ExpectContent();
  EXPECT_LT(link.transferred_bytes, content_.size() * 105 / 100);
  EXPECT_LT(GetDecodedBytes() - initial_bytes, content_.size() * 5 / 100);
}

}  // namespace
}  // namespace rackfs
