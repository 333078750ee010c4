// The background tasks of a leader: they end with its term, and do not poll through the log.
#include <memory>

#include "master/control/cluster_controller.h"
#include "master/control/leader_term.h"
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

using LeaderTaskTest = ControlTest;

// The compactor can be the last owner of a term, which it destroys as soon as EndSlice() fails.
TEST_F(LeaderTaskTest, SliceOfAnEndedTermStartsNoTask) {
  StartCluster(0);
  ServerNode& leader = *cluster_->FindLeader();
  const auto outlive_term = [&]() -> Task<bool> {
    const std::shared_ptr<LeaderTerm> term = leader.master->GetController()->GetTerm().value();
    LeaderContext& context = term->GetContext();
    while (context.HasRunningTasks()) co_await context.runtime.Sleep(1s);
    EXPECT_FALSE(co_await context.EndSlice());
    co_return context.HasRunningTasks();
  };
  Nodes followers = SelectNodes("master");
  std::erase(followers, &leader);
  CutPower(followers);
  EXPECT_FALSE(GetWorld().RunTask(*leader.process, outlive_term(), 1min));
}

TEST_F(LeaderTaskTest, PausedSnapshotsDoNotFillTheLogAndCanBePurged) {
  StartCluster(0);
  for (int index = 0; index < 20; ++index) {
    ASSERT_OK(
        client_.RunTask(client_.core->CreateSnapshot("/data", absl::StrFormat("/data/%d", index))));
  }
  options_.master.metadata_budget_bytes = kMiB;
  cluster_->SetMasterSettings(options_.master);
  CutPower(SelectNodes("master"));
  StartNodes(SelectNodes("master"));
  GetWorld().RunFor(10s);

  Master& leader = *cluster_->FindLeader()->master;
  const auto get_used_bytes = [&] {
    return leader.GetState()->GetMemoryBudget({}).GetClusterBytes();
  };
  const LogIndex start_index = leader.GetLog()->GetAppliedIndex();
  GetWorld().RunFor(2s);
  EXPECT_LT(leader.GetLog()->GetAppliedIndex() - start_index, 50);
  ASSERT_GT(get_used_bytes(), 2 * kMiB);

  ASSERT_OK(client_.RunTask(client_.core->Remove("/data", {.recursive = true, .purge = true})));
  GetWorld().RunFor(1min);
  EXPECT_LT(get_used_bytes(), kMiB);
}

}  // namespace
}  // namespace rackfs
