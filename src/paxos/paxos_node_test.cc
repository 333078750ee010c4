#include "paxos/paxos_node.h"

#include <algorithm>

#include "paxos/testing/group_test_fixture.h"
#include "runtime/synchronization.h"

namespace rackfs::paxos {
namespace {

class PaxosNodeTest : public GroupTest {
 protected:
  // Commits commands back to back for `duration`, and returns the longest latency.
  Duration MeasureLongestCommit(SimulatedMaster& leader, Duration duration) {
    Duration longest_latency{0};
    for (const TimePoint end = world_.GetTime() + duration; world_.GetTime() < end;) {
      const TimePoint start = world_.GetTime();
      EXPECT_OK(group_.Propose(leader, "command"));
      if (HasFailure()) break;
      longest_latency = std::max(longest_latency, world_.GetTime() - start);
    }
    return longest_latency;
  }

  std::vector<absl::StatusOr<std::string>> ProposeConcurrently(size_t count, size_t command_bytes) {
    SimulatedMaster& leader = group_.WaitForLeader();
    std::vector<Task<absl::StatusOr<std::string>>> tasks;
    while (tasks.size() < count) {
      tasks.push_back(leader.node->Propose(std::string(command_bytes, 'c'), world_.GetTime() + 5s));
    }
    return world_.RunTask(*leader.process,
                          WaitForAll(leader.process->GetRuntime(), std::move(tasks)));
  }

  bool WaitForOtherLeader(const SimulatedMaster& old_leader, Duration timeout) {
    return world_.RunUntil(
        [&] { return group_.FindLeader() != nullptr && group_.FindLeader() != &old_leader; },
        timeout);
  }
};

TEST(PaxosGroupSizeTest, GroupsOfEverySizeStartEmptyAndSurviveAPowerCut) {
  for (const size_t member_count : {1, 2, 3, 4, 5, 7}) {
    SimulatedGroup group(member_count);
    group.StartAll();
    group.CommitCommands(3);
    for (SimulatedMaster& master : group.GetMasters()) master.host.CutPower();
    group.StartAll();
    EXPECT_EQ(group.Propose(group.WaitForLeader(), "command"), absl::StatusOr<std::string>("4"));
  }
}

TEST(PaxosGroupSizeTest, FourMastersRestartWithThree) {
  SimulatedGroup group(4);
  group.StartAll();
  group.CommitCommands(3);
  ASSERT_TRUE(group.WaitUntilConverged());
  for (SimulatedMaster& master : group.GetMasters()) master.host.CutPower();
  group.Start(group.GetMasters()[0]);
  group.Start(group.GetMasters()[2]);
  group.Start(group.GetMasters()[3]);
  EXPECT_EQ(group.Propose(group.WaitForLeader(), "command"), absl::StatusOr<std::string>("4"));
}

TEST_F(PaxosNodeTest, ConcurrentCommandsKeepTheirOrderAndShareSyncs) {
  StartGroup(0);
  const SimulatedDisk& disk = group_.WaitForLeader().disk;
  const uint64_t sync_count = disk.GetCounters().sync_count;
  const auto results = ProposeConcurrently(10'000, 100);
  for (size_t index = 0; index < results.size(); ++index) {
    ASSERT_EQ(results[index], absl::StatusOr<std::string>(std::to_string(index + 1)));
  }
  // Two records, each with its copy.
  EXPECT_LE(disk.GetCounters().sync_count - sync_count, 4U);
}

TEST_F(PaxosNodeTest, LoneCommitTakesTwoSyncsAndOneRoundTrip) {
  StartGroup(1);
  for (SimulatedMaster& master : masters_) master.disk.GetConditions().sync_latency = 10ms;
  world_.RunFor(1s);
  std::vector<uint64_t> sync_counts;
  sync_counts.reserve(masters_.size());
  for (const SimulatedMaster& master : masters_) {
    sync_counts.push_back(master.disk.GetCounters().sync_count);
  }
  const TimePoint start = world_.GetTime();
  group_.CommitCommands(1);
  // A sync takes 5 to 15 ms, so this limit alone would admit a third one.
  EXPECT_LT(world_.GetTime() - start, 31ms);
  world_.RunFor(50ms);
  for (size_t index = 0; index < masters_.size(); ++index) {
    EXPECT_EQ(masters_[index].disk.GetCounters().sync_count - sync_counts[index], 2U);
  }
}

TEST_F(PaxosNodeTest, ReadsWaitForNoTimerAndNoDisk) {
  StartGroup(1);
  for (SimulatedMaster& master : masters_) {
    group_.CommitCommands(1);
    const TimePoint start = world_.GetTime();
    EXPECT_OK(group_.WaitForReadIndex(master));
    EXPECT_LT(world_.GetTime() - start, 3ms);
    EXPECT_EQ(master.state_machine->GetSummary().command_count, GetLeaderCommandCount());
  }
}

TEST_F(PaxosNodeTest, RequestsDoNotWaitForTheRoundTripsOfEarlierOnes) {
  StartGroup(1);
  SimulatedMaster& leader = group_.WaitForLeader();
  SimulatedMaster& follower = *group_.GetFollowers()[0];
  constexpr Duration kRoundTripTime = 20ms;
  world_.GetNetwork().GetConditions() = {.min_latency = kRoundTripTime / 2,
                                         .max_latency = kRoundTripTime / 2};
  ASSERT_OK(group_.WaitForReadIndex(follower));
  for (const bool is_read : {true, false}) {
    world_.RunFor(1s);
    for (int count = 0; count < 6; ++count) {
      StartTask(leader.process->GetRuntime(), leader.node->Propose("earlier", kNoDeadline));
      StartTask(follower.process->GetRuntime(), follower.node->WaitForReadIndex(kNoDeadline));
      world_.RunFor(1100us);
    }
    const TimePoint start = world_.GetTime();
    EXPECT_OK(is_read ? group_.WaitForReadIndex(follower)
                      : group_.Propose(leader, "last").status());
    EXPECT_LT(world_.GetTime() - start, kRoundTripTime * 3 / 2) << "is_read=" << is_read;
    // A faster read would have used votes that were requested before it.
    EXPECT_GE(world_.GetTime() - start, kRoundTripTime) << "is_read=" << is_read;
  }
}

TEST_F(PaxosNodeTest, MastersWithoutCpuTimeRequestNoAdditionalVotes) {
  StartGroup(1);
  SimulatedMaster& follower = *group_.GetFollowers()[0];
  ASSERT_OK(group_.WaitForReadIndex(follower));
  // Suspends all masters as a CPU quota does, `read_duration` after the start of each read.
  const auto count_sent_bytes = [&](Duration read_duration) {
    const uint64_t& sent_bytes = follower.host.GetInterface().egress.transferred_bytes;
    const uint64_t initial_bytes = sent_bytes;
    for (int count = 0; count < 100; ++count) {
      StartTask(follower.process->GetRuntime(), follower.node->WaitForReadIndex(kNoDeadline));
      world_.RunFor(read_duration);
      for (SimulatedMaster& master : group_.GetMasters()) master.process->Pause();
      world_.RunFor(15ms);
      for (SimulatedMaster& master : group_.GetMasters()) master.process->Resume();
      world_.RunFor(10ms - read_duration);
    }
    return sent_bytes - initial_bytes;
  };
  const uint64_t uninterrupted_bytes = count_sent_bytes(5ms);
  EXPECT_LT(count_sent_bytes(1us), uninterrupted_bytes * 11 / 10);
}

TEST_F(PaxosNodeTest, FollowerRefusesCommandsWithLeaderHint) {
  StartGroup(0);
  const absl::Status status = group_.Propose(*group_.GetFollowers()[0], "command").status();
  EXPECT_EQ(GetReason(status), ErrorReason::kNotLeader);
  EXPECT_EQ(GetLeaderHint(status), group_.WaitForLeader().member.address);
}

TEST_F(PaxosNodeTest, RefusesCommandsBeyondPendingLimit) {
  StartGroup(0);
  const auto results = ProposeConcurrently(9, 4 * kMiB);
  EXPECT_OK(results[6]);
  EXPECT_EQ(GetReason(results[7].status()), ErrorReason::kOverloaded);
  EXPECT_EQ(GetLeaderCommandCount(), 7U);
  EXPECT_TRUE(absl::IsInvalidArgument(ProposeConcurrently(1, 4 * kMiB + 1)[0].status()));
}

TEST_F(PaxosNodeTest, FailsOverFromKilledLeader) {
  StartGroup(3);
  SimulatedMaster& leader = group_.WaitForLeader();
  leader.host.CutPower();
  EXPECT_TRUE(WaitForOtherLeader(leader, 1100ms));
  EXPECT_EQ(GetLeaderCommandCount(), 3U);
}

TEST_F(PaxosNodeTest, PausedLeaderServesNoStaleReadAndDoesNotReclaimLeadership) {
  StartGroup(1);
  SimulatedMaster& old_leader = group_.WaitForLeader();
  old_leader.process->Pause();
  ASSERT_TRUE(WaitForOtherLeader(old_leader, 1100ms));
  const std::optional<Leadership> leadership = group_.WaitForLeader().node->GetLeadership();
  group_.CommitCommands(1);
  old_leader.process->Resume();
  if (group_.WaitForReadIndex(old_leader).ok()) {
    EXPECT_EQ(old_leader.state_machine->GetSummary().command_count, 2U);
  }
  ASSERT_TRUE(group_.WaitUntilConverged());
  EXPECT_EQ(group_.WaitForLeader().node->GetLeadership(), leadership);
}

TEST_F(PaxosNodeTest, PauseOfEveryMasterCausesNoElection) {
  StartGroup(1);
  const std::optional<Leadership> leadership = group_.WaitForLeader().node->GetLeadership();
  for (SimulatedMaster& master : masters_) master.process->Pause();
  world_.RunFor(10s);
  for (SimulatedMaster& master : masters_) master.process->Resume();
  world_.RunFor(3s);
  EXPECT_EQ(group_.WaitForLeader().node->GetLeadership(), leadership);
}

TEST_F(PaxosNodeTest, IsolatedLeaderStepsDownAndFailsItsRequests) {
  StartGroup(1);
  SimulatedMaster& leader = group_.WaitForLeader();
  world_.GetNetwork().IsolateHost(leader.member.name);
  EXPECT_TRUE(absl::IsDeadlineExceeded(group_.WaitForReadIndex(leader, 100ms)));
  const absl::Status status = group_.Propose(leader, "command").status();
  EXPECT_TRUE(absl::IsUnavailable(status));
  EXPECT_EQ(GetReason(status), ErrorReason::kNone);
  EXPECT_FALSE(leader.node->GetLeadership().has_value());
  EXPECT_EQ(GetReason(group_.WaitForReadIndex(leader)), ErrorReason::kNotLeader);
  group_.CommitCommands(1);
  world_.GetNetwork().HealPartitions();
  ASSERT_TRUE(group_.WaitUntilConverged());
  EXPECT_EQ(GetLeaderCommandCount(), 2U);
}

TEST_F(PaxosNodeTest, FollowerCutOffFromLeaderDoesNotDisruptService) {
  StartGroup(1);
  SimulatedMaster& leader = group_.WaitForLeader();
  world_.GetNetwork().PartitionOneWay(leader.member.name, group_.GetFollowers()[0]->member.name);
  world_.GetNetwork().IsolateHost(group_.GetFollowers()[1]->member.name);
  EXPECT_LT(MeasureLongestCommit(leader, 5s), 20ms);
  world_.GetNetwork().HealPartitions();
  EXPECT_LT(MeasureLongestCommit(leader, 5s), 20ms);
  EXPECT_TRUE(group_.WaitUntilConverged());
}

TEST_F(PaxosNodeTest, CrashLoopingFollowerInterruptsCommitsOnlyBriefly) {
  StartGroup(1);
  SimulatedMaster& leader = group_.WaitForLeader();
  const std::optional<Leadership> leadership = leader.node->GetLeadership();
  SimulatedMaster& follower = *group_.GetFollowers()[0];
  for (int restart_count = 1; restart_count <= 20; ++restart_count) {
    group_.Start(follower);
    EXPECT_LT(MeasureLongestCommit(leader, restart_count * 25ms), 20ms);
  }
  EXPECT_TRUE(group_.WaitUntilConverged());
  EXPECT_EQ(leader.node->GetLeadership(), leadership);
}

TEST_F(PaxosNodeTest, LeaderWithStalledDiskCommitsAndThenStepsDown) {
  StartGroup(1);
  SimulatedMaster& leader = group_.WaitForLeader();
  leader.disk.GetConditions().is_stalled = true;
  EXPECT_LT(MeasureLongestCommit(leader, 1s), 20ms);
  EXPECT_TRUE(WaitForOtherLeader(leader, 6s));
  leader.disk.GetConditions().is_stalled = false;
  EXPECT_TRUE(group_.WaitUntilConverged());
}

TEST_F(PaxosNodeTest, ElectsLeaderWhenSyncsOutlastElectionTimeout) {
  for (SimulatedMaster& master : masters_) master.disk.GetConditions().sync_latency = 1s;
  StartGroup(3);
  EXPECT_EQ(GetLeaderCommandCount(), 3U);
}

TEST_F(PaxosNodeTest, FullDisksStopAcknowledgementsUntilSpaceReturns) {
  StartGroup(1);
  const std::vector<SimulatedMaster*> followers = group_.GetFollowers();
  for (size_t index = 0; index < 3; ++index) followers[index]->disk.GetConditions().is_full = true;
  EXPECT_FALSE(group_.Propose(group_.WaitForLeader(), std::string(kMiB, 'c')).ok());
  EXPECT_EQ(GetLeaderCommandCount(), 1U);
  for (SimulatedMaster* follower : followers) follower->disk.GetConditions().is_full = false;
  EXPECT_TRUE(group_.WaitUntilConverged());
  group_.CommitCommands(1);
}

TEST_F(PaxosNodeTest, EntriesOfFailedSyncAreRewrittenBeforeTheyCount) {
  StartGroup(1);
  for (SimulatedMaster* follower : group_.GetFollowers()) {
    follower->disk.GetConditions().failing_sync_count = 1;
    follower->disk.GetConditions().survival_probability = 0;
  }
  SimulatedMaster& leader = group_.WaitForLeader();
  ASSERT_OK(group_.Propose(leader, "command"));
  CutAllPower();
  for (SimulatedMaster& master : masters_) {
    if (&master != &leader) group_.Start(master);
  }
  EXPECT_EQ(GetLeaderCommandCount(), 2U);
}

TEST_F(PaxosNodeTest, PassingReadErrorsDuringStartDoNotDiscardState) {
  StartGroup(10);
  CutAllPower();
  // With one master off and one empty, an election needs all three others intact.
  masters_[1].disk.Wipe();
  DiskConditions& conditions = masters_[0].disk.GetConditions();
  masters_[0].disk.SetTrigger(2, [&] { conditions.error_probability = 1; });
  StartMasters({0, 1, 2, 3});
  world_.RunFor(30s);
  conditions.error_probability = 0;
  ASSERT_TRUE(ElectsLeader());
  EXPECT_EQ(GetLeaderCommandCount(), 10U);
}

TEST_F(PaxosNodeTest, MasterOfAnotherClusterIsRefused) {
  StartGroup(1);
  SimulatedMaster& follower = *group_.GetFollowers()[0];
  group_.GetOptions().cluster_id = "other";
  group_.Start(follower);
  world_.RunFor(1s);
  EXPECT_TRUE(absl::IsFailedPrecondition(follower.start_status.value_or(absl::OkStatus())));

  follower.process->Kill();
  follower.disk.Wipe();
  group_.Start(follower);
  group_.CommitCommands(1);
  world_.RunFor(3s);
  EXPECT_EQ(follower.node->GetAppliedIndex(), 0U);
  EXPECT_FALSE(follower.node->GetLeader().has_value());
}

}  // namespace
}  // namespace rackfs::paxos
