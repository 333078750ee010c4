// Compaction while a chunkserver that the masters consider healthy cannot supply its replicas.
#include "simulation/control_fixture.h"

namespace rackfs {
namespace {

using CompactionSourceTest = ControlTest;

TEST_F(CompactionSourceTest, JobReplacesASourceThatItsPeersCannotReach) {
  constexpr int kFileCount = 100;
  constexpr uint64_t kRetainedBytes = 10'000;
  options_ = {.rack_count = 5, .chunkservers_per_rack = 1};
  options_.master.compaction_interval = 1s;
  StartCluster(0);
  const auto set_rate = [&](double rate) {
    return Administer([&](auto& request) {
      request.mutable_update_background_policy()->set_rebalance_rate(rate);
    });
  };
  const auto get_chunk_id = [&](const std::string& path) {
    return client_.RunTask(client_.core->LocateFile(path)).value().extents[0].chunk_id;
  };
  ASSERT_OK(set_rate(0));
  content_ = Buffer::CopyFrom(GetWorld().GetRandom().GetBytes(kMiB));
  std::vector<std::pair<std::string, ChunkId>> initial_chunk_ids;
  for (int index = 0; index < kFileCount; ++index) {
    const std::string path = absl::StrFormat("/sparse%d", index);
    ASSERT_OK(WriteFile(path));
    ASSERT_OK(client_.RunTask(client_.core->Truncate(path, kRetainedBytes)));
    initial_chunk_ids.emplace_back(path, get_chunk_id(path));
  }
  GetWorld().RunFor(1min);
  GetWorld().GetNetwork().Partition(
      {"chunkserver0-0"}, {"chunkserver1-0", "chunkserver2-0", "chunkserver3-0", "chunkserver4-0"});

  ASSERT_OK(set_rate(1));
  // A job that has the isolated server as a destination still fails.
  GetWorld().RunFor(10min);

  for (const auto& [path, chunk_id] : initial_chunk_ids) {
    ASSERT_NE(get_chunk_id(path), chunk_id) << path;
    ASSERT_OK_AND_ASSIGN(const Buffer bytes, client_.RunTask(client_.core->ReadFile(path)));
    EXPECT_TRUE(bytes.GetView() == content_.GetView().substr(0, kRetainedBytes)) << path;
  }
}

}  // namespace
}  // namespace rackfs
