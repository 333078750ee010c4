// A recovery discards the survivor's uncommitted entries if the cluster continued without it.
#include <gmock/gmock.h>

#include "simulation/restore/unchosen_commit_fixture.h"

namespace rackfs {
namespace {

size_t CountOpenReplicas(const Nodes& nodes) {
  size_t count = 0;
  for (const ServerNode* node : nodes) {
    count += std::ranges::count_if(node->disks.front()->ListFiles(),
                                   [](const std::string& path) { return path.ends_with(".open"); });
  }
  return count;
}

TEST_F(UnchosenCommitTest, ReplicasAreSealedWithAnIndexWhileTheMasterIsDown) {
  StartCluster(1);
  ASSERT_OK(WriteText("/file", "old"));
  ASSERT_OK(client_.RunTask(client_.core->Rename("/file", "/data/file", {.overwrite = true})));
  StoreUnchosenWrite("/data/file", 3);
  EXPECT_EQ(CountOpenReplicas(SelectNodes()), 0);

  constexpr uint64_t kHeaderByteOffset = 9;
  for (const auto& [disk, path] : FindReplicaFiles(0)) {
    ASSERT_OK(disk->FlipBit(path, kHeaderByteOffset));
  }
  CutPower(SelectNodes());
  StartNodes(SelectNodes());
  EXPECT_EQ(ReadText("/data/file"), "old");
}

TEST_F(UnchosenCommitTest, CompactedFileIsReadableAfterARecovery) {
  options_.master.compaction_interval = 1s;
  StartCluster(1);
  constexpr uint64_t kRemainingBytes = 1000;
  ASSERT_OK(client_.RunTask(client_.core->Truncate("/data/file", kRemainingBytes)));
  const auto get_chunk_id = [&] {
    return client_.RunTask(client_.core->LocateFile("/data/file")).value().extents[0].chunk_id;
  };
  const ChunkId source_chunk_id = get_chunk_id();
  for (const TimePoint deadline = GetWorld().GetTime() + 1min;
       CountOpenReplicas(SelectNodes()) == 0; GetWorld().RunFor(100us)) {
    ASSERT_LT(GetWorld().GetTime(), deadline) << "compaction did not start";
  }
  StopFollowers();
  ContinueWithoutSurvivor();
  // The next leader finds the job's chunk already removed.
  CutPower(SelectOtherMasters());
  StartNodes(SelectOtherMasters());
  GetWorld().RunFor(2min);

  RecoverFrom(*survivor_);
  ASSERT_EQ(get_chunk_id(), source_chunk_id);
  EXPECT_EQ(ReadText("/data/file"), content_.GetView().substr(0, kRemainingBytes));
}

TEST_F(UnchosenCommitTest, RecoveryAppliesNoRefusedRequest) {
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
  EXPECT_OK(status);
}

TEST_F(UnchosenCommitTest, LeaderThatNoChunkserverHasRecordedRefusesNoRepeatedRequest) {
  StartCluster(1);
  StopFollowers();
  const auto rename =
      StartTask(client_.process->GetRuntime(), client_.core->Rename("/data/file", "/target"));
  GetWorld().RunFor(50ms);
  client_.process->Pause();
  CutPower({survivor_});
  StartNodes(SelectOtherMasters());
  const ClientNode other_client = cluster_->StartClient("other-client");
  ASSERT_OK(other_client.RunTask(other_client.core->CreateDirectory("/target")));
  // Another failover follows without chunkservers.
  ServerNode* const leader = cluster_->FindLeader();
  GetWorld().RunFor(5s);
  CutPower(SelectNodes());
  CutPower({leader});
  client_.process->Resume();

  const absl::Status status = GetStatus(client_.RunTask(rename.TakeValue(kNoDeadline)).value());

  EXPECT_EQ(GetReason(status), ErrorReason::kOutcomeUnknown) << status;
  // A session of this term has no earlier attempts.
  const ClientNode new_client = cluster_->StartClient("new-client");
  const absl::Status refusal =
      GetStatus(new_client.RunTask(new_client.core->CreateDirectory("/target")));
  EXPECT_TRUE(absl::IsAlreadyExists(refusal)) << refusal;
}

TEST_F(UnchosenCommitTest, RecoveryKeepsAChosenSuffixAfterLaterLeaders) {
  StartCluster(1);
  GetWorld().RunFor(1s);
  for (const char* path : {"/first", "/acknowledged"}) {
    ASSERT_OK(client_.RunTask(client_.core->CreateDirectory(path)));
  }
  // The leader then has the entries on its own disk too, but not their commit index.
  GetWorld().RunFor(50ms);
  survivor_ = cluster_->FindLeader();
  CutPower(SelectNodes("master"));
  client_ = cluster_->StartClient("other-client");
  for (int count = 0; count < 3; ++count) {
    StartNodes(SelectOtherMasters());
    GetWorld().RunFor(10s);
    CutPower(SelectOtherMasters());
  }

  RecoverFrom(*survivor_);

  EXPECT_OK(client_.RunTask(client_.core->GetFileInfo("/acknowledged")));
}

class ManyLeadersTest : public UnchosenCommitTest {
 protected:
  // The survivor has "/acknowledged" on its disk, but not its commit index.
  void StopSurvivorAfterAcknowledgement() {
    StartCluster(1);
    GetWorld().RunFor(1s);
    for (const char* path : {"/first", "/acknowledged"}) {
      ASSERT_OK(client_.RunTask(client_.core->CreateDirectory(path)));
    }
    GetWorld().RunFor(50ms);
    survivor_ = cluster_->FindLeader();
    CutPower(SelectNodes("master"));
    client_ = cluster_->StartClient("other-client");
  }

  void RunLeaders(int leader_count) {
    for (int count = 0; count < leader_count; ++count) {
      StartNodes(SelectOtherMasters());
      GetWorld().RunFor(5s);
      CutPower(SelectOtherMasters());
    }
  }
};

TEST_F(ManyLeadersTest, RecoveryKeepsItsSuffixAfter20LaterLeaders) {
  StopSurvivorAfterAcknowledgement();
  RunLeaders(20);
  CutPower(SelectNodes());
  StartNodes(SelectNodes());
  GetWorld().RunFor(1s);

  RecoverFrom(*survivor_);

  EXPECT_OK(client_.RunTask(client_.core->GetFileInfo("/acknowledged")));
}

TEST_F(ManyLeadersTest, RecoveryRefusesIfNoChunkserverRemembersTheSuffix) {
  StopSurvivorAfterAcknowledgement();
  CutPower(SelectNodes());
  RunLeaders(20);
  StartNodes(SelectNodes());
  RunLeaders(1);

  EXPECT_THAT(RecoverMasters(*cluster_, *survivor_).message(),
              testing::HasSubstr("--uncommitted=discard"));
}

// The same holds for a master that has been replaced.
TEST_F(ManyLeadersTest, RecoveryRefusesIfNoLeaderKnewThatTheSurvivorLags) {
  StopSurvivorAfterAcknowledgement();
  const SimulatedDisk::Image image = survivor_->disks.front()->SaveImage();
  StartNodes(SelectNodes("master"));
  GetWorld().RunFor(5s);
  ASSERT_OK(client_.RunTask(client_.core->CreateDirectory("/later")));
  GetWorld().RunFor(5s);
  CutPower(SelectNodes("master"));
  survivor_->disks.front()->RestoreImage(image);

  EXPECT_THAT(RecoverMasters(*cluster_, *survivor_).message(),
              testing::HasSubstr("--uncommitted=discard"));
}

TEST_F(UnchosenCommitTest, RecoveredFileIsIntactAfterAnAppend) {
  StartWithUnchosenWrite(3);
  ASSERT_EQ(ReadText("/file"), "old");
  RecoverFrom(*survivor_);
  ASSERT_OK(AcceptRestore());
  GetWorld().RunFor(30s);
  EXPECT_EQ(ReadText("/file"), "old");
}

TEST_F(UnchosenCommitTest, RecoveredFileIsIntactAfterAnOverwrite) {
  StartWithUnchosenWrite(0);
  Nodes nodes = SelectNodes("");
  std::erase(nodes, survivor_);
  CutPower(nodes);
  StartNodes(nodes);
  GetWorld().RunFor(1min);
  ASSERT_EQ(ReadText("/file"), "old");
  RecoverFrom(*survivor_);
  EXPECT_EQ(ReadText("/file"), "old");
}

TEST_F(UnchosenCommitTest, RecoveredFileIsIntactAfterThePublicationOfAnUpload) {
  StartCluster(1);
  const auto get_file_id = [&] {
    return client_.RunTask(client_.core->GetFileInfo("/data/file")).value().file_id;
  };
  const uint64_t old_file_id = get_file_id();
  auto writer = client_.core->CreateFile({.path = "/data/file", .overwrite = true});
  ASSERT_OK(client_.RunTask(writer->Write(content_)));
  ASSERT_OK(client_.RunTask(writer->Flush()));
  // The followers must confirm the query that precedes the publication, but store no entry.
  survivor_ = cluster_->FindLeader();
  const Nodes followers = SelectOtherMasters();
  for (const ServerNode* node : followers) node->disks.front()->GetConditions().is_stalled = true;
  // The task never finishes, so it must own the writer.
  const auto close_writer = [](decltype(writer) owned_writer) -> Task<absl::Status> {
    co_return (co_await owned_writer->Close({})).status();
  };
  StartTask(client_.process->GetRuntime(), close_writer(std::move(writer)));
  GetWorld().RunFor(100ms);
  StopFollowers();
  for (const ServerNode* node : followers) node->disks.front()->GetConditions().is_stalled = false;
  ContinueWithoutSurvivor();
  ASSERT_EQ(get_file_id(), old_file_id);
  RecoverFrom(*survivor_);
  ASSERT_EQ(get_file_id(), old_file_id);
  EXPECT_TRUE(ReadText("/data/file") == content_.GetView());
}

TEST_F(UnchosenCommitTest, RecoveredFileIsIntactAfterThePurgeOfASharedChunk) {
  StartCluster(1);
  ASSERT_OK(WriteText("/purged", "text"));
  StoreUnchosenWrite("/data/file", 0);
  ASSERT_OK(client_.RunTask(client_.core->Remove("/purged", {.purge = true})));
  GetWorld().RunFor(2min);
  RecoverFrom(*survivor_);
  EXPECT_OK(client_.RunTask(client_.core->ReadFile("/data/file")));
}

TEST_F(UnchosenCommitTest, RecoveredFileIsIntactAfterAllReplicasHaveMoved) {
  StartWithUnchosenWrite(0);
  const FileLayout layout = client_.RunTask(client_.core->LocateFile("/file")).value();
  for (const auto& replica : layout.extents.front().replicas) ASSERT_OK(Drain(replica.server_name));
  GetWorld().RunFor(3min);
  RecoverFrom(*survivor_);
  ASSERT_OK(AcceptRestore());
  GetWorld().RunFor(1min);
  EXPECT_OK(client_.RunTask(client_.core->ReadFile("/file")));
}

TEST_F(UnchosenCommitTest, AcknowledgedSuffixIsKeptOnceAServerQuorumShowsNoLaterLeader) {
  StartCluster(1);
  survivor_ = cluster_->FindLeader();
  ServerNode& follower = *SelectOtherMasters().front();
  // Each commit now needs `follower`, which stores the commit index only with its next record.
  CutPower({SelectOtherMasters()[1], SelectOtherMasters()[2]});
  ASSERT_OK(WriteText("/file", "acknowledged"));
  CutPower(SelectNodes(""));
  StartNodes(SelectNodes("chunkserver0"));
  GetWorld().RunFor(2s);
  EXPECT_TRUE(absl::IsFailedPrecondition(RecoverMasters(*cluster_, follower)));

  StartNodes(SelectNodes());
  GetWorld().RunFor(2s);
  RecoverFrom(follower);
  EXPECT_EQ(ReadText("/file"), "acknowledged");
}

TEST_F(UnchosenCommitTest, FormattedServersAndStampsOfALaterRestoreDecideNothing) {
  StartWithUnchosenWrite(0);
  const SimulatedDisk::Image image = survivor_->disks.front()->SaveImage();
  RecoverFrom(*cluster_->FindLeader());
  ASSERT_OK(AcceptRestore());
  GetWorld().RunFor(20s);
  CutPower({survivor_});
  survivor_->disks.front()->RestoreImage(image);
  EXPECT_TRUE(absl::IsFailedPrecondition(RecoverMasters(*cluster_, *survivor_)));

  CutPower(SelectNodes());
  for (ServerNode* node : SelectNodes()) node->disks.front()->Wipe();
  StartNodes(SelectNodes());
  GetWorld().RunFor(2s);
  EXPECT_TRUE(absl::IsFailedPrecondition(RecoverMasters(*cluster_, *survivor_)));
}

TEST_F(UnchosenCommitTest, OrphanIsDeletedWhileAMasterIsDown) {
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
  EXPECT_FALSE(disk->ReadFile(path).ok());
}

}  // namespace
}  // namespace rackfs
