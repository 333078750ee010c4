#include "paxos/testing/group_test_fixture.h"

namespace rackfs::paxos {
namespace {

class MemberReplacerTest : public GroupTest {
 protected:
  absl::Status ReplaceMember(const std::string& old_name, const Member& new_member) {
    SimulatedMaster& leader = group_.WaitForLeader();
    return world_.RunTask(*leader.process,
                          leader.node->ReplaceMember(old_name, new_member, world_.GetTime() + 10s));
  }

  size_t GetMemberCount() { return group_.WaitForLeader().node->GetMemberStatuses().size(); }
};

TEST_F(MemberReplacerTest, ReplacesEveryMasterInTurn) {
  settings_.snapshot_log_bytes = 16 * kKiB;
  StartGroup(300);
  for (size_t index = 0; index < 5; ++index) {
    SimulatedMaster& learner = group_.AddMaster();
    group_.Start(learner);
    ASSERT_OK(ReplaceMember(masters_[index].member.name, learner.member));
    ASSERT_TRUE(group_.WaitUntilConverged());
    EXPECT_OK(ReplaceMember(masters_[index].member.name, learner.member));
    group_.CommitCommands(1);
  }
  CutAllPower();
  StartMasters({5, 6, 7, 8});
  EXPECT_EQ(GetLeaderCommandCount(), 305U);
  EXPECT_EQ(GetMemberCount(), 5U);
}

TEST_F(MemberReplacerTest, ReplacesDeadMasterWhileAnotherIsDown) {
  StartGroup(1);
  const std::vector<SimulatedMaster*> followers = group_.GetFollowers();
  followers[0]->host.CutPower();
  followers[1]->host.CutPower();
  SimulatedMaster& learner = group_.AddMaster();
  group_.Start(learner);
  ASSERT_OK(ReplaceMember(followers[0]->member.name, learner.member));
  followers[2]->host.CutPower();
  EXPECT_OK(group_.Propose(group_.WaitForLeader(), "command"));
}

TEST_F(MemberReplacerTest, ShrinksAndGrows) {
  StartGroup(1);
  ASSERT_OK(ReplaceMember(group_.GetFollowers()[0]->member.name, {}));
  EXPECT_EQ(GetMemberCount(), 4U);
  SimulatedMaster& learner = group_.AddMaster();
  group_.Start(learner);
  ASSERT_OK(ReplaceMember("", learner.member));
  EXPECT_EQ(GetMemberCount(), 5U);
}

TEST_F(MemberReplacerTest, KeepsMembersIfNewMasterIsNotRunning) {
  StartGroup(1);
  EXPECT_TRUE(absl::IsDeadlineExceeded(ReplaceMember("m0", group_.AddMaster().member)));
  EXPECT_TRUE(group_.WaitUntilConverged());
}

TEST_F(MemberReplacerTest, RefusesAMemberAsTheNewMaster) {
  StartGroup(1);
  EXPECT_TRUE(absl::IsInvalidArgument(ReplaceMember("m0", masters_[1].member)));
  EXPECT_EQ(GetMemberCount(), 5U);
}

TEST_F(MemberReplacerTest, RepetitionMustNameTheRecordedPredecessor) {
  StartGroup(1);
  SimulatedMaster& learner = group_.AddMaster();
  group_.Start(learner);
  Member member = learner.member;
  member.predecessor_name = "m0";
  ASSERT_OK(ReplaceMember("m0", member));
  CutAllPower();
  StartMasters({1, 2, 3, 4, 5});
  EXPECT_OK(ReplaceMember("m0", member));
  member.predecessor_name = "unknown";
  EXPECT_TRUE(absl::IsNotFound(ReplaceMember("unknown", member)));
}

TEST_F(MemberReplacerTest, ChangeInTheLogOfADeposedLeaderIsNotReportedAsRefused) {
  StartGroup(1);
  SimulatedMaster& leader = group_.WaitForLeader();
  const std::vector<SimulatedMaster*> followers = group_.GetFollowers();
  for (SimulatedMaster* follower : followers) follower->process->Pause();
  const absl::Status status = ReplaceMember(followers[0]->member.name, {});
  EXPECT_FALSE(leader.node->GetLeadership().has_value());
  EXPECT_TRUE(absl::IsUnavailable(status));
  EXPECT_NE(GetReason(status), ErrorReason::kNotLeader);
}

TEST_F(MemberReplacerTest, MastersShareARackUnlessTheyAreAMajority) {
  StartGroup(1);
  SimulatedMaster& learner = group_.AddMaster();
  learner.member.rack = masters_[0].member.rack;
  group_.Start(learner);
  ASSERT_OK(ReplaceMember("m4", learner.member));
  ASSERT_TRUE(group_.WaitUntilConverged());
  ASSERT_OK(ReplaceMember("m3", {}));
  ASSERT_TRUE(group_.WaitUntilConverged());
  EXPECT_TRUE(absl::IsInvalidArgument(ReplaceMember("m2", {})));
  EXPECT_TRUE(absl::IsInvalidArgument(ReplaceMember("m2", {"new", "new:1", "rack-m0"})));
  EXPECT_EQ(GetMemberCount(), 4U);
}

TEST_F(MemberReplacerTest, RefusesInvalidChanges) {
  StartGroup(1);
  EXPECT_TRUE(absl::IsNotFound(ReplaceMember("unknown", {"new", "new:1", "rack-new"})));
  EXPECT_TRUE(absl::IsInvalidArgument(ReplaceMember("m0", {"new", "m1:7000", "rack-new"})));
  EXPECT_TRUE(absl::IsInvalidArgument(ReplaceMember("m0", {"m0", "new:1", "rack-m0"})));
}

}  // namespace
}  // namespace rackfs::paxos
