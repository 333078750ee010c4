// The age of each replica's last verification, and evidence about disks that outlives a leader.
#include <algorithm>

#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

constexpr Duration kPeriod = 10min;

// Three disks, each of which holds every chunk.
class ScrubDeadlineTest : public ControlTest {
 protected:
  ScrubDeadlineTest() {
    options_.master_count = 1;
    options_.rack_count = 3;
    options_.chunkservers_per_rack = 1;
    options_.master.control.scrub_period = kPeriod;
  }

  void WriteChunks(const std::string& path, uint64_t size) {
    ASSERT_OK(
        client_.RunTask(client_.core->WriteFile({.path = path}, Buffer::AllocateZeroed(size))));
  }

  // Damages the first disk's replica of the chunk at `index` of "/data/file".
  void DamageReplica(size_t index) {
    const auto [disk, path] = FindReplicaFiles(index).front();
    ASSERT_OK(disk->FlipBit(path, 100'000));
  }

  void ReportDamage() {
    ASSERT_OK(client_.RunTask(client_.core->CheckFile("/data/file", {.verify_data = true})));
    ASSERT_TRUE(WaitForStatus(
        [](const auto& status) { return status.scrub().damaged_replicas_found() > 0; }));
  }

  void RestartMaster() {
    CutPower(SelectNodes("master"));
    StartNodes(SelectNodes("master"));
    GetWorld().RunFor(5s);
  }

  // Returns the time until the leader counts more bad replicas. No replica was verified since the
  // call, so that time is a lower bound on the age that the leader must report.
  Duration MeasureDetectionTime() {
    const TimePoint start_time = GetWorld().GetTime();
    const uint64_t initial_count = FetchStatus().scrub().damaged_replicas_found();
    while (GetWorld().GetTime() < start_time + 2 * kPeriod) {
      const Duration min_age = GetWorld().GetTime() - start_time;
      const auto scrub = FetchStatus().scrub();
      if (scrub.damaged_replicas_found() > initial_count) break;
      max_age_deficit_ = std::max<Duration>(max_age_deficit_,
                                            min_age - scrub.oldest_unverified_age_seconds() * 1s);
      GetWorld().RunFor(1s);
    }
    return GetWorld().GetTime() - start_time;
  }

  ChunkId GetLoggedCursor() {
    const ClusterState& state = cluster_->FindLeader()->master->GetState()->GetClusterState();
    return state.GetServers().GetDisk(0).scrub.cursor_chunk_id;
  }

  uint64_t CountReadBytes() {
    return SelectNodes().front()->disks.front()->GetCounters().read_bytes;
  }

  Duration max_age_deficit_{};
};

class ScrubFailoverTest : public ScrubDeadlineTest, public ::testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(WithAndWithoutFailover, ScrubFailoverTest, ::testing::Bool());

TEST_P(ScrubFailoverTest, PurgeDoesNotDelayTheRemainingReplicas) {
  StartCluster(8);
  WriteChunks("/data/new", 40 * kMiB);
  GetWorld().RunFor(kPeriod / 5);
  ASSERT_NE(GetLoggedCursor(), 0);
  DamageReplica(7);
  const TimePoint damage_time = GetWorld().GetTime();
  GetWorld().RunFor(kPeriod / 2);
  ASSERT_OK(client_.RunTask(client_.core->Remove("/data/new", {.purge = true})));
  if (GetParam()) RestartMaster();

  MeasureDetectionTime();

  EXPECT_LT(GetWorld().GetTime() - damage_time, kPeriod);
}

TEST_P(ScrubFailoverTest, CheckOfADiskDoesNotDelayItsNextVerification) {
  StartCluster(32);
  GetWorld().RunFor(kPeriod * 7 / 10);
  DamageReplica(0);
  ReportDamage();
  GetWorld().RunFor(30s);
  if (GetParam()) RestartMaster();
  DamageReplica(26);

  EXPECT_LT(MeasureDetectionTime(), kPeriod);
  EXPECT_EQ(max_age_deficit_, Duration());
}

TEST_F(ScrubDeadlineTest, PassSpreadsTheBytesOfMixedChunksEvenly) {
  options_.master.chunk_bytes = 8 * kMiB;
  StartCluster(0);
  for (int index = 0; index < 24; ++index) {
    // Each session has its own chunks.
    const ClientNode client = cluster_->StartClient(absl::StrFormat("client%d", index));
    ASSERT_OK(client.RunTask(client.core->WriteFile({.path = absl::StrFormat("/data/%d", index)},
                                                    Buffer::AllocateZeroed(1000))));
  }
  WriteChunks("/data/large", 64 * kMiB);
  GetWorld().RunFor(1min);
  for (int part = 0; part < 12; ++part) {
    const uint64_t initial_bytes = CountReadBytes();
    GetWorld().RunFor(kPeriod / 10);
    EXPECT_LT(CountReadBytes() - initial_bytes, 20 * kMiB);
  }
}

TEST_F(ScrubDeadlineTest, CheckOfADiskContinuesAfterAFailover) {
  options_.master.control.scrub_period = ControlSettings().scrub_period;
  options_.bandwidth.disk_bandwidth = 10'000'000;
  StartCluster(1);
  WriteChunks("/data/other", 60 * kMiB);
  GetWorld().RunFor(15s);
  SimulatedDisk& disk = *SelectNodes().front()->disks.front();
  const std::string last_path = disk.ListFiles().back();
  ASSERT_OK(disk.FlipBit(last_path, 100'000));
  DamageReplica(0);
  ReportDamage();

  RestartMaster();

  EXPECT_TRUE(WaitForStatus(
      [](const auto& status) { return status.scrub().damaged_replicas_found() > 0; }));
}

TEST_F(ScrubDeadlineTest, FailoverAtLevel2KeepsTheAgeBetweenTheTrueOneAndThePeriod) {
  options_.master_count = 3;
  options_.master.control.initial_feature_level = kFeatureLevel2;
  StartCluster(32);
  GetWorld().RunFor(kPeriod * 13 / 10);
  DamageReplica(3);
  cluster_->FindLeader()->process->Kill();
  GetWorld().RunFor(3s);
  ASSERT_TRUE(WaitForStatus(
      [](const auto& status) { return status.scrub().oldest_unverified_age_seconds() > 0; }));

  EXPECT_LT(FetchStatus().scrub().oldest_unverified_age_seconds() * 1s, kPeriod);
  EXPECT_LT(MeasureDetectionTime(), kPeriod);
  EXPECT_EQ(max_age_deficit_, Duration());
}

TEST_F(ScrubDeadlineTest, PassContinuesAfterABatchWhoseReplyIsLate) {
  options_.master.control.scrub_period = 1min;
  options_.chunkserver.stall_timeout = 1h;
  // A batch then has at most two replicas.
  options_.bandwidth.disk_bandwidth = 4'000'000;
  StartCluster(8);
  const auto [disk, path] = FindReplicaFiles(0).front();
  // The first attempt to read this replica lasts longer than the test.
  ASSERT_OK(disk->SetFileFaults(path, {.unreadable_offset = 100'000, .failure_delay = 50min}));
  GetWorld().RunFor(1min);
  DamageReplica(5);

  EXPECT_TRUE(WaitForStatus(
      [](const auto& status) { return status.scrub().damaged_replicas_found() > 0; }, 10min));
}

TEST_F(ScrubDeadlineTest, StalledDiskIsDrainedDuringShortTermsOfLeadership) {
  options_.rack_count = 4;
  StartCluster(12);
  ServerNode& node = *SelectNodes().front();
  node.disks.front()->GetConditions().is_stalled = true;
  for (int term = 0; term < 6; ++term) {
    GetWorld().RunFor(options_.master.control.GetFailureTimeout() / 2);
    RestartMaster();
  }
  CutPower({&node});
  ExpectFullRedundancy();
}

TEST_F(ScrubDeadlineTest, ReportsIncludeAnUnverifiedReplicaAfterAFailover) {
  options_.chunkserver.stall_timeout = 1h;
  options_.master.chunk_bytes = 32 * kMiB;
  options_.master.control.scrub_period = 10s;
  StartCluster(32);
  // Each verification now exceeds its timeout.
  SelectNodes().front()->disks.front()->GetConditions().bytes_per_second = kMiB;
  const int64_t start_ms = client_.process->GetRuntime().GetUnixTimeMs();
  GetWorld().RunFor(80s);

  RestartMaster();

  EXPECT_GE(FetchStatus().scrub().oldest_unverified_age_seconds(), 85);
  const auto file =
      client_.RunTask(client_.core->GetFileInfo("/data/file", {.include_verification_time = true}));
  EXPECT_LE(file.value().verified_since_unix_ms, start_ms);
}

}  // namespace
}  // namespace rackfs
