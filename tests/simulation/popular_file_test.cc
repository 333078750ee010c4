#include "metadata/state_driver.h"
#include "protocol/cache_methods.h"
#include "protocol/master_methods.h"
#include "simulation/harness/control_fixture.h"
#include "simulation/harness/open_loop_load.h"
#include "simulation/harness/reader_crowd.h"
#include "simulation/harness/silent_rack_fixture.h"

namespace rackfs {
namespace {

constexpr uint64_t kLinkBandwidth = 25'000'000;

// 15 servers, of which three hold the only chunk of the file.
class PopularFileTest : public ControlTest {
 protected:
  PopularFileTest() {
    options_.chunkservers_per_rack = 3;
    options_.use_encryption = false;
    options_.bandwidth.host_bandwidth = kLinkBandwidth;
    options_.master.chunk_bytes = 32 * kMiB;
    options_.master.control.scrub_period = ControlSettings().scrub_period;
  }

  // Returns the total rate of the readers in server links.
  double MeasureCrowd(size_t reader_count, const std::function<void()>& run_meanwhile = [] {}) {
    const TimePoint start_time = GetWorld().GetTime();
    ReaderCrowd crowd(*cluster_, reader_count, "/data/file", content_);
    run_meanwhile();
    const ReaderCrowd::Outcome outcome = crowd.WaitForReaders();
    EXPECT_OK(outcome.status);
    EXPECT_LT(ToSeconds(outcome.max_wait), 10);
    return static_cast<double>(reader_count * content_.size()) /
           ToSeconds(outcome.end_time - start_time) / kLinkBandwidth;
  }

  uint64_t CountDiskReadBytes() {
    uint64_t byte_count = 0;
    for (ServerNode* node : SelectNodes())
      byte_count += node->disks.front()->GetCounters().read_bytes;
    return byte_count;
  }

  uint64_t CountReceivedBytes() {
    uint64_t byte_count = 0;
    for (ServerNode* node : SelectNodes())
      byte_count += node->host->GetInterface().ingress.transferred_bytes;
    return byte_count;
  }

  Nodes SelectServersWithoutReplica() {
    Nodes nodes = SelectNodes();
    std::erase_if(nodes, [](ServerNode* node) { return !ListReplicas({node}).empty(); });
    return nodes;
  }
};

TEST_F(PopularFileTest, CrowdUsesMostLinksAndReadsTheDisksOnlyAFewTimes) {
  StartCluster(30);
  const uint64_t initial_bytes = CountDiskReadBytes();
  EXPECT_GT(MeasureCrowd(40), 8);
  EXPECT_LT(CountDiskReadBytes() - initial_bytes, 8 * content_.size());
  EXPECT_EQ(ListReplicas(SelectNodes()).size(), 3);
}

TEST_F(PopularFileTest, CopiesOfOneSegmentFollowItsDemand) {
  StartCluster(1);
  EXPECT_GT(MeasureCrowd(400), 5);
}

TEST_F(PopularFileTest, DisabledCacheReadsEveryByteFromADisk) {
  options_.chunkserver.cache_bytes = 0;
  StartCluster(8);
  const uint64_t initial_bytes = CountDiskReadBytes();
  MeasureCrowd(20);
  EXPECT_GE(CountDiskReadBytes() - initial_bytes, 20 * content_.size());
}

TEST_F(PopularFileTest, SmallClusterCachesOnTheReplicas) {
  options_.rack_count = 3;
  options_.chunkservers_per_rack = 1;
  StartCluster(8);
  const uint64_t initial_bytes = CountDiskReadBytes();
  MeasureCrowd(30);
  EXPECT_LT(CountDiskReadBytes() - initial_bytes, 20 * content_.size());
}

TEST_F(PopularFileTest, ReadersSurviveSilentCacheServersAndALostReplica) {
  StartCluster(30);
  const Nodes cache_servers = SelectServersWithoutReplica();
  Nodes holders = SelectNodes();
  std::erase_if(holders,
                [&](ServerNode* node) { return std::ranges::count(cache_servers, node) > 0; });
  EXPECT_GT(MeasureCrowd(40,
                         [&] {
                           GetWorld().RunFor(1s);
                           CutPower({cache_servers[0], cache_servers[5], holders[0]});
                         }),
            4);
}

TEST_F(PopularFileTest, ReadTriesOnlyOneCacheServerOfASilentRack) {
  constexpr int kScheduleCount = 4;
  options_.rack_count = 3;
  options_.chunkservers_per_rack = 12;
  double total_seconds = 0;
  for (int count = 0; count < kScheduleCount; ++count, ++seed_) {
    log_.reset();
    StartCluster(30);
    ReaderCrowd crowd(*cluster_, 40, "/data/file", content_);
    GetWorld().RunFor(1s);
    // The silence of a replica would add to the wait.
    for (ServerNode* node : SelectServersWithoutReplica()) {
      if (node->GetName().starts_with("chunkserver0-")) node->host->CutPower();
    }
    const ReaderCrowd::Outcome outcome = crowd.WaitForReaders();
    EXPECT_OK(outcome.status);
    total_seconds += ToSeconds(outcome.max_wait);
  }
  // The mean is 2 s, and 4.3 s if a read tries further servers of that rack.
  EXPECT_LT(total_seconds / kScheduleCount, 3.2);
}

TEST_F(PopularFileTest, ReadersFallBackToTheReplicasIfAllOtherServersAreSilent) {
  StartCluster(16);
  MeasureCrowd(20, [&] {
    GetWorld().RunFor(300ms);
    CutPower(SelectServersWithoutReplica());
  });
}

// Some schedules miss the target of 5 s. tests/known_bugs judges it, and this bound, just above
// the worst measured schedule, detects a further regression.
TEST_F(SilentRackTest, ReadsOnFullLinksLeaveASilentRack) {
  EXPECT_LE(MeasureMaxWaitSeconds(/*rack_index=*/0), 6);
}

TEST_F(PopularFileTest, CachedCopiesDoNotCountAsRedundancy) {
  StartCluster(8);
  const Nodes cache_servers = SelectServersWithoutReplica();
  MeasureCrowd(40);
  for (ServerNode* node : SelectNodes()) {
    if (std::ranges::count(cache_servers, node) == 0) CutPower({node});
  }
  EXPECT_TRUE(WaitForStatus([](const auto& status) { return status.chunks().unavailable() == 1; }));
}

TEST_F(PopularFileTest, DeepCheckFindsDamageUnderTheCache) {
  StartCluster(4);
  const auto [disk, path] = FindReplicaFiles(0).front();
  MeasureCrowd(40);
  ASSERT_OK(disk->FlipBit(path, 100'000));
  const FileCheck check =
      client_.RunTask(client_.core->CheckFile("/data/file", {.verify_data = true})).value();
  EXPECT_EQ(check.problems.size(), 1);
}

TEST_F(PopularFileTest, ReaderOfAnotherFileGetsFiveTimesTheRateOfEachReaderInTheCrowd) {
  constexpr size_t kReaderCount = 160;
  StartCluster(16);
  ASSERT_OK(WriteFile("/data/other"));
  double other_link_count = 0;
  const double crowd_link_count = MeasureCrowd(kReaderCount, [&] {
    GetWorld().RunFor(2s);
    const TimePoint start_time = GetWorld().GetTime();
    EXPECT_OK(client_.RunTask(client_.core->ReadFile("/data/other")));
    other_link_count =
        content_.size() / ToSeconds(GetWorld().GetTime() - start_time) / kLinkBandwidth;
  });
  EXPECT_GT(other_link_count, 5 * crowd_link_count / kReaderCount);
}

TEST_F(PopularFileTest, CrowdDelaysARackRepairByLessThanASecond) {
  options_.master.chunk_bytes = kMiB;
  options_.master.control.dead_timeout = 3s;
  StartCluster(384);
  content_ = content_.Slice(0, 32 * kMiB);
  std::optional<ReaderCrowd> crowd;
  GetWorld().GetEvents().ScheduleAfter(
      2s, [&] { crowd.emplace(*cluster_, 64, "/data/file", content_); });
  // Each copy of a chunk this short waits behind a few replies. Without the cache it takes 6 s
  // more.
  EXPECT_LT(MeasureRackRepair(), 0.5);
  const TimePoint repair_end_time = GetWorld().GetTime();
  const ReaderCrowd::Outcome outcome = crowd.value().WaitForReaders();
  EXPECT_OK(outcome.status);
  EXPECT_GT(outcome.end_time, repair_end_time);
}

// Eight racks of ten servers, of which one can fill the uplink.
class OversubscribedPopularFileTest : public PopularFileTest {
 protected:
  OversubscribedPopularFileTest() {
    options_.rack_count = 8;
    options_.chunkservers_per_rack = 10;
    options_.bandwidth.rack_bandwidth = kLinkBandwidth;
  }
};

TEST_F(OversubscribedPopularFileTest, CrowdGetsMoreThanTheUplinksOfTheReplicas) {
  StartCluster(16);
  EXPECT_GT(MeasureCrowd(40), kReplicaCount);
}

TEST_F(PopularFileTest, SharedHeaderDoesNotMoveRandomReadsToTheCacheServers) {
  constexpr size_t kReaderCount = 12;
  options_.master.chunk_bytes = 8 * kMiB;
  // The caches hold a third of the file.
  options_.chunkserver.cache_bytes = 4 * kMiB + 64 * kKiB;
  StartCluster(1);
  OpenLoopLoad load(*cluster_, {.host_count = kReaderCount,
                                .team_count = 1,
                                .files_per_team = 1,
                                .file_bytes = 192 * kMiB,
                                .request_bytes = kMiB,
                                .read_fraction = 1});
  for (size_t host = 0; host < kReaderCount; ++host) {
    const ClientNode& client = load.GetClient(host, 0);
    StartTask(client.process->GetRuntime(),
              client.core->ReadFile(OpenLoopLoad::GetPath(0, 0), {0, 8 * kMiB}));
  }
  load.OfferLoad(3 * kLinkBandwidth, 6s);
  load.TakeOutcomes();

  const uint64_t initial_bytes = CountReceivedBytes();
  load.OfferLoad(3 * kLinkBandwidth, 3s);
  const uint64_t read_bytes = load.TakeOutcomes().size() * kMiB;
  // Only the fetches of cache servers bring payloads to a chunkserver.
  EXPECT_LT(CountReceivedBytes() - initial_bytes, read_bytes / 10);
}

TEST_F(PopularFileTest, CacheServerServesOnlyTheRangeOfAValidToken) {
  StartCluster(1);
  RpcClient& rpc = client_.process->CreateComponent<RpcClient>(client_.process->GetRuntime(),
                                                               cluster_->GetServerClientOptions());
  const auto call = [&](auto method, const Address& address, const auto& request) {
    return client_.RunTask(rpc.Call(method, address, request, {GetWorld().GetTime() + 1s}));
  };
  const Address master = SimulatedCluster::GetAddress(*cluster_->FindLeader());
  const auto query = metadata::ParseText<proto::QueryRequest>(
      "lookup_extents {file {path: '/data/file'} length: 1000}");
  proto::LocateCacheServersRequest lookup;
  lookup.set_read_token(call(kQueryMethod, master, query).value().header.extents(0).read_token());
  const auto servers = call(kLocateCacheServersMethod, master, lookup).value().header;

  proto::ReadCacheRequest request;
  request.set_cache_token(servers.cache_token());
  request.set_length(1000);
  EXPECT_EQ(call(kReadCacheMethod, servers.addresses(0), request).value().payload.GetView(),
            content_.GetView().substr(0, 1000));
  request.set_length(1001);
  EXPECT_TRUE(
      absl::IsPermissionDenied(call(kReadCacheMethod, servers.addresses(0), request).status()));
  lookup.mutable_read_token()->front() ^= 1;
  EXPECT_TRUE(absl::IsPermissionDenied(call(kLocateCacheServersMethod, master, lookup).status()));
}

}  // namespace
}  // namespace rackfs
