#include "master/compaction/compaction_planner.h"
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

using TinyAppendCompactionTest = ControlTest;

TEST_F(TinyAppendCompactionTest, EndsAlthoughTheSectorsOfOneRequestExceedItsTimeout) {
  constexpr int kAppendsPerExtent = 100;
  const std::vector<std::string> paths = {"/first", "/second"};
  options_ = {.rack_count = 3, .chunkservers_per_rack = 1};
  options_.bandwidth.disk_bandwidth = 1'000'000;
  options_.master.compaction_interval = 10s;
  StartCluster(0);
  std::string expected_content;
  for (const std::string& path : paths) {
    ASSERT_OK(client_.RunTask(client_.core->OpenOrCreateFile(path)));
  }
  // Consecutive appends to one file merge into one extent.
  for (size_t index = 0; index < CompactionPlanner::kMinRunLength; ++index) {
    const Buffer record = Buffer::CopyFrom(GetWorld().GetRandom().GetBytes(8));
    for (const std::string& path : paths) {
      for (int count = 0; count < kAppendsPerExtent; ++count) {
        ASSERT_OK(client_.RunTask(client_.core->AppendRecord(path, record)));
        if (path == paths.front()) expected_content += record.GetView();
      }
    }
  }

  GetWorld().RunFor(10min);

  for (const std::string& path : paths) {
    EXPECT_EQ(client_.RunTask(client_.core->GetFileInfo(path)).value().extent_count, 1);
    ASSERT_OK_AND_ASSIGN(const Buffer content, client_.RunTask(client_.core->ReadFile(path)));
    EXPECT_TRUE(content.GetView() == expected_content);
  }
}

}  // namespace
}  // namespace rackfs
