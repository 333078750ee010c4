// Scenarios for the leader's management of chunkservers, observed at clients, disks and links.
#include <gmock/gmock.h>

#include "chunkserver/chunkserver.h"
#include "common/metrics.h"
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;

class RackRepairTest : public ControlTest {
 protected:
  static constexpr BandwidthSettings kSlowHosts = {.host_bandwidth = 10'000'000};
  static constexpr BandwidthSettings kSlowUplinks = {.rack_bandwidth = 20'000'000};

  void StartWithBandwidth(const BandwidthSettings& bandwidth) {
    options_.bandwidth = bandwidth;
    options_.master.control.scrub_period = 24h;
    StartCluster(256);
  }
};

TEST_F(RackRepairTest, MeetsTheBoundInsideTheCapOfHosts) {
  StartWithBandwidth(kSlowHosts);
  EXPECT_LE(MeasureRackRepair(), 0);
  EXPECT_LE(observer_.GetPeakUtilization(), 0.25);
  ExpectFullRedundancy();
}

TEST_F(RackRepairTest, MeetsTheBoundInsideTheCapOfHostsDespiteSlowSyncs) {
  StartWithBandwidth({.host_bandwidth = 20'000'000});
  for (const ServerNode& node : cluster_->GetNodes()) {
    node.disks.front()->GetConditions().sync_latency = 20ms;
  }
  EXPECT_LE(MeasureRackRepair(), 0);
  EXPECT_LE(observer_.GetPeakUtilization(), 0.25);
  ExpectFullRedundancy();
}

TEST_F(RackRepairTest, MeetsTheBoundInsideTheCapOfUplinks) {
  StartWithBandwidth(kSlowUplinks);
  EXPECT_LE(MeasureRackRepair(), 0);
  EXPECT_LE(observer_.GetPeakUtilization(), 0.25);
  ExpectFullRedundancy();
}

TEST_F(RackRepairTest, SyncsAndLogCommandsOverlapWithTransfers) {
  StartWithBandwidth(kSlowUplinks);
  for (const ServerNode& node : cluster_->GetNodes()) {
    node.disks.front()->GetConditions().sync_latency = 40ms;
  }
  EXPECT_LE(MeasureRackRepair(), 0);
  EXPECT_LE(observer_.GetPeakUtilization(), 0.25);
}

TEST_F(RackRepairTest, StaysInsideTheCapAcrossALeaderChange) {
  StartWithBandwidth(kSlowUplinks);
  const double excess_seconds = MeasureRackRepair([&] {
    cluster_->FindLeader()->process->Kill();
    EXPECT_GT(FetchStatus().chunks().under_replicated(), 0);
  });
  // A failover may take three seconds.
  EXPECT_LE(excess_seconds, 3);
  EXPECT_LE(observer_.GetPeakUtilization(), 0.25);
  ExpectFullRedundancy();
}

TEST_F(RackRepairTest, NewLeaderRepeatsNoCopy) {
  options_.bandwidth = kSlowHosts;
  StartCluster(32);
  // A copy then takes 4.7 s, which is longer than a failover.
  ASSERT_OK(Administer(
      [](auto& request) { request.mutable_update_background_policy()->set_repair_rate(0.1); }));
  const auto count_received_bytes = [&] {
    uint64_t byte_count = 0;
    for (const ServerNode* node : SelectNodes()) {
      byte_count += node->host->GetInterface().ingress.transferred_bytes;
    }
    return byte_count;
  };
  const uint64_t lost_bytes = ListReplicas(SelectNodes("chunkserver0-")).size() * kMiB;
  const uint64_t initial_bytes = count_received_bytes();
  MeasureRackRepair([&] { cluster_->FindLeader()->process->Kill(); });
  EXPECT_LE(count_received_bytes() - initial_bytes, lost_bytes * 110 / 100);
  ExpectFullRedundancy();
}

TEST_F(RackRepairTest, StaysInsideTheCapsOfASlowerHostAndASlowerUplink) {
  options_.node_bandwidths = {{"chunkserver1-0", kSlowHosts},
                              {"chunkserver2-0", kSlowUplinks},
                              {"chunkserver2-1", kSlowUplinks}};
  StartWithBandwidth({.host_bandwidth = 20'000'000});
  MeasureRackRepair();
  EXPECT_LE(observer_.GetPeakUtilization(), 0.25);
  ExpectFullRedundancy();
}

TEST_F(RackRepairTest, StaysInsideTheCapOfUplinksDespiteRetransmissions) {
  StartWithBandwidth(kSlowUplinks);
  for (const ServerNode* node : SelectNodes()) {
    node->host->GetInterface().retransmitted_fraction = 0.2;
  }
  MeasureRackRepair();
  EXPECT_LE(observer_.GetPeakUtilization(), 0.25);
}

TEST_F(RackRepairTest, ExceedsTheCapWithoutPacing) {
  options_.master.control.enable_pacing = options_.chunkserver.enable_pacing = false;
  StartWithBandwidth(kSlowUplinks);
  MeasureRackRepair();
  EXPECT_GT(observer_.GetPeakUtilization(), 0.5);
}

TEST_F(ControlTest, SuspectRackCountsAsUnderReplicatedAndReturnsWithoutCopies) {
  StartCluster(32);
  const std::set<std::string> replicas = ListReplicas(SelectNodes());
  const Nodes rack = SelectNodes("chunkserver1-");
  CutPower(rack);
  ASSERT_TRUE(
      WaitForStatus([](const auto& status) { return status.chunkservers().suspect() == 2; }));
  EXPECT_EQ(FetchStatus().chunks().under_replicated(), ListReplicas(rack).size());
  StartNodes(rack);
  ASSERT_TRUE(WaitForRepair(0));
  GetWorld().RunFor(30s);
  EXPECT_EQ(ListReplicas(SelectNodes()), replicas);
}

TEST_F(ControlTest, RackThatReturnsAfterRepairIsAdoptedAndItsReplacementsAreTrimmed) {
  StartCluster(32);
  const std::set<std::string> replicas = ListReplicas(SelectNodes());
  CutPower(SelectNodes("chunkserver1-"));
  ASSERT_TRUE(WaitForRepair(2));
  EXPECT_GT(ListReplicas(SelectNodes()).size(), replicas.size());
  StartNodes(SelectNodes("chunkserver1-"));
  GetWorld().RunFor(20s);
  EXPECT_EQ(ListReplicas(SelectNodes()), replicas);
  ExpectFullRedundancy();
}

TEST_F(ControlTest, TrimKeepsTheReplacementOfAReplicaThatReturnsRotten) {
  options_.master.control.scrub_period = 24h;
  StartCluster(32);
  ServerNode& node = cluster_->GetNode("chunkserver1-0");
  CutPower({&node});
  ASSERT_TRUE(WaitForRepair(1));
  for (const std::string& path : node.disks.front()->ListFiles()) {
    if (path.ends_with(".sealed")) ASSERT_OK(node.disks.front()->FlipBit(path, 500'000));
  }
  StartNodes({&node});
  GetWorld().RunFor(30s);
  EXPECT_THAT(ListReplicas({&node}), IsEmpty());
  ExpectFullRedundancy();
}

TEST_F(ControlTest, PausedMastersDeclareNoDeaths) {
  StartCluster(16);
  const std::set<std::string> replicas = ListReplicas(SelectNodes());
  for (const Nodes& masters : {Nodes{cluster_->FindLeader()}, SelectNodes("master")}) {
    for (ServerNode* master : masters) master->process->Pause();
    GetWorld().RunFor(30s);
    for (ServerNode* master : masters) master->process->Resume();
    EXPECT_FALSE(
        WaitForStatus([](const auto& status) { return status.chunkservers().dead() > 0; }, 15s));
  }
  EXPECT_THAT(FetchStatus().freeze_reason(), IsEmpty());
  EXPECT_EQ(ListReplicas(SelectNodes()), replicas);
}

TEST_F(ControlTest, OneWayLinkToTheLeaderCausesNeitherDeathNorRepair) {
  StartCluster(16);
  const std::set<std::string> replicas = ListReplicas(SelectNodes());
  GetWorld().GetNetwork().PartitionOneWay("chunkserver2-0", cluster_->FindLeader()->GetName());
  EXPECT_FALSE(WaitForStatus([](const auto& status) { return status.chunkservers().dead() > 0; }));
  EXPECT_EQ(ListReplicas(SelectNodes()), replicas);
}

TEST_F(ControlTest, ServerThatKeepsFailingRequestsIsSuspectAndThenDrained) {
  StartCluster(16);
  GetWorld().GetNetwork().PartitionOneWay(cluster_->FindLeader()->GetName(), "chunkserver2-0");
  ASSERT_TRUE(
      WaitForStatus([](const auto& status) { return status.chunkservers().suspect() == 1; }));
  EXPECT_GT(FetchStatus().chunks().under_replicated(), 0);
  ASSERT_TRUE(WaitForRepair(0));

  GetWorld().GetNetwork().HealPartitions();
  EXPECT_TRUE(WaitForStatus([](const auto& status) { return status.chunkservers().live() == 10; }));
  GetWorld().RunFor(10s);
  ExpectFullRedundancy();
}

TEST_F(ControlTest, MassSilenceRestrictsRepairToLastReplicasForAFixedTime) {
  options_.rack_count = 7;
  StartCluster(48);
  for (const char* prefix :
       {"chunkserver0-", "chunkserver1-", "chunkserver2-0", "chunkserver3-0"}) {
    CutPower(SelectNodes(prefix));
  }
  GetWorld().RunFor(25s);
  proto::ClusterStatus status = FetchStatus();
  EXPECT_TRUE(status.repair().is_held());
  EXPECT_EQ(status.chunks().single_replica(), 0);
  EXPECT_GT(status.chunks().under_replicated(), status.chunks().unavailable() + 20);

  GetWorld().RunFor(15s);
  status = FetchStatus();
  EXPECT_FALSE(status.repair().is_held());
  EXPECT_EQ(status.chunks().under_replicated(), status.chunks().unavailable());
}

TEST_F(ControlTest, MaintenancePostponesDeath) {
  StartCluster(8);
  ASSERT_OK(Administer([](auto& request) {
    request.mutable_maintenance()->set_target("rack3");
    request.mutable_maintenance()->set_duration_ms(40'000);
  }));
  CutPower(SelectNodes("chunkserver3-"));
  GetWorld().RunFor(35s);
  EXPECT_EQ(FetchStatus().chunkservers().suspect(), 2);
  GetWorld().RunFor(10s);
  EXPECT_EQ(FetchStatus().chunkservers().dead(), 2);
}

TEST_F(ControlTest, ScrubRepairsRotInPlaceOnThreeServersWithinOnePeriod) {
  options_.rack_count = 3;
  options_.chunkservers_per_rack = 1;
  StartCluster(24);
  for (const size_t index : {0, 11, 23}) {
    const auto files = FindReplicaFiles(index);
    ASSERT_OK(files[0].first->FlipBit(files[0].second, 300'000));
    ASSERT_OK(files[1].first->TruncateFile(files[1].second, 600'000));
    if (index == 11) ASSERT_OK(files[0].first->RemoveFile(files[0].second));
  }
  GetWorld().RunFor(options_.master.control.scrub_period);
  ExpectFullRedundancy();
  EXPECT_EQ(FetchStatus().scrub().damaged_replicas_found(), 6);
}

TEST_F(ControlTest, ScrubReadsEachReplicaOncePerPassAndSurvivesALeaderChange) {
  // The disks would also count the reads of encoding.
  options_.master.enable_parity = false;
  StartCluster(64);
  const auto count_read_bytes = [&] {
    uint64_t byte_count = 0;
    for (const ServerNode* node : SelectNodes())
      byte_count += node->disks.front()->GetCounters().read_bytes;
    return static_cast<double>(byte_count);
  };
  const double initial_bytes = count_read_bytes();
  cluster_->FindLeader()->process->Kill();
  EXPECT_FALSE(WaitForStatus(
      [](const auto& status) { return status.scrub().oldest_unverified_age_seconds() > 30; },
      4 * 24s));
  EXPECT_NEAR((count_read_bytes() - initial_bytes) / (3 * 64 * kMiB), 4, 0.4);
}

TEST_F(ControlTest, ScrubYieldsToARepairAndKeepsItsDeadline) {
  options_.rack_count = 4;
  options_.chunkservers_per_rack = 1;
  options_.master.control.scrub_period = 40min;
  options_.bandwidth.host_bandwidth = 20'000'000;
  StartCluster(64);
  // The repair then takes longer than one period.
  ASSERT_OK(Administer(
      [](auto& request) { request.mutable_update_background_policy()->set_repair_rate(0.001); }));
  const auto count_scrubbed_mib = [] {
    return GetCounter("rackfs_chunkserver_bytes_total", "", {{"kind", "scrub"}}).Value() / kMiB;
  };
  CutPower(SelectNodes("chunkserver0-"));
  GetWorld().RunFor(options_.master.control.dead_timeout + 2s);
  const double initial_mib = count_scrubbed_mib();
  // The schedule has 11 MiB in this time.
  GetWorld().RunFor(150s);
  EXPECT_EQ(count_scrubbed_mib(), initial_mib);
  GetWorld().RunFor(options_.master.control.scrub_period - 150s);
  EXPECT_GT(count_scrubbed_mib() - initial_mib, 3 * 48);
  const proto::ClusterStatus status = FetchStatus();
  EXPECT_LT(status.scrub().oldest_unverified_age_seconds(), 40 * 60);
  EXPECT_GT(status.chunks().under_replicated(), 0);
}

TEST_F(ControlTest, UnrecoverableChunkKeepsItsRemainsAndDoesNotBlockOthers) {
  StartCluster(8);
  const auto remains = FindReplicaFiles(0);
  for (const auto& [disk, path] : remains) ASSERT_OK(disk->FlipBit(path, 300'000));
  ASSERT_TRUE(WaitForStatus([](const auto& status) { return status.chunks().lost() == 1; }));
  const auto [disk, path] = FindReplicaFiles(1).front();
  ASSERT_OK(disk->RemoveFile(path));
  GetWorld().RunFor(1min);
  EXPECT_EQ(FetchStatus().chunks().under_replicated(), 1);
  EXPECT_EQ(FindReplicaFiles(0), remains);
  EXPECT_EQ(FindReplicaFiles(1).size(), kReplicaCount);
}

TEST_F(ControlTest, ReplicasThatAnOldDiskLacksAreRepairedAndItsOrphansAreDeleted) {
  options_.master.control.scrub_period = 24h;
  StartCluster(32);
  ServerNode& node = cluster_->GetNode("chunkserver4-1");
  const SimulatedDisk::Image old_image = node.disks.front()->SaveImage();
  ASSERT_OK(WriteFile("/data/newer"));
  ASSERT_OK(
      client_.RunTask(client_.core->Rename("/data/newer", "/data/file", {.overwrite = true})));
  ASSERT_OK(client_.RunTask(client_.core->PurgeTrash("/data")));
  GetWorld().RunFor(15s);
  CutPower({&node});
  node.disks.front()->RestoreImage(old_image);
  StartNodes({&node});
  GetWorld().RunFor(10s);
  EXPECT_EQ(ListReplicas(SelectNodes()).size(), 32 * kReplicaCount);
  ExpectFullRedundancy();
}

TEST_F(ControlTest, WrongClockOfAMasterThatLeadsRightAfterItsStartExpiresNoTrash) {
  StartCluster(1);
  ASSERT_OK(client_.RunTask(client_.core->Remove("/data/file", {})));
  const Nodes masters = SelectNodes("master");
  masters[0]->host->ShiftWallClock(2 * options_.master.trash_lifetime);
  // The delay varies the order of the election and the first exchange of clocks.
  for (Duration delay = 2s; delay < 4s; delay += 13ms) {
    CutPower(masters);
    StartNodes({masters[0]});
    GetWorld().RunFor(delay);
    StartNodes(masters);
    GetWorld().RunFor(3s);
    ASSERT_EQ(FetchStatus().chunks().total(), 1) << "delay_ms=" << ToMilliseconds(delay);
  }
}

TEST_F(ControlTest, DeletionWaitsForItsDelayEvenIfTheClocksJump) {
  options_.master.control.deletion_delay = 1min;
  StartCluster(8);
  ASSERT_OK(client_.RunTask(client_.core->Remove("/data/file")));
  ASSERT_OK(client_.RunTask(client_.core->PurgeTrash("/data")));
  for (ServerNode* master : SelectNodes("master")) master->host->ShiftWallClock(24h);
  GetWorld().RunFor(59s);
  EXPECT_EQ(ListReplicas(SelectNodes()).size(), 8 * kReplicaCount);
  GetWorld().RunFor(15s);
  EXPECT_OK(InvariantChecker(*cluster_, faults_).CheckDisksAreEmpty());
}

TEST_F(ControlTest, FailoversNeitherRestartNorShortenTheDeletionDelay) {
  options_.master.control.deletion_delay = 1min;
  StartCluster(8);
  const auto run_term = [&] {
    SimulatedProcess& leader = *cluster_->FindLeader()->process;
    leader.Pause();
    GetWorld().RunFor(4s);
    leader.Resume();
    GetWorld().RunFor(15s);
  };
  GetWorld().RunFor(1min);
  ASSERT_OK(client_.RunTask(client_.core->Remove("/data/file")));
  ASSERT_OK(client_.RunTask(client_.core->PurgeTrash("/data")));
  for (int count = 0; count < 3; ++count) run_term();
  EXPECT_EQ(ListReplicas(SelectNodes()).size(), 8 * kReplicaCount);
  run_term();
  EXPECT_OK(InvariantChecker(*cluster_, faults_).CheckDisksAreEmpty());
}

class MasterRollbackTest : public ControlTest {
 protected:
  void SaveMasterDisks() {
    for (const ServerNode* master : SelectNodes("master")) {
      images_.push_back(master->disks.front()->SaveImage());
    }
  }

  void StartMastersFromImages() {
    const Nodes masters = SelectNodes("master");
    CutPower(masters);
    for (size_t index = 0; index < masters.size(); ++index) {
      masters[index]->disks.front()->RestoreImage(images_[index]);
    }
    StartNodes(masters);
  }

  void ExpectFreeze() {
    client_ = cluster_->StartClient("second-client", 5s);
    GetWorld().RunFor(30s);
    EXPECT_THAT(FetchStatus().freeze_reason(), HasSubstr("has seen a master state"));
  }

  // Returns once the cluster is frozen.
  void RestoreMasterDisks() {
    StartMastersFromImages();
    ExpectFreeze();
  }

  std::vector<SimulatedDisk::Image> images_;
};

TEST_F(MasterRollbackTest, ReplicasThatMovedInTheLostHistoryAreFoundAgain) {
  StartCluster(16);
  SaveMasterDisks();
  const FileLayout layout = client_.RunTask(client_.core->LocateFile("/data/file")).value();
  for (const ReplicaInfo& replica : layout.extents.front().replicas) {
    proto::DrainRequest request;
    request.set_target(replica.server_name);
    ASSERT_OK(client_.RunTask(client_.core->DrainTarget(request)));
    GetWorld().RunFor(30s);
    ASSERT_THAT(ListReplicas(SelectNodes(replica.server_name)), IsEmpty());
  }
  RestoreMasterDisks();

  ASSERT_OK(Administer([](auto& request) { request.mutable_accept_restore(); }));
  GetWorld().RunFor(1min);
  ExpectFullRedundancy();
  EXPECT_EQ(ListReplicas(SelectNodes()).size(), 16 * kReplicaCount);
}

TEST_F(MasterRollbackTest, OldMastersFreezeAndNeverDeleteNewerReplicas) {
  StartCluster(8);
  SaveMasterDisks();
  ASSERT_OK(WriteFile("/data/newer"));
  GetWorld().RunFor(15s);
  const std::set<std::string> replicas = ListReplicas(SelectNodes());
  RestoreMasterDisks();
  EXPECT_FALSE(WriteFile("/data/refused").ok());
  EXPECT_TRUE(IsRetryable(client_.RunTask(client_.core->CreateDirectory("/refused")).status()));

  ASSERT_OK(Administer([](auto& request) { request.mutable_accept_restore(); }));
  ASSERT_OK(WriteFile("/data/accepted"));
  GetWorld().RunFor(1min);
  EXPECT_TRUE(std::ranges::includes(ListReplicas(SelectNodes()), replicas));
  ExpectFullRedundancy();
}

TEST_F(MasterRollbackTest, RollbackOfARunThatEndsWithItsFirstWriteIsDetected) {
  StartCluster(1);
  CutPower(SelectNodes(""));
  SaveMasterDisks();
  StartNodes(SelectNodes("master"));
  GetWorld().RunFor(5s);
  client_ = cluster_->StartClient("restarted-client");
  StartNodes(SelectNodes());
  ASSERT_OK(WriteFile("/data/newer"));
  CutPower(SelectNodes(""));

  StartNodes(SelectNodes());
  RestoreMasterDisks();
}

TEST_F(MasterRollbackTest, RollbackOfChangesThatInvolveNoChunkserverIsDetected) {
  options_.master.control.scrub_period = 24h;
  StartCluster(1);
  GetWorld().RunFor(1min);
  SaveMasterDisks();
  ASSERT_OK(client_.RunTask(client_.core->Rename("/data/file", "/data/renamed")));
  GetWorld().RunFor(2500ms);
  CutPower(SelectNodes(""));

  StartNodes(SelectNodes());
  RestoreMasterDisks();
}

TEST_F(MasterRollbackTest, RollbackIsDetectedAfterLaterTermsHaveReusedTheLostIndexes) {
  StartCluster(1);
  CutPower(SelectNodes("master"));
  SaveMasterDisks();
  StartNodes(SelectNodes("master"));
  ASSERT_OK(WriteFile("/data/newer"));
  GetWorld().RunFor(15s);
  const LogIndex lost_log_index = cluster_->FindLeader()->master->GetLog()->GetAppliedIndex();
  CutPower(SelectNodes());

  StartMastersFromImages();
  GetWorld().RunFor(5s);
  while (cluster_->FindLeader()->master->GetLog()->GetLeadership()->first_log_index <=
         lost_log_index) {
    CutPower(SelectNodes("master"));
    StartNodes(SelectNodes("master"));
    GetWorld().RunFor(5s);
  }
  StartNodes(SelectNodes());
  ExpectFreeze();
}

TEST_F(ControlTest, EmptyMastersFreezeAndCannotAcceptTheOtherHistory) {
  StartCluster(8);
  const std::set<std::string> replicas = ListReplicas(SelectNodes());
  CutPower(SelectNodes("master"));
  for (ServerNode* master : SelectNodes("master")) master->disks.front()->Wipe();
  StartNodes(SelectNodes("master"));
  client_ = cluster_->StartClient("second-client");
  GetWorld().RunFor(1min);
  EXPECT_THAT(FetchStatus().freeze_reason(), HasSubstr("history_id"));
  EXPECT_EQ(Administer([](auto& request) { request.mutable_accept_restore(); }).code(),
            absl::StatusCode::kFailedPrecondition);
  EXPECT_EQ(ListReplicas(SelectNodes()), replicas);
}

TEST_F(ControlTest, ClonedDiskCountsOnceAndTheReplicasOfItsServerAreReplaced) {
  StartCluster(16);
  ServerNode& node = cluster_->GetNode("chunkserver0-0");
  CutPower({&node});
  node.disks.front()->RestoreImage(cluster_->GetNode("chunkserver1-0").disks.front()->SaveImage());
  cluster_->StartNode(node);
  GetWorld().RunFor(5s);
  EXPECT_TRUE(WaitForRepair(0));
  GetWorld().RunFor(1min);
  EXPECT_EQ(FetchStatus().chunkservers().live(), 10);
  EXPECT_EQ(ListReplicas(SelectNodes()).size(), 16 * kReplicaCount);
  ExpectFullRedundancy();
}

// The parameter is the address that the second server announces.
class ClonedServerTest : public ControlTest, public ::testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(, ClonedServerTest,
                         ::testing::Values("clone:7000", "chunkserver0-0:7000"));

TEST_P(ClonedServerTest, SecondServerWithTheSameNameIsRefusedWithoutFlapping) {
  StartCluster(8);
  const auto get_registration_index = [&] {
    const ServerTable& servers =
        cluster_->FindLeader()->master->GetState()->GetClusterState().GetServers();
    return servers.GetServer(servers.FindServer("chunkserver0-0").value()).registration_log_index;
  };
  const LogIndex registration_index = get_registration_index();
  SimulatedHost& host = GetWorld().AddHost("clone", "rack0");
  host.AddDisk("/disk0");
  ChunkserverOptions options = {.name = "chunkserver0-0",
                                .rack = "rack0",
                                .host = "clone",
                                .address = GetParam(),
                                .listen_address = "clone:7000",
                                .cluster_id = "simulation",
                                .disk_directories = {"/disk0"},
                                .format_empty_disks = true};
  for (const ServerNode* master : SelectNodes("master"))
    options.master_addresses.push_back(master->GetName() + ":7000");
  SimulatedProcess& process = host.StartProcess();
  auto& clone =
      process.CreateComponent<Chunkserver>(process.GetRuntime(), process.AddRuntime(),
                                           *ClusterKeys::Create({std::string(32, 'k')}), options);
  ASSERT_OK(GetWorld().RunTask(process, clone.Start()));

  EXPECT_FALSE(
      WaitForStatus([](const auto& status) { return status.chunkservers().live() != 10; }));
  EXPECT_EQ(get_registration_index(), registration_index);
}

TEST_F(ControlTest, DrainEmptiesARackInsideTheCapAndKeepsThreeRacks) {
  options_.rack_count = 4;
  options_.bandwidth.rack_bandwidth = 20'000'000;
  StartCluster(48);
  ObserveLinks();
  EXPECT_EQ(Drain("rack9").status().code(), absl::StatusCode::kNotFound);
  for (int count = 0; Drain("rack0").value().remaining_replicas() > 0; ++count) {
    ASSERT_LT(count, 60);
    EXPECT_EQ(FetchStatus().chunks().under_replicated(), 0);
    GetWorld().RunFor(1s);
  }
  EXPECT_LE(observer_.GetPeakUtilization(), 0.25);
  EXPECT_OK(Drain("chunkserver1-0:/disk0"));
  EXPECT_EQ(Drain("chunkserver1-1").status().code(), absl::StatusCode::kFailedPrecondition);
  CutPower(SelectNodes("chunkserver0-"));
  ExpectFullRedundancy();
}

TEST_F(ControlTest, RebalancingIgnoresAnImbalanceOfAFewChunks) {
  options_.master.control.scrub_period = 24h;
  StartCluster(1);
  const Nodes rack = SelectNodes("chunkserver4-");
  CutPower(rack);
  ASSERT_TRUE(WaitForRepair(2));
  // Each empty disk lacks 24 chunks, which is 4.9 standard deviations.
  ASSERT_OK(client_.RunTask(client_.core->WriteFile(
      {.path = "/data/second"}, Buffer::CopyFrom(GetWorld().GetRandom().GetBytes(80 * kMiB)))));
  StartNodes(rack);
  GetWorld().RunFor(1min);
  EXPECT_LE(ListReplicas(rack).size(), 1);
}

TEST_F(ControlTest, RebalancingFillsAnEmptyRackAndObeysThePolicy) {
  options_.master.control.scrub_period = 24h;
  StartCluster(1);
  const auto set_rebalance_rate = [&](double rate) {
    return Administer([&](auto& request) {
      request.mutable_update_background_policy()->set_rebalance_rate(rate);
    });
  };
  const Nodes rack = SelectNodes("chunkserver4-");
  CutPower(rack);
  ASSERT_TRUE(WaitForRepair(2));
  content_ = Buffer::CopyFrom(GetWorld().GetRandom().GetBytes(200 * kMiB));
  ASSERT_OK(client_.RunTask(client_.core->Rename("/data/file", "/data/first")));
  ASSERT_OK(WriteFile("/data/file"));
  ASSERT_OK(set_rebalance_rate(0));
  StartNodes(rack);
  GetWorld().RunFor(30s);
  EXPECT_LE(ListReplicas(rack).size(), 1);
  const size_t copyset_count = CountCopysets();

  ASSERT_OK(set_rebalance_rate(1));
  GetWorld().RunFor(1min);
  const std::set<std::string> replicas = ListReplicas(SelectNodes());
  EXPECT_EQ(replicas.size(), 201 * kReplicaCount);
  EXPECT_GT(ListReplicas(rack).size(), 80);
  EXPECT_LE(CountCopysets(), copyset_count + 4);
  GetWorld().RunFor(1min);
  EXPECT_EQ(ListReplicas(SelectNodes()), replicas);
  ExpectFullRedundancy();
}

}  // namespace
}  // namespace rackfs
