// Masters that cannot tell from their disks that they have lost a part of the log. Each test
// asserts only its preconditions, and records a measurement as a property.

#include "runtime/synchronization.h"
#include "simulation/restore/restore_fixture.h"
#include "simulation/restore/unchosen_commit_fixture.h"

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

using UnchosenCommitScenario = UnchosenCommitTest;

TEST_F(UnchosenCommitScenario, OrphanAtAFailover) {
  options_.master.control.deletion_delay = 1min;
  StartCluster(1);
  const auto [disk, path] = FindReplicaFiles(0).front();
  const SimulatedDisk::Image old_image = disk->SaveImage();
  ASSERT_OK(client_.RunTask(client_.core->Remove("/data/file", {.purge = true})));
  GetWorld().RunFor(2min);
  ASSERT_FALSE(disk->ReadFile(path).ok());
  CutPower(SelectNodes());
  disk->RestoreImage(old_image);
  StartNodes(SelectNodes());
  GetWorld().RunFor(20s);

  ServerNode* const leader = cluster_->FindLeader();
  CutPower({leader});
  GetWorld().RunFor(5min);
  RecordProperty("orphan_count", disk->ReadFile(path).ok() ? 1 : 0);
  StartNodes({leader});
  GetWorld().RunFor(2min);
  ASSERT_FALSE(disk->ReadFile(path).ok());
}

}  // namespace
}  // namespace rackfs
