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

TEST_F(UnchosenCommitScenario, RecoveryAfterAnAppend) {
  StartWithUnchosenWrite(3);
  ASSERT_EQ(ReadText("/file"), "old");
  RecoverFrom(*survivor_);
  ASSERT_OK(AcceptRestore());
  GetWorld().RunFor(30s);
  RecordProperty("lost_count", ReadText("/file").starts_with("old") ? 0 : 1);
}

TEST_F(UnchosenCommitScenario, RecoveryAfterAnOverwriteAtLevel2) {
  options_.master.control.initial_feature_level = kFeatureLevel2;
  StartWithUnchosenWrite(0);
  Nodes nodes = SelectNodes("");
  std::erase(nodes, survivor_);
  CutPower(nodes);
  StartNodes(nodes);
  GetWorld().RunFor(1min);
  ASSERT_EQ(ReadText("/file"), "old");
  RecoverFrom(*survivor_);
  const std::string text = ReadText("/file");
  RecordProperty("lost_count", text == "old" || text == "new" ? 0 : 1);
}

TEST_F(UnchosenCommitScenario, RecoveryAfterThePublicationOfAnUpload) {
  StartCluster(1);
  const auto get_file_id = [&] {
    return client_.RunTask(client_.core->GetFileInfo("/data/file")).value().file_id;
  };
  const uint64_t old_file_id = get_file_id();
  const auto writer = client_.core->CreateFile({.path = "/data/file", .overwrite = true});
  ASSERT_OK(client_.RunTask(writer->Write(content_)));
  ASSERT_OK(client_.RunTask(writer->Flush()));
  // The followers must confirm the query that precedes the publication, but store no entry.
  survivor_ = cluster_->FindLeader();
  const Nodes followers = SelectOtherMasters();
  for (const ServerNode* node : followers) node->disks.front()->GetConditions().is_stalled = true;
  StartTask(client_.process->GetRuntime(), writer->Close({}));
  GetWorld().RunFor(100ms);
  StopFollowers();
  for (const ServerNode* node : followers) node->disks.front()->GetConditions().is_stalled = false;
  ContinueWithoutSurvivor();
  ASSERT_EQ(get_file_id(), old_file_id);
  RecoverFrom(*survivor_);
  ASSERT_NE(get_file_id(), old_file_id);
  RecordProperty("lost_count", ReadText("/data/file") == content_.GetView() ? 0 : 1);
}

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
