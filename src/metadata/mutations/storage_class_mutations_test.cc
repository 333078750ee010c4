#include "metadata/state_fixture.h"

namespace rackfs::metadata {
namespace {

constexpr char kColdRule[] = "rule {storage_class: STORAGE_CLASS_COLD min_age_seconds: 60}";

class StorageClassTest : public StateFixture {
 protected:
  StorageClassTest() {
    ApplyText("cluster {raise_feature_level {feature_level: 4}}");
    EXPECT_OK(PutFile("/a/b/c/file", 10));
  }

  absl::Status SetRule(const std::string& path, const std::string& rule) {
    return Mutate(StrFormat("set_storage_class {path: '%s' %s}", path, rule)).status();
  }

  // Returns the class, the age and the path of the rule.
  std::string DescribeRule(const std::string& path) {
    const proto::StorageClassInfo info =
        Query(StrFormat("get_storage_class {path: '%s'}", path)).value().storage_class();
    return StrFormat("%s %d %s",
                     info.rule().storage_class() == proto::STORAGE_CLASS_COLD ? "cold" : "standard",
                     info.rule().min_age_seconds(), info.rule_path());
  }
};

TEST_F(StorageClassTest, NearestRuleAppliesAndSurvivesAReload) {
  EXPECT_EQ(DescribeRule("/a/b/c/file"), "standard 0 ");
  ASSERT_OK(SetRule("/a", kColdRule));
  ASSERT_OK(SetRule("/a/b/c", "rule {}"));
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));
  EXPECT_EQ(DescribeRule("/a/b"), "cold 60 /a");
  EXPECT_EQ(DescribeRule("/a/b/c/file"), "standard 0 /a/b/c");
  ASSERT_OK(SetRule("/a/b/c", ""));
  EXPECT_EQ(DescribeRule("/a/b/c/file"), "cold 60 /a");
  ASSERT_OK(Mutate("rename {source: '/a/b' destination: '/b'}"));
  EXPECT_EQ(DescribeRule("/b/c/file"), "standard 0 ");
  ASSERT_OK(SetRule("/", kColdRule));
  EXPECT_EQ(DescribeRule("/b/c/file"), "cold 60 /");
}

TEST_F(StorageClassTest, SnapshotOfAColdDirectoryIsCold) {
  ASSERT_OK(SetRule("/a", kColdRule));
  ASSERT_OK(SetRule("/a/b/c", "rule {}"));
  ASSERT_OK(Mutate("create_snapshot {source: '/a/b' destination: '/outside'}"));
  ASSERT_OK(Mutate("create_snapshot {source: '/a/b' destination: '/a/inside'}"));
  EXPECT_EQ(DescribeRule("/outside"), "cold 60 /outside");
  EXPECT_EQ(DescribeRule("/outside/c/file"), "standard 0 /outside/c");
  EXPECT_EQ(DescribeRule("/a/inside"), "cold 60 /a");
}

TEST_F(StorageClassTest, RefusesInvalidRequests) {
  EXPECT_THAT(SetRule("/a/b/c/file", kColdRule), HasReason(ErrorReason::kNotDirectory));
  EXPECT_THAT(SetRule("/absent", kColdRule), HasCode(StatusCode::kNotFound));
  for (const char* rule : {"rule {storage_class: 7}", "rule {min_age_seconds: 1}",
                           "rule {storage_class: STORAGE_CLASS_COLD min_age_seconds: 864000001}"}) {
    EXPECT_THAT(SetRule("/a", rule), HasCode(StatusCode::kInvalidArgument)) << rule;
  }
  ASSERT_OK(Mutate("create_snapshot {source: '/a' destination: '/s' read_only_duration_ms: 9999}"));
  EXPECT_THAT(SetRule("/s/b", kColdRule), HasReason(ErrorReason::kRetentionLocked));
  AddTeam("team");
  SelectClient("team");
  EXPECT_THAT(SetRule("/a", kColdRule), HasCode(StatusCode::kPermissionDenied));
  EXPECT_THAT(SetRule("/", kColdRule), HasCode(StatusCode::kPermissionDenied));
  EXPECT_THAT(Query("get_storage_class {path: '/a'}"), HasCode(StatusCode::kPermissionDenied));
  EXPECT_THAT(Query("get_storage_class {path: '/' includes_usage: true}"),
              HasCode(StatusCode::kPermissionDenied));
  EXPECT_OK(SetRule("/team", kColdRule));
}

TEST_F(StorageClassTest, PagesOfUsageCountEachByteOnce) {
  PutFiles("/a/b", 1500);
  for (const char* name : {"b0", "c"}) {
    ASSERT_OK(Mutate(StrFormat("open_or_create_file {path: '/a/%s'}", name)));
    for (int index = 0; index < 12; ++index) {
      ASSERT_OK(CommitData(StrFormat("file {path: '/a/%s'} record_append {}", name), 7, 200));
    }
  }
  uint64_t standard_bytes = 0;
  int page_count = 0;
  proto::QueryResponse page;
  do {
    ASSERT_OK_AND_ASSIGN(
        page,
        Query(StrFormat("get_storage_class {path: '/a' includes_usage: true start_key: '%s' "
                        "start_offset: %d}",
                        page.storage_class().start_key(), page.storage_class().start_offset())));
    EXPECT_EQ(page.storage_class().disk_bytes(), 3 * page.storage_class().standard_bytes());
    standard_bytes += page.storage_class().standard_bytes();
    ++page_count;
  } while (page.has_more());
  EXPECT_GT(page_count, 3);
  EXPECT_EQ(standard_bytes, GetFileInfo("/a")->size());
}

}  // namespace
}  // namespace rackfs::metadata
