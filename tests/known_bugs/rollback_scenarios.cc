// Masters that cannot tell from their disks that they have lost a part of the log. Each test
// asserts only its preconditions, and records a measurement as a property.

#include "runtime/synchronization.h"
#include "simulation/restore_fixture.h"
#include "simulation/unchosen_commit_fixture.h"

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

TEST_F(RollbackScenario, RecoveryFromALeaderThatMissedARefusal) {
  StartCluster(1);
  ServerNode* survivor = cluster_->FindLeader();
  Nodes other_masters = SelectNodes("master");
  std::erase(other_masters, survivor);
  // Only the survivor stores the first attempt of the rename.
  CutPower(other_masters);
  const auto rename =
      StartTask(client_.process->GetRuntime(), client_.core->Rename("/data/file", "/target"));
  GetWorld().RunFor(50ms);
  client_.process->Pause();
  CutPower({survivor});
  StartNodes(other_masters);
  const ClientNode other_client = cluster_->StartClient("other-client");
  ASSERT_OK(other_client.RunTask(other_client.core->CreateDirectory("/target")));
  client_.process->Resume();
  const absl::Status refusal = GetStatus(client_.RunTask(rename.TakeValue(kNoDeadline)).value());
  ASSERT_TRUE(absl::IsAlreadyExists(refusal)) << refusal;

  RecoverFrom(*survivor);
  ASSERT_OK(AcceptRestore());
  const absl::Status status = client_.RunTask(client_.core->GetFileInfo("/data/file")).status();
  ASSERT_TRUE(status.ok() || absl::IsNotFound(status)) << status;
  RecordProperty("applied_count", status.ok() ? 0 : 1);
}

using UnchosenCommitScenario = UnchosenCommitTest;

TEST_F(UnchosenCommitScenario, RecoveryAfterThePurgeOfASharedChunk) {
  StartCluster(1);
  ASSERT_OK(WriteText("/purged", "text"));
  StoreUnchosenWrite("/data/file", 0);
  ASSERT_OK(client_.RunTask(client_.core->Remove("/purged", {.purge = true})));
  GetWorld().RunFor(2min);
  RecoverFrom(*survivor_);
  RecordProperty("lost_count", client_.RunTask(client_.core->ReadFile("/data/file")).ok() ? 0 : 1);
}

TEST_F(UnchosenCommitScenario, RecoveryAfterAllReplicasHaveMoved) {
  StartWithUnchosenWrite(0);
  const FileLayout layout = client_.RunTask(client_.core->LocateFile("/file")).value();
  for (const auto& replica : layout.extents.front().replicas) ASSERT_OK(Drain(replica.server_name));
  GetWorld().RunFor(3min);
  RecoverFrom(*survivor_);
  ASSERT_OK(AcceptRestore());
  GetWorld().RunFor(1min);
  RecordProperty("lost_count", client_.RunTask(client_.core->ReadFile("/file")).ok() ? 0 : 1);
}

}  // namespace
}  // namespace rackfs
