// A restore of the masters does not make a revoked or expired key valid again.

#include "metadata/metadata_state.h"
#include "protocol/chunkserver_methods.h"
#include "protocol/master_methods.h"
#include "simulation/restore/restore_fixture.h"

namespace rackfs {
namespace {

class RevokedKeyTest : public RestoreTest {
 protected:
  void SetUp() override {
    StartCluster(1);
    ASSERT_OK(client_.RunTask(client_.core->CreateTeam("video")));
  }

  Principal CreateKey() {
    const AccessKey key = client_.RunTask(client_.core->CreateAccessKey("video")).value();
    return {.team_id = key.team_id, .key_id = key.key_id};
  }

  absl::Status RevokeKey(const Principal& key) {
    return GetStatus(client_.RunTask(client_.core->RevokeAccessKey("video", key.key_id)));
  }

  bool IsValid(const Principal& key) {
    return cluster_->FindLeader()->master->GetState()->Authenticate(key).ok();
  }
};

TEST_F(RevokedKeyTest, RevocationsOutlastAPowerCutAndARestore) {
  const std::vector<Principal> revoked_keys = {CreateKey(), CreateKey(), CreateKey()};
  const Principal valid_key = CreateKey();
  CreateBackup();
  for (const Principal& key : revoked_keys) ASSERT_OK(RevokeKey(key));
  CutPower(SelectNodes(""));
  StartNodes(SelectNodes());

  RestoreBackup();

  for (const Principal& key : revoked_keys) EXPECT_FALSE(IsValid(key));
  ASSERT_OK(AcceptRestore());
  EXPECT_TRUE(IsValid(valid_key));
}

TEST_F(RevokedKeyTest, RevocationOutlastsTheAcceptanceOfAStateWithoutTheKey) {
  CreateBackup("older");
  const Principal key = CreateKey();
  CreateBackup("later");
  ASSERT_OK(RevokeKey(key));
  RestoreBackup("older");
  ASSERT_OK(AcceptOlderRestore());
  GetWorld().RunFor(5s);

  RestoreBackup("later");

  EXPECT_FALSE(IsValid(key));
}

TEST_F(RevokedKeyTest, ChunkserversRefuseTheTokensOfARevokedKey) {
  const AccessKey key = client_.RunTask(client_.core->CreateAccessKey("video")).value();
  ASSERT_OK(WriteText("/video/file", "text"));
  auto& rpc_client = client_.process->CreateComponent<RpcClient>(
      client_.process->GetRuntime(),
      RpcClientOptions{{key.access_key, key.secret_key}, options_.use_encryption});
  const CallOptions call_options = {.deadline = GetWorld().GetTime() + 1min};
  proto::QueryRequest query;
  query.mutable_lookup_extents()->mutable_file()->set_path("/video/file");
  query.mutable_lookup_extents()->set_length(4);
  const auto lookup = client_.RunTask(rpc_client.Call(
      kQueryMethod, SimulatedCluster::GetAddress(*cluster_->FindLeader()), query, call_options));
  ASSERT_OK(lookup);
  const auto& extent = lookup->header.extents(0);
  proto::ReadChunkRequest request;
  request.set_read_token(extent.read_token());
  request.set_disk_id(extent.replicas(0).disk_id());
  request.set_offset(extent.extent().chunk_offset());
  request.set_length(4);
  const auto read_chunk = [&] {
    return client_
        .RunTask(
            rpc_client.Call(kReadChunkMethod, extent.replicas(0).address(), request, call_options))
        .status();
  };
  ASSERT_OK(read_chunk());

  ASSERT_OK(RevokeKey({.team_id = key.team_id, .key_id = key.key_id}));
  GetWorld().RunFor(1s);

  EXPECT_TRUE(absl::IsPermissionDenied(read_chunk()));
}

TEST_F(RevokedKeyTest, RevocationSucceedsWithoutChunkservers) {
  const Principal key = CreateKey();
  CutPower(SelectNodes());

  EXPECT_OK(RevokeKey(key));

  EXPECT_FALSE(IsValid(key));
}

TEST_F(RevokedKeyTest, KeyExpiresWhileTheClusterIsFrozen) {
  const AccessKey created =
      client_.RunTask(client_.core->CreateKeyWithOptions("video", {.lifetime = 1min})).value();
  const Principal key = {.team_id = created.team_id, .key_id = created.key_id};
  CreateBackup();
  RestoreBackup();
  ASSERT_TRUE(IsValid(key));

  GetWorld().RunFor(1min);

  EXPECT_NE(FetchStatus().freeze_reason(), "");
  EXPECT_FALSE(IsValid(key));
}

}  // namespace
}  // namespace rackfs
