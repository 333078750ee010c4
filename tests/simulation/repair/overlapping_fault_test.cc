// Faults that strike while the leader is trimming, moving or reconciling replicas.

#include <map>

#include "common/units.h"
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

class OverlappingFaultTest : public ControlTest {
 protected:
  // Returns the least number of racks whose running servers store any one chunk.
  size_t CountRacksOfWeakestChunk(size_t chunk_count) {
    std::map<std::string, std::set<std::string>> racks;
    for (ServerNode* node : SelectNodes()) {
      if (!node->IsRunning()) continue;
      for (const std::string& replica : ListReplicas({node})) {
        const size_t start = replica.find(':');
        racks[replica.substr(start, replica.find('.') - start)].insert(node->host->GetRack());
      }
    }
    size_t rack_count = racks.size() < chunk_count ? 0 : options_.rack_count;
    for (const auto& [chunk, names] : racks) rack_count = std::min(rack_count, names.size());
    return rack_count;
  }

  void ExpectRacksThroughout(Duration duration, size_t chunk_count, size_t rack_count) {
    for (Duration elapsed = 0s; elapsed < duration; elapsed += 50ms) {
      GetWorld().RunFor(50ms);
      ASSERT_GE(CountRacksOfWeakestChunk(chunk_count), rack_count);
    }
  }

  uint64_t SumWrittenBytes() {
    uint64_t byte_count = 0;
    for (const ServerNode* node : SelectNodes()) {
      byte_count += node->disks.front()->GetCounters().written_bytes;
    }
    return byte_count;
  }
};

TEST_F(OverlappingFaultTest, DeposedLeadersThatResumeDuringTrimmingLeaveThreeRacks) {
  options_.master.control.deletion_delay = 100ms;
  options_.bandwidth.disk_bandwidth = 10'000'000;
  StartCluster(32);
  CutPower(SelectNodes("chunkserver1-"));
  ASSERT_TRUE(WaitForRepair(2));
  StartNodes(SelectNodes("chunkserver1-"));
  for (Duration delay = 50ms; delay < 4s; delay *= 2) {
    ExpectRacksThroughout(delay, 32, kReplicaCount);
    SimulatedProcess& leader = *cluster_->FindLeader()->process;
    leader.Pause();
    ExpectRacksThroughout(2s, 32, kReplicaCount);
    leader.Resume();
  }
  ExpectRacksThroughout(1min, 32, kReplicaCount);
  EXPECT_EQ(ListReplicas(SelectNodes()).size(), 32 * kReplicaCount);
  ExpectFullRedundancy();
}

TEST_F(OverlappingFaultTest, RackLossDuringADrainLeavesTwoRacksAndBothComplete) {
  options_.master.control.deletion_delay = 100ms;
  options_.bandwidth.rack_bandwidth = 8'000'000;
  StartCluster(48);
  const uint64_t initial_count = Drain("rack0").value().remaining_replicas();
  ExpectRacksThroughout(2s, 48, kReplicaCount);
  const uint64_t remaining_count = Drain("rack0").value().remaining_replicas();
  ASSERT_GT(remaining_count, 0);
  ASSERT_LT(remaining_count, initial_count);

  CutPower(SelectNodes("chunkserver2-"));
  ExpectRacksThroughout(2min, 48, kReplicaCount - 1);

  EXPECT_EQ(Drain("rack0").value().remaining_replicas(), 0);
  CutPower(SelectNodes("chunkserver0-"));
  ExpectFullRedundancy();
}

TEST_F(OverlappingFaultTest, PartitionOfAFullClusterCausesBoundedWork) {
  options_.rack_count = 6;
  options_.master.control.scrub_period = 24h;
  StartCluster(48);
  const std::set<std::string> replicas = ListReplicas(SelectNodes());
  for (ServerNode* node : SelectNodes()) {
    SimulatedDisk& disk = *node->disks.front();
    disk.GetConditions().capacity_bytes = disk.GetUsedBytes() + kMiB / 2;
    if (node->host->GetRack() >= "rack4") GetWorld().GetNetwork().IsolateHost(node->GetName());
  }
  ASSERT_TRUE(WaitForStatus([](const auto& status) { return status.chunkservers().dead() == 4; }));
  const NetworkInterface& leader_interface = cluster_->FindLeader()->host->GetInterface();
  const uint64_t initial_sent_bytes = leader_interface.egress.transferred_bytes;
  const uint64_t initial_written_bytes = SumWrittenBytes();

  GetWorld().RunFor(5min);

  EXPECT_LT(leader_interface.egress.transferred_bytes - initial_sent_bytes, 300 * 100 * kKiB);
  EXPECT_LT(SumWrittenBytes() - initial_written_bytes, 48 * kMiB);
  GetWorld().GetNetwork().HealPartitions();
  ASSERT_TRUE(WaitForRepair(0));
  EXPECT_EQ(ListReplicas(SelectNodes()), replicas);
  ExpectFullRedundancy();
}

// The missing replicas make the leaders pull listings, which the failovers and resets interrupt.
TEST_F(OverlappingFaultTest, FailoversDuringAMassRestartLeaveAnExactInventoryAndServeClients) {
  options_.master.control.scrub_period = 24h;
  StartCluster(32);
  CutPower(SelectNodes());
  for (ServerNode* node : SelectNodes("chunkserver3-")) {
    SimulatedDisk& disk = *node->disks.front();
    for (const std::string& path : disk.ListFiles()) {
      if (path.ends_with(".sealed")) ASSERT_OK(disk.RemoveFile(path));
    }
    disk.GetConditions().slowdown_factor = 50;
  }
  StartNodes(SelectNodes());
  for (Duration delay = 20ms; delay < 2s; delay *= 2) {
    GetWorld().RunFor(delay);
    ServerNode& leader = *cluster_->FindLeader();
    leader.process->Kill();
    cluster_->StartNode(leader);
    for (ServerNode* node : SelectNodes()) node->host->ResetConnections();
    const TimePoint fault_time = GetWorld().GetTime();
    ASSERT_OK(client_.RunTask(client_.core->CreateDirectory(FormatDuration(delay).insert(0, "/"))));
    EXPECT_LT(GetWorld().GetTime() - fault_time, 3s);
  }
  GetWorld().RunFor(1min);
  EXPECT_EQ(FetchStatus().chunks().under_replicated(), 0);
  EXPECT_EQ(ListReplicas(SelectNodes()).size(), 32 * kReplicaCount);
  ExpectFullRedundancy();
}

}  // namespace
}  // namespace rackfs
