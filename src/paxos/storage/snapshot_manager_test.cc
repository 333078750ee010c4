#include "common/metrics.h"
#include "paxos/testing/group_test_fixture.h"

namespace rackfs::paxos {
namespace {

class SnapshotManagerTest : public GroupTest {
 protected:
  SnapshotManagerTest() { settings_.snapshot_log_bytes = 64 * kKiB; }

  // Commits enough that the leader no longer has the current entries.
  void CommitBeyondLogRetention() {
    for (int count = 0; count < 20; ++count) {
      ASSERT_OK(group_.Propose(group_.WaitForLeader(), std::string(512 * kKiB, 'c')));
      world_.RunFor(200ms);
    }
  }
};

TEST_F(SnapshotManagerTest, BoundsDiskUseAndRestartsFromSnapshot) {
  StartGroup(2000);
  for (SimulatedMaster& master : masters_) {
    EXPECT_LT(master.disk.GetUsedBytes(), 512 * kKiB);
    EXPECT_EQ(FindFiles(master.disk, ".snapshot").size(), 1U);
  }
  CutAllPower();
  group_.StartAll();
  EXPECT_EQ(GetLeaderCommandCount(), 2000U);
}

TEST_F(SnapshotManagerTest, FullDisksStillAllowRestartsAndCommits) {
  settings_.snapshot_log_bytes = 8 * kMiB;
  StartGroup(1);
  CutAllPower();
  for (SimulatedMaster& master : masters_) {
    master.disk.GetConditions().capacity_bytes = master.disk.GetUsedBytes();
  }
  // The simulated disk does not charge for preallocation, so the test returns the reserve's space.
  group_.StartAll();
  world_.RunFor(100ms);
  for (SimulatedMaster& master : masters_) {
    ASSERT_TRUE(FindFiles(master.disk, "reserve").empty());
    master.disk.GetConditions().capacity_bytes += 4 * kMiB;
  }
  for (int count = 0; count < 500; ++count) {
    group_.CommitCommands(10);
    world_.RunFor(10ms);
  }
  EXPECT_EQ(GetLeaderCommandCount(), 5001U);
}

TEST_F(SnapshotManagerTest, ReportsDigestsWithoutMajority) {
  StartGroup(1);
  for (size_t index = 0; index < masters_.size(); ++index) {
    for (size_t count = 0; count < index; ++count) masters_[index].state_machine->Diverge();
  }
  group_.CommitCommands(40);
  const prometheus::Gauge& gauge = GetGauge("rackfs_paxos_digest_conflict", "");
  EXPECT_TRUE(world_.RunUntil([&] { return gauge.Value() == 1; }, 5s));
}

TEST_F(SnapshotManagerTest, EmptyMasterFetchesSnapshotAtConfiguredRateWhileCommitsContinue) {
  group_.SetSnapshotPaddingBytes(12 * kMiB);
  settings_.snapshot_transfer_rate = 4 * kMiB;
  StartGroup(1);
  SimulatedMaster& follower = *group_.GetFollowers()[0];
  follower.host.CutPower();
  follower.disk.Wipe();
  CommitBeyondLogRetention();

  const TimePoint start = world_.GetTime();
  group_.Start(follower);
  while (follower.node->GetAppliedIndex() == 0 && world_.GetTime() - start < 10s) {
    ASSERT_OK(group_.Propose(group_.WaitForLeader(), std::string(32 * kKiB, 'c'), 100ms));
    world_.RunFor(20ms);
  }
  EXPECT_GT(world_.GetTime() - start, 3s);
  EXPECT_LT(world_.GetTime() - start, 5s);
  EXPECT_TRUE(group_.WaitUntilConverged(1s));
}

TEST_F(SnapshotManagerTest, LeaderReplacesSnapshotThatAPeerFindsCorrupt) {
  StartGroup(1);
  SimulatedMaster& follower = *group_.GetFollowers()[0];
  follower.host.CutPower();
  CommitBeyondLogRetention();
  world_.RunFor(2s);
  SimulatedDisk& leader_disk = group_.WaitForLeader().disk;
  const std::string path = FindFiles(leader_disk, ".snapshot").at(0);
  ASSERT_OK(leader_disk.FlipBit(path, 30));
  group_.Start(follower);
  EXPECT_TRUE(group_.WaitUntilConverged());
  EXPECT_FALSE(leader_disk.ReadFile(path).ok());
}

TEST_F(SnapshotManagerTest, DivergedFollowerStopsServingUntilItHasFetchedState) {
  StartGroup(1);
  SimulatedMaster& follower = *group_.GetFollowers()[0];
  follower.state_machine->Diverge();
  bool has_refused_read = false;
  for (int count = 0; count < 200; ++count) {
    group_.CommitCommands(1);
    has_refused_read |= !group_.WaitForReadIndex(follower).ok();
    world_.RunFor(10ms);
  }
  EXPECT_TRUE(has_refused_read);
  EXPECT_TRUE(group_.WaitUntilConverged());
}

TEST_F(SnapshotManagerTest, DivergedLeaderOfIdleGroupStepsDownWithinAnHour) {
  StartGroup(1);
  SimulatedMaster& leader = group_.WaitForLeader();
  const HistorySummary expected_summary = leader.state_machine->GetSummary();
  leader.state_machine->Diverge();
  world_.RunFor(61min);
  EXPECT_NE(&group_.WaitForLeader(), &leader);
  EXPECT_EQ(leader.state_machine->GetSummary(), expected_summary);
}

}  // namespace
}  // namespace rackfs::paxos
