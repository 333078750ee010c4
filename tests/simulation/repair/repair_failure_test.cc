// Repairs and compactions whose first attempts fail.
#include <algorithm>
#include <string>

#include "chunkserver/replica/replica_format.h"
#include "protocol/block_checksums.h"
#include "simulation/harness/control_fixture.h"
#include "simulation/harness/recovery_procedures.h"

namespace rackfs {
namespace {

// The offset in a replica file of a byte of the sixth block.
constexpr uint64_t kDamagedFileOffset = 5 * kBlockBytes + kBlockBytes / 2;

class RepairFailureTest : public ControlTest {
 protected:
  RepairFailureTest() {
    options_.rack_count = 5;
    options_.chunkservers_per_rack = 1;
  }

  // Returns the running servers with a file of the first chunk, or those without one.
  Nodes SelectHolders(bool has_file = true) {
    const auto files = FindReplicaFiles(0);
    Nodes nodes = SelectNodes();
    std::erase_if(nodes, [&](ServerNode* node) {
      const auto is_on_node = [&](const auto& file) { return file.first == node->disks.front(); };
      return !node->IsRunning() || std::ranges::any_of(files, is_on_node) != has_file;
    });
    return nodes;
  }

  static std::string FindReplicaPath(ServerNode& node) {
    const std::string replica = *ListReplicas({&node}).begin();
    return replica.substr(replica.find(':') + 1);
  }

  // Returns the number of running servers with more than half of the only chunk.
  size_t CountPartialCopies() {
    return std::ranges::count_if(SelectHolders(), [](ServerNode* node) {
      return !ListReplicas({node}).empty() &&
             node->disks.front()->ReadFile(FindReplicaPath(*node)).value().size() > kMiB / 2;
    });
  }

  // Leaves one replica with a lost block and two partial copies. Returns the server of the first.
  ServerNode& LoseOneBlock() {
    const Nodes holders = SelectHolders();
    EXPECT_OK(holders[0]->disks.front()->FlipBit(FindReplicaPath(*holders[0]), kDamagedFileOffset));
    CutPower({holders[1], holders[2]});
    GetWorld().RunFor(10min);
    EXPECT_EQ(SelectHolders().size(), kReplicaCount);
    return *holders[0];
  }

  // Applies `damage_file` to each partial copy while its server is down, and then loses the third.
  void ExpectPartialCopiesAreRestored(
      const std::function<absl::Status(SimulatedDisk&, const std::string&)>& damage_file) {
    StartCluster(1);
    ServerNode& survivor = LoseOneBlock();
    for (ServerNode* node : SelectHolders()) {
      if (node == &survivor) continue;
      CutPower({node});
      ASSERT_OK(damage_file(*node->disks.front(), FindReplicaPath(*node)));
      StartNodes({node});
      GetWorld().RunFor(30s);
    }
    CutPower({&survivor});
    const auto reader = client_.RunTask(client_.core->OpenReader("/data/file")).value();
    ASSERT_OK_AND_ASSIGN(const Buffer bytes, client_.RunTask(reader->Read(kMiB / 2, kMiB / 2)));
    EXPECT_TRUE(bytes.GetView() == content_.GetView().substr(kMiB / 2));
  }

  absl::Status SetCompactionRate(double fraction) {
    return Administer([&](auto& request) {
      request.mutable_update_background_policy()->set_rebalance_rate(fraction);
    });
  }

  // Leaves 3% of each disk, which is too little for new chunks.
  void FillDisks() {
    for (const ServerNode* node : SelectNodes()) {
      SimulatedDisk& disk = *node->disks.front();
      disk.GetConditions().capacity_bytes = disk.GetUsedBytes() * 100 / 97;
    }
    GetWorld().RunFor(5s);
    ASSERT_EQ(FetchStatus().writable_racks(), 0);
  }
};

TEST_F(RepairFailureTest, PartialCopyThatAnOldDiskLacksIsReplaced) {
  ExpectPartialCopiesAreRestored(&SimulatedDisk::RemoveFile);
}

TEST_F(RepairFailureTest, TruncatedPartialCopyIsCompleted) {
  ExpectPartialCopiesAreRestored(
      [](SimulatedDisk& disk, const std::string& path) { return disk.TruncateFile(path, 0); });
}

TEST_F(RepairFailureTest, TruncatedPartialCopyOnAFullDiskIsReplaced) {
  options_.rack_count = 6;
  StartCluster(1);
  ServerNode& survivor = LoseOneBlock();
  ServerNode& node = *SelectHolders()[SelectHolders().front() == &survivor ? 1 : 0];
  SimulatedDisk& disk = *node.disks.front();
  CutPower({&node});
  ASSERT_OK(disk.TruncateFile(FindReplicaPath(node), 2 * kBlockBytes));
  disk.GetConditions().capacity_bytes = disk.GetUsedBytes() * 100 / 97;
  StartNodes({&node});
  GetWorld().RunFor(10min);
  EXPECT_EQ(CountPartialCopies(), kReplicaCount);
}

TEST_F(RepairFailureTest, StalledSourceDoesNotPreventPartialCopies) {
  options_.rack_count = 6;
  StartCluster(1);
  const Nodes holders = SelectHolders();
  SimulatedDisk& stalled_disk = *holders[1]->disks.front();
  ASSERT_OK(holders[0]->disks.front()->FlipBit(FindReplicaPath(*holders[0]), kDamagedFileOffset));
  stalled_disk.GetConditions().is_stalled = true;
  CutPower({holders[2]});
  GetWorld().RunFor(5min);
  // The stalled disk's file is among them.
  EXPECT_EQ(CountPartialCopies(), kReplicaCount + 1);

  stalled_disk.GetConditions().is_stalled = false;
  GetWorld().RunFor(2min);
  ExpectFullRedundancy();
}

TEST_F(RepairFailureTest, ChunkThatNoFileUsesIsNotReportedAsLost) {
  options_.master.compaction_interval = 1s;
  StartCluster(1);
  ASSERT_OK(SetCompactionRate(0));
  ASSERT_OK(client_.RunTask(
      client_.core->Concatenate({{"/data/file", {0, kMiB / 4}}}, {.path = "/data/prefix"})));
  ASSERT_OK(CreateMasterBackup(*cluster_, "backup"));
  for (const auto& [disk, path] : FindReplicaFiles(0)) ASSERT_OK(disk->FlipBit(path, kMiB / 2));
  GetWorld().RunFor(5min);
  ASSERT_EQ(FetchStatus().chunks().lost(), 1);

  // Compaction moves the prefix out, and the backup holds the damaged chunk.
  ASSERT_OK(client_.RunTask(client_.core->Remove("/data/file", {.purge = true})));
  ASSERT_OK(SetCompactionRate(1));
  GetWorld().RunFor(30s);
  EXPECT_EQ(FetchStatus().chunks().under_replicated(), 0);
}

TEST_F(RepairFailureTest, LostChunksDoNotDelayTheRepairOfOthers) {
  constexpr size_t kLostChunkCount = 16;
  options_.bandwidth.disk_bandwidth = 1'000'000;
  options_.master.control.scrub_period = 24h;
  options_.master.control.scrub_min_rate = 0;
  StartCluster(kLostChunkCount);
  for (size_t index = 0; index < kLostChunkCount; ++index) {
    for (const auto& [disk, path] : FindReplicaFiles(index)) ASSERT_OK(disk->TruncateFile(path, 0));
  }
  content_ = content_.Slice(0, 1000);
  ASSERT_OK(client_.RunTask(client_.core->Rename("/data/file", "/data/lost")));
  ASSERT_OK(WriteFile("/data/file"));
  GetWorld().RunFor(15s);
  CutPower(SelectNodes());
  StartNodes(SelectNodes());
  const auto reader = client_.RunTask(client_.core->OpenReader("/data/lost")).value();
  for (size_t index = 0; index < kLostChunkCount; ++index) {
    ASSERT_FALSE(client_.RunTask(reader->Read(index * kMiB, 1)).ok());
  }
  CutPower({SelectHolders().front()});
  GetWorld().RunFor(options_.master.control.dead_timeout + 20s);
  EXPECT_EQ(SelectHolders().size(), kReplicaCount);
}

TEST_F(RepairFailureTest, RestartEndsTheBackoffOfALostChunk) {
  StartCluster(1);
  ServerNode& node = *SelectHolders().front();
  const std::string intact_bytes = node.disks.front()->ReadFile(FindReplicaPath(node)).value();
  for (const auto& [disk, path] : FindReplicaFiles(0))
    ASSERT_OK(disk->FlipBit(path, kDamagedFileOffset));
  GetWorld().RunFor(5min);
  ASSERT_EQ(FetchStatus().chunks().lost(), 1);
  node.process->Kill();
  ASSERT_OK(node.disks.front()->OverwriteBytes(FindReplicaPath(node), 0, intact_bytes));
  StartNodes({&node});
  GetWorld().RunFor(10s);
  ExpectFullRedundancy();
}

TEST_F(RepairFailureTest, LastReplicaIsCopiedToTheRackOfAnOverdueOne) {
  options_.rack_count = 3;
  options_.chunkservers_per_rack = 2;
  options_.master.control.dead_timeout = 60s;
  StartCluster(1);
  const Nodes holders = SelectHolders();
  CutPower({holders[1], holders[2]});
  GetWorld().RunFor(30s);
  EXPECT_EQ(SelectHolders().size(), 2);
  StartNodes({holders[1], holders[2]});
  GetWorld().RunFor(30s);
  EXPECT_EQ(SelectHolders().size(), kReplicaCount);
  ExpectFullRedundancy();
}

TEST_F(RepairFailureTest, PrefixOfATrimmedReplicaIsSalvaged) {
  options_.rack_count = 7;
  options_.master.control.dead_replica_retention = 5s;
  StartCluster(1);
  ServerNode& survivor = *SelectHolders().front();
  CutPower({&survivor});
  GetWorld().RunFor(1min);
  // One record of several cannot be compared with the committed CRC.
  SimulatedDisk& disk = *survivor.disks.front();
  const ChunkId chunk_id =
      client_.RunTask(client_.core->LocateFile("/data/file"))->extents[0].chunk_id;
  const Buffer prefix = content_.Slice(0, kBlockBytes);
  const Buffer record = Buffer::Concatenate(EncodeRecord(
      chunk_id, {.length = kBlockBytes}, ComputeBlockChecksums(0, prefix.GetView()), prefix));
  ASSERT_OK(disk.OverwriteBytes(FindReplicaPath(survivor), 0, record.GetView()));
  ASSERT_OK(disk.TruncateFile(FindReplicaPath(survivor), record.size()));
  CutPower(SelectHolders());
  GetWorld().RunFor(15s);
  StartNodes({&survivor});
  GetWorld().RunFor(1min);
  const auto reader = client_.RunTask(client_.core->OpenReader("/data/file")).value();
  ASSERT_OK_AND_ASSIGN(const Buffer bytes, client_.RunTask(reader->Read(0, kBlockBytes)));
  EXPECT_TRUE(bytes.GetView() == prefix.GetView());
}

TEST_F(RepairFailureTest, SecondAttemptUsesTheOtherSource) {
  options_.rack_count = 12;
  StartCluster(1);
  const Nodes holders = SelectHolders();
  const Nodes destinations = SelectHolders(false);
  CutPower({holders[2]});
  // The source of the first attempt is not known in advance.
  for (ServerNode* destination : destinations) {
    GetWorld().GetNetwork().Partition({holders[0]->host->GetName(), holders[1]->host->GetName()},
                                      {destination->host->GetName()});
  }
  const auto find_task = [&] {
    const auto& tasks =
        cluster_->FindLeader()->master->GetState()->GetClusterState().GetRepairTasks();
    return tasks.empty() ? nullptr : &tasks.begin()->second;
  };
  ASSERT_TRUE(GetWorld().RunUntil([&] { return find_task() != nullptr; }, 1min));
  const DiskId first_source_id = find_task()->source_disk_ids(0);
  ASSERT_TRUE(GetWorld().RunUntil([&] { return find_task() == nullptr; }, 1min));
  ASSERT_TRUE(GetWorld().RunUntil([&] { return find_task() != nullptr; }, 1min));
  EXPECT_NE(find_task()->source_disk_ids(0), first_source_id);
  // The failures on different destinations add up.
  ASSERT_TRUE(GetWorld().RunUntil([&] { return find_task() == nullptr; }, 1min));
  ASSERT_TRUE(GetWorld().RunUntil([&] { return find_task() != nullptr; }, 1min));
  EXPECT_GE(find_task()->source_disk_ids_size(), 2);
}

TEST_F(RepairFailureTest, CopyFromSlowSourcesEnds) {
  options_.bandwidth.host_bandwidth = 200'000;
  StartCluster(1);
  const Nodes holders = SelectHolders();
  CutPower({holders[2]});
  // A fifth of the rate of the task.
  for (ServerNode* node : holders) node->host->GetInterface().egress.bytes_per_second = 10'000;
  GetWorld().RunFor(15min);
  EXPECT_EQ(ListReplicas(SelectHolders()).size(), kReplicaCount);
}

// Stands for heavy packet loss, with which TCP pauses for longer than the timeout of a fetch.
TEST_F(RepairFailureTest, RepairEndsOverConnectionsThatKeepPausing) {
  options_ = {.rack_count = 5, .chunkservers_per_rack = 1};
  options_.bandwidth.host_bandwidth = 2'000'000;
  options_.master.control.scrub_period = 24h;
  StartCluster(1);
  Nodes holders = SelectNodes();
  std::erase_if(holders, [](ServerNode* node) { return ListReplicas({node}).empty(); });
  ASSERT_EQ(holders.size(), kReplicaCount);
  CutPower({holders.front()});
  // A copy takes over two seconds, and the connections work for 40 s in total.
  for (int count = 0; count < 40; ++count) {
    for (const ServerNode* sender : SelectNodes()) {
      for (const ServerNode* receiver : SelectNodes()) {
        GetWorld().GetNetwork().PartitionOneWay(sender->GetName(), receiver->GetName());
      }
    }
    GetWorld().RunFor(24s);
    GetWorld().GetNetwork().HealPartitions();
    GetWorld().RunFor(1s);
  }
  EXPECT_EQ(FetchStatus().chunks().under_replicated(), 0);
  GetWorld().RunFor(1min);
  ExpectFullRedundancy();
  EXPECT_EQ(SelectHolders().size(), kReplicaCount);
}

TEST_F(RepairFailureTest, FullClusterRepairsInPlace) {
  options_.rack_count = 3;
  StartCluster(48);
  FillDisks();
  const auto [disk, path] = FindReplicaFiles(0).front();
  ASSERT_OK(disk->FlipBit(path, kDamagedFileOffset));
  GetWorld().RunFor(options_.master.control.scrub_period + 30s);
  ExpectFullRedundancy();
}

TEST_F(RepairFailureTest, PartialUpdateDoesNotUseTheReserve) {
  options_.rack_count = 3;
  StartCluster(48);
  FillDisks();
  const std::set<std::string> replicas = ListReplicas(SelectNodes());
  const auto files = FindReplicaFiles(0);
  for (const auto& [disk, path] : files) ASSERT_OK(disk->FlipBit(path, kDamagedFileOffset));
  ASSERT_OK(files[0].first->FlipBit(files[0].second, kDamagedFileOffset + 2 * kBlockBytes));
  GetWorld().RunFor(options_.master.control.scrub_period + 30s);
  EXPECT_EQ(ListReplicas(SelectNodes()), replicas);
}

TEST_F(RepairFailureTest, SealsThatDoNotStartMarkNoReplicaAsDamaged) {
  options_.rack_count = 3;
  StartCluster(0);
  content_ = Buffer::CopyFrom(GetWorld().GetRandom().GetBytes(1000));
  std::vector<ClientNode> writers;
  for (int index = 0; index < 64; ++index) {
    ClientNode& writer =
        writers.emplace_back(cluster_->StartClient(absl::StrFormat("writer%d", index)));
    ASSERT_OK(
        writer.RunTask(writer.core->WriteFile({.path = absl::StrFormat("/%d", index)}, content_)));
  }
  CutPower(SelectNodes());
  StartNodes(SelectNodes());
  // The first seals end between the deadline for starting one, 15.4 s, and that of the request.
  SimulatedDisk& disk = *SelectNodes().front()->disks.front();
  const uint64_t initial_read_bytes = disk.GetCounters().read_bytes;
  ASSERT_TRUE(GetWorld().RunUntil(
      [&] { return disk.GetCounters().read_bytes > initial_read_bytes + 8 * 4096; }, 1min));
  disk.GetConditions().is_stalled = true;
  GetWorld().RunFor(15900ms);
  disk.GetConditions().is_stalled = false;
  GetWorld().RunFor(30s);
  EXPECT_EQ(FetchStatus().scrub().damaged_replicas_found(), 0);
}

TEST_F(RepairFailureTest, CompactionStopsCopyingAnExtentWithALostBlock) {
  options_.rack_count = 3;
  options_.master.compaction_interval = 1s;
  StartCluster(0);
  content_ = Buffer::CopyFrom(GetWorld().GetRandom().GetBytes(kMiB / 4));
  ASSERT_OK(client_.RunTask(client_.core->Remove("/data/file", {.purge = true})));
  ASSERT_OK(WriteFile("/data/file"));
  ASSERT_OK(WriteFile("/data/other"));
  GetWorld().RunFor(15s);
  for (const auto& [disk, path] : FindReplicaFiles(0))
    ASSERT_OK(disk->FlipBit(path, 3 * kBlockBytes + 8192));
  ASSERT_FALSE(client_.RunTask(client_.core->ReadFile("/data/file")).ok());
  GetWorld().RunFor(1min);
  const auto has_open_chunk = [&] {
    return !cluster_->FindLeader()
                ->master->GetState()
                ->GetClusterState()
                .GetChunks()
                .GetInventory(0)
                .open_slots.empty();
  };
  EXPECT_FALSE(GetWorld().RunUntil(has_open_chunk, 10s));
}

TEST_F(RepairFailureTest, FullClusterDoesNotRewriteFullyReferencedChunks) {
  options_.rack_count = 3;
  options_.master.compaction_interval = 1s;
  StartCluster(48);
  FillDisks();
  ASSERT_OK(SetCompactionRate(0));
  // The small extents alternate between two chunks, and cover both.
  std::vector<ConcatenationSource> sources;
  for (uint64_t offset = 0; offset < kMiB; offset += kMiB / 32) {
    for (const uint64_t start : {offset, kMiB + offset})
      sources.push_back({"/data/file", {start, kMiB / 32}});
  }
  sources.push_back({"/data/file", {2 * kMiB, 46 * kMiB}});
  ASSERT_OK(client_.RunTask(client_.core->Concatenate(sources, {.path = "/data/mixed"})));
  ASSERT_OK(client_.RunTask(client_.core->Remove("/data/file", {.purge = true})));
  const std::set<std::string> replicas = ListReplicas(SelectNodes());
  ASSERT_OK(SetCompactionRate(1));
  GetWorld().RunFor(10s);
  EXPECT_EQ(ListReplicas(SelectNodes()), replicas);
}

class SparseClusterTest : public RepairFailureTest {
 protected:
  // Leaves a full cluster with paused compaction, in whose chunks 3 of 8 records are referenced.
  void SetUp() override {
    constexpr int kFileCount = 8;
    options_.rack_count = 3;
    options_.master.compaction_interval = 1s;
    StartCluster(0);
    ASSERT_OK(SetCompactionRate(0));
    const Buffer record = Buffer::CopyFrom(GetWorld().GetRandom().GetBytes(kMiB / kFileCount));
    for (int index = 0; index < 40 * kFileCount; ++index) {
      const std::string path = absl::StrFormat("/log%d", index % kFileCount);
      if (index < kFileCount) ASSERT_OK(client_.RunTask(client_.core->OpenOrCreateFile(path)));
      ASSERT_OK(client_.RunTask(client_.core->AppendRecord(path, record)));
    }
    GetWorld().RunFor(15s);
    FillDisks();
    for (int index = 0; index < 5; ++index) {
      ASSERT_OK(
          client_.RunTask(client_.core->Remove(absl::StrFormat("/log%d", index), {.purge = true})));
    }
  }
};

TEST_F(SparseClusterTest, CompactionDoesNotEndWritesWhileAMasterIsDown) {
  for (const ServerNode* node : SelectNodes()) {
    node->disks.front()->GetConditions().capacity_bytes += 8 * kMiB;
  }
  const Nodes masters = SelectNodes("master");
  CutPower({masters[masters[0] == cluster_->FindLeader() ? 1 : 0]});
  GetWorld().RunFor(5s);
  ASSERT_OK(SetCompactionRate(1));
  GetWorld().RunFor(3min);
  EXPECT_EQ(FetchStatus().writable_racks(), 3);
}

TEST_F(SparseClusterTest, CompactionWhoseSourcesAreHeldLeavesHalfOfTheReserve) {
  ASSERT_OK(CreateMasterBackup(*cluster_, "backup"));
  ASSERT_OK(SetCompactionRate(1));
  GetWorld().RunFor(3min);
  for (const ServerNode* node : SelectNodes()) {
    SimulatedDisk& disk = *node->disks.front();
    // The reserve of a small disk is 2% of it.
    const uint64_t capacity_bytes = disk.GetConditions().capacity_bytes;
    EXPECT_GE(capacity_bytes - disk.GetUsedBytes(), capacity_bytes / 100 * 9 / 10);
  }
}

TEST_F(SparseClusterTest, CompactionProceedsWithAPartOfTheReserve) {
  for (const char* path : {"/log5", "/log6"}) {
    ASSERT_OK(client_.RunTask(client_.core->Remove(path, {.purge = true})));
  }
  for (const ServerNode* node : SelectNodes()) {
    SimulatedDisk& disk = *node->disks.front();
    // Leaves 80% of the reserve, of which compaction can use enough for one record, but not two.
    disk.GetConditions().capacity_bytes = disk.GetUsedBytes() * 1000 / 984;
  }
  GetWorld().RunFor(5s);
  ASSERT_OK(SetCompactionRate(1));
  GetWorld().RunFor(3min);
  EXPECT_EQ(FetchStatus().writable_racks(), 3);
}

TEST_F(SparseClusterTest, CompactionOfAFullClusterFreesChunksThatSeveralFilesShare) {
  ASSERT_OK(SetCompactionRate(1));
  GetWorld().RunFor(3min);
  EXPECT_LT(SelectNodes().front()->disks.front()->GetUsedBytes(), 20 * kMiB);
}

}  // namespace
}  // namespace rackfs
