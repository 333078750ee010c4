#include "paxos/core/consensus_core.h"
#include "paxos/testing/group_test_fixture.h"

namespace rackfs::paxos {
namespace {

TEST(ReplayingMasterTest, IsNoCandidateUntilItHasAppliedItsLog) {
  AcceptorState state{.integrity = wire::INTEGRITY_INTACT, .commit_index = 2};
  state.log.Append({"first"});
  state.log.Append({"second"});
  ConsensusCore core("a", {{"a", "a:1"}, {"b", "b:1"}, {"c", "c:1"}}, std::move(state), 1);
  ASSERT_TRUE(core.BeginWrite().has_value());
  core.CompleteWrite(/*is_durable=*/true);
  core.SetAppliedIndex(1);
  for (uint64_t tick = 0; tick < 10 * kElectionTimeoutTicks; ++tick) {
    core.Tick();
    ASSERT_TRUE(core.TakeRequests(/*announces_commit_index=*/false).empty());
  }
  core.SetAppliedIndex(2);
  core.Tick();
  EXPECT_FALSE(core.TakeRequests(/*announces_commit_index=*/false).empty());
}

using MemberGroupTest = GroupTest;

TEST_F(MemberGroupTest, FollowerThatFetchesASnapshotIsNotUpToDate) {
  settings_.snapshot_log_bytes = 64 * kKiB;
  settings_.snapshot_transfer_rate = 256 * kKiB;
  group_.SetSnapshotPaddingBytes(4 * kMiB);
  StartGroup(1);
  SimulatedMaster& follower = *group_.GetFollowers()[0];
  const auto get_status = [&] {
    const auto statuses = group_.WaitForLeader().node->GetMemberStatuses();
    return *std::ranges::find(statuses, follower.member, &MemberStatus::member);
  };
  follower.process->Pause();
  for (int count = 0; count < 20; ++count) {
    ASSERT_OK(group_.Propose(group_.WaitForLeader(), std::string(512 * kKiB, 'c')));
    world_.RunFor(500ms);
  }
  follower.process->Resume();
  world_.RunFor(5s);
  EXPECT_TRUE(get_status().is_reachable);
  EXPECT_FALSE(get_status().IsUpToDate());
  ASSERT_TRUE(group_.WaitUntilConverged(1min));
  EXPECT_TRUE(get_status().IsUpToDate());
}

// `follower_` has fetched a snapshot, and is down as during the load after its restart.
class LoadAfterFetchTest : public GroupTest {
 protected:
  static constexpr size_t kEntryBytes = 128 * kKiB;

  void SetUp() override {
    group_.GetOptions().can_hold_second_state = [] { return false; };
    group_.GetOptions().request_restart = [&](std::optional<RecoveredState>) { ++restart_count_; };
    group_.GetOptions().max_retained_log_bytes = 64 * kEntryBytes;
    settings_.snapshot_log_bytes = 2 * kEntryBytes;
    StartGroup(1);
    follower_ = group_.GetFollowers()[0];
    follower_->process->Pause();
    AppendEntries(8);
    follower_->process->Resume();
    ASSERT_TRUE(world_.RunUntil([&] { return restart_count_ > 0; }, 1min));
    EXPECT_LT(follower_->state_machine->GetSummary().command_count, 5U);
    follower_->host.KillProcesses();
  }

  void AppendEntries(int entry_count) {
    for (int count = 0; count < entry_count; ++count) {
      ASSERT_OK(group_.Propose(group_.WaitForLeader(), std::string(kEntryBytes, 'c')));
      world_.RunFor(1s);
    }
  }

  void ExpectConvergenceWithoutSecondSnapshot() {
    group_.Start(*follower_);
    EXPECT_TRUE(group_.WaitUntilConverged());
    EXPECT_EQ(restart_count_, 1);
  }

  SimulatedMaster* follower_ = nullptr;
  int restart_count_ = 0;
};

TEST_F(LoadAfterFetchTest, FollowerNeedsNoSecondSnapshotAfterALongLoad) {
  AppendEntries(8);
  world_.RunFor(15min);
  ExpectConvergenceWithoutSecondSnapshot();
}

TEST_F(LoadAfterFetchTest, FollowerNeedsNoSecondSnapshotAfterALogLargerThanTheState) {
  AppendEntries(48);
  ExpectConvergenceWithoutSecondSnapshot();
}

TEST_F(LoadAfterFetchTest, LeaderBoundsTheRetainedLog) {
  AppendEntries(80);
  group_.Start(*follower_);
  EXPECT_TRUE(world_.RunUntil([&] { return restart_count_ == 2; }, 1min));
}

TEST_F(MemberGroupTest, SnapshotTransferRateFollowsTheHostBandwidth) {
  settings_.snapshot_log_bytes = 64 * kKiB;
  group_.GetOptions().host_bandwidth = 1 * kMiB;
  group_.SetSnapshotPaddingBytes(4 * kMiB);
  StartGroup(1);
  SimulatedMaster& follower = *group_.GetFollowers()[0];
  follower.host.KillProcesses();
  for (int count = 0; count < 20; ++count) {
    ASSERT_OK(group_.Propose(group_.WaitForLeader(), std::string(512 * kKiB, 'c')));
    world_.RunFor(500ms);
  }
  const TimePoint start_time = world_.GetTime();
  group_.Start(follower);
  ASSERT_TRUE(group_.WaitUntilConverged(1min));
  EXPECT_NEAR(ToSeconds(world_.GetTime() - start_time), 8, 2);
}

// Two masters are down, and `follower_` has fetched a snapshot and requested its restart.
class RestartAfterFetchTest : public GroupTest {
 protected:
  void SetUp() override {
    group_.GetOptions().can_hold_second_state = [] { return false; };
    group_.GetOptions().request_restart = [this](std::optional<RecoveredState> state) {
      group_.GetOptions().recovered_state = state;
    };
    settings_.snapshot_log_bytes = 256 * kKiB;
    StartGroup(1);
    const std::vector<SimulatedMaster*> followers = group_.GetFollowers();
    follower_ = followers[0];
    old_image_ = follower_->disk.SaveImage();
    follower_->process->Pause();
    for (int count = 0; count < 8; ++count) {
      ASSERT_OK(group_.Propose(group_.WaitForLeader(), std::string(128 * kKiB, 'c')));
      world_.RunFor(1s);
    }
    followers[1]->host.CutPower();
    followers[2]->host.CutPower();
    follower_->process->Resume();
    ASSERT_TRUE(
        world_.RunUntil([&] { return group_.GetOptions().recovered_state.has_value(); }, 1min));
    follower_->host.KillProcesses();
    // The leader steps down during a long load.
    world_.RunFor(10s);
  }

  SimulatedMaster* follower_ = nullptr;
  SimulatedDisk::Image old_image_;
};

TEST_F(RestartAfterFetchTest, FollowerStaysRecovered) {
  group_.Start(*follower_);
  ASSERT_TRUE(ElectsLeader());
  group_.CommitCommands(1);
  EXPECT_EQ(GetLeaderCommandCount(), 10U);
}

TEST_F(RestartAfterFetchTest, FollowerWithAnOldDiskIsUnrecovered) {
  follower_->disk.RestoreImage(old_image_);
  group_.Start(*follower_);
  EXPECT_FALSE(ElectsLeader());
}

TEST_F(RestartAfterFetchTest, FollowerWithADamagedSnapshotIsUnrecovered) {
  for (const std::string& path : FindFiles(follower_->disk, ".snapshot")) {
    ASSERT_OK(follower_->disk.FlipBit(path, 30));
  }
  group_.Start(*follower_);
  EXPECT_FALSE(ElectsLeader());
}

TEST_F(MemberGroupTest, FollowerWithAFullDiskIsNeverUpToDate) {
  StartGroup(1);
  SimulatedMaster& leader = group_.WaitForLeader();
  SimulatedMaster& follower = *group_.GetFollowers()[0];
  follower.disk.GetConditions().error_probability = 1;
  follower.disk.GetConditions().error_number = ENOSPC;
  group_.CommitCommands(1);
  world_.RunFor(500ms);
  const auto is_up_to_date = [&] {
    const auto statuses = leader.node->GetMemberStatuses();
    return std::ranges::find(statuses, follower.member, &MemberStatus::member)->IsUpToDate();
  };
  EXPECT_FALSE(world_.RunUntil(is_up_to_date, 5s));
}

TEST_F(MemberGroupTest, IdleFollowerIsNotUpToDateWhileItsDiskFails) {
  StartGroup(1);
  SimulatedMaster& leader = group_.WaitForLeader();
  SimulatedMaster& follower = *group_.GetFollowers()[0];
  const auto is_up_to_date = [&] {
    const auto statuses = leader.node->GetMemberStatuses();
    return std::ranges::find(statuses, follower.member, &MemberStatus::member)->IsUpToDate();
  };
  for (const DiskConditions& conditions :
       {DiskConditions{.error_probability = 1}, {.is_read_only = true}, {.is_stalled = true}}) {
    world_.RunFor(10s);
    ASSERT_TRUE(is_up_to_date());
    follower.disk.GetConditions() = conditions;
    world_.RunFor(12s);
    EXPECT_FALSE(is_up_to_date());
    follower.disk.GetConditions() = {};
  }
}

TEST_F(MemberGroupTest, IdleLeaderWithAFailedDiskStepsDown) {
  StartGroup(1);
  world_.RunFor(10s);
  SimulatedMaster& leader = group_.WaitForLeader();
  leader.disk.GetConditions().error_probability = 1;
  world_.RunFor(6s);
  EXPECT_NE(&group_.WaitForLeader(), &leader);
}

TEST_F(MemberGroupTest, IdleMasterWithAFullDiskAppendsNoRecord) {
  StartGroup(1);
  SimulatedMaster& follower = *group_.GetFollowers()[0];
  follower.disk.GetConditions().is_full = true;
  const std::string path = FindFiles(follower.disk, ".log").at(0);
  const std::string content = follower.disk.ReadFile(path).value();
  world_.RunFor(1min);
  EXPECT_TRUE(follower.disk.ReadFile(path).value() == content);
}

TEST_F(MemberGroupTest, MasterOfAnotherGroupDoesNotBecomeAMember) {
  StartGroup(1);
  group_.ClearHistory();
  SimulatedMaster& leader = group_.WaitForLeader();
  SimulatedMaster& other = group_.AddMaster();
  group_.GetOptions().initial_members = {other.member};
  group_.Start(other);
  world_.RunFor(2s);
  ASSERT_OK(group_.Propose(other, "command"));
  EXPECT_FALSE(world_
                   .RunTask(*leader.process,
                            leader.node->ReplaceMember("", other.member, world_.GetTime() + 10s))
                   .ok());
}

}  // namespace
}  // namespace rackfs::paxos
