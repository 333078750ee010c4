#include "runtime/file_utilities.h"
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

Task<absl::Status> CreateQuarantineFile(Runtime& runtime, std::string directory) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Disk> disk, runtime.OpenDisk(directory));
  co_return co_await WriteChecksummedFile(*disk, "quarantine", "");
}

class DiskHealthTest : public ControlTest {
 protected:
  void RestartWithQuarantinedDisk(ServerNode& node) {
    CutPower({&node});
    SimulatedProcess& process = node.host->StartProcess();
    ASSERT_OK(GetWorld().RunTask(
        process, CreateQuarantineFile(process.GetRuntime(), node.disk_directories.front())));
    node.host->KillProcesses();
    StartNodes({&node});
  }
};

TEST_F(DiskHealthTest, ScrubRepairsUnreadableReplicasAndContinuesAfterThem) {
  options_.rack_count = 3;
  options_.chunkservers_per_rack = 1;
  StartCluster(12);
  SimulatedDisk& disk = *FindReplicaFiles(0).front().first;
  ASSERT_OK(disk.SetFileFaults(FindReplicaFiles(0).front().second,
                               {.unreadable_offset = 65536, .failure_delay = 7s}));
  ASSERT_OK(disk.SetFileFaults(FindReplicaFiles(5).front().second, {.is_unopenable = true}));
  ASSERT_OK(disk.FlipBit(FindReplicaFiles(11).front().second, 8192));
  GetWorld().RunFor(options_.master.control.scrub_period + 1min);
  ExpectFullRedundancy();
  EXPECT_EQ(FetchStatus().scrub().damaged_replicas_found(), 3);
}

TEST_F(DiskHealthTest, DiskWithErrorsIsReplacedAfterAShortDeadTimeout) {
  StartCluster(8);
  FindReplicaFiles(0).front().first->GetConditions().error_probability = 1;
  ASSERT_TRUE(WaitForStatus([](const auto& status) { return status.faulty_disks() == 1; }));
  const TimePoint start_time = GetWorld().GetTime();

  ASSERT_TRUE(WaitForRepair(/*dead_count=*/0));

  EXPECT_LE(GetWorld().GetTime() - start_time, 2 * options_.master.control.dead_timeout);
}

TEST_F(DiskHealthTest, ScrubFindsDamageInAChunkThatAppendsKeepOpen) {
  options_.master.control.scrub_period = 10s;
  StartCluster(0);
  const auto append_record = [&] {
    ASSERT_OK(
        client_.RunTask(client_.core->AppendRecord("/data/file", Buffer::CopyFrom("record"))));
  };
  append_record();
  const auto [disk, path] = FindReplicaFiles(0).front();
  ASSERT_FALSE(path.ends_with(".sealed"));
  ASSERT_OK(disk->FlipBit(path, 66));
  for (int count = 0; count < 60; ++count) {
    append_record();
    GetWorld().RunFor(200ms);
  }
  EXPECT_EQ(FetchStatus().scrub().damaged_replicas_found(), 1);
}

TEST_F(DiskHealthTest, DiskThatCorruptsWritesIsReportedAndEvacuated) {
  options_.rack_count = 4;
  options_.chunkservers_per_rack = 1;
  StartCluster(12);
  const Nodes nodes = SelectNodes("chunkserver0-");
  nodes.front()->disks.front()->GetConditions().corrupted_path_prefix = "replicas/";
  ASSERT_OK(WriteFile("/data/other"));
  GetWorld().RunFor(options_.master.control.scrub_period + 3min);
  EXPECT_EQ(FetchStatus().faulty_disks(), 1);
  EXPECT_EQ(FetchStatus().chunks().under_replicated(), 0);
  ExpectFullRedundancy();
}

TEST_F(DiskHealthTest, QuarantinedDiskIsRepairedWhileRebalancingIsPaused) {
  options_.rack_count = 4;
  options_.chunkservers_per_rack = 1;
  StartCluster(12);
  ASSERT_OK(Administer(
      [](auto& request) { request.mutable_update_background_policy()->set_rebalance_rate(0); }));
  RestartWithQuarantinedDisk(*SelectNodes().front());
  GetWorld().RunFor(3min);
  EXPECT_EQ(FetchStatus().faulty_disks(), 1);
  EXPECT_EQ(FetchStatus().chunks().under_replicated(), 0);
}

TEST_F(DiskHealthTest, FileCheckDoesNotCountAReplicaOnAQuarantinedDisk) {
  options_.rack_count = 3;
  options_.chunkservers_per_rack = 1;
  StartCluster(1);
  RestartWithQuarantinedDisk(*SelectNodes().front());
  GetWorld().RunFor(10s);
  const FileCheck check = client_.RunTask(client_.core->CheckFile("/data/file", {})).value();
  EXPECT_EQ(check.under_replicated_ranges.size(), 1);
  EXPECT_EQ(check.problems.size(), 1);
}

TEST_F(DiskHealthTest, DeepCheckReadsReplicasOnQuarantinedDisks) {
  options_.rack_count = 3;
  options_.chunkservers_per_rack = 1;
  StartCluster(1);
  for (ServerNode* node : SelectNodes()) RestartWithQuarantinedDisk(*node);
  GetWorld().RunFor(10s);
  const FileCheck check =
      client_.RunTask(client_.core->CheckFile("/data/file", {.verify_data = true})).value();
  EXPECT_TRUE(check.lost_ranges.empty());
  EXPECT_EQ(check.under_replicated_ranges.size(), 1);
}

TEST_F(DiskHealthTest, RecoveredDiskOfTheThirdRackIsWritableAtOnce) {
  options_.rack_count = 3;
  options_.chunkservers_per_rack = 1;
  StartCluster(1);
  DiskConditions& conditions = SelectNodes().front()->disks.front()->GetConditions();
  conditions.is_stalled = true;
  GetWorld().RunFor(3min);
  conditions.is_stalled = false;
  EXPECT_TRUE(WaitForStatus([](const auto& status) { return status.writable_racks() == 3; }, 5s));
}

TEST_F(DiskHealthTest, HungDiskStaysAFaultAndCanBeDrainedAfterItsServerRegistersAgain) {
  options_.rack_count = 4;
  options_.chunkservers_per_rack = 1;
  options_.disks_per_chunkserver = 2;
  StartCluster(12);
  ServerNode& node = *SelectNodes().front();
  node.disks[0]->GetConditions().is_stalled = true;
  node.disks[1]->GetConditions().is_read_only = true;
  GetWorld().RunFor(5min);
  EXPECT_EQ(FetchStatus().faulty_disks(), 2);
  ASSERT_OK(Drain(node.GetName()));
  GetWorld().RunFor(30s);
  ASSERT_OK_AND_ASSIGN(const proto::DrainResponse response, Drain(node.GetName()));
  EXPECT_EQ(response.remaining_replicas(), 0) << response.wait_cause();
}

TEST_F(DiskHealthTest, HungDiskDoesNotMakeItsServerSuspect) {
  options_.master.control.scrub_period = ControlSettings().scrub_period;
  options_.rack_count = 4;
  options_.chunkservers_per_rack = 1;
  options_.disks_per_chunkserver = 2;
  StartCluster(12);
  SelectNodes().front()->disks[0]->GetConditions().is_stalled = true;
  GetWorld().RunFor(3min);
  for (int sample_index = 0; sample_index < 400; ++sample_index) {
    ASSERT_EQ(FetchStatus().chunkservers().suspect(), 0);
    GetWorld().RunFor(50ms);
  }
}

TEST_F(DiskHealthTest, LastReplicaBesideTwoHungDisksIsCopiedAfterTheOverdueTimeout) {
  const ControlSettings defaults;
  options_.master.control.dead_timeout = defaults.dead_timeout;
  options_.chunkservers_per_rack = 1;
  StartCluster(1);
  const auto files = FindReplicaFiles(0);
  files[0].first->GetConditions().is_stalled = true;
  GetWorld().RunFor(2 * defaults.GetOverdueTimeout());
  files[1].first->GetConditions().is_stalled = true;
  GetWorld().RunFor(defaults.GetOverdueTimeout() - 5s);
  EXPECT_EQ(FindReplicaFiles(0).size(), 3);
  EXPECT_EQ(FetchStatus().chunks().single_replica(), 1);
  GetWorld().RunFor(25s);
  EXPECT_EQ(FindReplicaFiles(0).size(), 4);
  EXPECT_EQ(FetchStatus().chunks().single_replica(), 0);
}

TEST_F(DiskHealthTest, RackRepairAvoidsADiskWhoseOperationsTakeSeconds) {
  options_.chunkservers_per_rack = 1;
  options_.disks_per_chunkserver = 4;
  options_.master.control.scrub_period = ControlSettings().scrub_period;
  StartCluster(96);
  SimulatedDisk& slow_disk = *SelectNodes("chunkserver1-").front()->disks.front();
  slow_disk.GetConditions().access_latency = 3s;
  GetWorld().RunFor(12s);
  const auto get_transferred_bytes = [&] {
    return slow_disk.GetCounters().read_bytes + slow_disk.GetCounters().written_bytes;
  };
  const uint64_t initial_bytes = get_transferred_bytes();
  const TimePoint start_time = GetWorld().GetTime();
  CutPower(SelectNodes("chunkserver0-"));
  ASSERT_TRUE(WaitForRepair(1));
  EXPECT_LT(ToSeconds(GetWorld().GetTime() - start_time - options_.master.control.dead_timeout), 3);
  EXPECT_LT(get_transferred_bytes() - initial_bytes, kMiB);
}

TEST_F(DiskHealthTest, DiskThatIsHealthyOnlyBetweenStallsIsReplaced) {
  options_.rack_count = 4;
  options_.chunkservers_per_rack = 1;
  StartCluster(12);
  ServerNode& node = *SelectNodes().front();
  for (int stall_count = 0; stall_count < 6; ++stall_count) {
    node.disks.front()->GetConditions().is_stalled = true;
    GetWorld().RunFor(30s);
    node.disks.front()->GetConditions().is_stalled = false;
    GetWorld().RunFor(3s);
  }
  CutPower({&node});
  ExpectFullRedundancy();
}

// One replica takes 32 s to read, about twice the first timeout of its verification.
class SlowScrubTest : public ControlTest {
 protected:
  void SetUp() override {
    options_.rack_count = 3;
    options_.chunkservers_per_rack = 1;
    options_.chunkserver.stall_timeout = 1h;
    options_.master.chunk_bytes = 32 * kMiB;
    options_.master.control.scrub_period = 10s;
    StartCluster(32);
    FindReplicaFiles(0).front().first->GetConditions().bytes_per_second = kMiB;
  }
};

TEST_F(SlowScrubTest, VerificationThatKeepsTimingOutGetsMoreTime) {
  const auto [disk, path] = FindReplicaFiles(0).front();
  ASSERT_OK(disk->FlipBit(path, 32 * kMiB - 1000));
  EXPECT_TRUE(WaitForStatus(
      [](const auto& status) { return status.scrub().damaged_replicas_found() > 0; }, 5min));
}

TEST_F(SlowScrubTest, RefusalsDoNotSlowTheNextAttempt) {
  const auto [disk, path] = FindReplicaFiles(0).front();
  GetWorld().RunFor(25s);
  disk->GetConditions() = {.error_probability = 1, .error_number = EMFILE};
  GetWorld().RunFor(1min);
  disk->GetConditions() = {};
  GetWorld().RunFor(1min);
  EXPECT_LT(FetchStatus().scrub().oldest_unverified_age_seconds(), 60);
}

TEST_F(SlowScrubTest, ReportedAgeIncludesAReplicaThatWasNotVerified) {
  GetWorld().RunFor(70s);
  EXPECT_GE(FetchStatus().scrub().oldest_unverified_age_seconds(), 70);
}

TEST_F(DiskHealthTest, DiskThatStartsQuarantinedIsReportedAndSuppliesItsLastReplicas) {
  options_.rack_count = 4;
  options_.chunkservers_per_rack = 1;
  StartCluster(1);
  const auto files = FindReplicaFiles(0);
  CutPower(SelectNodes());
  for (const ServerNode* node : SelectNodes()) {
    if (node->disks.front() != files[0].first) continue;
    SimulatedProcess& process = node->host->StartProcess();
    ASSERT_OK(GetWorld().RunTask(
        process, CreateQuarantineFile(process.GetRuntime(), node->disk_directories.front())));
    node->host->KillProcesses();
  }
  for (const auto& [disk, path] : {files[1], files[2]}) ASSERT_OK(disk->RemoveFile(path));
  StartNodes(SelectNodes());
  GetWorld().RunFor(3min);
  EXPECT_EQ(FetchStatus().faulty_disks(), 1);
  ExpectFullRedundancy();
}

TEST_F(DiskHealthTest, AddedDiskThatHasNeverLoadedIsAFault) {
  StartCluster(1);
  ServerNode& node = *SelectNodes().front();
  CutPower({&node});
  node.disk_directories.emplace_back("/unmounted");
  StartNodes({&node});
  GetWorld().RunFor(10s);

  const proto::ClusterStatus status = FetchStatus();

  EXPECT_EQ(status.faulty_disks(), 1);
  ASSERT_EQ(status.faults_size(), 1);
  EXPECT_EQ(status.faults(0).disk_path(), "/unmounted");
  EXPECT_EQ(status.faults(0).state(), "failed");
}

}  // namespace
}  // namespace rackfs
