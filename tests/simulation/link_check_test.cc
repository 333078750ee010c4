// The leader names a chunkserver as slow only for a fault of its own link.

#include "protocol/cluster_status.h"
#include "protocol/link_check_methods.h"
#include "runtime/synchronization.h"
#include "simulation/harness/control_fixture.h"
#include "simulation/harness/slow_server_faults.h"

namespace rackfs {
namespace {

using Names = std::set<std::string>;

class LinkCheckTest : public ControlTest {
 protected:
  LinkCheckTest() { options_.master.chunk_bytes = 64 * kMiB; }

  const ServerTable& GetServers() {
    return cluster_->FindLeader()->master->GetState()->GetClusterState().GetServers();
  }

  void ReportDisks(DiskIndex begin_index, DiskIndex end_index) {
    proto::CheckLinksRequest request;
    for (DiskIndex disk = begin_index; disk < end_index; ++disk)
      request.add_disk_ids(GetServers().GetDisk(disk).disk_id);
    Runtime& runtime = client_.process->GetRuntime();
    if (rpc_ == nullptr)
      rpc_ =
          &client_.process->CreateComponent<RpcClient>(runtime, cluster_->GetServerClientOptions());
    EXPECT_OK(client_.RunTask(rpc_->Call(kCheckLinksMethod,
                                         SimulatedCluster::GetAddress(*cluster_->FindLeader()),
                                         request, {.deadline = runtime.GetTime() + 10s})));
  }

  // Reports every disk once a second, as a faulty client might. Returns all servers that the status
  // has called slow meanwhile.
  Names ReportAllDisks(Duration duration) {
    Names names;
    for (const TimePoint end_time = GetWorld().GetTime() + duration;
         GetWorld().GetTime() < end_time; GetWorld().RunFor(1s)) {
      ReportDisks(0, GetServers().GetDiskCount());
      names.merge(ListSlowServers());
    }
    return names;
  }

  Names ListSlowServers() {
    Names names;
    const proto::ClusterStatus status = FetchStatus();
    for (const proto::ClusterStatus::Fault& fault : status.faults()) {
      if (fault.state() == kSlowState) names.insert(fault.server());
    }
    return names;
  }

  void SetLinkRate(const ServerNode& node, uint64_t bytes_per_second) {
    node.host->GetInterface().ingress.bytes_per_second = bytes_per_second;
    node.host->GetInterface().egress.bytes_per_second = bytes_per_second;
  }

  RpcClient* rpc_ = nullptr;
};

TEST_F(LinkCheckTest, OnlyTheServerWithTheSlowLinkIsNamedUntilItRecovers) {
  StartCluster(1);
  ServerNode& node = cluster_->GetNode("chunkserver2-0");
  InjectFault(node, SlowServerFault::kSlowLink);
  EXPECT_EQ(ReportAllDisks(30s), Names({node.GetName()}));

  SetLinkRate(node, options_.bandwidth.host_bandwidth);
  GetWorld().RunFor(10s);

  EXPECT_EQ(ListSlowServers(), Names());
}

// A burst of load makes the transfers of all servers late at once.
TEST_F(LinkCheckTest, EarlierReportsOfManyServersDoNotDelayTheCheckOfASlowOne) {
  options_.rack_count = 10;
  options_.chunkservers_per_rack = 60;
  StartCluster(1);
  const DiskIndex slow_disk = GetServers().GetDiskCount() - 1;
  const std::string name =
      GetServers().GetServer(GetServers().GetDisk(slow_disk).server_index).name;
  for (DiskIndex disk = 0; disk < slow_disk; disk += kMaxCheckedDiskCount)
    ReportDisks(disk, std::min<DiskIndex>(disk + kMaxCheckedDiskCount, slow_disk));
  InjectFault(cluster_->GetNode(name), SlowServerFault::kSlowLink);

  for (const TimePoint end_time = GetWorld().GetTime() + kMaxSlowServerDelay;
       GetWorld().GetTime() < end_time; GetWorld().RunFor(500ms)) {
    ReportDisks(slow_disk, slow_disk + 1);
  }

  EXPECT_EQ(ListSlowServers(), Names({name}));
}

TEST_F(LinkCheckTest, ServerThatReachesNoPeerCondemnsNoneOfThem) {
  StartCluster(1);
  std::vector<std::string> peer_names;
  for (const ServerNode* node : SelectNodes()) peer_names.push_back(node->GetName());
  std::erase(peer_names, "chunkserver2-0");
  GetWorld().GetNetwork().Partition({"chunkserver2-0"}, peer_names);

  EXPECT_EQ(ReportAllDisks(30s), Names({"chunkserver2-0"}));
}

TEST_F(LinkCheckTest, SlowServerReceivesNoNewChunk) {
  options_.master.chunk_bytes = kMiB;
  StartCluster(30);
  ServerNode& node = cluster_->GetNode("chunkserver2-0");
  InjectFault(node, SlowServerFault::kSlowLink);
  ASSERT_EQ(ReportAllDisks(15s), Names({node.GetName()}));

  client_ = cluster_->StartClient("writer");
  ASSERT_OK(WriteFile("/data/later"));

  ASSERT_OK_AND_ASSIGN(const FileLayout layout,
                       client_.RunTask(client_.core->LocateFile("/data/later")));
  for (const auto& extent : layout.extents) {
    for (const auto& replica : extent.replicas) EXPECT_NE(replica.server_name, node.GetName());
  }
}

// The writers are behind the same uplink as the server, so their paths to it are fast.
TEST_F(LinkCheckTest, UploadLeavesAServerThatReceivesSlowlyOnlyFromItsPeers) {
  options_.chunkservers_per_rack = 1;
  StartCluster(16);
  RackUplink& uplink = GetWorld().GetNetwork().GetRackUplink("rack2");
  uplink.ingress.bytes_per_second = 1'000'000;

  for (int index = 0; index < 40 && ListSlowServers().empty(); ++index) {
    const std::string name = absl::StrCat("writer", index);
    const ClientNode writer = cluster_->StartClient(name);
    GetWorld().GetHost(name).GetInterface().rack_uplink = &uplink;
    const TimePoint start_time = GetWorld().GetTime();
    ASSERT_OK(writer.RunTask(writer.core->WriteFile({.path = "/" + name}, content_)));
    EXPECT_LE(ToSeconds(GetWorld().GetTime() - start_time), ToSeconds(kMaxSlowServerDelay));
  }

  EXPECT_EQ(ListSlowServers(), Names({"chunkserver2-0"}));
}

TEST_F(LinkCheckTest, FaultBetweenTwoServersNamesNeither) {
  StartCluster(1);
  GetWorld().GetNetwork().Partition({"chunkserver2-0"}, {"chunkserver3-0"});

  EXPECT_EQ(ReportAllDisks(30s), Names());
}

TEST_F(LinkCheckTest, LinkAtItsConfiguredRateIsNotSlow) {
  options_.node_bandwidths["chunkserver2-0"] = {.host_bandwidth = 1'000'000};
  StartCluster(1);

  EXPECT_EQ(ReportAllDisks(30s), Names());
}

TEST_F(LinkCheckTest, PausedServerIsNotSlow) {
  StartCluster(1);
  SimulatedProcess& process = *cluster_->GetNode("chunkserver2-0").process;
  process.Pause();
  EXPECT_EQ(ReportAllDisks(2s), Names());
  process.Resume();

  EXPECT_EQ(ReportAllDisks(10s), Names());
}

// The parameter is the rate of all links, whose configured bandwidth is 5 MB/s.
class SaturatedLinkTest : public LinkCheckTest, public ::testing::WithParamInterface<uint64_t> {};

TEST_P(SaturatedLinkTest, QueueingIsNotSlowness) {
  options_.bandwidth.host_bandwidth = 5'000'000;
  options_.chunkserver.cache_bytes = 0;
  StartCluster(8);
  for (const ServerNode* node : SelectNodes()) SetLinkRate(*node, GetParam());
  std::vector<Promise<absl::StatusOr<Buffer>>> reads;
  for (int index = 0; index < 40; ++index) {
    const ClientNode reader = cluster_->StartClient(absl::StrCat("reader", index));
    reads.push_back(StartTask(reader.process->GetRuntime(), reader.core->ReadFile("/data/file")));
  }

  EXPECT_EQ(ReportAllDisks(15s), Names());
}

INSTANTIATE_TEST_SUITE_P(Rates, SaturatedLinkTest, ::testing::Values(5'000'000, 500'000));

}  // namespace
}  // namespace rackfs
