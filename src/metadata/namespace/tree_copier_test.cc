#include "metadata/state_fixture.h"

namespace rackfs::metadata {
namespace {

// The tree /d is too large for one command to copy.
class TreeSnapshotTest : public StateFixture {
 protected:
  TreeSnapshotTest() {
    PutFiles("/d", 3000);
    EXPECT_OK(PutFile("/d/z/y/f", 10));
    EXPECT_OK(Mutate("create_snapshot {source: '/d' destination: '/s'}"));
  }
};

TEST_F(TreeSnapshotTest, IncompleteSnapshotHasItsTotalsButRefusesItsEntries) {
  EXPECT_EQ(GetFileInfo("/s").value().size(), 3010U);
  EXPECT_THAT(GetFileInfo("/s/z"), HasReason(ErrorReason::kOverloaded));
  EXPECT_THAT(Query("list_directory {path: '/s'}"), HasReason(ErrorReason::kOverloaded));
  EXPECT_THAT(Mutate("create_directory {path: '/s/z'}"), HasReason(ErrorReason::kOverloaded));
  EXPECT_THAT(Mutate("remove {path: '/s'}"), HasReason(ErrorReason::kDirectoryNotEmpty));
  FinishMaintenance();
  EXPECT_NE(GetFileInfo("/s/z/y/f").value().file_id(), GetFileInfo("/d/z/y/f").value().file_id());
}

TEST_F(TreeSnapshotTest, LaterChangesOfTheSourceAreNotVisible) {
  ASSERT_OK(Mutate("rename {source: '/d/z' destination: '/moved'}"));
  ASSERT_OK(Mutate("truncate {file {path: '/moved/y/f'} size: 1}"));
  ASSERT_OK(PutFile("/d/f02999", 7));
  ASSERT_OK(PutFile("/d/new", 7));
  ASSERT_OK(Mutate("remove {path: '/d' recursive: true purge: true}"));
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));
  FinishMaintenance();
  EXPECT_EQ(GetFileInfo("/s/z/y/f").value().size(), 10U);
  EXPECT_EQ(GetFileInfo("/s/f02999").value().size(), 1U);
  EXPECT_THAT(QueryNames("list_directory {path: '/s' start_after: 'f02997'}"),
              ElementsAre("f02998", "f02999", "z"));
}

TEST_F(TreeSnapshotTest, IncompleteSnapshotCanBeCopiedAndPurged) {
  ASSERT_OK(Mutate("create_snapshot {source: '/s' destination: '/t'}"));
  ASSERT_OK(Mutate("remove {path: '/s' recursive: true purge: true}"));
  ASSERT_OK(Mutate("remove {path: '/d' recursive: true purge: true}"));
  FinishMaintenance();
  EXPECT_EQ(GetFileInfo("/t/z/y/f").value().size(), 10U);
  EXPECT_EQ(GetChunkCount(), 3001U);
}

TEST_F(TreeSnapshotTest, SnapshotInsideItsSourceDoesNotContainItself) {
  ASSERT_OK(Mutate("create_snapshot {source: '/d' destination: '/d/z/s'}"));
  FinishMaintenance();
  EXPECT_THAT(ListNames("/d/z/s/z"), ElementsAre("y"));
  EXPECT_EQ(GetFileInfo("/d").value().file_count(), 6002U);
}

TEST_F(TreeSnapshotTest, LimitsPendingSnapshots) {
  for (size_t count = 1; count < kMaxPendingSnapshots; ++count) {
    ASSERT_OK(Mutate(StrFormat("create_snapshot {source: '/d' destination: '/s%d'}", count)));
  }
  const std::string request = "create_snapshot {source: '/d' destination: '/last'}";
  EXPECT_THAT(Mutate(request), HasReason(ErrorReason::kOverloaded));
  FinishMaintenance();
  EXPECT_OK(Mutate(request));
}

using EntryLimitTest = StateFixture;

TEST_F(EntryLimitTest, FeatureLevel4AdmitsMoreThan200MillionEntries) {
  ApplyText("cluster {raise_feature_level {feature_level: 3}}");
  PutFiles("/d", 8000);
  // Each snapshot doubles the tree, and counts before its entries exist.
  const auto double_tree = [&](int index) {
    return Mutate(StrFormat("create_snapshot {source: '/d' destination: '/d/s%d'}", index));
  };
  for (int index = 0; index < 14; ++index) ASSERT_OK(double_tree(index));
  EXPECT_THAT(double_tree(14), HasReason(ErrorReason::kQuotaExceeded));
  ApplyText("cluster {raise_feature_level {feature_level: 4}}");
  ASSERT_OK(double_tree(14));
  EXPECT_EQ(GetFileInfo("/d").value().file_count(), 8000U << 15);
}

}  // namespace
}  // namespace rackfs::metadata
