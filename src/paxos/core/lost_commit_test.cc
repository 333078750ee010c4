// Two of four masters lose entries, which is one more than the restart rule makes up for.
#include "paxos/testing/group_test_fixture.h"

namespace rackfs::paxos {
namespace {

class LostCommitTest : public testing::Test {
 protected:
  // Commits `command_count` commands without `absent_`, and cuts all power after `idle_time`.
  void CommitWithoutOneMaster(size_t command_count, Duration idle_time) {
    group_.StartAll();
    group_.CommitCommands(1);
    ASSERT_TRUE(group_.WaitUntilConverged());
    world_.RunFor(1s);
    leader_ = &group_.WaitForLeader();
    followers_ = group_.GetFollowers();
    absent_ = followers_.back();
    followers_.pop_back();
    for (SimulatedMaster* follower : followers_) old_images_.push_back(follower->disk.SaveImage());
    absent_->host.CutPower();
    group_.CommitCommands(command_count);
    world_.RunFor(idle_time);
    leader_->host.CutPower();
    for (SimulatedMaster* follower : followers_) follower->host.CutPower();
  }

  void RestoreOldDisks() {
    for (size_t index = 0; index < followers_.size(); ++index) {
      followers_[index]->disk.RestoreImage(old_images_[index]);
    }
  }

  void ZeroLastBlocks(size_t block_count) {
    for (SimulatedMaster* follower : followers_) {
      const std::string path = FindFiles(follower->disk, ".log").at(0);
      const size_t last_offset = follower->disk.ReadFile(path).value().find_last_not_of('\0');
      ASSERT_OK(follower->disk.OverwriteBytes(
          path, (last_offset / Buffer::kAlignment + 1 - block_count) * Buffer::kAlignment,
          std::string(block_count * Buffer::kAlignment, '\0')));
    }
  }

  void StartFollowers() {
    for (SimulatedMaster* follower : followers_) group_.Start(*follower);
  }

  void StartWithoutOldLeader() {
    StartFollowers();
    group_.Start(*absent_);
    group_.WaitForLeader();
  }

  SimulatedGroup group_{4};
  SimulatedWorld& world_ = group_.GetWorld();
  SimulatedMaster* leader_ = nullptr;
  std::vector<SimulatedMaster*> followers_;
  SimulatedMaster* absent_ = nullptr;
  std::vector<SimulatedDisk::Image> old_images_;
};

TEST_F(LostCommitTest, ZeroedLastRecordLosesNoCommit) {
  CommitWithoutOneMaster(1, 0s);
  ZeroLastBlocks(1);
  // The second start shows that the first has stored the record again.
  StartFollowers();
  world_.RunFor(1s);
  for (SimulatedMaster* follower : followers_) follower->host.CutPower();
  StartWithoutOldLeader();
  EXPECT_EQ(group_.WaitForLeader().state_machine->GetSummary().command_count, 2U);
}

TEST_F(LostCommitTest, ZeroedRecordsBeforeTheCopiesCountAsDamage) {
  CommitWithoutOneMaster(8, 0s);
  ZeroLastBlocks(4);
  StartFollowers();
  group_.Start(*absent_);
  world_.RunFor(10s);
  EXPECT_EQ(group_.FindLeader(), nullptr);
  group_.Start(*leader_);
  EXPECT_EQ(group_.WaitForLeader().state_machine->GetSummary().command_count, 9U);
}

TEST_F(LostCommitTest, MasterWithLostCommitsAnswersNoRead) {
  CommitWithoutOneMaster(300, 0s);
  RestoreOldDisks();
  StartWithoutOldLeader();
  group_.Start(*leader_);
  for (int count = 0; count < 200; ++count) {
    world_.RunFor(10ms);
    ASSERT_FALSE(group_.WaitForReadIndex(*leader_).ok());
  }
}

TEST_F(LostCommitTest, LostCommitsOutlastSnapshotsAndRestarts) {
  group_.GetOptions().settings.snapshot_log_bytes = 256 * kKiB;
  CommitWithoutOneMaster(3, 500ms);
  RestoreOldDisks();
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

TEST_F(LostCommitTest, LeaderLearnsOfASingleLostCommit) {
  CommitWithoutOneMaster(1, 500ms);
  RestoreOldDisks();
  StartWithoutOldLeader();
  group_.Start(*leader_);
  world_.RunFor(5s);
  for (const MemberStatus& status : group_.WaitForLeader().node->GetMemberStatuses()) {
    EXPECT_EQ(status.has_lost_commits, status.member == leader_->member) << status.member.name;
  }
}

}  // namespace
}  // namespace rackfs::paxos
