// Restarts of groups of three, four and six masters with one old disk.
#include "paxos/testing/group_test_fixture.h"

namespace rackfs::paxos {
namespace {

absl::Status AddMember(SimulatedGroup& group, const std::string& old_name) {
  SimulatedMaster& leader = group.WaitForLeader();
  SimulatedMaster& learner = group.AddMaster();
  group.Start(learner);
  SimulatedWorld& world = group.GetWorld();
  return world.RunTask(*leader.process,
                       leader.node->ReplaceMember(old_name, learner.member, world.GetTime() + 10s));
}

// Master `index` is in rack `index % rack_count`.
struct RestartScenario {
  size_t master_count;
  size_t rack_count;
  // This rack misses the commit.
  size_t absent_rack;
  // This rack stays down after the power cut.
  size_t lost_rack;
  size_t old_disk_index;
};

void CheckRestart(const RestartScenario& scenario, bool expects_leader) {
  SimulatedGroup group(scenario.master_count);
  auto& masters = group.GetMasters();
  group.StartAll();
  ASSERT_TRUE(group.WaitUntilConverged());
  SimulatedDisk& disk = masters[scenario.old_disk_index].disk;
  const SimulatedDisk::Image old_image = disk.SaveImage();
  for (size_t index = scenario.absent_rack; index < masters.size(); index += scenario.rack_count) {
    masters[index].host.CutPower();
  }
  group.CommitCommands(1);
  for (SimulatedMaster& master : masters) master.host.CutPower();
  disk.RestoreImage(old_image);
  for (size_t index = 0; index < masters.size(); ++index) {
    if (index % scenario.rack_count != scenario.lost_rack) group.Start(masters[index]);
  }
  group.GetWorld().RunFor(10s);
  ASSERT_EQ(group.FindLeader() != nullptr, expects_leader);
  for (SimulatedMaster& master : masters) {
    if (!expects_leader && !master.IsRunning()) group.Start(master);
  }
  EXPECT_EQ(group.WaitForLeader().state_machine->GetSummary().command_count, 1U);
}

void CheckAllRestarts(size_t master_count, size_t rack_count, bool expects_leader) {
  for (size_t absent_rack = 0; absent_rack < rack_count; ++absent_rack) {
    for (size_t lost_rack = 0; lost_rack < rack_count; ++lost_rack) {
      for (size_t index = 0; index < master_count; ++index) {
        if (index % rack_count == lost_rack) continue;
        SCOPED_TRACE(absl::StrFormat("absent_rack=%d lost_rack=%d old_disk_index=%d", absent_rack,
                                     lost_rack, index));
        CheckRestart({master_count, rack_count, absent_rack, lost_rack, index}, expects_leader);
      }
    }
  }
}

TEST(SmallGroupTest, ThreeMastersWaitForTheLostRackAndKeepTheCommit) {
  CheckAllRestarts(3, 3, /*expects_leader=*/false);
}

TEST(SmallGroupTest, FourMastersInFourRacksKeepTheCommitWithoutARack) {
  CheckAllRestarts(4, 4, /*expects_leader=*/true);
}

TEST(SmallGroupTest, SixMastersInThreeRacksKeepTheCommitWithoutARack) {
  CheckAllRestarts(6, 3, /*expects_leader=*/true);
}

// The parameter tells whether the absent member is replaced before the group grows.
using AbsentMemberTest = testing::TestWithParam<bool>;

TEST_P(AbsentMemberTest, FormerGroupOfThreeElectsNoLeaderWithAnOldDisk) {
  SimulatedGroup group(3);
  group.StartAll();
  ASSERT_TRUE(group.WaitUntilConverged());
  SimulatedMaster& leader = group.WaitForLeader();
  SimulatedMaster& absent = *group.GetFollowers()[0];
  const SimulatedDisk::Image old_image = leader.disk.SaveImage();
  absent.host.CutPower();
  if (GetParam()) ASSERT_OK(AddMember(group, absent.member.name));
  ASSERT_OK(AddMember(group, ""));
  ASSERT_OK(AddMember(group, ""));
  group.CommitCommands(1);

  for (SimulatedMaster& master : group.GetMasters()) master.host.CutPower();
  leader.disk.RestoreImage(old_image);
  group.Start(leader);
  group.Start(absent);
  group.GetWorld().RunFor(20s);
  ASSERT_EQ(group.FindLeader(), nullptr);
  group.StartAll();
  EXPECT_EQ(group.WaitForLeader().state_machine->GetSummary().command_count, 1U);
}

INSTANTIATE_TEST_SUITE_P(IsReplaced, AbsentMemberTest, testing::Bool());

}  // namespace
}  // namespace rackfs::paxos
