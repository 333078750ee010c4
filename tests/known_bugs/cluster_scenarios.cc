// Each test asserts only its preconditions, and records a measurement as a property.

#include <algorithm>
#include <cmath>
#include <numeric>

#include "runtime/synchronization.h"
#include "simulation/harness/control_fixture.h"
#include "simulation/harness/reader_crowd.h"
#include "simulation/harness/simulated_transfer.h"
#include "simulation/harness/slow_server_faults.h"
#include "simulation/repair/last_replica_fixture.h"

namespace rackfs {
namespace {

class ClusterScenario : public ControlTest {
 protected:
  ClusterScenario() { options_.master = MasterSettings(); }

  PresharedKey CreateTeam(const std::string& name) {
    const AccessKey key = client_.RunTask(client_.core->CreateTeam(name)).value();
    return {key.access_key, key.secret_key};
  }

  template <typename T>
  double MeasureSeconds(const ClientNode& client, Task<T> task) {
    const TimePoint start_time = GetWorld().GetTime();
    EXPECT_OK(client.RunTask(std::move(task)));
    return ToSeconds(GetWorld().GetTime() - start_time);
  }

  // A team with only a read grant holds a delegation of `path`, and confirms no recall.
  std::shared_ptr<ReadDelegation> AcquireAsReader(const std::string& path) {
    const ClientNode reader = cluster_->StartClient("reader", 60s, CreateTeam("reader"));
    EXPECT_OK(client_.RunTask(client_.core->SetGrant("owner", "reader", AccessLevel::kRead)));
    const FileInfo file = reader.RunTask(reader.core->GetFileInfo(path)).value();
    auto delegation = reader.RunTask(reader.core->AcquireDelegation(file.file_id, [] {})).value();
    delegation->ConfirmVersion(delegation->GetLatestState().version);
    GetWorld().RunFor(1s);
    return delegation;
  }
};

TEST_F(ClusterScenario, ShortRepairBesideReadersOfOneFile) {
  options_.chunkservers_per_rack = 3;
  options_.use_encryption = false;
  options_.bandwidth.host_bandwidth = 25'000'000;
  options_.master.chunk_bytes = kMiB;
  options_.master.control.dead_timeout = 3s;
  StartCluster(384);
  std::optional<ReaderCrowd> crowd;
  GetWorld().GetEvents().ScheduleAfter(
      2s, [&] { crowd.emplace(*cluster_, 200, "/data/file", content_.Slice(0, 32 * kMiB)); });
  RecordProperty("excess_seconds", absl::StrCat(MeasureRackRepair()));
  EXPECT_OK(crowd.value().WaitForReaders().status);
}

TEST_F(ClusterScenario, ReadersBesideASlowCacheServer) {
  options_.chunkservers_per_rack = 3;
  options_.use_encryption = false;
  options_.bandwidth.host_bandwidth = 25'000'000;
  options_.master.chunk_bytes = 32 * kMiB;
  StartCluster(30);
  const auto measure_max_wait = [&] {
    const ReaderCrowd::Outcome outcome =
        ReaderCrowd(*cluster_, 20, "/data/file", content_).WaitForReaders();
    EXPECT_OK(outcome.status);
    return ToSeconds(outcome.max_wait);
  };
  ASSERT_LT(measure_max_wait(), 3.5);
  GetWorld().RunFor(1min);

  Nodes nodes = SelectNodes();
  std::erase_if(nodes, [](ServerNode* node) { return !ListReplicas({node}).empty(); });
  nodes.front()->host->GetInterface().egress.bytes_per_second = 1'000'000;
  RecordProperty("max_wait_seconds", absl::StrCat(measure_max_wait()));
}

class FaultyServerScenario : public ControlTest {
 protected:
  const ClusterState& GetState() {
    return cluster_->FindLeader()->master->GetState()->GetClusterState();
  }

  // Returns the servers of an open chunk, once there is one.
  Nodes WaitForOpenChunk() {
    for (int count = 0; count < 60'000; ++count, GetWorld().RunFor(1ms)) {
      const ChunkTable& chunks = GetState().GetChunks();
      for (DiskIndex disk = 0; disk < GetState().GetServers().GetDiskCount(); ++disk) {
        for (const ChunkSlot slot : chunks.GetInventory(disk).open_slots) {
          Nodes nodes;
          for (const Replica replica : chunks.GetReplicas(chunks.GetChunkId(slot))) {
            const ServerRecord& server =
                GetState().GetServers().GetServerOfDisk(replica.disk_index);
            nodes.push_back(&cluster_->GetNode(server.name));
          }
          return nodes;
        }
      }
    }
    return {};
  }

  void RecordCompactionTime(bool has_slow_destination) {
    options_.bandwidth.host_bandwidth = 20'000'000;
    options_.master.chunk_bytes = 32 * kMiB;
    options_.master.compaction_interval = 1s;
    StartCluster(32);
    const auto get_chunk_id = [&] {
      return client_.RunTask(client_.core->LocateFile("/data/file")).value().extents[0].chunk_id;
    };
    const ChunkId chunk_id = get_chunk_id();
    ASSERT_OK(client_.RunTask(client_.core->Truncate("/data/file", 15 * kMiB)));
    const Nodes nodes = WaitForOpenChunk();
    ASSERT_FALSE(nodes.empty());
    if (has_slow_destination) InjectFault(*nodes.back(), SlowServerFault::kSlowLink);
    const TimePoint start_time = GetWorld().GetTime();
    ASSERT_TRUE(WaitForStatus([&](const auto& /*status*/) { return get_chunk_id() != chunk_id; }));
    RecordProperty("seconds", absl::StrCat(ToSeconds(GetWorld().GetTime() - start_time)));
  }
};

TEST_F(FaultyServerScenario, LongCompactionWithoutAFault) { RecordCompactionTime(false); }

TEST_F(FaultyServerScenario, LongCompactionWithASlowLastDestination) { RecordCompactionTime(true); }

// A write of 1 MiB then takes a quarter of a second.
TEST_F(FaultyServerScenario, WritesBesideADiskAtAThirtiethOfItsRate) {
  StartCluster(30);
  ServerNode& node = cluster_->GetNode("chunkserver0-0");
  node.disks.front()->GetConditions().bytes_per_second = options_.bandwidth.disk_bandwidth / 30;
  int fault_count = 0;
  for (int index = 0; index < 10; ++index) {
    ASSERT_OK(WriteFile(absl::StrCat("/file", index)));
    fault_count += FetchStatus().faults_size();
  }
  RecordProperty("fault_count", fault_count);
}

class RefusedPublicationScenario : public ClusterScenario {
 protected:
  // Returns a writer whose 1,000 bytes were refused as the replacement of 1,000 others.
  std::shared_ptr<StreamWriter> CreateRefusedWriter() {
    StartCluster(1);
    CreateTeam("team");
    EXPECT_OK(client_.RunTask(client_.core->SetQuota("team", {.max_bytes = 1500})));
    const Buffer content = Buffer::AllocateZeroed(1000);
    EXPECT_OK(client_.RunTask(client_.core->WriteFile({.path = "/team/file"}, content)));
    auto writer = client_.core->CreateFile({.path = "/team/file", .overwrite = true});
    EXPECT_OK(client_.RunTask(writer->Write(content)));
    const auto refusal = client_.RunTask(
        writer->PublishFile({.path = "/team/file", .overwrite = true, .expected_file_id = 0}));
    EXPECT_EQ(GetReason(refusal.status()), ErrorReason::kFileChanged);
    return writer;
  }

  void RecordRepetition(StreamWriter& writer, const std::string& path) {
    GetWorld().RunFor(2s);
    const auto file = client_.RunTask(writer.PublishFile({.path = path, .overwrite = true}));
    RecordProperty("published_count", file.ok() ? 1 : 0);
  }
};

TEST_F(RefusedPublicationScenario, RepetitionOutsideAFullTeam) {
  const auto writer = CreateRefusedWriter();
  ASSERT_OK(client_.RunTask(client_.core->SetQuota("team", {.max_bytes = 900})));
  RecordRepetition(*writer, "/other");
}

TEST_F(ClusterScenario, ConcatenationOfUnnoticedDamage) {
  StartCluster(1);
  for (const auto& [disk, path] : FindReplicaFiles(0)) ASSERT_OK(disk->FlipBit(path, 10'000));
  ASSERT_OK(client_.RunTask(client_.core->WriteFile({.path = "/file"}, Buffer::CopyFrom("old"))));

  const PublishOptions target = {.path = "/file", .overwrite = true};
  client_.RunTask(client_.core->Concatenate({{.file = "/data/file"}}, target)).IgnoreError();

  RecordProperty("readable_count", client_.RunTask(client_.core->ReadFile("/file")).ok() ? 1 : 0);
}

TEST_F(ClusterScenario, WriteBesideAnUnresponsiveReader) {
  StartCluster(1);
  const ClientNode owner = cluster_->StartClient("owner", 60s, CreateTeam("owner"));
  const Buffer record = Buffer::CopyFrom("record");
  ASSERT_OK(owner.RunTask(owner.core->WriteFile({.path = "/owner/file"}, record)));
  ASSERT_LT(MeasureSeconds(owner, owner.core->AppendRecord("/owner/file", record)), 0.1);

  const auto delegation = AcquireAsReader("/owner/file");

  RecordProperty("seconds", absl::StrCat(MeasureSeconds(
                                owner, owner.core->AppendRecord("/owner/file", record))));
}

TEST_F(ClusterScenario, RenameBesideAnUnresponsiveReader) {
  StartCluster(1);
  const ClientNode owner = cluster_->StartClient("owner", 60s, CreateTeam("owner"));
  ASSERT_OK(owner.RunTask(owner.core->CreateDirectory("/owner/first")));
  ASSERT_LT(MeasureSeconds(owner, owner.core->Rename("/owner/first", "/owner/second")), 0.1);

  const auto delegation = AcquireAsReader("/owner");

  RecordProperty("seconds", absl::StrCat(MeasureSeconds(
                                owner, owner.core->Rename("/owner/second", "/owner/third"))));
}

// Counts the bytes that the writer accepts, until the process ends.
Task<> WriteForever(ClientCore& client, std::string path, uint64_t& byte_count) {
  const Buffer frame = Buffer::AllocateZeroed(kMiB);
  const std::shared_ptr<StreamWriter> writer = client.CreateFile({.path = std::move(path)});
  while (true) {
    const absl::Status status = co_await writer->Write(frame);
    EXPECT_OK(status);
    if (!status.ok()) co_return;
    byte_count += frame.size();
  }
}

TEST_F(LastReplicaTest, DamagedSourceLateInAShortRepair) {
  ASSERT_NO_FATAL_FAILURE(StartConcurrentCopies());
  const TimePoint start_time = GetWorld().GetTime();
  const ServerTable& servers = GetState().GetServers();
  // The damaged replica adds one copy.
  size_t copy_count = 1;
  for (const auto& [task_id, task] : GetState().GetRepairTasks()) {
    copy_count += task.chunk_ids_size();
  }
  const auto& task = GetState().GetRepairTasks().begin()->second;
  const std::string name = servers.GetServerOfDisk(*servers.FindDisk(task.source_disk_ids(0))).name;
  SimulatedDisk& disk = *cluster_->GetNode(name).disks.front();
  for (const std::string& path : disk.ListFiles()) {
    if (!path.starts_with(absl::StrFormat("replicas/%016x", task.chunk_ids(0)))) continue;
    ASSERT_OK(disk.FlipBit(path, disk.ReadFile(path)->size() * 9 / 10));
  }

  ASSERT_TRUE(WaitForRepair(options_.chunkservers_per_rack));

  const double uplink_copy_count =
      std::ceil(static_cast<double>(copy_count) / static_cast<double>(options_.rack_count - 1));
  const double bound_seconds = (1 + 1.25 * uplink_copy_count) * kCopySeconds;
  RecordProperty("bound_ratio",
                 absl::StrCat(ToSeconds(GetWorld().GetTime() - start_time) / bound_seconds));
}

TEST_F(ClusterScenario, OneStreamBesideBusyTeams) {
  constexpr size_t kTeamCount = 8;
  options_.use_encryption = false;
  options_.rack_count = 3;
  options_.chunkservers_per_rack = 5;
  StartCluster(1);
  for (ServerNode* node : SelectNodes()) node->disks.front()->GetConditions().seek_time = 8ms;
  std::vector<uint64_t> team_bytes(kTeamCount);
  for (size_t team_index = 0; team_index < kTeamCount; ++team_index) {
    const std::string team = absl::StrCat("team", team_index);
    const PresharedKey key = CreateTeam(team);
    for (size_t index = 0; index < (team_index == 0 ? 1 : 9); ++index) {
      const ClientNode client = cluster_->StartClient(absl::StrCat(team, "-", index), 60s, key);
      client.process->GetRuntime().Spawn(
          WriteForever(*client.core, absl::StrCat("/", team, "/", index), team_bytes[team_index]));
    }
  }
  // The writers' buffers fill first.
  GetWorld().RunFor(8s);
  std::ranges::fill(team_bytes, 0);
  GetWorld().RunFor(10s);
  GetWorld().KillProcesses();

  const uint64_t total_bytes = std::reduce(team_bytes.begin(), team_bytes.end());
  ASSERT_GT(total_bytes, 0);
  RecordProperty("share_percent", absl::StrCat(100.0 * team_bytes[0] * kTeamCount / total_bytes));
}

}  // namespace
}  // namespace rackfs
