#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

using VerificationTimeTest = ControlTest;

TEST_F(VerificationTimeTest, FileWhoseReplicasAreAllDeadIsNotReportedAsVerified) {
  options_.chunkservers_per_rack = 1;
  StartCluster(1);
  const auto get_verification_time = [&] {
    return client_
        .RunTask(client_.core->GetFileInfo("/data/file", {.include_verification_time = true}))
        .value()
        .verified_since_unix_ms;
  };
  ASSERT_GT(get_verification_time(), 0);
  Nodes holders = SelectNodes();
  std::erase_if(holders, [](ServerNode* node) { return ListReplicas({node}).empty(); });

  CutPower(holders);
  ASSERT_TRUE(WaitForStatus([](const auto& status) { return status.chunkservers().dead() == 3; }));

  EXPECT_EQ(get_verification_time(), 0);
}

}  // namespace
}  // namespace rackfs
