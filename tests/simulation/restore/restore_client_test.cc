// What running clients observe of a restore, and what a frozen cluster leaves unchanged.
#include <gmock/gmock.h>

#include "simulation/restore/restore_fixture.h"

namespace rackfs {
namespace {

using ::testing::HasSubstr;
using ::testing::SizeIs;

TEST_F(RestoreTest, WriterDoesNotContinueBehindLostBytes) {
  StartCluster(1);
  ASSERT_OK(WriteText("/file", ""));
  const auto writer = client_.core->OpenWriterAt("/file", 0);
  const auto write_text = [&](const std::string& text) {
    RETURN_IF_ERROR(client_.RunTask(writer->Write(Buffer::CopyFrom(text))));
    return client_.RunTask(writer->Flush()).status();
  };
  ASSERT_OK(write_text("kept,"));
  CreateBackup();
  ASSERT_OK(write_text("lost,"));
  RestoreBackup();
  ASSERT_OK(AcceptRestore());

  EXPECT_EQ(GetReason(write_text("later")), ErrorReason::kFileChanged);
  EXPECT_EQ(ReadText("/file"), "kept,");
  EXPECT_OK(AppendText("/file", "new"));
}

TEST_F(RestoreTest, OpenReaderDropsExtentsOfLostHistory) {
  StartCluster(1);
  ASSERT_OK(WriteText("/file", "kept,"));
  CreateBackup();
  ASSERT_OK(AppendText("/file", "lost"));
  const ClientNode other = cluster_->StartClient("reader");
  ASSERT_OK_AND_ASSIGN(const auto reader, other.RunTask(other.core->OpenReader("/file")));
  ASSERT_OK(other.RunTask(reader->Read(0, 100)));
  RestoreBackup();
  ASSERT_OK(AcceptRestore());
  ASSERT_OK(AppendText("/file", "next"));

  ASSERT_OK_AND_ASSIGN(const Buffer bytes, other.RunTask(reader->Read(0, 100)));
  EXPECT_EQ(bytes.GetView(), "kept,next");
}

TEST_F(RestoreTest, FreezeEndsSessionsAndKeepsTheReplicasOfTheirUploads) {
  StartCluster(1);
  const auto writer = client_.core->CreateFile({.path = "/upload"});
  ASSERT_OK(client_.RunTask(writer->Write(content_)));
  ASSERT_OK(client_.RunTask(writer->Flush()));
  GetWorld().RunFor(15s);
  CreateBackup("older");
  ASSERT_OK(client_.RunTask(writer->Close({})));
  CreateBackup("latest");
  RestoreBackup("older");
  EXPECT_THAT(cluster_->FindLeader()->master->GetState()->ListSessionIds(), SizeIs(0));
  ASSERT_OK(AcceptOlderRestore());
  GetWorld().RunFor(1min);

  RestoreBackup("latest");
  EXPECT_TRUE(ReadText("/upload") == content_.GetView());
}

TEST_F(RestoreTest, TrashOutlastsFreezeAndAcceptanceByItsLifetime) {
  options_.master.trash_lifetime = 30s;
  StartCluster(1);
  ASSERT_OK(client_.RunTask(client_.core->Remove("/data/file")));
  CreateBackup();
  RestoreBackup();
  const auto count_entries = [&] {
    return client_.RunTask(client_.core->ListTrash("/")).value().entries.size();
  };
  GetWorld().RunFor(1min);
  EXPECT_EQ(count_entries(), 1);
  ASSERT_OK(AcceptRestore());
  GetWorld().RunFor(25s);
  EXPECT_EQ(count_entries(), 1);
  GetWorld().RunFor(10s);
  EXPECT_EQ(count_entries(), 0);
}

TEST_F(RestoreTest, TrashOutlastsTheAcceptanceAcrossARestartOfAllMasters) {
  options_.master.trash_lifetime = 1min;
  StartCluster(1);
  ASSERT_OK(client_.RunTask(client_.core->Remove("/data/file")));
  CreateBackup();
  RestoreBackup();
  GetWorld().RunFor(2min);
  ASSERT_OK(AcceptRestore());
  CreateBackup("later");
  CutPower(SelectNodes("master"));
  StartNodes(SelectNodes("master"));
  GetWorld().RunFor(30s);
  EXPECT_EQ(client_.RunTask(client_.core->ListTrash("/")).value().entries.size(), 1);
  GetWorld().RunFor(1min);
  EXPECT_EQ(client_.RunTask(client_.core->ListTrash("/")).value().entries.size(), 0);
}

TEST_F(RestoreTest, FrozenClusterRefusesAdministrativeChanges) {
  StartCluster(1);
  CreateBackup();
  RestoreBackup();
  EXPECT_THAT(Drain("chunkserver0-0").status().message(), HasSubstr("frozen"));
  EXPECT_THAT(Administer([](auto& request) {
                request.mutable_update_background_policy()->set_scrub_rate(0);
              }).message(),
              HasSubstr("frozen"));
}

TEST_F(RestoreTest, FeatureLevelIsRaisedOnlyAfterTheAcceptance) {
  options_.master.control.initial_feature_level = kFeatureLevel4;
  StartCluster(1);
  CreateBackup();
  RestoreBackup();
  GetWorld().RunFor(5s);
  const auto raise_level = [](auto& request) {
    request.mutable_raise_feature_level()->set_feature_level(kMaxFeatureLevel);
  };
  EXPECT_THAT(Administer(raise_level).message(), HasSubstr("frozen"));
  ASSERT_OK(AcceptRestore());
  EXPECT_OK(Administer(raise_level));
}

TEST_F(RestoreTest, AcceptanceWaitsForTheEpochThatChunkserversHaveSeen) {
  StartCluster(1);
  CreateBackup();
  CutPower(SelectNodes());
  RestoreBackup();
  EXPECT_THAT(AcceptRestore().message(), HasSubstr("start the chunkservers"));
  StartNodes(SelectNodes());
  EXPECT_OK(AcceptRestore());
}

TEST_F(RestoreTest, ServerOfAnotherRestoreWithTheSameEpochFreezesAgain) {
  StartCluster(1);
  CreateBackup();
  const Nodes absent_nodes = SelectNodes("chunkserver0-");
  const Nodes other_nodes = SelectNodes("chunkserver1-");
  CutPower(SelectNodes());
  RestoreBackup();
  StartNodes(other_nodes);
  ASSERT_OK(AcceptWithoutQuorum());
  GetWorld().RunFor(5s);
  CutPower(other_nodes);
  RestoreBackup();
  StartNodes(absent_nodes);
  ASSERT_OK(AcceptWithoutQuorum());
  // A new leader far ahead in the log hides the conflict of the log indexes.
  for (int index = 0; index < 200; ++index) {
    ASSERT_OK(client_.RunTask(client_.core->CreateDirectory(absl::StrFormat("/%d", index))));
  }
  CutPower({cluster_->FindLeader()});
  GetWorld().RunFor(5s);

  StartNodes(other_nodes);
  GetWorld().RunFor(5s);
  EXPECT_THAT(FetchStatus().freeze_reason(), HasSubstr("server_restore_epoch"));
}

}  // namespace
}  // namespace rackfs
