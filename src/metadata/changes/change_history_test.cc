#include "metadata/changes/change_history.h"

#include <gtest/gtest.h>

namespace rackfs::metadata {
namespace {

using Kind = ChangeHistory::Kind;

TEST(ChangeHistoryTest, KeepsOnlyTheLastModificationOfAFile) {
  ChangeHistory history;
  history.TrackTeam(1, 0);
  history.AddChange(1, 1, {Kind::kLinked, 7});
  for (uint64_t version = 2; version <= 100; ++version) {
    history.AddChange(1, version, {Kind::kModified, 7});
  }

  const auto& changes = history.GetTeams().at(1).changes;
  EXPECT_EQ(changes.size(), 2);
  EXPECT_TRUE(changes.contains(1) && changes.contains(100));
}

TEST(ChangeHistoryTest, EvictsOnlyFromTheLargestTeam) {
  ChangeHistory history(/*max_bytes=*/200 * kKiB);
  history.TrackTeam(1, 0);
  history.TrackTeam(2, 0);
  history.AddChange(1, 1, {Kind::kLinked, 1});
  for (uint64_t version = 2; version <= 20'000; ++version) {
    history.AddChange(2, version, {Kind::kLinked, version});
  }

  EXPECT_EQ(history.GetTeams().at(1).changes.size(), 1);
  EXPECT_EQ(history.GetTeams().at(1).start_version, 0);
  const ChangeHistory::TeamChanges& busy_team = history.GetTeams().at(2);
  EXPECT_LE(busy_team.byte_count, 200 * kKiB);
  EXPECT_EQ(busy_team.start_version + busy_team.changes.size(), 20'000);
}

}  // namespace
}  // namespace rackfs::metadata
