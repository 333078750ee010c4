#include "runtime/synchronization.h"
#include "simulation/control_fixture.h"

namespace rackfs {
namespace {

using DrainTest = ControlTest;

TEST_F(DrainTest, ConcurrentDrainsLeaveThreeRacks) {
  options_.rack_count = 4;
  StartCluster(1);
  std::vector<Task<absl::StatusOr<proto::DrainResponse>>> drains;
  for (const char* rack : {"rack0", "rack1"}) {
    proto::DrainRequest request;
    request.set_target(rack);
    drains.push_back(client_.core->DrainTarget(request));
  }

  const auto results =
      client_.RunTask(WaitForAll(client_.process->GetRuntime(), std::move(drains)));

  EXPECT_NE(results[0].ok(), results[1].ok());
  EXPECT_OK(WriteFile("/data/second"));
}

}  // namespace
}  // namespace rackfs
