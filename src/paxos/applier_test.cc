#include "paxos/testing/group_test_fixture.h"
#include "rackfs/errors.h"
#include "runtime/synchronization.h"

namespace rackfs::paxos {
namespace {

using PendingLimitTest = GroupTest;

TEST_F(PendingLimitTest, CommandAboveTheLimitIsAdmittedWhileNoneIsPending) {
  group_.GetOptions().settings.max_pending_bytes = 2 * kKiB;
  StartGroup(0);
  SimulatedMaster& leader = group_.WaitForLeader();
  const std::string command(8 * kKiB, 'c');

  std::vector<Task<absl::StatusOr<std::string>>> proposals;
  while (proposals.size() < 2)
    proposals.push_back(leader.node->Propose(command, world_.GetTime() + 5s));
  const auto results = world_.RunTask(
      *leader.process, WaitForAll(leader.process->GetRuntime(), std::move(proposals)));

  EXPECT_OK(results[0]);
  EXPECT_EQ(GetReason(results[1].status()), ErrorReason::kOverloaded);
  EXPECT_OK(group_.Propose(leader, command));
}

}  // namespace
}  // namespace rackfs::paxos
