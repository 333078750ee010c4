#include "metadata/cluster/cluster_state.h"

#include <map>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/replica_digest.h"
#include "metadata/cluster/cluster_state_fixture.h"

namespace rackfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(ClusterStateTest, RefusesPlacementInTwoRacks) {
  EXPECT_TRUE(absl::IsUnavailable(AllocateChunk({1, 2, 5}).status()));
  EXPECT_EQ(state_.GetChunks().GetChunkCount(), 0U);
}

TEST_F(ClusterStateTest, RestartOfServerSealsItsChunksAgainstCommits) {
  ASSERT_OK_AND_ASSIGN(const ChunkId chunk_id, AllocateChunk());
  EXPECT_OK(state_.ValidateCommit(kSession, MakeCommit(chunk_id, 1)));
  EXPECT_EQ(GetReason(state_.ValidateCommit(kSession + 1, MakeCommit(chunk_id, 1))),
            ErrorReason::kChunkSealed);
  RegisterServer(2);
  EXPECT_EQ(GetReason(state_.ValidateCommit(kSession, MakeCommit(chunk_id, 1))),
            ErrorReason::kChunkSealed);
}

TEST_F(ClusterStateTest, CollectsUnreferencedChunkAndNeverReusesItsId) {
  const ChunkId chunk_id = CreateSealedChunk();
  EXPECT_EQ(state_.GetChunks().GetInventory(0).digest, HashReplica(chunk_id, kLength));
  DropReference(chunk_id);
  EXPECT_EQ(state_.GetChunks().GetInventory(0).digest, 0U);
  for (const DiskId disk_id : {1, 2, 3}) EXPECT_TRUE(GetDeletions(disk_id).contains(chunk_id));

  const ChunkId next_chunk_id = CreateSealedChunk();
  EXPECT_EQ(GetChunkSlot(next_chunk_id), GetChunkSlot(chunk_id));
  EXPECT_EQ(state_.GetChunks().FindChunk(chunk_id), nullptr);
}

TEST_F(ClusterStateTest, RemovedServerHasNoUnlistedReplicas) {
  const ChunkId chunk_id = CreateSealedChunk();
  FinishRepair(StartRepair(chunk_id, 5), chunk_id);
  TrimReplica(chunk_id, 1, "2, 3, 5");
  ASSERT_EQ(state_.FindUnlistedReplicas(chunk_id).size(), 1);
  ASSERT_OK(Apply("remove_server {name: 's1'}"));
  EXPECT_THAT(state_.FindUnlistedReplicas(chunk_id), IsEmpty());
}

TEST_F(ClusterStateTest, TrimsOnlyWhileThreeOtherRacksAreGood) {
  const ChunkId chunk_id = CreateSealedChunk();
  FinishRepair(StartRepair(chunk_id, 5), chunk_id);
  TrimReplica(chunk_id, 3, "1, 2, 5");
  TrimReplica(chunk_id, 3, "1, 2, 4");
  TrimReplica(chunk_id, 3, "1, 2, 3");
  EXPECT_THAT(GetDiskIds(chunk_id), ElementsAre(1, 2, 3, 5));

  TrimReplica(chunk_id, 1, "2, 3, 5");
  // A second leader's choice, made from the same four replicas.
  TrimReplica(chunk_id, 5, "1, 2, 3");
  EXPECT_THAT(GetDiskIds(chunk_id), ElementsAre(2, 3, 5));
  EXPECT_TRUE(GetDeletions(1).contains(chunk_id));
  EXPECT_THAT(GetDeletions(5), IsEmpty());
}

TEST_F(ClusterStateTest, DoesNotCountCopyIfDestinationRestarted) {
  const ChunkId chunk_id = CreateSealedChunk();
  const LogIndex task_id = StartRepair(chunk_id, 4);
  RegisterServer(4);
  FinishRepair(task_id, chunk_id);
  EXPECT_THAT(GetDiskIds(chunk_id), ElementsAre(1, 2, 3));
}

TEST_F(ClusterStateTest, DeletesOnlyOrphansThatThisHistoryIssued) {
  const ChunkId chunk_id = CreateSealedChunk();
  const auto delete_orphan = [&](DiskId disk_id, ChunkId orphan_id) {
    EXPECT_OK(
        Apply(absl::StrFormat("delete_orphans {disk_id: %d chunk_ids: %d}", disk_id, orphan_id)));
    return GetDeletions(disk_id).contains(orphan_id);
  };
  StartRepair(chunk_id, 4);
  EXPECT_FALSE(delete_orphan(1, chunk_id));
  EXPECT_FALSE(delete_orphan(4, chunk_id));
  EXPECT_FALSE(delete_orphan(5, chunk_id + 1));
  EXPECT_TRUE(delete_orphan(5, chunk_id));

  ASSERT_OK(Apply("start_epoch {epoch: 1}"));
  EXPECT_FALSE(delete_orphan(5, chunk_id));
}

TEST_F(ClusterStateTest, AcceptanceKeepsOnlyTheDeletionsOfChunksRemovedBeforeTheFreeze) {
  ASSERT_OK(Apply("raise_feature_level {feature_level: 3}"));
  const ChunkId purged_id = CreateSealedChunk();
  const ChunkId staged_id = CreateSealedChunk();
  const ChunkId live_id = CreateSealedChunk();
  ASSERT_OK(Apply(absl::StrFormat("delete_orphans {disk_id: 4 chunk_ids: %d}", live_id)));
  DropReference(purged_id);
  ASSERT_OK(Apply("freeze_cluster {reason: 'first restore'}"));
  DropReference(staged_id);
  ASSERT_OK(Apply("freeze_cluster {reason: 'second restore'}"));
  ClusterState copy;
  for (const std::string& record : ReadAllRecords(*state_.CreateSnapshotReader())) {
    ASSERT_OK(copy.LoadSnapshotRecord(record));
  }
  ASSERT_OK(copy.FinishLoading());

  proto::ClusterCommand command;
  command.mutable_start_epoch()->set_epoch(1);
  ASSERT_OK(copy.ApplyCommand(command));

  EXPECT_THAT(copy.GetPendingDeletions(0), ElementsAre(testing::Key(purged_id)));
  EXPECT_THAT(copy.GetPendingDeletions(3), IsEmpty());
}

TEST_F(ClusterStateTest, AcceptanceAtLevel2DropsAllDeletions) {
  ASSERT_OK(Apply("raise_feature_level {feature_level: 2}"));
  DropReference(CreateSealedChunk());
  ASSERT_OK(Apply("freeze_cluster {reason: 'restore'}"));
  ASSERT_OK(Apply("start_epoch {epoch: 1}"));
  EXPECT_THAT(GetDeletions(1), IsEmpty());
}

TEST_F(ClusterStateTest, RefusesClonedDiskAndRackChange) {
  CreateSealedChunk();
  EXPECT_TRUE(
      absl::IsAlreadyExists(Apply("register_server {name: 'x' rack: 'r1' disks {disk_id: 1}}")));
  EXPECT_TRUE(absl::IsFailedPrecondition(
      Apply("register_server {name: 's1' rack: 'r2' disks {disk_id: 1}}")));
}

TEST_F(ClusterStateTest, SnapshotKeepsRackChangesAndUnlistedReplicas) {
  const ChunkId chunk_id = CreateSealedChunk();
  ASSERT_OK(Apply("raise_feature_level {feature_level: 2}"));
  ASSERT_OK(Apply("register_server {name: 's1' rack: 'r2' disks {disk_id: 1}}"));
  ASSERT_OK(Apply(absl::StrFormat("delete_orphans {disk_id: 4 chunk_ids: %d}", chunk_id)));
  ClusterState copy;
  for (const std::string& record : ReadAllRecords(*state_.CreateSnapshotReader())) {
    ASSERT_OK(copy.LoadSnapshotRecord(record));
  }
  ASSERT_OK(copy.FinishLoading());
  EXPECT_TRUE(copy.GetServers().GetDisk(0).has_changed_rack);
  EXPECT_THAT(copy.FindUnlistedReplicas(chunk_id), ElementsAre(3));

  FinishRepair(StartRepair(chunk_id, 4), chunk_id);
  EXPECT_THAT(state_.FindUnlistedReplicas(chunk_id), IsEmpty());
}

TEST_F(ClusterStateTest, SnapshotIsPointInTimeAndCanonical) {
  const ChunkId repaired_chunk_id = CreateSealedChunk();
  FinishRepair(StartRepair(repaired_chunk_id, 4), repaired_chunk_id);
  StartRepair(repaired_chunk_id, 5);
  ASSERT_OK(AllocateChunk());
  DropReference(CreateSealedChunk());

  const std::vector<std::string> expected_records = ReadAllRecords(*state_.CreateSnapshotReader());
  const std::unique_ptr<SnapshotReader> reader = state_.CreateSnapshotReader();
  DropReference(repaired_chunk_id);
  EXPECT_EQ(ReadAllRecords(*reader), expected_records);

  ClusterState loaded_state;
  for (const std::string& record : expected_records)
    ASSERT_OK(loaded_state.LoadSnapshotRecord(record));
  ASSERT_OK(loaded_state.FinishLoading());
  EXPECT_EQ(ReadAllRecords(*loaded_state.CreateSnapshotReader()), expected_records);
  EXPECT_EQ(loaded_state.GetChunks().GetChunkCount(), 2U);
  EXPECT_EQ(loaded_state.GetChunks().GetInventory(3).digest,
            HashReplica(repaired_chunk_id, kLength));
  EXPECT_TRUE(loaded_state.IsRepairRunning(repaired_chunk_id, 4));
}

TEST_F(ClusterStateTest, ChunkIdsAreClusterSpecificFromLevel3) {
  const ChunkId old_chunk_id = CreateSealedChunk();
  EXPECT_FALSE(IsClusterSpecific(old_chunk_id));
  DropReference(old_chunk_id);
  ASSERT_OK(Apply("initialize_cluster {history_id: 7 feature_level: 3}"));

  const ChunkId chunk_id = CreateSealedChunk();
  EXPECT_TRUE(IsClusterSpecific(chunk_id));
  EXPECT_EQ(GetChunkSlot(chunk_id), GetChunkSlot(old_chunk_id));
  EXPECT_TRUE(state_.GetChunks().WasIssued(old_chunk_id, /*epoch=*/0));
  DropReference(chunk_id);
  EXPECT_EQ(CreateSealedChunk(), chunk_id + 1);
}

TEST_F(ClusterStateTest, AbsentDiskGetsThePathThatAMovedDiskHasVacated) {
  ASSERT_OK(Apply("raise_feature_level {feature_level: 3}"));
  const auto register_disks = [&](const std::map<std::string, DiskId>& disks) {
    std::string text = "register_server {name: 's6' rack: 'r6'";
    for (const auto& [path, id] : disks) {
      absl::StrAppendFormat(&text, " disks {disk_id: %d path: '%s'}", id, path);
    }
    EXPECT_OK(Apply(text + "}"));
  };
  const auto get_path = [&](DiskId disk_id) {
    return state_.GetServers().GetDisk(*state_.GetServers().FindDisk(disk_id)).path;
  };
  register_disks({{"a", 10}, {"b", 11}, {"c", 12}});
  register_disks({{"a", 13}, {"b", 11}, {"c", 12}});

  register_disks({{"a", 11}, {"b", 12}});
  EXPECT_EQ(get_path(13), "c");
  EXPECT_EQ(get_path(10), "a");

  register_disks({{"b", 11}, {"c", 12}});
  EXPECT_EQ(get_path(13), "a");
}

}  // namespace
}  // namespace rackfs
