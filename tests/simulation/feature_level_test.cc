#include "common/feature_level.h"

#include <map>
#include <string>

#include <gtest/gtest.h>

#include "common/release_version.h"
#include "runtime/synchronization.h"
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

TEST_F(ControlTest, NewClusterKeepsTheHighestFeatureLevel) {
  StartCluster(1);
  const auto raise_level = [&](FeatureLevel level) {
    return Administer(
        [&](auto& request) { request.mutable_raise_feature_level()->set_feature_level(level); });
  };

  EXPECT_TRUE(absl::IsInvalidArgument(raise_level(kMaxFeatureLevel - 1)));
  EXPECT_TRUE(absl::IsInvalidArgument(raise_level(kMaxFeatureLevel + 1)));
  EXPECT_OK(raise_level(kMaxFeatureLevel));

  const proto::ClusterStatus status = FetchStatus();
  EXPECT_EQ(status.feature_level(), kMaxFeatureLevel);
  for (const auto& master : status.masters())
    EXPECT_EQ(master.release_version(), GetReleaseVersion());
}

TEST_F(ControlTest, StagingFileWithAKeyIsPublishedUnderAnotherIdAtLevel1) {
  options_.master.control.initial_feature_level = kFeatureLevel1;
  StartCluster(1);
  ClientCore& core = *client_.core;
  // Concurrent publications share a batch.
  for (const int file_count : {1, 100}) {
    std::map<std::string, FileId> staging_ids;
    for (int index = 0; index < file_count; ++index) {
      const std::string path = absl::StrFormat("/data/%d-%d", file_count, index);
      staging_ids[path] = client_.RunTask(core.CreateStagingFile({{path}, path})).value().file_id;
    }
    std::map<FileId, Promise<absl::StatusOr<FileInfo>>> publications;
    for (const auto& [path, id] : staging_ids) {
      publications.emplace(
          id, StartTask(client_.process->GetRuntime(), core.PublishStagingFile(id, 0, {path})));
    }
    for (auto& [id, publication] : publications) {
      ASSERT_OK_AND_ASSIGN(const FileInfo file, *client_.RunTask(publication.TakeValue()));
      EXPECT_NE(file.file_id, id);
    }
  }
}

}  // namespace
}  // namespace rackfs
