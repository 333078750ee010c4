// Tasks that were started at a reduced rate, and whose chunks are later entitled to the full one.
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

// At the reduced rate, the copy of one chunk takes about eight minutes.
constexpr double kReducedRate = 0.001;
constexpr Duration kMaxRepairTime = 10s;

// The parameter is true if the leader changes while the slow tasks run.
class SlowedTaskTest : public ControlTest, public ::testing::WithParamInterface<bool> {
 protected:
  SlowedTaskTest() {
    options_.rack_count = 6;
    options_.chunkservers_per_rack = 1;
    options_.bandwidth.host_bandwidth = 10'000'000;
    options_.master.control.scrub_period = 24h;
  }

  void SetRates(double repair_rate, double rebalance_rate) {
    ASSERT_OK(Administer([&](auto& request) {
      request.mutable_update_background_policy()->set_repair_rate(repair_rate);
      request.mutable_update_background_policy()->set_rebalance_rate(rebalance_rate);
    }));
  }

  void StartSlowTasks() {
    GetWorld().RunFor(options_.master.control.dead_timeout + 5s);
    if (!GetParam()) return;
    cluster_->FindLeader()->process->Kill();
    GetWorld().RunFor(15s);
  }

  void ExpectRepairAfterLossOf(const std::string& prefix) {
    CutPower(SelectNodes(prefix));
    GetWorld().RunFor(options_.master.control.dead_timeout + kMaxRepairTime);
    EXPECT_EQ(FetchStatus().chunks().under_replicated(), 0);
  }
};

INSTANTIATE_TEST_SUITE_P(, SlowedTaskTest, ::testing::Bool());

TEST_P(SlowedTaskTest, DrainDoesNotDelayTheRepairOfItsChunks) {
  StartCluster(24);
  SetRates(1, kReducedRate);
  for (const char* rack : {"rack4", "rack5"}) ASSERT_OK(Drain(rack));
  StartSlowTasks();
  ExpectRepairAfterLossOf("chunkserver0-");
}

TEST_P(SlowedTaskTest, RestartOfItsDestinationEndsACopy) {
  StartCluster(24);
  SetRates(1, kReducedRate);
  for (const char* rack : {"rack4", "rack5"}) ASSERT_OK(Drain(rack));
  StartSlowTasks();
  // Unlike a power cut, this resets the leader's connections.
  for (ServerNode* node : SelectNodes()) node->process->Kill();
  GetWorld().RunFor(100ms);
  StartNodes(SelectNodes());
  GetWorld().RunFor(10s);
  ExpectRepairAfterLossOf("chunkserver0-");
}

TEST_P(SlowedTaskTest, StalledDestinationDoesNotDelayTheRepairOfItsChunks) {
  options_.rack_count = 7;
  StartCluster(1);
  SetRates(1, kReducedRate);
  Nodes holders = SelectNodes();
  std::erase_if(holders, [](ServerNode* node) { return ListReplicas({node}).empty(); });
  ASSERT_OK(Drain(holders[0]->GetName()));
  StartSlowTasks();
  const auto files = FindReplicaFiles(0);
  const auto copy = std::ranges::find_if(
      files, [](const auto& file) { return !file.second.ends_with(".sealed"); });
  ASSERT_NE(copy, files.end());
  copy->first->GetConditions().is_stalled = true;
  GetWorld().RunFor(30s);
  ExpectRepairAfterLossOf(holders[1]->GetName());
}

TEST_P(SlowedTaskTest, TrimDoesNotDelayTheRepairOfItsChunks) {
  StartCluster(24);
  SetRates(1, kReducedRate);
  ExpectRepairAfterLossOf("chunkserver0-");
  StartNodes(SelectNodes("chunkserver0-"));
  StartSlowTasks();
  ASSERT_GT(FetchStatus().chunks().surplus(), 0);
  CutPower(SelectNodes("chunkserver0-"));
  GetWorld().RunFor(options_.master.control.dead_timeout + 5s);
  ExpectRepairAfterLossOf("chunkserver1-");
}

TEST_P(SlowedTaskTest, RaisedRateAppliesToRunningCopies) {
  StartCluster(24);
  SetRates(kReducedRate, 1);
  ObserveLinks();
  CutPower(SelectNodes("chunkserver0-"));
  StartSlowTasks();
  SetRates(1, 1);
  GetWorld().RunFor(kMaxRepairTime);
  EXPECT_LE(observer_.GetPeakUtilization(), 0.25);
  ExpectFullRedundancy();
}

}  // namespace
}  // namespace rackfs
