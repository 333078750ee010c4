// A compaction pass that outlasts the term of its leader.
#include <malloc.h>

#include <absl/cleanup/cleanup.h>

#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

using CompactionTermTest = ControlTest;

TEST_F(CompactionTermTest, PassDoesNotReadTheChunkTableThatASnapshotHasReplaced) {
  // Overwrites freed memory, so that its use also fails without AddressSanitizer.
  mallopt(M_PERTURB, 0x55);
  const absl::Cleanup stop_overwriting = [] { mallopt(M_PERTURB, 0); };
  options_.rack_count = 3;
  options_.chunkservers_per_rack = 1;
  options_.master.compaction_interval = 1s;
  options_.master.paxos.snapshot_log_bytes = 4 * kKiB;
  StartCluster(8);
  const auto set_rate = [&](double rate) {
    return Administer([&](auto& request) {
      request.mutable_update_background_policy()->set_rebalance_rate(rate);
    });
  };
  ASSERT_OK(set_rate(0));

  // The pass waits for a job slot at the second of two damaged chunks, and then orders sparse ones.
  std::vector<ConcatenationSource> sources;
  sources.reserve(8);
  for (uint64_t index = 0; index < 8; ++index) {
    sources.push_back({"/data/file", {index * kMiB, kMiB / 8}});
  }
  ASSERT_OK(client_.RunTask(client_.core->Concatenate(sources, {.path = "/data/sparse"})));
  for (const size_t index : {0, 1}) {
    for (const auto& [disk, path] : FindReplicaFiles(index))
      ASSERT_OK(disk->FlipBit(path, kMiB / 2));
  }
  ASSERT_OK(client_.RunTask(client_.core->Remove("/data/file", {.purge = true})));
  // The order of the chunks matters only if space is scarce.
  for (const ServerNode* node : SelectNodes()) {
    SimulatedDisk& disk = *node->disks.front();
    disk.GetConditions().capacity_bytes = disk.GetUsedBytes() + 4 * kMiB;
  }
  ASSERT_TRUE(WaitForStatus([](const auto& status) { return status.chunks().lost() == 2; }));
  GetWorld().RunFor(10s);

  // Only a pass that has seen the file idle plans its ranges.
  ServerNode& leader = *cluster_->FindLeader();
  const auto get_chunks = [&] { return &leader.master->GetState()->GetClusterState().GetChunks(); };
  ASSERT_OK(set_rate(1));
  ASSERT_TRUE(
      GetWorld().RunUntil([&] { return !get_chunks()->GetInventory(0).open_slots.empty(); }, 1min));
  for (const ServerNode* node : SelectNodes())
    node->disks.front()->GetConditions().is_stalled = true;
  GetWorld().RunFor(100ms);

  const ChunkTable* const initial_chunks = get_chunks();
  leader.process->Pause();
  GetWorld().RunFor(2s);
  for (int index = 0; index < 100; ++index) {
    ASSERT_OK(client_.RunTask(client_.core->CreateDirectory(absl::StrCat("/", index))));
  }
  leader.process->Resume();
  ASSERT_TRUE(GetWorld().RunUntil([&] { return get_chunks() != initial_chunks; }, 3s));

  GetWorld().RunFor(20s);
  for (const ServerNode* node : SelectNodes())
    node->disks.front()->GetConditions().is_stalled = false;
  GetWorld().RunFor(1min);
  EXPECT_EQ(FetchStatus().chunks().lost(), 0);
}

}  // namespace
}  // namespace rackfs
