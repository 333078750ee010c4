// A group of three, whose restart rule has no spare vote for an old disk.
#include "paxos/testing/group_test_fixture.h"

namespace rackfs::paxos {
namespace {

class SmallGroupTest : public testing::Test {
 protected:
  // Commits `command_count` commands without `absent_`, and cuts all power after `idle_time`.
  void CommitWithoutOneMaster(size_t command_count, Duration idle_time) {
    group_.StartAll();
    group_.CommitCommands(1);
    ASSERT_TRUE(group_.WaitUntilConverged());
    world_.RunFor(1s);
    leader_ = &group_.WaitForLeader();
    follower_ = group_.GetFollowers()[0];
    absent_ = group_.GetFollowers()[1];
    old_image_ = follower_->disk.SaveImage();
    absent_->host.CutPower();
    group_.CommitCommands(command_count);
    world_.RunFor(idle_time);
    leader_->host.CutPower();
    follower_->host.CutPower();
  }

  void StartWithoutOldLeader() {
    group_.Start(*follower_);
    group_.Start(*absent_);
    group_.WaitForLeader();
  }

  SimulatedGroup group_{3};
  SimulatedWorld& world_ = group_.GetWorld();
  SimulatedMaster* leader_ = nullptr;
  SimulatedMaster* follower_ = nullptr;
  SimulatedMaster* absent_ = nullptr;
  SimulatedDisk::Image old_image_;
};

TEST_F(SmallGroupTest, ZeroedLastRecordLosesNoCommit) {
  CommitWithoutOneMaster(1, 0s);
  const std::string path = FindFiles(follower_->disk, ".log").at(0);
  const size_t last_offset = follower_->disk.ReadFile(path).value().find_last_not_of('\0');
  ASSERT_OK(follower_->disk.OverwriteBytes(path, last_offset - last_offset % Buffer::kAlignment,
                                           std::string(Buffer::kAlignment, '\0')));
  // The second start shows that the first has stored the record again.
  group_.Start(*follower_);
  world_.RunFor(1s);
  follower_->host.CutPower();
  StartWithoutOldLeader();
  EXPECT_EQ(group_.WaitForLeader().state_machine->GetSummary().command_count, 2U);
}

TEST_F(SmallGroupTest, ZeroedRecordsBeforeTheCopiesCountAsDamage) {
  CommitWithoutOneMaster(8, 0s);
  const std::string path = FindFiles(follower_->disk, ".log").at(0);
  const size_t last_offset = follower_->disk.ReadFile(path).value().find_last_not_of('\0');
  ASSERT_OK(follower_->disk.OverwriteBytes(
      path, (last_offset / Buffer::kAlignment - 3) * Buffer::kAlignment,
      std::string(4 * Buffer::kAlignment, '\0')));
  group_.Start(*follower_);
  group_.Start(*absent_);
  world_.RunFor(10s);
  EXPECT_EQ(group_.FindLeader(), nullptr);
  group_.Start(*leader_);
  EXPECT_EQ(group_.WaitForLeader().state_machine->GetSummary().command_count, 9U);
}

TEST_F(SmallGroupTest, MasterWithLostCommitsAnswersNoRead) {
  CommitWithoutOneMaster(300, 0s);
  follower_->disk.RestoreImage(old_image_);
  StartWithoutOldLeader();
  group_.Start(*leader_);
  for (int count = 0; count < 200; ++count) {
    world_.RunFor(10ms);
    ASSERT_FALSE(group_.WaitForReadIndex(*leader_).ok());
  }
}

TEST_F(SmallGroupTest, LostCommitsOutlastSnapshotsAndRestarts) {
  group_.GetOptions().settings.snapshot_log_bytes = 256 * kKiB;
  CommitWithoutOneMaster(3, 500ms);
  follower_->disk.RestoreImage(old_image_);
  StartWithoutOldLeader();
  group_.Start(*leader_);
  world_.RunFor(5s);
  leader_->host.CutPower();
  group_.ClearHistory();
  group_.CommitCommands(300);
  StartWithoutOldLeader();
  // The old leader replays other commands at the same positions.
  group_.ClearHistory();
  group_.Start(*leader_);
  world_.RunFor(10s);

  EXPECT_EQ(leader_->state_machine->GetSummary().command_count, 4U);
  EXPECT_TRUE(std::ranges::any_of(group_.WaitForLeader().node->GetMemberStatuses(),
                                  &MemberStatus::has_lost_commits));
}

TEST_F(SmallGroupTest, LeaderLearnsOfASingleLostCommit) {
  CommitWithoutOneMaster(1, 500ms);
  follower_->disk.RestoreImage(old_image_);
  StartWithoutOldLeader();
  group_.Start(*leader_);
  world_.RunFor(5s);
  for (const MemberStatus& status : group_.WaitForLeader().node->GetMemberStatuses()) {
    EXPECT_EQ(status.has_lost_commits, status.member == leader_->member) << status.member.name;
  }
}

TEST_F(SmallGroupTest, GrowsOnlyIfEveryMemberHasStoredTheMembership) {
  group_.StartAll();
  ASSERT_TRUE(group_.WaitUntilConverged());
  SimulatedMaster& leader = group_.WaitForLeader();
  SimulatedMaster& absent = *group_.GetFollowers()[0];
  for (const size_t member_count : {3, 4}) {
    SimulatedMaster& learner = group_.AddMaster();
    group_.Start(learner);
    const auto add_learner = [&] {
      return world_.RunTask(*leader.process,
                            leader.node->ReplaceMember("", learner.member, world_.GetTime() + 10s));
    };
    absent.host.CutPower();
    world_.RunFor(2 * group_.GetOptions().settings.election_timeout);
    EXPECT_TRUE(absl::IsDeadlineExceeded(add_learner()));
    EXPECT_EQ(leader.node->GetMemberStatuses().size(), member_count);
    group_.Start(absent);
    EXPECT_OK(add_learner());
    ASSERT_TRUE(group_.WaitUntilConverged());
  }
}

TEST_F(SmallGroupTest, MemberWhoseFailureIsUndetectedPreventsTheFifthMember) {
  group_.StartAll();
  ASSERT_TRUE(group_.WaitUntilConverged());
  SimulatedMaster& leader = group_.WaitForLeader();
  group_.GetFollowers()[0]->process->Pause();
  for (int count = 0; count < 2; ++count) {
    SimulatedMaster& learner = group_.AddMaster();
    group_.Start(learner);
    auto addition = leader.node->ReplaceMember("", learner.member, world_.GetTime() + 10s);
    world_.RunTask(*leader.process, std::move(addition)).IgnoreError();
  }
  EXPECT_LT(leader.node->GetMemberStatuses().size(), 5U);
}

}  // namespace
}  // namespace rackfs::paxos
