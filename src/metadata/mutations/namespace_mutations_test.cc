#include <algorithm>
#include <ctime>

#include "common/path.h"
#include "metadata/state_fixture.h"

namespace rackfs::metadata {
namespace {

using NamespaceTest = StateFixture;

TEST_F(NamespaceTest, ListsInOrderOfSortKeyWithPrefixAndPages) {
  for (const char* path : {"/d/a0", "/d/a/f", "/d/a.b", "/d/映像 %+", "/d/b"}) {
    ASSERT_OK(PutFile(path, 1));
  }
  EXPECT_THAT(ListNames("/d"), ElementsAre("a.b", "a", "a0", "b", "映像 %+"));
  EXPECT_THAT(QueryNames("list_directory {path: '/d' prefix: 'a' start_after: 'a/'}"),
              ElementsAre("a0"));
  EXPECT_THAT(QueryNames("list_directory {path: '/d' start_after: 'a' limit: 2}"),
              ElementsAre("a.b", "a"));
  EXPECT_TRUE(Query("list_directory {path: '/d' prefix: 'a' limit: 2}").value().has_more());
  EXPECT_FALSE(Query("list_directory {path: '/d' prefix: 'a' limit: 3}").value().has_more());
}

TEST_F(NamespaceTest, ErrorsDistinguishTheirCauses) {
  ASSERT_OK(PutFile("/d/f", 1));
  ASSERT_OK(Mutate("create_directory {path: '/empty'}"));
  const std::pair<const char*, ErrorReason> cases[] = {
      {"create_directory {path: '/d/f/x'}", ErrorReason::kNotDirectory},
      {"open_or_create_file {path: '/d'}", ErrorReason::kIsDirectory},
      {"remove {path: '/d'}", ErrorReason::kDirectoryNotEmpty},
      {"remove {path: '/empty' expected_kind: KIND_FILE}", ErrorReason::kIsDirectory},
      {"remove {path: '/d/f' expected_kind: KIND_DIRECTORY}", ErrorReason::kNotDirectory},
      {"rename {source: '/empty' destination: '/d' overwrite: true}",
       ErrorReason::kDirectoryNotEmpty},
      {"rename {source: '/d/f' destination: '/empty' overwrite: true}", ErrorReason::kIsDirectory},
      {"rename {source: '/empty' destination: '/d/f' overwrite: true}",
       ErrorReason::kNotDirectory}};
  for (const auto& [request, reason] : cases) {
    EXPECT_THAT(Mutate(request), HasReason(reason)) << request;
  }
  for (const char* request :
       {"rename {source: '/d' destination: '/d/x'}", "remove {path: '/' recursive: true}",
        "create_snapshot {source: '/' destination: '/x'}", "create_directory {path: '/d/../x'}"}) {
    EXPECT_THAT(Mutate(request), HasCode(StatusCode::kInvalidArgument)) << request;
  }
}

TEST_F(NamespaceTest, MovingATreeCannotExceedPathLimits) {
  const std::string long_name(kMaxNameBytes - 1, 'n');
  ASSERT_OK(PutFile("/d" + JoinPath(std::vector<std::string_view>(kMaxPathDepth - 1, "x")), 1));
  ASSERT_OK(PutFile("/l" + JoinPath(std::vector<std::string_view>(16, long_name)), 1));
  ASSERT_OK(Mutate("create_directory {path: '/p'}"));
  for (const char* request : {"rename {source: '/d' destination: '/p/d'}",
                              "create_snapshot {source: '/d' destination: '/p/d'}",
                              "rename {source: '/l' destination: '/0123456789abcdef'}"}) {
    EXPECT_THAT(Mutate(request), HasReason(ErrorReason::kNameTooLong)) << request;
  }
  EXPECT_OK(Mutate("rename {source: '/l' destination: '/0123456789abcde'}"));
  ASSERT_OK(Mutate("remove {path: '/d' recursive: true}"));
  EXPECT_THAT(Mutate("undelete {path: '/d' destination: '/p/d'}"),
              HasReason(ErrorReason::kNameTooLong));
}

TEST_F(NamespaceTest, RemovedPathsDoNotCountTowardsPathLimits) {
  ASSERT_OK(PutFile("/d/f", 1));
  for (size_t day = 0; day < 2 * kMaxPathDepth; ++day) {
    ASSERT_OK(Mutate("create_snapshot {source: '/d' destination: '/d/daily'}"));
    ASSERT_OK(Mutate("remove {path: '/d/daily' recursive: true}"));
  }
}

TEST_F(NamespaceTest, UndeleteRestoresNewestOrChosenEntry) {
  for (const uint64_t size : {1, 2, 3}) ASSERT_OK(PutFile("/d/f", size));
  EXPECT_THAT(Mutate("undelete {path: '/d/f'}"), HasCode(StatusCode::kAlreadyExists));
  ASSERT_OK(Mutate("remove {path: '/d' recursive: true}"));
  ASSERT_OK(PutFile("/d.x", 1));
  ASSERT_OK(Mutate("remove {path: '/d.x'}"));
  EXPECT_THAT(ListTrashPaths("/d"), ElementsAre("/d", "/d/f", "/d/f"));

  EXPECT_EQ(Mutate("undelete {path: '/d/f'}").value().file().size(), 2U);
  const uint64_t trash_id = Query("list_trash {path: '/d'}").value().trash_entries(0).trash_id();
  ASSERT_OK(Mutate(StrFormat("undelete {trash_id: %d destination: '/x/y'}", trash_id)));
  EXPECT_EQ(GetFileInfo("/x/y/f").value().size(), 3U);
}

TEST_F(NamespaceTest, TrashExpiresAfterItsLifetime) {
  const FileId file_id = PutFile("/d/f", 1).value().file_id();
  ASSERT_OK(Mutate("remove {path: '/d' recursive: true}"));
  AdvanceTime(kLifetimeMs - 1);
  EXPECT_EQ(FinishMaintenance(), 0);
  EXPECT_OK(LookUpFileId(file_id));
  AdvanceTime(1);
  FinishMaintenance();
  EXPECT_EQ(GetChunkCount(), 0U);
  ASSERT_OK(PutFile("/d/f", 1));
  EXPECT_THAT(LookUpFileId(file_id), HasCode(StatusCode::kNotFound));
}

TEST_F(NamespaceTest, LargeTrashIsListedAndPurgedInPages) {
  for (int index = 0; index <= 1500; ++index) ASSERT_OK(PutFile("/f", 1));
  auto request = ParseText<proto::QueryRequest>("list_trash {path: '/'}");
  ASSERT_OK_AND_ASSIGN(const auto first_page, GetState().Query(GetClient().principal, request));
  request.mutable_list_trash()->set_page_token(first_page.next_page_token());
  ASSERT_OK_AND_ASSIGN(const auto second_page, GetState().Query(GetClient().principal, request));
  EXPECT_EQ(first_page.trash_entries_size(), 1000);
  EXPECT_EQ(second_page.trash_entries_size(), 500);

  EXPECT_TRUE(Mutate("purge_trash {path: '/'}").value().has_more());
  EXPECT_EQ(Mutate("purge_trash {path: '/'}").value().purged_count(), 500U);
  FinishMaintenance();
  EXPECT_EQ(GetChunkCount(), 1U);
}

// Compares the least CPU times of two ways to create one path, so the machine's load has no effect.
TEST_F(NamespaceTest, CreationOfParentsDoesNotUpdateAllAncestorsForEach) {
  const auto measure_creation = [&](size_t levels_per_request) {
    const std::clock_t start = std::clock();
    std::string path;
    for (size_t depth = 1; depth <= kMaxPathDepth; ++depth) {
      path += "/d";
      if (depth % levels_per_request != 0) continue;
      EXPECT_OK(Mutate(StrFormat("create_directory {path: '%s' create_parents: true}", path)));
    }
    const std::clock_t duration = std::clock() - start;
    EXPECT_OK(Mutate("remove {path: '/d' recursive: true purge: true}"));
    FinishMaintenance();
    return duration;
  };
  std::clock_t combined_time = measure_creation(kMaxPathDepth);
  std::clock_t separate_time = measure_creation(1);
  for (int count = 0; count < 10; ++count) {
    combined_time = std::min(combined_time, measure_creation(kMaxPathDepth));
    separate_time = std::min(separate_time, measure_creation(1));
  }
  EXPECT_LT(combined_time * 2, separate_time);
}

TEST_F(NamespaceTest, PurgeOfLargeTreeTakesEffectAtOnceAndFreesItInSteps) {
  PutFiles("/d", 5000);
  const FileId file_id = GetFileInfo("/d/f04999").value().file_id();
  ASSERT_OK(Mutate("remove {path: '/d' recursive: true purge: true}"));
  EXPECT_THAT(LookUpFileId(file_id), HasCode(StatusCode::kNotFound));
  EXPECT_EQ(GetFileInfo("/").value().file_count(), 0U);
  EXPECT_GE(FinishMaintenance(), 4);
  EXPECT_EQ(GetChunkCount(), 0U);
}

}  // namespace
}  // namespace rackfs::metadata
