#include "metadata/state_fixture.h"

namespace rackfs::metadata {
namespace {

// The current client is team b. Team a owns the file /a/f.
class TeamTest : public StateFixture {
 protected:
  TeamTest() {
    AddTeam("a");
    AddTeam("b");
    file_id_ = PutFile("/a/f", 10).value().file_id();
    SelectClient("b");
  }

  void MutateAs(const std::string& client, const std::string& request) {
    SelectClient(client);
    EXPECT_OK(Mutate(request));
    SelectClient("b");
  }

  FileId file_id_ = 0;
};

TEST_F(TeamTest, DirectoryIsPrivateByPathAndById) {
  for (const std::string& request : std::vector<std::string>{
           "remove {path: '/a/f'}", "create_directory {path: '/new'}", "purge_trash {path: '/a'}",
           "create_snapshot {source: '/a' destination: '/b/s'}", "undelete {path: '/a/f'}",
           "update_file {file {path: '/'} modification_time_unix_ns: 1}",
           StrFormat("truncate {file {file_id: %d}}", file_id_),
           StrFormat("concatenate {sources {file {file_id: %d}} target {path: '/b/g'}}",
                     file_id_)}) {
    EXPECT_THAT(Mutate(request), HasCode(StatusCode::kPermissionDenied)) << request;
  }
  EXPECT_THAT(LookUpFileId(file_id_), HasCode(StatusCode::kPermissionDenied));
  EXPECT_THAT(ListNames("/"), ElementsAre("b"));
  EXPECT_EQ(GetFileInfo("/").value().size(), 0U);

  MutateAs("a", "remove {path: '/a/f'}");
  EXPECT_THAT(LookUpFileId(file_id_), HasCode(StatusCode::kPermissionDenied));
  EXPECT_THAT(ListTrashPaths("/"), IsEmpty());
  EXPECT_EQ(Mutate("purge_trash {path: '/'}").value().purged_count(), 0U);
  EXPECT_THAT(Mutate(StrFormat("undelete {trash_id: %d destination: '/b/g'}", file_id_)),
              HasCode(StatusCode::kNotFound));
}

TEST_F(TeamTest, ErrorsDoNotRevealWhichTeamsOrFilesExist) {
  for (const char* path : {"/a", "/a/f/x", "/a/missing", "/missing"}) {
    EXPECT_EQ(GetFileInfo(path).status().message(),
              StrFormat("permission denied: team b has no read access to %s", path));
  }
  EXPECT_EQ(Query("list_teams {team: 'a'}").status(), Query("list_teams {team: 'x'}").status());
  EXPECT_EQ(Query("list_teams {}").value().teams_size(), 1);
}

TEST_F(TeamTest, GrantsGiveAndWithdrawAccess) {
  MutateAs("a", "set_grant {team: 'a' grantee: 'b' level: ACCESS_LEVEL_READ}");
  EXPECT_OK(LookUpFileId(file_id_));
  EXPECT_THAT(ListNames("/"), ElementsAre("a", "b"));
  EXPECT_THAT(PutFile("/a/g", 1), HasCode(StatusCode::kPermissionDenied));

  MutateAs("a", "set_grant {team: 'a' grantee: 'b' level: ACCESS_LEVEL_WRITE}");
  const FileId staged_id = StageFile("/a/g", 1);
  ASSERT_OK(Mutate("rename {source: '/a/f' destination: '/b/f'}"));
  EXPECT_EQ(Query("list_teams {}").value().teams(0).used_bytes(), 10U);

  MutateAs("a", "set_grant {team: 'a' grantee: 'b'}");
  EXPECT_THAT(CommitData(StrFormat("file {file_id: %d} record_append {}", staged_id), 1),
              HasCode(StatusCode::kPermissionDenied));
  EXPECT_OK(Mutate(StrFormat("discard_staging_files {file_ids: %d}", staged_id)));
}

TEST_F(TeamTest, AdministrationNeedsTheAdministrator) {
  for (const char* request :
       {"create_team {name: 'c'}", "set_quota {team: 'b' max_bytes: 0}",
        "set_grant {team: 'a' grantee: 'b' level: ACCESS_LEVEL_READ}",
        "create_access_key {team: 'admin'}", "remove {path: '/b' recursive: true}"}) {
    EXPECT_THAT(Mutate(request), HasCode(StatusCode::kPermissionDenied)) << request;
  }
  EXPECT_THAT(Query("get_access_key {}"), HasCode(StatusCode::kPermissionDenied));
  SelectClient("admin");
  for (const char* name : {"", "..", "x/y", "x\\n"}) {
    EXPECT_THAT(Mutate(StrFormat("create_team {name: '%s'}", name)),
                HasCode(StatusCode::kInvalidArgument));
  }
  EXPECT_THAT(Mutate("create_team {name: 'admin'}"), HasCode(StatusCode::kAlreadyExists));
}

TEST_F(TeamTest, NewTeamDoesNotInheritTrashAtItsPath) {
  SelectClient("admin");
  ASSERT_OK(PutFile("/c/f", 1));
  ASSERT_OK(Mutate("remove {path: '/c' recursive: true}"));
  AddTeam("c");
  SelectClient("c");
  EXPECT_THAT(ListTrashPaths("/c"), IsEmpty());
}

TEST_F(TeamTest, KeysCanBeRotated) {
  const Principal old_principal = GetClient().principal;
  const uint64_t key_id = Mutate("create_access_key {team: 'b'}").value().access_key().key_id();
  GetClient().principal.key_id = key_id;
  ASSERT_OK(Mutate(StrFormat("revoke_access_key {team: 'b' key_id: %d}", old_principal.key_id)));
  EXPECT_THAT(GetState().Authenticate(old_principal), HasCode(StatusCode::kUnauthenticated));
  EXPECT_THAT(GetState().Authenticate({.team_id = 99}), HasCode(StatusCode::kUnauthenticated));
  EXPECT_OK(GetFileInfo("/b"));
  SelectClient("admin");
  EXPECT_THAT(Mutate("revoke_access_key {team: 'admin' key_id: 1}"),
              HasCode(StatusCode::kFailedPrecondition));
}

TEST_F(TeamTest, QuotaCoversEveryWayToGrow) {
  MutateAs("admin", "set_quota {team: 'b' max_bytes: 100 max_files: 3}");
  MutateAs("a", "set_grant {team: 'a' grantee: 'b' level: ACCESS_LEVEL_WRITE}");
  ASSERT_OK(PutFile("/b/deleted", 10));
  ASSERT_OK(Mutate("remove {path: '/b/deleted'}"));
  ASSERT_OK(PutFile("/b/f", 60));
  StageFile("/b/g", 40);
  for (const char* request :
       {"truncate {file {path: '/b/f'} size: 61}", "undelete {path: '/b/deleted'}",
        "create_snapshot {source: '/b/f' destination: '/b/s'}",
        "rename {source: '/a/f' destination: '/b/s'}",
        "concatenate {sources {file {path: '/a/f'}} target {path: '/b/s'}}"}) {
    EXPECT_THAT(Mutate(request), HasReason(ErrorReason::kQuotaExceeded)) << request;
  }
  EXPECT_THAT(CommitData("file {path: '/b/f'} record_append {}", 1),
              HasReason(ErrorReason::kQuotaExceeded));
  EXPECT_OK(Mutate("open_or_create_file {path: '/b/third'}"));
  EXPECT_THAT(Mutate("open_or_create_file {path: '/b/fourth'}"),
              HasReason(ErrorReason::kQuotaExceeded));

  MutateAs("admin", "set_quota {team: 'b' max_bytes: 1}");
  EXPECT_OK(CommitData("file {path: '/b/f'} write_at {}", 60));
  EXPECT_OK(Mutate("remove {path: '/b/f'}"));
}

TEST_F(TeamTest, TrashCannotExceedTwiceTheQuota) {
  MutateAs("admin", "set_quota {team: 'b' max_bytes: 100}");
  ASSERT_OK(PutFile("/b/f", 100));
  ASSERT_OK(PutFile("/b/f", 100));
  EXPECT_THAT(PutFile("/b/f", 1), HasReason(ErrorReason::kQuotaExceeded));
  ASSERT_OK(Mutate("purge_trash {path: '/b'}"));
  EXPECT_OK(PutFile("/b/f", 100));
}

// The limit of the overhead is 2 * 1,000 + 500 bytes.
class OverheadTest : public TeamTest {
 protected:
  OverheadTest() { MutateAs("admin", "set_quota {team: 'b' max_bytes: 1000}"); }

  absl::StatusOr<proto::MutationResponse> AllocateTwoChunks() {
    return Mutate(
        "allocate_chunks {placements {disk_ids: [1, 2, 3]} placements {disk_ids: [1, 2, 3]} "
        "chunk_bytes: 500 overhead_allowance_bytes: 500}");
  }
};

TEST_F(OverheadTest, LimitsTheOpenChunksOfAllSessionsOfATeam) {
  ASSERT_EQ(AllocateTwoChunks().value().chunks_size(), 2);
  AddClient("second", GetClient().principal);
  ASSERT_EQ(AllocateTwoChunks().value().chunks_size(), 2);
  ASSERT_EQ(AllocateTwoChunks().value().chunks_size(), 1);
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));
  EXPECT_THAT(AllocateTwoChunks(), HasReason(ErrorReason::kQuotaExceeded));

  MutateAs("b", "close_session {}");
  SelectClient("second");
  EXPECT_EQ(AllocateTwoChunks().value().chunks_size(), 2);
}

TEST_F(OverheadTest, LimitsOverwrittenBytes) {
  ASSERT_OK(PutFile("/b/f", 500));
  // Each write leaves one byte of the previous chunk referenced.
  for (int offset = 1; offset <= 5; ++offset) {
    ASSERT_OK(CommitData(StrFormat("file {path: '/b/f'} write_at {offset: %d}", offset), 500));
  }
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));
  EXPECT_EQ(Query("list_teams {}").value().teams(0).unreferenced_bytes(), 5 * 499U);
  EXPECT_THAT(AllocateTwoChunks(), HasReason(ErrorReason::kQuotaExceeded));

  ASSERT_OK(Mutate("remove {path: '/b/f' purge: true}"));
  EXPECT_EQ(Query("list_teams {}").value().teams(0).unreferenced_bytes(), 0U);
  EXPECT_OK(AllocateTwoChunks());
}

TEST_F(TeamTest, CapacityHasTheQuotaOfTheOwnerAndCountsTheTrash) {
  MutateAs("admin", "set_quota {team: 'a' max_bytes: 100 max_files: 5}");
  MutateAs("admin", "set_quota {team: 'b' max_bytes: 50}");
  const std::string query = "get_capacity {file {path: '/a/f'}}";
  EXPECT_THAT(Query(query), HasCode(StatusCode::kPermissionDenied));
  MutateAs("a", "set_grant {team: 'a' grantee: 'b' level: ACCESS_LEVEL_WRITE}");
  EXPECT_EQ(Query(query).value().quota().available_bytes(), 90U);
  EXPECT_EQ(Query(query).value().quota().available_files(), 4U);
  EXPECT_EQ(Query("get_capacity {file {path: '/'}}").value().quota().max_bytes(), 50U);

  for (const uint64_t size : {80, 80, 10}) ASSERT_OK(PutFile("/a/f", size));

  EXPECT_EQ(Query(query).value().quota().available_bytes(), 20U);
  EXPECT_THAT(PutFile("/a/g", 21), HasReason(ErrorReason::kQuotaExceeded));
  EXPECT_OK(PutFile("/a/g", 20));
}

TEST_F(TeamTest, Level1HasNoTeamRemovalOrReadOnlyKeys) {
  SelectClient("admin");
  EXPECT_THAT(Mutate("remove_team {name: 'b'}"), HasCode(StatusCode::kUnimplemented));
  EXPECT_THAT(Mutate("create_read_only_key {team: 'b'}"), HasCode(StatusCode::kUnimplemented));
}

class Level2TeamTest : public TeamTest {
 protected:
  Level2TeamTest() { ApplyText("cluster {raise_feature_level {feature_level: 2}}"); }

  void SelectReadOnlyClientOfTeamA() {
    SelectClient("a");
    const proto::AccessKey key = Mutate("create_read_only_key {team: 'a'}").value().access_key();
    AddClient("reader", {.team_id = key.team_id(), .key_id = key.key_id()});
  }
};

TEST_F(Level2TeamTest, RemovalIsRefusedWhileTheTeamHasFilesTrashOrUploads) {
  const std::string removal = "remove_team {name: 'a'}";
  EXPECT_THAT(Mutate("remove_team {name: 'b'}"), HasCode(StatusCode::kPermissionDenied));
  SelectClient("admin");
  EXPECT_THAT(Mutate("remove_team {name: 'admin'}"), HasCode(StatusCode::kInvalidArgument));
  EXPECT_THAT(Mutate(removal), HasReason(ErrorReason::kDirectoryNotEmpty));
  ASSERT_OK(Mutate("remove {path: '/a/f'}"));
  EXPECT_THAT(Mutate(removal), HasCode(StatusCode::kFailedPrecondition));
  ASSERT_OK(Mutate("purge_trash {path: '/a'}"));
  const FileId upload_id = StageFile("/a/g", 1, "key");
  EXPECT_THAT(Mutate(removal), HasCode(StatusCode::kFailedPrecondition));
  ASSERT_OK(Mutate(StrFormat("discard_staging_files {file_ids: %d}", upload_id)));

  EXPECT_OK(Mutate(removal));
  EXPECT_OK(Mutate("remove_team {name: 'b'}"));

  EXPECT_THAT(ListNames("/"), IsEmpty());
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));
  EXPECT_EQ(Query("list_teams {}").value().teams_size(), 1);
  EXPECT_THAT(Mutate("create_access_key {team: ''}"), HasCode(StatusCode::kNotFound));
}

TEST_F(Level2TeamTest, NewTeamInheritsNoKeyOrGrantOfARemovedOne) {
  MutateAs("a", "set_grant {team: 'a' grantee: 'b' level: ACCESS_LEVEL_WRITE}");
  MutateAs("b", "set_grant {team: 'b' grantee: 'a' level: ACCESS_LEVEL_READ}");
  ASSERT_OK(PutFile("/a/g", 7));

  MutateAs("admin", "remove_team {name: 'b'}");
  FinishMaintenance();

  EXPECT_THAT(Mutate("remove {path: '/a/g'}"), HasCode(StatusCode::kUnauthenticated));
  AddTeam("b");
  SelectClient("b");
  EXPECT_THAT(ListNames("/"), ElementsAre("b"));
  SelectClient("a");
  EXPECT_THAT(ListNames("/"), ElementsAre("a"));
  EXPECT_EQ(Query("list_teams {}").value().teams(0).grants_size(), 0);
  EXPECT_EQ(GetFileInfo("/a/g").value().size(), 7U);
  EXPECT_EQ(GetChunkCount(), 2U);
}

TEST_F(Level2TeamTest, PendingSnapshotOfTheDirectoryOutlivesItsTeam) {
  SelectClient("admin");
  PutFiles("/b/tree", 5000);
  ASSERT_OK(Mutate("create_snapshot {source: '/b' destination: '/a/copy'}"));
  ASSERT_OK(Mutate("remove {path: '/b/tree' recursive: true purge: true}"));

  ASSERT_OK(Mutate("remove_team {name: 'b'}"));

  ASSERT_THAT(GetFileInfo("/a/copy/tree/f04999"), HasReason(ErrorReason::kOverloaded));
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));
  FinishMaintenance();
  EXPECT_OK(GetFileInfo("/a/copy/tree/f04999"));
  EXPECT_EQ(GetChunkCount(), 5001U);
}

TEST_F(Level2TeamTest, ReadOnlyKeyReadsAndHoldsSharedLocksOnly) {
  SelectReadOnlyClientOfTeamA();
  EXPECT_OK(LookUpFileId(file_id_));
  EXPECT_OK(Mutate("set_lock {file {path: '/a/f'} lock {mode: MODE_SHARED}}"));
  for (const char* request :
       {"remove {path: '/a/f'}", "allocate_chunks {placements {disk_ids: [1, 2, 3]}}",
        "set_lock {file {path: '/a/f'} lock {mode: MODE_EXCLUSIVE}}", "purge_trash {path: '/'}",
        "create_staging_file {target {path: '/a/g'}}", "create_access_key {team: 'a'}",
        "set_grant {team: 'a' grantee: 'b' level: ACCESS_LEVEL_WRITE}"}) {
    EXPECT_THAT(Mutate(request), HasCode(StatusCode::kPermissionDenied)) << request;
  }
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));
  EXPECT_OK(Mutate("close_session {}"));
}

TEST_F(Level2TeamTest, ReadOnlyKeyCannotUseTheSessionOfAWriter) {
  SelectClient("a");
  const SessionId session_id = GetClient().session_id;
  SelectReadOnlyClientOfTeamA();

  EXPECT_THAT(Mutate(StrFormat("session_id: %d close_session {}", session_id)),
              HasReason(ErrorReason::kSessionExpired));
}

}  // namespace
}  // namespace rackfs::metadata
