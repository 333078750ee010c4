// Scenarios beyond the fault model, in which an intact copy survives in an unusual location.
#include <algorithm>
#include <set>
#include <span>
#include <string>

#include "chunkserver/replica/replica_format.h"
#include "protocol/block_checksums.h"
#include "simulation/harness/control_fixture.h"
#include "simulation/harness/disk_damage.h"

namespace rackfs {
namespace {

class SalvageTest : public ControlTest {
 protected:
  void StartSevenRacks(uint64_t chunk_count = 1) {
    options_.rack_count = 7;
    options_.chunkservers_per_rack = 1;
    options_.master.control.dead_replica_retention = 5s;
    StartCluster(chunk_count);
  }

  // Returns the running servers with a replica, or those without one.
  Nodes SelectHolders(bool has_replica = true) {
    Nodes nodes = SelectNodes();
    std::erase_if(nodes, [&](ServerNode* node) {
      return !node->IsRunning() || ListReplicas({node}).empty() == has_replica;
    });
    return nodes;
  }

  void CutPowerOfOtherHolders(const ServerNode& survivor) {
    Nodes others = SelectHolders();
    std::erase(others, &survivor);
    CutPower(others);
  }

  void ExpectRecovery() {
    GetWorld().RunFor(1min);
    EXPECT_EQ(FetchStatus().chunks().under_replicated(), 0);
    ExpectFullRedundancy();
  }

  static std::string GetReplicaPath(ServerNode& node) {
    const std::string replica = *ListReplicas({&node}).begin();
    return replica.substr(replica.find(':') + 1);
  }

  // Flips a bit of the file's byte at `offset` in the replica of `node`.
  void DamageReplica(ServerNode& node, uint64_t offset) {
    SimulatedDisk& disk = *node.disks.front();
    const size_t file_offset =
        disk.ReadFile(GetReplicaPath(node))->find(content_.GetView().substr(offset, 16));
    ASSERT_NE(file_offset, std::string::npos);
    ASSERT_OK(disk.FlipBit(GetReplicaPath(node), file_offset));
  }

  // Fails the test if the read returns wrong bytes.
  bool IsReadable(uint64_t offset, uint64_t end) {
    const auto reader = client_.RunTask(client_.core->OpenReader("/data/file")).value();
    const absl::StatusOr<Buffer> bytes = client_.RunTask(reader->Read(offset, end - offset));
    EXPECT_TRUE(!bytes.ok() || bytes->GetView() == content_.GetView().substr(offset, end - offset));
    return bytes.ok();
  }
};

TEST_F(SalvageTest, CopiesTheLastReplicaFromAReadOnlyDisk) {
  options_.chunkserver.stall_timeout = 1s;
  StartSevenRacks();
  ServerNode& survivor = *SelectHolders().front();
  survivor.disks.front()->GetConditions().is_read_only = true;
  // The disk fails, and its replica is replaced and trimmed.
  GetWorld().RunFor(1min);
  ASSERT_EQ(SelectHolders().size(), 4);
  CutPowerOfOtherHolders(survivor);
  ExpectRecovery();
}

TEST_F(SalvageTest, CopiesTheLastReplicaFromAServerThatReturnsAfterItsRetention) {
  StartSevenRacks();
  ServerNode& survivor = *SelectHolders().front();
  CutPower({&survivor});
  GetWorld().RunFor(1min);
  CutPowerOfOtherHolders(survivor);
  ASSERT_TRUE(WaitForStatus([](const auto& status) {
    return status.chunkservers().dead() == 4 && status.chunks().unavailable() == 1;
  }));
  // The next leader knows of the replica only from the log.
  cluster_->FindLeader()->process->Kill();
  GetWorld().RunFor(10s);
  StartNodes({&survivor});
  ExpectRecovery();
}

TEST_F(SalvageTest, KeepsAnUnlistedReplicaWhileTheListedOnesAreSilent) {
  StartSevenRacks();
  ServerNode& survivor = *SelectHolders().front();
  CutPower({&survivor});
  GetWorld().RunFor(1min);
  ASSERT_OK(Administer(
      [](auto& request) { request.mutable_update_background_policy()->set_repair_rate(0); }));
  CutPowerOfOtherHolders(survivor);
  GetWorld().RunFor(4s);
  StartNodes({&survivor});
  GetWorld().RunFor(1min);
  EXPECT_EQ(ListReplicas({&survivor}).size(), 1);
}

TEST_F(SalvageTest, CopiesTheLastReplicaFromADiskThatHasLostItsIdentity) {
  StartSevenRacks();
  ServerNode& survivor = *SelectHolders().front();
  CutPower(SelectHolders());
  ASSERT_OK(survivor.disks.front()->TruncateFile("identity", 0));
  StartNodes({&survivor});
  ExpectRecovery();
}

TEST_F(SalvageTest, CopiesTheLastReplicaFromACloneOfALiveDiskInAnotherRack) {
  StartSevenRacks();
  const Nodes holders = SelectHolders();
  ServerNode& clone = *SelectHolders(false).front();
  CutPower({&clone});
  clone.disks.front()->RestoreImage(holders.front()->disks.front()->SaveImage());
  for (ServerNode* node : holders)
    ASSERT_OK(node->disks.front()->RemoveFile(GetReplicaPath(*node)));
  ASSERT_TRUE(WaitForStatus([](const auto& status) { return status.chunks().lost() == 1; }));
  StartNodes({&clone});
  ExpectRecovery();
}

TEST_F(SalvageTest, CopiesTheLastReplicaFromACloneOfAHungDisk) {
  StartSevenRacks();
  ServerNode& survivor = *SelectHolders().front();
  ServerNode& clone = *SelectHolders(false).front();
  CutPowerOfOtherHolders(survivor);
  CutPower({&clone});
  clone.disks.front()->RestoreImage(survivor.disks.front()->SaveImage());
  survivor.disks.front()->GetConditions().is_stalled = true;
  GetWorld().RunFor(30s);
  StartNodes({&clone});
  GetWorld().RunFor(2 * options_.master.control.GetFailureTimeout());
  EXPECT_EQ(FetchStatus().chunks().under_replicated(), 0);
  EXPECT_TRUE(IsReadable(0, content_.size()));
}

TEST_F(SalvageTest, CopiesTheLastReplicaFromADiskThatHasMovedToAnotherRack) {
  StartSevenRacks();
  const Nodes holders = SelectHolders();
  ServerNode& destination = *SelectHolders(false).front();
  CutPower(holders);
  CutPower({&destination});
  ExchangeDisks(*holders.front()->disks.front(), *destination.disks.front());
  StartNodes({&destination});
  ExpectRecovery();
}

TEST_F(SalvageTest, DisksExchangedWithinARackReturnAtOnceWithoutCopies) {
  StartCluster(16);
  const Nodes nodes = SelectNodes("chunkserver1-");
  CutPower(nodes);
  ExchangeDisks(*nodes[0]->disks.front(), *nodes[1]->disks.front());
  const std::set<std::string> replicas = ListReplicas(SelectNodes());
  StartNodes(nodes);
  GetWorld().RunFor(5s);
  EXPECT_EQ(FetchStatus().chunkservers().live(), 10);
  EXPECT_EQ(FetchStatus().chunks().under_replicated(), 0);
  ExpectRecovery();
  EXPECT_EQ(ListReplicas(SelectNodes()), replicas);
}

TEST_F(SalvageTest, NextLeaderRestoresThreeRacksAfterDisksWereExchangedBetweenRacks) {
  StartCluster(32);
  const auto set_repair_rate = [&](double rate) {
    return Administer(
        [&](auto& request) { request.mutable_update_background_policy()->set_repair_rate(rate); });
  };
  ASSERT_OK(set_repair_rate(0));
  const Nodes nodes = {&cluster_->GetNode("chunkserver1-0"), &cluster_->GetNode("chunkserver2-0")};
  CutPower(nodes);
  ExchangeDisks(*nodes[0]->disks.front(), *nodes[1]->disks.front());
  StartNodes(nodes);
  GetWorld().RunFor(5s);
  EXPECT_EQ(FetchStatus().chunkservers().live(), 10);
  EXPECT_GT(FetchStatus().chunks().under_replicated(), 0);
  cluster_->FindLeader()->process->Kill();
  GetWorld().RunFor(10s);
  ASSERT_OK(set_repair_rate(1));
  ExpectRecovery();
  EXPECT_EQ(ListReplicas(SelectNodes()).size(), 32 * kReplicaCount);
}

class PartialCopyAtLevelTest : public SalvageTest,
                               public ::testing::WithParamInterface<uint32_t> {};

INSTANTIATE_TEST_SUITE_P(, PartialCopyAtLevelTest,
                         ::testing::Values(kFeatureLevel2, kFeatureLevel3));

TEST_P(PartialCopyAtLevelTest, SpreadsTheIntactBlocksOfADamagedLastReplicaAndLaterCompletesThem) {
  options_.master.control.initial_feature_level = GetParam();
  options_.master.control.trust_legacy_replicas = GetParam() < kFeatureLevel3;
  StartSevenRacks();
  const Nodes holders = SelectHolders();
  DamageReplica(*holders[0], 5 * kBlockBytes + 100);
  CutPowerOfOtherHolders(*holders[0]);
  GetWorld().RunFor(1min);
  EXPECT_EQ(SelectHolders().size(), kReplicaCount);
  EXPECT_EQ(FetchStatus().chunks().unavailable(), 1);

  CutPower({holders[0]});
  cluster_->FindLeader()->process->Kill();
  GetWorld().RunFor(1min);
  EXPECT_EQ(SelectHolders().size(), kReplicaCount);
  EXPECT_TRUE(IsReadable(0, 5 * kBlockBytes));
  EXPECT_FALSE(IsReadable(5 * kBlockBytes, 6 * kBlockBytes));
  EXPECT_TRUE(IsReadable(6 * kBlockBytes, kMiB));

  StartNodes({holders[1]});
  ExpectRecovery();
}

TEST_F(SalvageTest, GapsOfPartialCopiesDoNotMakeTheirDisksFaulty) {
  constexpr size_t kChunkCount = 24;
  options_.rack_count = 3;
  options_.chunkservers_per_rack = 1;
  StartCluster(kChunkCount);
  for (size_t index = 0; index < kChunkCount; ++index) {
    const auto files = FindReplicaFiles(index);
    ASSERT_OK(files[0].first->FlipBit(files[0].second, 5 * kBlockBytes));
    for (const auto& [disk, path] : std::span(files).subspan(1)) ASSERT_OK(disk->RemoveFile(path));
  }
  // The second round covers the partial copies of an earlier process.
  for (int round = 0; round < 2; ++round) {
    CutPower(SelectNodes());
    StartNodes(SelectNodes());
    GetWorld().RunFor(2min);
    EXPECT_EQ(ListReplicas(SelectNodes()).size(), kChunkCount * kReplicaCount);
    EXPECT_EQ(FetchStatus().faulty_disks(), 0);
  }
  EXPECT_OK(WriteFile("/data/other"));
}

TEST_F(SalvageTest, GivesUpOnlyTheDamagedSmallFileOfAnUnlistedLastReplica) {
  constexpr uint64_t kFileBytes = 1000;
  options_.master.compaction_interval = 2min;
  StartSevenRacks(0);
  content_ = Buffer::CopyFrom(GetWorld().GetRandom().GetBytes(3 * kFileBytes));
  const auto get_content = [&](int index) {
    return content_.Slice(index * kFileBytes, kFileBytes);
  };
  for (int index = 0; index < 3; ++index) {
    ASSERT_OK(client_.RunTask(
        client_.core->WriteFile({.path = absl::StrFormat("/%d", index)}, get_content(index))));
  }
  GetWorld().RunFor(30s);
  ASSERT_EQ(ListReplicas(SelectNodes()).size(), kReplicaCount);
  ServerNode& survivor = *SelectHolders().front();
  CutPower({&survivor});
  DamageReplica(survivor, kFileBytes + 100);
  GetWorld().RunFor(1min);
  CutPowerOfOtherHolders(survivor);
  GetWorld().RunFor(15s);
  StartNodes({&survivor});
  GetWorld().RunFor(1min);
  CutPower({&survivor});

  for (int index = 0; index < 3; ++index) {
    const auto bytes = client_.RunTask(client_.core->ReadFile(absl::StrFormat("/%d", index)));
    EXPECT_EQ(bytes.ok(), index != 1) << bytes.status();
    EXPECT_TRUE(!bytes.ok() || bytes->GetView() == get_content(index).GetView());
  }

  // Compaction moves the other files, so the chunk is lost only as long as the damaged one exists.
  GetWorld().RunFor(3 * options_.master.compaction_interval);
  EXPECT_EQ(FetchStatus().chunks().unavailable(), 1);
  ASSERT_OK(client_.RunTask(client_.core->Remove("/1", {.purge = true})));
  ASSERT_OK(client_.RunTask(client_.core->Rename("/2", "/data/file", {.overwrite = true})));
  content_ = get_content(2);
  ExpectRecovery();
}

TEST_F(SalvageTest, SharedExtentsLeaveADamagedChunk) {
  options_.master.control.scrub_period = 20s;
  options_.master.compaction_interval = 5s;
  StartSevenRacks();
  ASSERT_OK(client_.RunTask(client_.core->Truncate("/data/file", content_.size() * 3 / 4)));
  ASSERT_OK(client_.RunTask(client_.core->Concatenate({{"/data/file"}}, {.path = "/copy"})));
  ASSERT_OK(client_.RunTask(client_.core->CreateSnapshot("/data", "/snapshot")));
  for (ServerNode* node : SelectHolders()) DamageReplica(*node, content_.size() - 16);
  GetWorld().RunFor(3min);

  for (const char* path : {"/data/file", "/copy", "/snapshot/file"}) {
    EXPECT_TRUE(client_.RunTask(client_.core->CheckFile(path)).value().problems.empty()) << path;
    EXPECT_TRUE(client_.RunTask(client_.core->ReadFile(path)).value().GetView() ==
                content_.GetView().substr(0, content_.size() * 3 / 4));
  }
  EXPECT_EQ(FetchStatus().chunks().unavailable(), 0);
}

TEST_F(SalvageTest, ServesThePrefixOfATruncatedFoundReplica) {
  // The headers of the remaining records must not yield the CRC of the chunk.
  options_.master.chunk_bytes = 16 * kMiB;
  StartSevenRacks(12);
  ServerNode& survivor = *SelectHolders().front();
  SimulatedDisk& disk = *survivor.disks.front();
  CutPower(SelectHolders());
  ASSERT_OK(disk.TruncateFile(GetReplicaPath(survivor), 600'000));
  ASSERT_OK(disk.RemoveFile("identity"));
  StartNodes({&survivor});
  GetWorld().RunFor(1min);
  CutPower({&survivor});
  EXPECT_TRUE(IsReadable(0, 512 * kKiB));
  EXPECT_FALSE(IsReadable(0, kMiB));
}

// Below feature level 3, another cluster issues the same chunk ids.
TEST_F(SalvageTest, NeverServesAShortFoundReplicaWithOtherContent) {
  options_.master.control.initial_feature_level = kFeatureLevel2;
  StartSevenRacks();
  const FileLayout layout = client_.RunTask(client_.core->LocateFile("/data/file")).value();
  ServerNode& survivor = *SelectHolders().front();
  SimulatedDisk& disk = *survivor.disks.front();
  CutPower(SelectHolders());
  const Buffer data = Buffer::AllocateZeroed(kBlockBytes);
  const Buffer record =
      Buffer::Concatenate(EncodeRecord(layout.extents[0].chunk_id, {.length = kBlockBytes},
                                       ComputeBlockChecksums(0, data.GetView()), data));
  ASSERT_OK(disk.OverwriteBytes(GetReplicaPath(survivor), 0, record.GetView()));
  ASSERT_OK(disk.TruncateFile(GetReplicaPath(survivor), record.size()));
  ASSERT_OK(disk.RemoveFile("identity"));
  StartNodes({&survivor});
  GetWorld().RunFor(1min);
  EXPECT_EQ(SelectHolders().size(), 1);
  EXPECT_FALSE(IsReadable(0, 100));
}

TEST_F(SalvageTest, ShortReplicaWithOtherContentIsNotServedBesideAGoodOne) {
  options_.master.control.initial_feature_level = kFeatureLevel2;
  StartSevenRacks();
  ASSERT_OK(Administer(
      [](auto& request) { request.mutable_update_background_policy()->set_repair_rate(0); }));
  const FileLayout layout = client_.RunTask(client_.core->LocateFile("/data/file")).value();
  const auto files = FindReplicaFiles(0);
  const Nodes holders = SelectHolders();
  CutPower(holders);
  const Buffer data = Buffer::AllocateZeroed(kBlockBytes);
  const Buffer record =
      Buffer::Concatenate(EncodeRecord(layout.extents[0].chunk_id, {.length = kBlockBytes},
                                       ComputeBlockChecksums(0, data.GetView()), data));
  for (const auto& [disk, path] : std::span(files).subspan(1)) {
    ASSERT_OK(disk->OverwriteBytes(path, 0, record.GetView()));
    ASSERT_OK(disk->TruncateFile(path, record.size()));
  }
  StartNodes(holders);
  GetWorld().RunFor(5s);

  // A read then prefers the damaged replicas.
  files.front().first->GetConditions().access_latency = 2s;
  for (int count = 0; count < 10; ++count) EXPECT_TRUE(IsReadable(0, 100));
}

TEST_F(SalvageTest, ServesThePrefixOfATruncatedLastReplicaAtLevel2) {
  options_.master.control.trust_legacy_replicas = true;
  options_.master.control.initial_feature_level = kFeatureLevel2;
  StartSevenRacks();
  ServerNode& survivor = *SelectHolders().front();
  CutPower(SelectHolders());
  ASSERT_OK(survivor.disks.front()->TruncateFile(GetReplicaPath(survivor), 200'000));
  StartNodes({&survivor});
  GetWorld().RunFor(5s);
  EXPECT_TRUE(IsReadable(0, 2 * kBlockBytes));

  GetWorld().RunFor(1min);
  CutPower({&survivor});
  EXPECT_TRUE(IsReadable(0, 2 * kBlockBytes));
}

TEST_F(SalvageTest, FullClusterAcceptsWritesAfterAPurgeThatLeavesEveryChunkInUse) {
  options_.rack_count = 3;
  options_.chunkservers_per_rack = 1;
  options_.master.compaction_interval = 1s;
  StartCluster(0);
  content_ = Buffer::CopyFrom(GetWorld().GetRandom().GetBytes(kMiB / 4));
  constexpr int kFileCount = 160;
  for (int index = 0; index < kFileCount; ++index)
    ASSERT_OK(WriteFile(absl::StrFormat("/%d", index)));
  GetWorld().RunFor(15s);
  // Leaves only the reserve of 2%, which is less than one chunk.
  for (const ServerNode* node : SelectNodes()) {
    SimulatedDisk& disk = *node->disks.front();
    disk.GetConditions().capacity_bytes = disk.GetUsedBytes() * 100 / 98;
  }
  GetWorld().RunFor(5s);
  ASSERT_EQ(GetReason(WriteFile("/new")), ErrorReason::kNoSpace);
  for (int index = 0; index < kFileCount; ++index) {
    if (index % 4 == 0) continue;
    ASSERT_OK(
        client_.RunTask(client_.core->Remove(absl::StrFormat("/%d", index), {.purge = true})));
  }
  GetWorld().RunFor(1min);
  EXPECT_LT(SelectNodes().front()->disks.front()->GetUsedBytes(), kFileCount * content_.size() / 3);
  EXPECT_OK(WriteFile("/new"));
}

}  // namespace
}  // namespace rackfs
