// Restarts of more chunkservers than the leader reconciles at one time.
#include <map>

#include "metadata/metadata_state.h"
#include "runtime/synchronization.h"
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

class MassRestartTest : public ControlTest {
 protected:
  // Returns the time from a restart of all chunkservers until all disks are online.
  Duration RestartChunkservers(Duration one_way_latency) {
    GetWorld().GetNetwork().GetConditions().min_latency = one_way_latency;
    GetWorld().GetNetwork().GetConditions().max_latency = one_way_latency;
    const TimePoint start_time = GetWorld().GetTime();
    CutPower(SelectNodes());
    StartNodes(SelectNodes());
    const auto count_reconciled_disks = [&] {
      const ServerTable& servers =
          cluster_->FindLeader()->master->GetState()->GetClusterState().GetServers();
      size_t count = 0;
      for (DiskIndex disk = 0; disk < servers.GetDiskCount(); ++disk) {
        count += servers.GetDisk(disk).is_reconciled ? 1 : 0;
      }
      return count;
    };
    const size_t disk_count = SelectNodes().size() * options_.disks_per_chunkserver;
    EXPECT_TRUE(GetWorld().RunUntil([&] { return count_reconciled_disks() < disk_count; }, 10s));
    while (count_reconciled_disks() < disk_count && GetWorld().GetTime() < start_time + 5min) {
      GetWorld().RunFor(100ms);
    }
    return GetWorld().GetTime() - start_time;
  }

  // Expects that no disk has over twice its share of the ends of the files "/fileN".
  void ExpectLastExtentsAreSpread(size_t file_count) {
    std::map<DiskId, size_t> replica_counts;
    for (size_t index = 0; index < file_count; ++index) {
      const std::string path = absl::StrFormat("/file%d", index);
      const FileLayout layout = client_.RunTask(client_.core->LocateFile(path)).value();
      for (const auto& replica : layout.extents.back().replicas) ++replica_counts[replica.disk_id];
    }
    for (const auto& [disk_id, replica_count] : replica_counts) {
      EXPECT_LE(replica_count, 2 * kReplicaCount * file_count / SelectNodes().size());
    }
  }
};

TEST_F(MassRestartTest, WaitForTheReconciliationStartsNoCopy) {
  options_.chunkservers_per_rack = 20;
  options_.master.control.max_reconciliation_count = 1;
  options_.master.control.scrub_period = 7 * 24h;
  StartCluster(40);
  const std::set<std::string> replicas = ListReplicas(SelectNodes());
  ASSERT_GT(RestartChunkservers(150ms), options_.master.control.GetFailureTimeout() + 15s);
  EXPECT_EQ(ListReplicas(SelectNodes()), replicas);
}

TEST_F(MassRestartTest, WaitForTheRegistrationCausesNoDeathOrHandover) {
  options_.chunkservers_per_rack = 20;
  options_.master.control.max_registration_count = 1;
  StartCluster(4);
  GetWorld().GetNetwork().GetConditions().min_latency = 150ms;
  GetWorld().GetNetwork().GetConditions().max_latency = 150ms;
  const ServerNode* leader = cluster_->FindLeader();
  const ServerTable& servers = leader->master->GetState()->GetClusterState().GetServers();
  std::set<uint64_t> old_boot_ids;
  for (ServerIndex index = 0; index < servers.GetServerCount(); ++index) {
    old_boot_ids.insert(servers.GetServer(index).boot_id);
  }
  const TimePoint start_time = GetWorld().GetTime();
  CutPower(SelectNodes());
  StartNodes(SelectNodes());

  for (bool is_registered = false; !is_registered;) {
    ASSERT_LT(GetWorld().GetTime(), start_time + 5min);
    GetWorld().RunFor(100ms);
    ASSERT_EQ(cluster_->FindLeader(), leader);
    is_registered = true;
    for (ServerIndex index = 0; index < servers.GetServerCount(); ++index) {
      const ServerRecord& server = servers.GetServer(index);
      ASSERT_FALSE(server.is_dead) << "server=" << server.name;
      is_registered &= !old_boot_ids.contains(server.boot_id);
    }
  }
  EXPECT_GT(GetWorld().GetTime() - start_time, options_.master.control.GetFailureTimeout() + 5s);
}

TEST_F(MassRestartTest, DisksOfAServerAreReconciledConcurrently) {
  options_.chunkservers_per_rack = 1;
  options_.disks_per_chunkserver = 36;
  options_.master.control.max_reconciliation_count = 1;
  StartCluster(4);
  // Three round trips for each disk would take 54 s.
  EXPECT_LT(RestartChunkservers(50ms), 5s);
  ExpectFullRedundancy();
}

TEST_F(MassRestartTest, OpenChunksLeaveTheFirstRacksWhenTheOthersReturn) {
  constexpr size_t kWriterCount = 60;
  seed_ = GTEST_FLAG_GET(random_seed);
  options_.rack_count = 10;
  options_.chunkservers_per_rack = 1;
  options_.master.chunk_bytes = kMaxChunkBytes;
  options_.master.chunk_idle_timeout = 1min;
  options_.master.control.dead_timeout = 1min;
  StartCluster(1);
  const Nodes nodes = SelectNodes();
  const Nodes late_nodes(nodes.begin() + 3, nodes.end());
  CutPower(late_nodes);
  GetWorld().RunFor(5s);
  std::vector<std::shared_ptr<StreamWriter>> writers;
  writers.reserve(kWriterCount);
  for (size_t index = 0; index < kWriterCount; ++index) {
    writers.push_back(client_.core->CreateFile({.path = absl::StrFormat("/file%d", index)}));
  }
  const auto write_to_all_files = [&](const std::string& text) {
    for (const auto& writer : writers) {
      ASSERT_OK(client_.RunTask(writer->Write(Buffer::CopyFrom(text))));
      ASSERT_OK(client_.RunTask(writer->Flush()));
    }
  };
  write_to_all_files("before,");

  StartNodes(late_nodes);
  ASSERT_TRUE(WaitForStatus(
      [&](const auto& status) { return status.writable_racks() == options_.rack_count; }));
  GetWorld().RunFor(2s);
  write_to_all_files("after");

  for (size_t index = 0; index < kWriterCount; ++index) {
    ASSERT_OK(client_.RunTask(writers[index]->Close({})));
    const std::string path = absl::StrFormat("/file%d", index);
    EXPECT_EQ(client_.RunTask(client_.core->ReadFile(path)).value().GetView(), "before,after");
  }
  ExpectLastExtentsAreSpread(kWriterCount);
}

TEST_F(MassRestartTest, WritersThatWaitForARestartDoNotAllUseTheFirstServers) {
  constexpr size_t kWriterCount = 60;
  seed_ = GTEST_FLAG_GET(random_seed);
  options_.rack_count = 10;
  options_.chunkservers_per_rack = 1;
  options_.master.chunk_bytes = kMaxChunkBytes;
  options_.master.control.dead_timeout = 1min;
  StartCluster(1);
  const Nodes nodes = SelectNodes();
  CutPower(nodes);
  GetWorld().RunFor(5s);
  std::vector<Promise<absl::StatusOr<FileInfo>>> writes;
  writes.reserve(kWriterCount);
  for (size_t index = 0; index < kWriterCount; ++index) {
    const ClientNode client = cluster_->StartClient(absl::StrFormat("writer%d", index));
    const std::string path = absl::StrFormat("/file%d", index);
    writes.push_back(StartTask(client.process->GetRuntime(),
                               client.core->WriteFile({.path = path}, Buffer::CopyFrom(path))));
  }

  StartNodes({nodes.begin(), nodes.begin() + 3});
  GetWorld().RunFor(2s);
  StartNodes({nodes.begin() + 3, nodes.end()});

  ASSERT_TRUE(GetWorld().RunUntil(
      [&] { return std::ranges::all_of(writes, [](const auto& write) { return write.IsSet(); }); },
      3s));
  ExpectLastExtentsAreSpread(kWriterCount);
}

}  // namespace
}  // namespace rackfs
