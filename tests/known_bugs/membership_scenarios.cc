// Former members of a master group. Each test asserts only its preconditions, and records a
// measurement as a property.

#include <gtest/gtest.h>

#include "common/testing.h"
#include "paxos/testing/simulated_group.h"

namespace rackfs::paxos {
namespace {

TEST(MembershipScenario, OldDiskBesideAReplacedMemberOfThree) {
  SimulatedGroup group(3);
  SimulatedWorld& world = group.GetWorld();
  group.StartAll();
  ASSERT_TRUE(group.WaitUntilConverged());
  SimulatedMaster& leader = group.WaitForLeader();
  SimulatedMaster& replaced = *group.GetFollowers()[0];
  const SimulatedDisk::Image old_image = leader.disk.SaveImage();
  replaced.host.CutPower();
  for (const std::string& old_name : {replaced.member.name, std::string(), std::string()}) {
    SimulatedMaster& learner = group.AddMaster();
    group.Start(learner);
    ASSERT_OK(world.RunTask(*leader.process, leader.node->ReplaceMember(old_name, learner.member,
                                                                        world.GetTime() + 10s)));
  }
  group.CommitCommands(1);

  for (SimulatedMaster& master : group.GetMasters()) master.host.CutPower();
  leader.disk.RestoreImage(old_image);
  group.Start(leader);
  group.Start(replaced);
  world.RunFor(20s);
  RecordProperty("leader_count", group.FindLeader() != nullptr ? 1 : 0);
}

}  // namespace
}  // namespace rackfs::paxos
