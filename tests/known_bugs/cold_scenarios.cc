// Each test asserts only its preconditions, and records a measurement as a property.
#include "simulation/repair/single_copy_fixture.h"

namespace rackfs {
namespace {

class ColdScenario : public SingleCopyTest {
 protected:
  // Stores two files that each fill half of one stripe.
  void StartWithSharedStripe() {
    StartCluster(kDataCount / 2);
    ASSERT_OK(WriteFile("/data/other"));
    GetWorld().RunFor(15s);
    ASSERT_OK(SetRule("/data"));
    ASSERT_TRUE(WaitForConversion());
    ASSERT_TRUE(WaitUntil([&] { return ListReplicas(SelectNodes()).size() == kMemberCount; }));
  }

  void RecordFreedMembers() {
    ASSERT_OK(Purge("/data/other"));
    GetWorld().RunFor(5min);
    ExpectContent();
    RecordProperty("freed_count", static_cast<int>(kMemberCount) -
                                      static_cast<int>(ListReplicas(SelectNodes()).size()));
  }
};

TEST_F(ColdScenario, PartialPurgeWithFreeSpace) {
  ASSERT_NO_FATAL_FAILURE(StartWithSharedStripe());
  RecordFreedMembers();
}

TEST_F(ColdScenario, PartialPurgeInAFullCluster) {
  ASSERT_NO_FATAL_FAILURE(StartWithSharedStripe());
  FillDisks(SelectNodes());
  ASSERT_EQ(FetchStatus().writable_racks(), 0);
  RecordFreedMembers();
}

TEST_F(ColdScenario, DiskLossAfterABackupFromBeforeTheConversion) {
  ASSERT_NO_FATAL_FAILURE(StartUnreducedCluster());
  CreateBackup("latest");
  ASSERT_TRUE(WaitForConversion());
  ASSERT_TRUE(WaitUntil([&] { return CountDataFiles() == kDataCount; }));
  CutPower(ListMemberServers(1));
  RestoreBackup("older");
  ASSERT_OK(AcceptOlderRestore());
  GetWorld().RunFor(1min);
  RecordProperty("intact_count", ReadText("/data/file") == content_.GetView() ? 1 : 0);
}

Task<> ReadContinuously(ClientNode client, FileRange range) {
  while (true) (co_await client.core->ReadFile("/data/file", range)).IgnoreError();
}

class SlowPathScenario : public ColdTest {
 protected:
  // The uplink of the server of a cold chunk sends 1 MB/s, which its neighbor does not use.
  void RecordReadTime(bool has_neighbor) {
    constexpr FileRange kFirstChunk = {0, 16 * kMiB};
    options_.rack_count = 6;
    options_.use_encryption = false;
    options_.bandwidth.host_bandwidth = 125'000'000;
    options_.chunkserver.cache_bytes = 0;
    options_.master.enable_parity = false;
    options_.master.chunk_bytes = kFirstChunk.length;
    StartCluster(6 * kFirstChunk.length / kMiB);
    ASSERT_OK(SetRule("/data"));
    ASSERT_TRUE(WaitForColdStatus(
        [&](const proto::ColdStatus& cold) { return cold.cold_bytes() == content_.size(); }));
    GetWorld().RunFor(30s);
    SimulatedHost& host = *ListHolders(ListChunkIds().front()).front()->host;
    if (has_neighbor) {
      const ClientNode neighbor = cluster_->StartClientInRack("neighbor", host.GetRack());
      neighbor.process->GetRuntime().Spawn(ReadContinuously(neighbor, kFirstChunk));
    }
    GetWorld().RunFor(1s);
    host.GetInterface().rack_uplink->egress.bytes_per_second = 1'000'000;
    const TimePoint start_time = GetWorld().GetTime();
    ASSERT_OK(client_.RunTask(client_.core->ReadFile("/data/file", kFirstChunk)).status());
    RecordProperty("seconds", absl::StrCat(ToSeconds(GetWorld().GetTime() - start_time)));
  }
};

TEST_F(SlowPathScenario, ColdReadFromAnIdleServer) { RecordReadTime(false); }

TEST_F(SlowPathScenario, ColdReadFromABusyServer) { RecordReadTime(true); }

class BackupScenario : public SingleCopyTest {
 protected:
  // Half of a standard stripe of the backup becomes cold, and is purged.
  void RecordDeletedMembers(FeatureLevel feature_level) {
    options_.master.control.initial_feature_level = feature_level;
    StartCluster(kDataCount);
    const std::string path = "/archive/file";
    ASSERT_OK(client_.RunTask(client_.core->CreateDirectory("/archive")));
    ASSERT_OK(WriteFile(path));
    GetWorld().RunFor(4 * options_.master.parity_interval);
    CreateBackup();
    const Stripe stripe = GetFirstStripe();
    ASSERT_OK(SetRule("/archive"));
    ASSERT_TRUE(WaitUntil([&] { return GetFirstStripe().stripe_id != stripe.stripe_id; }));
    ASSERT_OK(Purge(path));
    GetWorld().RunFor(1min);
    const auto deleted_count = std::ranges::count_if(stripe.chunk_ids, [&](ChunkId id) {
      return GetState().GetChunks().FindChunk(id) == nullptr;
    });
    RecordProperty("deleted_count", static_cast<int>(deleted_count));
  }
};

TEST_F(BackupScenario, PurgeAfterAClassChangeAtLevel4) { RecordDeletedMembers(kFeatureLevel4); }

TEST_F(BackupScenario, PurgeAfterAClassChangeAtLevel5) { RecordDeletedMembers(kFeatureLevel5); }

using RebuildScenario = ParityTest;

TEST_F(RebuildScenario, RebuildOfOneBlock) {
  constexpr uint64_t kChunkMib = 4;
  UseSlowLinks();
  options_.master.chunk_bytes = kChunkMib * kMiB;
  StartCluster(12 * kChunkMib);
  ASSERT_TRUE(WaitForParity());
  ASSERT_EQ(DamageAllReplicas(ListChunkIds().front()), kReplicaCount);
  ExpectContent();
  std::map<uint64_t, TimePoint> start_times;
  Duration max_duration = 0s;
  for (int step = 0; step < 600; ++step) {
    GetWorld().RunFor(100ms);
    const TimePoint now = GetWorld().GetTime();
    for (const auto& [task_id, task] : GetState().GetRepairTasks())
      max_duration = std::max(max_duration, now - start_times.emplace(task_id, now).first->second);
  }
  ASSERT_TRUE(CheckFile(/*verify_data=*/true).problems.empty());
  const double copy_seconds = kChunkMib * kMiB / (0.25 * options_.bandwidth.host_bandwidth);
  RecordProperty("copy_time_ratio", absl::StrCat(ToSeconds(max_duration) / copy_seconds));
}

}  // namespace
}  // namespace rackfs
