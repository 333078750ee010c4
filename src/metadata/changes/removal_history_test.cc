#include "metadata/changes/removal_history.h"

#include "metadata/mutations/request_checks.h"
#include "metadata/state_fixture.h"

namespace rackfs::metadata {
namespace {

class AbsentPathTest : public StateFixture {
 protected:
  void SetUp() override { ApplyText("cluster {raise_feature_level {feature_level: 3}}"); }

  uint64_t LookUpAbsentPath() {
    return GetDetail(GetFileInfo("/top/a/file").status(), ErrorDetail::kNamespaceVersion).value();
  }

  absl::Status PublishIfAbsent(uint64_t version) {
    return Mutate(StrFormat("commit {create {path: '/top/a/file' create_parents: true "
                            "expected_file_id: 0 absent_since_version: %d}}",
                            version))
        .status();
  }
};

TEST_F(AbsentPathTest, PublicationFailsAfterEveryKindOfRemovalAndASnapshot) {
  for (const char* removal :
       {"remove {path: '/top/a/file'}",
        "remove {path: '/top/a/file' purge: true removes_empty_parents: true}",
        "remove {path: '/top' recursive: true purge: true}",
        "rename {source: '/top/a/file' destination: '/moved_file'}",
        "rename {source: '/top/a' destination: '/moved_directory'}"}) {
    const uint64_t version = LookUpAbsentPath();
    ASSERT_OK(PutFile("/top/a/file", 1));
    ASSERT_OK(Mutate(removal));
    ASSERT_OK(LoadRecords(GetRecords(), GetState()));
    EXPECT_THAT(PublishIfAbsent(version), HasReason(ErrorReason::kFileChanged)) << removal;
  }
  EXPECT_OK(PublishIfAbsent(LookUpAbsentPath()));
}

TEST_F(AbsentPathTest, RemovalsOfOtherPathsDoNotFailAPublication) {
  const uint64_t version = LookUpAbsentPath();
  ASSERT_OK(PutFile("/top/a/other", 1));
  ASSERT_OK(Mutate("remove {path: '/top/a/other' removes_empty_parents: true}"));
  EXPECT_OK(PublishIfAbsent(version));
}

TEST_F(AbsentPathTest, AttributeChangeConcernsADirectoryButNotItsEntries) {
  const uint64_t version = LookUpAbsentPath();
  ASSERT_OK(Mutate("create_directory {path: '/top/a' create_parents: true}"));
  const auto mutate_if_unchanged = [&](const char* request) {
    return Mutate(StrFormat("%s unchanged_since_version: %d}", request, version));
  };
  const char* update = "update_file {file {path: '/top/a'} set_attributes {key: 'marker'}";
  ASSERT_OK(mutate_if_unchanged(update));

  for (const char* request : {update, "create_directory {path: '/top/a' create_parents: true",
                              "remove {path: '/top/a'"}) {
    EXPECT_THAT(mutate_if_unchanged(request), HasReason(ErrorReason::kFileChanged)) << request;
  }
  EXPECT_OK(PublishIfAbsent(version));
  EXPECT_OK(Mutate("update_file {file {path: '/'} set_attributes {key: 'marker'}}"));
}

TEST_F(AbsentPathTest, CreationWithAttributesChangesANewOrExistingDirectory) {
  for (const char* key : {"prefix.first", "prefix.second"}) {
    const std::string request = StrFormat(
        "create_directory {path: '/top/a' create_parents: true attributes {key: '%s'} "
        "replaced_attribute_prefix: 'prefix.' unchanged_since_version: %d}",
        key, LookUpAbsentPath());
    const auto response = Mutate(request);
    ASSERT_OK(response);
    ASSERT_EQ(response->file().attributes_size(), 1);
    EXPECT_EQ(response->file().attributes(0).key(), key);
    EXPECT_THAT(Mutate(request), HasReason(ErrorReason::kFileChanged));
  }
}

class OlderVersionTest : public AbsentPathTest {
 protected:
  void SetUp() override { ApplyText("cluster {raise_feature_level {feature_level: 2}}"); }
};

TEST_F(OlderVersionTest, RaiseToLevel3RefusesEarlierVersions) {
  const uint64_t version = LookUpAbsentPath();
  ASSERT_OK(PutFile("/top/a/file", 1));
  ASSERT_OK(Mutate("remove {path: '/top/a/file'}"));
  const uint64_t directory_version = uint64_t{1} << 63 | 1;
  ApplyText("cluster {raise_feature_level {feature_level: 3}}");

  EXPECT_THAT(PublishIfAbsent(version), HasReason(ErrorReason::kFileChanged));
  EXPECT_THAT(Mutate(StrFormat("create_directory {path: '/new' unchanged_since_version: %d}",
                               directory_version)),
              HasReason(ErrorReason::kFileChanged));
  EXPECT_OK(PublishIfAbsent(LookUpAbsentPath()));
}

TEST_F(OlderVersionTest, PublicationCanIgnoreEvictedRemovals) {
  const uint64_t version = LookUpAbsentPath();
  ASSERT_OK(PutFile("/other", 1));
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));

  ApplyText("cluster {raise_feature_level {feature_level: 3}}");
  EXPECT_THAT(PublishIfAbsent(version), HasReason(ErrorReason::kFileChanged));
  EXPECT_OK(Mutate(StrFormat(
      "commit {create {path: '/file' absent_since_version: %d ignores_evicted_removals: true}}",
      version)));
}

TEST(RemovalHistoryTest, EvictedRemovalConcernsEveryOlderVersion) {
  RemovalHistory history;
  history.AddRemoval(1, {"first"}, 10);
  history.AddRemoval(1, {"first"}, 20);
  EXPECT_FALSE(history.MayHaveRemoval(2, {"first"}, 9));
  while (history.GetEvictedVersion() == 0) history.AddRemoval(1, {"second"}, 30);

  EXPECT_EQ(history.GetRemovals().size(), RemovalHistory::kMaxRemovalCount);
  EXPECT_TRUE(history.MayHaveRemoval(1, {"third"}, 9));
  EXPECT_FALSE(history.MayHaveRemoval(1, {"third"}, 10));
  EXPECT_TRUE(history.MayHaveRemoval(1, {"first"}, 19));
  EXPECT_FALSE(history.MayHaveRemoval(1, {"first"}, 20));
}

}  // namespace
}  // namespace rackfs::metadata
