#include "paxos/testing/group_test_fixture.h"

namespace rackfs::paxos {
namespace {

class RestartRuleTest : public GroupTest {
 protected:
  // Commits one command on exactly three masters, and cuts all power. Returns those three, the
  // leader first. `old_image_` is the disk of the second one before the command.
  std::vector<SimulatedMaster*> CommitOnThreeMasters() {
    StartGroup(1);
    const std::vector<SimulatedMaster*> followers = group_.GetFollowers();
    SimulatedMaster& leader = group_.WaitForLeader();
    old_image_ = followers[0]->disk.SaveImage();
    followers[2]->host.CutPower();
    followers[3]->host.CutPower();
    group_.CommitCommands(1);
    CutAllPower();
    return {&leader, followers[0], followers[1]};
  }

  void StartAllExcept(std::initializer_list<const SimulatedMaster*> excluded_masters) {
    for (SimulatedMaster& master : masters_) {
      if (std::ranges::find(excluded_masters, &master) == excluded_masters.end()) {
        group_.Start(master);
      }
    }
  }

  // Flips a bit in the first record of the master's only segment.
  static void DamageLog(SimulatedMaster& master) {
    ASSERT_OK(master.disk.FlipBit(FindFiles(master.disk, ".log").at(0), 100));
  }

  SimulatedDisk::Image old_image_;
};

TEST_F(RestartRuleTest, NewGroupWaitsForEveryMember) {
  StartMasters({0, 1, 2, 3});
  EXPECT_FALSE(ElectsLeader());
  StartMasters({4});
  EXPECT_TRUE(ElectsLeader());
}

TEST_F(RestartRuleTest, PowerCutAtAnyTimeDuringCreationLeavesStartableGroup) {
  for (Duration delay = 0ms; delay < 300ms; delay += 1ms) {
    SimulatedGroup group(5, delay.count());
    group.StartAll();
    group.GetWorld().RunFor(delay);
    for (SimulatedMaster& master : group.GetMasters()) master.host.CutPower();
    group.StartAll();
    ASSERT_TRUE(group.WaitUntilConverged()) << "delay_ms=" << ToMilliseconds(delay);
  }
}

TEST_F(RestartRuleTest, OldDiskAndLostRackLoseNothing) {
  const std::vector<SimulatedMaster*> holders = CommitOnThreeMasters();
  holders[1]->disk.RestoreImage(old_image_);
  StartAllExcept({holders[0], holders[2]});
  EXPECT_FALSE(ElectsLeader());
  group_.Start(*holders[2]);
  EXPECT_EQ(GetLeaderCommandCount(), 2U);
}

TEST_F(RestartRuleTest, EmptyDiskAndLostRackLoseNothing) {
  const std::vector<SimulatedMaster*> holders = CommitOnThreeMasters();
  holders[1]->disk.Wipe();
  StartAllExcept({holders[0]});
  EXPECT_EQ(GetLeaderCommandCount(), 2U);
}

TEST_F(RestartRuleTest, TwoKnownLossesWaitForTheFifthMaster) {
  const std::vector<SimulatedMaster*> holders = CommitOnThreeMasters();
  holders[1]->disk.Wipe();
  DamageLog(*holders[2]);
  StartAllExcept({holders[0]});
  EXPECT_FALSE(ElectsLeader());

  // The losses stay known across another restart.
  StartAllExcept({holders[0]});
  EXPECT_FALSE(ElectsLeader());
  group_.Start(*holders[0]);
  ASSERT_TRUE(group_.WaitUntilConverged());
  EXPECT_EQ(GetLeaderCommandCount(), 2U);
}

TEST_F(RestartRuleTest, ThreeKnownLossesStopTheGroupAndKeepTheFiles) {
  const std::vector<SimulatedMaster*> holders = CommitOnThreeMasters();
  for (SimulatedMaster* holder : holders) DamageLog(*holder);
  const std::string path = FindFiles(holders[0]->disk, ".log").at(0);
  const absl::StatusOr<std::string> content = holders[0]->disk.ReadFile(path);
  group_.StartAll();
  EXPECT_FALSE(ElectsLeader());
  EXPECT_EQ(holders[0]->disk.ReadFile(path), content);
}

TEST_F(RestartRuleTest, FourEmptyDisksDoNotStartANewGroup) {
  StartGroup(1);
  CutAllPower();
  for (size_t index = 1; index < masters_.size(); ++index) masters_[index].disk.Wipe();
  group_.StartAll();
  EXPECT_FALSE(ElectsLeader());
}

TEST_F(RestartRuleTest, EveryMasterCanBeRepairedInTurn) {
  settings_.snapshot_log_bytes = 64 * kKiB;
  StartGroup(100);
  for (const char* suffix : {".log", ".snapshot", "manifest"}) {
    for (SimulatedMaster& master : masters_) {
      master.host.CutPower();
      for (const std::string& path : FindFiles(master.disk, suffix)) {
        ASSERT_OK(master.disk.FlipBit(path, 20));
      }
      group_.Start(master);
      ASSERT_TRUE(group_.WaitUntilConverged()) << "suffix=" << suffix;
    }
  }
  CutAllPower();
  StartMasters({0, 1, 2, 3});
  EXPECT_EQ(GetLeaderCommandCount(), 100U);
}

TEST(SingleMasterTest, DamagedMasterDoesNotStartANewGroup) {
  for (const char* suffix : {".log", "manifest"}) {
    SimulatedGroup group(1);
    group.StartAll();
    group.CommitCommands(1);
    SimulatedMaster& master = group.GetMasters()[0];
    master.host.CutPower();
    ASSERT_OK(master.disk.RemoveFile(FindFiles(master.disk, suffix).at(0)));
    group.StartAll();
    group.GetWorld().RunFor(10s);
    EXPECT_EQ(group.FindLeader(), nullptr) << "suffix=" << suffix;
  }
}

}  // namespace
}  // namespace rackfs::paxos
