#include <functional>
#include <map>
#include <random>
#include <set>

#include "metadata/changes/tree_tracking.h"
#include "metadata/state_fixture.h"

namespace rackfs::metadata {
namespace {

class KeyRestrictionsTest : public StateFixture {
 protected:
  void SetUp() override {
    ApplyText("cluster {raise_feature_level {feature_level: 4}}");
    AddTeam("video");
    SelectClient("video");
  }

  // Selects a client with a new key, and then reloads the state.
  void AddKey(const std::string& fields) {
    SelectClient("video");
    const proto::AccessKey key =
        Mutate("create_key_with_options {team: 'video' " + fields + "}").value().access_key();
    AddClient("key", {.team_id = key.team_id(), .key_id = key.key_id()});
    ASSERT_OK(LoadRecords(GetRecords(), GetState()));
  }

  void AppendToFile() { ASSERT_OK(CommitData("file {path: '/video/file'} record_append {}", 1)); }
  size_t CountTrashEntries() { return ListTrashPaths("/video").size(); }
};

class Level5KeyRestrictionsTest : public KeyRestrictionsTest {
 protected:
  void SetUp() override {
    KeyRestrictionsTest::SetUp();
    ApplyText("cluster {raise_feature_level {feature_level: 5}}");
  }
};

TEST_F(Level5KeyRestrictionsTest, CopiesAFileThatAnotherClientHasJustWritten) {
  AddKey("options {forbids_purge: true}");
  ASSERT_OK(PutFile("/video/file", 10));
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));
  AppendToFile();
  EXPECT_EQ(CountTrashEntries(), 0);

  SelectClient("video");
  AppendToFile();
  SelectClient("key");
  ASSERT_OK(Mutate("open_or_create_file {path: '/video/file'}"));
  AppendToFile();
  AppendToFile();
  EXPECT_EQ(CountTrashEntries(), 1);
}

TEST_F(Level5KeyRestrictionsTest, ExtendsThousandsOfFilesInTurnWithoutCopies) {
  constexpr int kFileCount = 2500;
  AddKey("options {forbids_purge: true}");
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_OK(Mutate(StrFormat("open_or_create_file {path: '/video/%d'}", index)));
    AdvanceTime(1);
  }
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));

  for (int index = 0; index < 2 * kFileCount; ++index) {
    ASSERT_OK(Mutate(
        StrFormat("truncate {file {path: '/video/%d'} size: %d}", index % kFileCount, index + 1)));
  }

  EXPECT_EQ(CountTrashEntries(), 0);
}

TEST_F(Level5KeyRestrictionsTest, FillsTheHolesOfANewFileWithoutCopies) {
  AddKey("options {forbids_purge: true}");
  ASSERT_OK(Mutate("open_or_create_file {path: '/video/file'}"));
  const auto write_range = [&](int offset) {
    return CommitData(StrFormat("file {path: '/video/file'} write_at {offset: %d}", offset), 10);
  };
  for (const int offset : {30, 0, 20}) ASSERT_OK(write_range(offset));
  EXPECT_EQ(CountTrashEntries(), 0);
  ASSERT_OK(write_range(11));
  EXPECT_EQ(CountTrashEntries(), 1);
}

TEST_F(Level5KeyRestrictionsTest, LeavesTheUploadsOfOtherKeys) {
  const FileId file_id = StageFile("/video/staged", 10, "name");
  AddKey("options {forbids_purge: true}");
  const FileId own_id = StageFile("/video/own", 10, "own");

  for (const std::string& request :
       {StrFormat("discard_staging_files {file_ids: %d}", file_id),
        StrFormat("truncate {file {file_id: %d}}", file_id),
        StrFormat("publish_staging_file {file_id: %d expected_size: 10 target {path: '/video/a'}}",
                  file_id),
        StrFormat("concatenate {staging_file_id: %d}", file_id),
        StrFormat("concatenate {target {path: '/video/a'} discarded_file_ids: %d}", file_id),
        StrFormat("create_staging_file {target {path: '/video/a'} replaced_file_ids: %d}", file_id),
        std::string("create_staging_file {key: 'name' target {path: '/video/a'}}")}) {
    EXPECT_THAT(Mutate(request), HasCode(StatusCode::kPermissionDenied)) << request;
  }
  EXPECT_OK(Mutate(StrFormat("discard_staging_files {file_ids: %d}", own_id)));
}

TEST_F(Level5KeyRestrictionsTest, ContinuesTheUploadsOfAKeyWithTheSameOptions) {
  const std::string resumption = "create_staging_file {key: 'name' target {path: '/video/a/file'}}";
  ASSERT_OK(Mutate("create_directory {path: '/video/a'}"));
  AddKey("options {forbids_purge: true path: '/video/a'}");
  StageFile("/video/a/file", 10, "name");
  AddKey("options {forbids_purge: true path: '/video/a'} lifetime_ms: 1000");
  EXPECT_OK(Mutate(resumption));

  AddKey("options {forbids_purge: true}");
  EXPECT_THAT(Mutate(resumption), HasCode(StatusCode::kPermissionDenied));
  AdvanceTime(1000);
  FinishMaintenance();
  EXPECT_OK(Mutate(resumption));
}

TEST_F(Level5KeyRestrictionsTest, PrunesNoDirectoryAboveThePath) {
  ASSERT_OK(PutFile("/video/a/b/c/d/file", 10));
  AddKey("options {path: '/video/a/b/c'}");
  ASSERT_OK(Mutate("remove {path: '/video/a/b/c/d/file' removes_empty_parents: true}"));
  SelectClient("video");
  EXPECT_THAT(ListNames("/video/a/b"), IsEmpty());
}

TEST_F(Level5KeyRestrictionsTest, RecordsTheRenameOfADirectoryAndOrdersDeletions) {
  ASSERT_OK(PutFile("/video/z/file", 10));
  AddKey("options {forbids_purge: true}");
  ASSERT_OK(Mutate("rename {source: '/video/z' destination: '/video/a'}"));
  ASSERT_OK(Mutate("remove {path: '/video/a' recursive: true}"));
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));

  const auto entries = Query("list_trash {path: '/video'}")->trash_entries();
  ASSERT_EQ(entries.size(), 2);
  EXPECT_EQ(entries[1].renamed_path(), "/video/a");
  EXPECT_EQ(entries[0].deletion_time_unix_ms(), entries[1].deletion_time_unix_ms());
  EXPECT_GT(entries[0].sequence(), entries[1].sequence());
}

TEST_F(Level5KeyRestrictionsTest, LinkHistoryIsStoredAndChargedUntilTheNextChange) {
  const auto get_memory_bytes = [&] { return GetState().GetMemoryBudget({}).GetClusterBytes(); };
  const auto get_history = [&](const char* path) {
    return Query(StrFormat("get_file_info {file {path: '%s'}}", path))->file().link_history();
  };
  const FileId file_id = PutFile("/video/a/file", 10)->file_id();
  ASSERT_OK(Mutate("remove {path: '/video/a' recursive: true}"));
  ASSERT_OK(Mutate(StrFormat(
      "undelete {trash_id: %d destination: '/video/b/file' recovery_time_unix_ms: 1}", file_id)));
  ASSERT_OK(Mutate("create_snapshot {source: '/video/b' destination: '/video/c'}"));
  const int64_t memory_bytes = get_memory_bytes();
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));

  EXPECT_EQ(get_memory_bytes(), memory_bytes);
  ASSERT_EQ(get_history("/video/b/file").periods_size(), 1);
  EXPECT_EQ(get_history("/video/b/file").periods(0).path(), "/video/a/file");
  EXPECT_THAT(get_history("/video/c/file").periods(), IsEmpty());
  ASSERT_OK(Mutate("rename {source: '/video/c/file' destination: '/video/c/next'}"));
  ASSERT_OK(Mutate("update_file {file {path: '/video/b/file'} modification_time_unix_ns: 1}"));
  EXPECT_THAT(get_history("/video/b/file").periods(), IsEmpty());
  const int64_t final_bytes = get_memory_bytes();
  EXPECT_LT(final_bytes, memory_bytes);
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));
  EXPECT_EQ(get_memory_bytes(), final_bytes);
}

TEST_F(Level5KeyRestrictionsTest, RecordsOnlyRealChangesOfADirectory) {
  const auto set_attribute = [&](const char* key) {
    return Mutate(StrFormat(
        "update_file {file {path: '/video'} set_attributes {key: '%s' value: '1'}}", key));
  };
  AddKey("options {forbids_purge: true}");
  ASSERT_OK(set_attribute("mirror.state"));
  EXPECT_EQ(CountTrashEntries(), 0);
  ASSERT_OK(set_attribute("origin"));
  ASSERT_OK(set_attribute("origin"));
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));
  EXPECT_EQ(CountTrashEntries(), 1);
}

TEST_F(Level5KeyRestrictionsTest, RandomRequestsDestroyNoFileAndChangeNothingOutsideThePath) {
  using Entries = std::map<FileId, proto::FileInfo>;
  const std::function<void(const proto::FileInfo&, Entries&)> add_tree =
      [&](const proto::FileInfo& file, Entries& entries) {
        entries[file.file_id()] = file;
        if (!file.is_directory()) return;
        const auto page = Query(StrFormat("list_directory {directory_id: %d}", file.file_id()));
        for (const proto::FileInfo& entry : page.value().entries()) add_tree(entry, entries);
      };
  // Includes the trash.
  const auto list_entries = [&](const char* path) {
    Entries entries;
    if (const auto root = Query(StrFormat("get_file_info {file {path: '%s'}}", path)); root.ok())
      add_tree(root->file(), entries);
    const auto trash = Query(StrFormat("list_trash {path: '%s'}", path));
    EXPECT_FALSE(trash.value().has_more());
    for (const proto::TrashEntry& entry : trash->trash_entries()) add_tree(entry.file(), entries);
    return entries;
  };
  std::mt19937 random(1);
  const auto choose_path = [&] {
    std::string path = random() % 4 == 0 ? "/video/outside" : "/video/inside";
    for (uint64_t depth = random() % 3; depth > 0; --depth) path += StrFormat("/%d", random() % 3);
    return path;
  };
  for (int index = 0; index < 40; ++index)
    PutFile(StrFormat("%s/%d", choose_path(), index % 3), 10).IgnoreError();
  const Entries inside_entries = list_entries("/video/inside");
  const Entries outside_entries = list_entries("/video/outside");
  const auto choose_id = [&] {
    const Entries& entries = random() % 2 == 0 ? inside_entries : outside_entries;
    return std::next(entries.begin(), static_cast<ptrdiff_t>(random() % entries.size()))->first;
  };
  AddKey("options {forbids_purge: true path: '/video/inside'}");

  int success_count = 0;
  for (int index = 0; index < 1000; ++index) {
    const std::string path = choose_path();
    const std::string other_path = choose_path();
    const FileId file_id = choose_id();
    const std::string file = random() % 2 == 0
                                 ? StrFormat("file {path: '%s'}", path)
                                 : StrFormat("file {file_id: %d allows_deleted: true}", file_id);
    const std::vector<std::string> requests = {
        StrFormat("truncate {%s size: %d}", file, index % 20),
        StrFormat("update_file {%s set_attributes {key: 'k' value: '%d'}}", file, index),
        StrFormat("remove {path: '%s' removes_empty_parents: true}", path),
        StrFormat("remove {path: '%s' recursive: true purge: %d}", path, index % 2),
        StrFormat("rename {source: '%s' destination: '%s' overwrite: true}", path, other_path),
        StrFormat("rename {source: '@%d/0' destination: '%s'}", file_id, path),
        StrFormat("create_directory {path: '%s' create_parents: true}", path),
        StrFormat("create_snapshot {source: '%s' destination: '%s'}", path, other_path),
        StrFormat("concatenate {sources {%s} target {path: '%s' overwrite: true}}", file,
                  other_path),
        StrFormat("undelete {trash_id: %d destination: '%s'}", file_id, path),
        StrFormat("purge_trash {path: '%s'}", path)};
    success_count += Mutate(requests[random() % requests.size()]).ok() ? 1 : 0;
  }
  FinishMaintenance();

  SelectClient("video");
  EXPECT_GT(success_count, 50);
  std::set<uint64_t> versions;
  for (const auto& [id, file] : list_entries("/video/inside")) versions.insert(file.version());
  for (const auto& [id, file] : inside_entries)
    EXPECT_TRUE(versions.contains(file.version())) << id;
  const Entries final_entries = list_entries("/video/outside");
  ASSERT_EQ(final_entries.size(), outside_entries.size());
  for (const auto& [id, file] : outside_entries)
    EXPECT_EQ(final_entries.at(id).DebugString(), file.DebugString());
}

TEST_F(Level5KeyRestrictionsTest, ReadOnlySnapshotsDoNotNest) {
  const auto create_snapshot = [&](const char* destination) {
    return Mutate(
        StrFormat("create_snapshot {source: '/video' destination: '%s' read_only_duration_ms: 5}",
                  destination));
  };
  ASSERT_OK(create_snapshot("/video/first"));
  EXPECT_THAT(create_snapshot("/video/second"), HasCode(StatusCode::kFailedPrecondition));
  AdvanceTime(5);
  EXPECT_OK(create_snapshot("/video/second"));
}

TEST_F(KeyRestrictionsTest, CapacityRevealsNoNameOutsideThePath) {
  ASSERT_OK(PutFile("/video/b/file", 10));
  AddKey("options {path: '/video/a'}");
  for (const char* path : {"/video/b", "/video/absent", "/video/b/file/inner"}) {
    EXPECT_THAT(Query(StrFormat("get_capacity {file {path: '%s'}}", path)),
                HasCode(StatusCode::kPermissionDenied));
  }
  EXPECT_OK(Query("get_capacity {file {path: '/video'}}"));
  EXPECT_OK(Query("get_capacity {}"));
}

TEST_F(KeyRestrictionsTest, AppendsShareACopyUntilTheyPauseForAMinute) {
  ASSERT_OK(PutFile("/video/file", 10));
  AddKey("options {forbids_purge: true}");
  for (int count = 0; count < 3; ++count) {
    AppendToFile();
    AdvanceTime(59'000);
  }
  EXPECT_EQ(CountTrashEntries(), 1);
  AdvanceTime(2000);
  AppendToFile();
  EXPECT_EQ(CountTrashEntries(), 2);
}

TEST_F(KeyRestrictionsTest, LeavesTheTrashAsItIs) {
  AddKey("options {forbids_purge: true}");
  const FileId file_id = PutFile("/video/file", 10)->file_id();
  ASSERT_OK(Mutate("remove {path: '/video/file'}"));
  EXPECT_THAT(
      Mutate(StrFormat("truncate {file {file_id: %d allows_deleted: true} size: 20}", file_id)),
      HasCode(StatusCode::kPermissionDenied));

  EXPECT_THAT(Mutate("undelete {path: '/video/file'}"), HasCode(StatusCode::kPermissionDenied));
  EXPECT_EQ(CountTrashEntries(), 1);
}

TEST_F(KeyRestrictionsTest, RefusesAChangeWhoseCopyWouldBeUnbounded) {
  ASSERT_OK(CommitData("create {path: '/video/file'}", 1, /*extent_count=*/kMaxSegmentExtents));
  for (size_t count = 1; count <= kMaxImplicitCopySegments; count *= 2) {
    ASSERT_OK(
        Mutate("concatenate {sources {file {path: '/video/file'}} sources {file {path: "
               "'/video/file'}} target {path: '/video/file' overwrite: true}}"));
  }
  AddKey("options {forbids_purge: true}");
  EXPECT_THAT(Mutate("truncate {file {path: '/video/file'}}"),
              HasCode(StatusCode::kPermissionDenied));
  EXPECT_OK(Mutate("remove {path: '/video/file'}"));
}

TEST_F(KeyRestrictionsTest, SessionOfARestrictedKeyIsNotShared) {
  const SessionId owner_session_id = GetClient().session_id;
  AddKey("options {path: '/video/a'}");
  const SessionId key_session_id = GetClient().session_id;
  const auto use_session = [&](SessionId session_id) {
    return Mutate(StrFormat("session_id: %d create_directory {path: '/video/a'}", session_id));
  };
  EXPECT_THAT(use_session(owner_session_id), HasReason(ErrorReason::kSessionExpired));
  AddKey("options {path: '/video/b'}");
  EXPECT_THAT(use_session(key_session_id), HasReason(ErrorReason::kSessionExpired));
}

TEST_F(KeyRestrictionsTest, PathAppliesToIdsAndStagingKeys) {
  const FileId file_id = PutFile("/video/b/file", 10)->file_id();
  const FileId staging_id = StageFile("/video/b/staged", 10, "name");
  AddKey("options {path: '/video/a'}");

  for (const FileId id : {file_id, staging_id}) {
    EXPECT_THAT(LookUpFileId(id), HasCode(StatusCode::kPermissionDenied));
  }
  for (const std::string& request :
       {StrFormat("discard_staging_files {file_ids: %d}", staging_id),
        StrFormat("publish_staging_file {file_id: %d target {path: '/video/a'}}", staging_id),
        StrFormat("concatenate {sources {resolved_path {file_id: %d}} target {path: '/video/a'}}",
                  file_id),
        std::string("create_staging_file {key: 'name' target {path: '/video/a'}}")}) {
    EXPECT_THAT(Mutate(request), HasCode(StatusCode::kPermissionDenied)) << request;
  }
  EXPECT_THAT(QueryNames("list_staging_files {}"), IsEmpty());
}

TEST_F(KeyRestrictionsTest, MaintenanceRevokesAnExpiredKey) {
  AddKey("lifetime_ms: 1000");
  AdvanceTime(999);
  FinishMaintenance();
  EXPECT_OK(GetFileInfo("/video"));
  AdvanceTime(1);
  FinishMaintenance();
  EXPECT_THAT(GetFileInfo("/video"), HasCode(StatusCode::kUnauthenticated));
}

TEST_F(KeyRestrictionsTest, ReadOnlySnapshotSurvivesAReloadAndCoversIds) {
  ASSERT_OK(PutFile("/video/live/file", 10));
  ASSERT_OK(
      Mutate("create_snapshot {source: '/video/live' destination: '/video/copy' "
             "read_only_duration_ms: 5}"));
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));
  const std::string truncation =
      StrFormat("truncate {file {file_id: %d}}", GetFileInfo("/video/copy/file")->file_id());
  AdvanceTime(4);
  EXPECT_THAT(Mutate(truncation), HasReason(ErrorReason::kRetentionLocked));
  AdvanceTime(1);
  EXPECT_OK(Mutate(truncation));
}

}  // namespace
}  // namespace rackfs::metadata
