// Masters that cannot tell from their disks that they have lost a part of the log. Each test
// asserts only its preconditions, and records a measurement as a property.

#include "runtime/synchronization.h"
#include "simulation/restore/restore_fixture.h"

namespace rackfs {
namespace {

using RollbackScenario = RestoreTest;

TEST_F(RollbackScenario, RollbackToBeforeTheFirstRegistration) {
  cluster_.emplace(1, options_);
  log_.emplace(GetWorld().GetEvents(), spdlog::level::critical);
  client_ = cluster_->StartClient("client");
  CutPower(SelectNodes());
  GetWorld().RunFor(5s);
  const Nodes masters = SelectNodes("master");
  std::vector<SimulatedDisk::Image> images;
  for (const ServerNode* master : masters) images.push_back(master->disks.front()->SaveImage());
  StartNodes(SelectNodes());
  ASSERT_OK(WriteText("/acknowledged", "text"));

  CutPower(SelectNodes(""));
  for (size_t index = 0; index < masters.size(); ++index) {
    masters[index]->disks.front()->RestoreImage(images[index]);
  }
  StartNodes(masters);
  const ClientNode new_client = cluster_->StartClient("new-client");
  const bool is_acknowledged =
      new_client.RunTask(new_client.core->CreateDirectory("/directory")).ok();
  RecordProperty("acknowledged_count", is_acknowledged ? 1 : 0);
}

}  // namespace
}  // namespace rackfs
