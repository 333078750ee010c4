#include <functional>

#include <absl/strings/str_join.h>
#include <gmock/gmock.h>

#include "common/replica_digest.h"
#include "metadata/cluster/cluster_state_fixture.h"

namespace rackfs {
namespace {

using absl::StrFormat;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using Record = proto::ClusterSnapshotRecord;

// Each stripe is RS(4,2), with parity on the disks 2, 3 and 4. Disk 5 stages the second member.
class StripeCommandsTest : public ClusterStateTest {
 protected:
  StripeCommandsTest() { EXPECT_OK(Apply("raise_feature_level {feature_level: 4}")); }

  ChunkId CreateConfirmedChunk(uint64_t length = kLength) {
    const ChunkId chunk_id = CreateSealedChunk(length);
    EXPECT_OK(Apply(StrFormat("confirm_seals {chunk_ids: %d}", chunk_id)));
    return chunk_id;
  }

  absl::StatusOr<Stripe> StartStripe(const std::vector<ChunkId>& chunk_ids,
                                     const char* code = "data_position_count: 4") {
    RETURN_IF_ERROR(
        Apply(StrFormat("start_stripe {code {%s} data_chunk_ids: [%s] "
                        "parity_placements {disk_ids: [2, 3, 4] staging_disk_id: 2} "
                        "parity_placements {disk_ids: [2, 3, 4] staging_disk_id: 5}}",
                        code, absl::StrJoin(chunk_ids, ","))));
    return *GetStripes().FindStripe(log_index_);
  }

  absl::Status CommitStripe(const Stripe& stripe, const char* stored_disk_ids = "2, 3, 4",
                            const char* options = "") {
    return Apply(
        StrFormat("commit_stripe {stripe_id: %d parities {crc32c: 7 stored_disk_ids: [2, 3, 4]} "
                  "parities {crc32c: 8 stored_disk_ids: [%s]} %s}",
                  stripe.stripe_id, stored_disk_ids, options));
  }

  Stripe EncodeChunks(const std::vector<ChunkId>& chunk_ids) {
    Stripe stripe = StartStripe(chunk_ids).value();
    EXPECT_OK(CommitStripe(stripe));
    return stripe;
  }

  absl::Status RemoveStripe(const Stripe& stripe) {
    return Apply(StrFormat("remove_stripe {stripe_id: %d}", stripe.stripe_id));
  }

  // Loads a snapshot of `state_` into `copy`, after `edit_record` has changed each record.
  absl::Status LoadSnapshot(ClusterState& copy, const std::function<void(Record&)>& edit_record) {
    for (const std::string& bytes : ReadSnapshot(state_)) {
      Record record;
      EXPECT_TRUE(record.ParseFromString(bytes));
      edit_record(record);
      RETURN_IF_ERROR(copy.LoadSnapshotRecord(record.SerializeAsString()));
    }
    return copy.FinishLoading();
  }

  static std::vector<std::string> ReadSnapshot(ClusterState& state) {
    return ReadAllRecords(*state.CreateSnapshotReader());
  }

  const StripeTable& GetStripes() const { return state_.GetStripes(); }
  const ChunkTable& GetChunks() const { return state_.GetChunks(); }

  const ChunkId first_id_ = CreateConfirmedChunk();
  const ChunkId second_id_ = CreateConfirmedChunk(2 * kLength);
};

TEST_F(StripeCommandsTest, CommitSealsParityAtTheLengthOfTheLongestMember) {
  ASSERT_OK_AND_ASSIGN(const Stripe stripe, StartStripe({first_id_, second_id_}));
  const std::span<const ChunkId> parity_ids = stripe.GetParityChunkIds();
  EXPECT_EQ(GetStripes().FindCommittedStripe(first_id_), nullptr);
  ASSERT_OK(CommitStripe(stripe, "2, 4"));

  EXPECT_THAT(GetStripes().GetPendingStripeIds(), IsEmpty());
  for (const ChunkId chunk_id : stripe.chunk_ids) {
    EXPECT_THAT(GetStripes().ListStripesOfChunk(chunk_id), ElementsAre(stripe.stripe_id));
  }
  EXPECT_EQ(GetStripes().FindCommittedStripe(first_id_)->commit_log_index, log_index_);
  EXPECT_EQ(GetStripes().FindCommittedStripe(first_id_ + 1), nullptr);
  EXPECT_EQ(GetChunks().FindChunk(parity_ids[1])->crc32c, 8U);
  EXPECT_EQ(GetChunks().FindReplica(parity_ids[1], 2), ReplicaState::kMissing);
  EXPECT_EQ(GetChunks().GetInventory(3).digest,
            HashReplica(parity_ids[0], 2 * kLength) ^ HashReplica(parity_ids[1], 2 * kLength));
}

TEST_F(StripeCommandsTest, StagingReplicaIsDeletedOnlyAfterTheCommit) {
  ASSERT_OK_AND_ASSIGN(const Stripe stripe, StartStripe({first_id_}));
  const ChunkId parity_id = stripe.GetParityChunkIds()[1];
  ASSERT_OK(Apply(StrFormat("delete_orphans {disk_id: 5 chunk_ids: %d}", parity_id)));
  EXPECT_THAT(GetDeletions(5), IsEmpty());
  ASSERT_OK(CommitStripe(stripe));
  EXPECT_TRUE(GetDeletions(5).contains(parity_id));
  EXPECT_THAT(GetDeletions(2), IsEmpty());
}

TEST_F(StripeCommandsTest, RefusedCommandsChangeNothing) {
  const Stripe committed = EncodeChunks({CreateConfirmedChunk(), CreateConfirmedChunk()});
  DropReference(committed.chunk_ids[0]);
  ASSERT_OK_AND_ASSIGN(const Stripe pending, StartStripe({second_id_}));
  const ChunkId open_id = AllocateChunk().value();
  const ChunkId unconfirmed_id = CreateSealedChunk();
  const std::vector<std::string> expected_records = ReadSnapshot(state_);

  for (const ChunkId chunk_id : {first_id_, second_id_, open_id, unconfirmed_id, first_id_ + 1,
                                 committed.chunk_ids[0], committed.chunk_ids[2]}) {
    EXPECT_TRUE(absl::IsFailedPrecondition(
        StartStripe({first_id_, committed.chunk_ids[1], chunk_id}).status()));
  }
  for (const char* code :
       {"", "data_position_count: 255", "data_position_count: 4294967295",
        "data_position_count: 4 matrix: 9", "data_position_count: 4 storage_class: 9"}) {
    EXPECT_TRUE(absl::IsInvalidArgument(StartStripe({first_id_}, code).status())) << code;
  }
  EXPECT_TRUE(absl::IsInvalidArgument(StartStripe({}).status()));
  EXPECT_TRUE(absl::IsInvalidArgument(
      StartStripe({first_id_}, "data_position_count: 4 storage_class: STORAGE_CLASS_COLD")
          .status()));
  for (const char* stored_disk_ids : {"", "1", "2, 2", "2, 5"}) {
    EXPECT_TRUE(absl::IsInvalidArgument(CommitStripe(pending, stored_disk_ids)));
  }
  EXPECT_TRUE(absl::IsInvalidArgument(CommitStripe(pending, "2", "parities {}")));
  EXPECT_EQ(ReadSnapshot(state_), expected_records);
}

TEST_F(StripeCommandsTest, FaultOfAParityDiskAbortsTheStripeAndEachAttemptHasNewIds) {
  absl::btree_set<ChunkId> parity_ids;
  for (const std::string_view fault :
       {"declare_server_dead {name: 's4'}", "set_draining {disk_ids: 4 is_draining: true}",
        "register_server {name: 's4' rack: 'r4' disks {disk_id: 4}}",
        "mark_replicas {disk_id: 4 damaged_chunk_ids: ", "seal_chunks {chunk_ids: "}) {
    SCOPED_TRACE(fault);
    ASSERT_OK_AND_ASSIGN(const Stripe stripe, StartStripe({first_id_, second_id_}));
    ASSERT_OK(Apply(fault.ends_with('}') ? std::string(fault)
                                         : StrFormat("%s%d}", fault, stripe.chunk_ids.back())));
    EXPECT_TRUE(absl::IsNotFound(CommitStripe(stripe)));
    EXPECT_EQ(GetChunks().GetChunkCount(), 2U);
    for (const ChunkId parity_id : stripe.GetParityChunkIds()) {
      EXPECT_TRUE(parity_ids.insert(parity_id).second);
      EXPECT_TRUE(GetDeletions(4).contains(parity_id));
    }
    RegisterServer(4);
    ASSERT_OK(Apply("set_draining {disk_ids: 4}"));
  }
}

TEST_F(StripeCommandsTest, DamagedDataReplicaDoesNotAbortTheStripe) {
  ASSERT_OK_AND_ASSIGN(const Stripe stripe, StartStripe({first_id_}));
  ASSERT_OK(Apply(StrFormat("mark_replicas {disk_id: 1 damaged_chunk_ids: %d}", first_id_)));
  EXPECT_OK(CommitStripe(stripe));
}

TEST_F(StripeCommandsTest, VacantMemberIsKeptUnchargedUntilAllAreVacant) {
  const ChunkId third_id = CreateConfirmedChunk();
  const Stripe stripe = EncodeChunks({first_id_, second_id_, third_id});
  DropReference(second_id_, /*time_unix_ms=*/50);
  DropReference(third_id, /*time_unix_ms=*/60);
  EXPECT_EQ(GetChunks().GetChunkCount(), 5U);
  EXPECT_THAT(GetDeletions(1), IsEmpty());
  EXPECT_EQ(GetChunks().GetOverhead(kAdministratorTeamId), ChunkOverhead{.chunk_count = 1});
  EXPECT_EQ(GetChunks().CountUnreferencedBytes(), 0);
  EXPECT_THAT(GetStripes().GetVacancies(), ElementsAre(Pair(50, stripe.stripe_id)));

  DropReference(first_id_);
  EXPECT_EQ(GetChunks().GetChunkCount(), 0U);
  EXPECT_EQ(GetChunks().GetOverhead(kStripeOwner), ChunkOverhead());
  EXPECT_EQ(GetStripes().GetStripeCount(), 0U);
  EXPECT_THAT(GetStripes().GetVacancies(), IsEmpty());
  EXPECT_EQ(GetDeletions(2).size(), 5U);
}

TEST_F(StripeCommandsTest, PendingStripePinsAMemberThatIsPurgedBeforeTheCommit) {
  ASSERT_OK_AND_ASSIGN(const Stripe stripe, StartStripe({first_id_, second_id_}));
  DropReference(first_id_, /*time_unix_ms=*/50);
  ASSERT_OK(CommitStripe(stripe));
  EXPECT_NE(GetChunks().FindChunk(first_id_), nullptr);
  EXPECT_THAT(GetStripes().GetVacancies(), ElementsAre(Pair(50, stripe.stripe_id)));

  ASSERT_OK(RemoveStripe(stripe));
  EXPECT_EQ(GetChunks().GetChunkCount(), 1U);
  EXPECT_THAT(GetDiskIds(second_id_), ElementsAre(1, 2, 3));
}

TEST_F(StripeCommandsTest, HeldMemberKeepsItsStripe) {
  DropReference(second_id_);
  EncodeChunks({first_id_});
  state_.HoldChunkForBackup(first_id_);
  DropReference(first_id_);
  EXPECT_EQ(GetChunks().GetChunkCount(), 3U);
  EXPECT_EQ(state_.CountCollectedChunks(first_id_), 3U);
  state_.ReleaseMemberHold(first_id_);
  state_.EndCommand();
  EXPECT_EQ(GetChunks().GetChunkCount(), 0U);
}

TEST_F(StripeCommandsTest, ReplacementNeedsAllReferencedMembersAndTakesEffectAtItsCommit) {
  const Stripe old_stripe = EncodeChunks({first_id_, second_id_});
  EXPECT_TRUE(absl::IsFailedPrecondition(StartStripe({first_id_}).status()));
  DropReference(second_id_);
  ASSERT_OK_AND_ASSIGN(const Stripe stripe, StartStripe({first_id_}));
  EXPECT_EQ(GetStripes().FindCommittedStripe(first_id_)->stripe_id, old_stripe.stripe_id);
  ASSERT_OK(CommitStripe(stripe));
  EXPECT_THAT(GetStripes().ListStripesOfChunk(first_id_), ElementsAre(stripe.stripe_id));
  EXPECT_EQ(GetChunks().GetChunkCount(), 3U);
  EXPECT_TRUE(GetDeletions(1).contains(second_id_));
}

TEST_F(StripeCommandsTest, ReplacementCanHoldTheOldParity) {
  const ChunkId old_parity_id = EncodeChunks({first_id_}).chunk_ids.back();
  ASSERT_OK(CommitStripe(StartStripe({first_id_, second_id_}).value(), "2, 3, 4",
                         "holds_replaced_members: true"));
  EXPECT_FALSE(state_.GetMemberHolds().IsHeld(first_id_));
  EXPECT_NE(GetChunks().FindChunk(old_parity_id), nullptr);
  state_.ReleaseMemberHold(old_parity_id);
  state_.EndCommand();
  EXPECT_EQ(GetChunks().FindChunk(old_parity_id), nullptr);
}

TEST_F(StripeCommandsTest, RestoreAbortsPendingStripesWithoutDeletingTheirParity) {
  const Stripe committed = EncodeChunks({first_id_});
  ASSERT_OK_AND_ASSIGN(const Stripe pending, StartStripe({first_id_}));
  ASSERT_OK(Apply("freeze_cluster {reason: 'restored'}"));
  EXPECT_TRUE(absl::IsUnavailable(StartStripe({second_id_}).status()));
  EXPECT_TRUE(absl::IsUnavailable(CommitStripe(pending)));
  EXPECT_TRUE(absl::IsUnavailable(RemoveStripe(committed)));
  ASSERT_OK(Apply("start_epoch {epoch: 1}"));
  EXPECT_THAT(GetStripes().ListStripesOfChunk(first_id_), ElementsAre(committed.stripe_id));
  EXPECT_EQ(GetChunks().GetChunkCount(), 4U);
  EXPECT_THAT(GetDeletions(4), IsEmpty());
}

TEST_F(StripeCommandsTest, SnapshotRestoresStripesAndZonesAsOfItsCapture) {
  ASSERT_OK(Apply("register_server {name: 's6' rack: 'r6' zone: 'east'}"));
  const Stripe committed = EncodeChunks({first_id_, second_id_});
  DropReference(second_id_, /*time_unix_ms=*/50);
  ASSERT_OK_AND_ASSIGN(const Stripe pending, StartStripe({first_id_}));
  ClusterState copy;
  ASSERT_OK(LoadSnapshot(copy, [](Record& /*record*/) {}));
  EXPECT_THAT(copy.GetStripes().ListStripesOfChunk(first_id_),
              ElementsAre(pending.stripe_id, committed.stripe_id));
  EXPECT_EQ(copy.GetStripes().GetVacancies(), GetStripes().GetVacancies());
  EXPECT_EQ(copy.GetChunks().GetOverhead(kStripeOwner), GetChunks().GetOverhead(kStripeOwner));
  EXPECT_TRUE(copy.IsRepairRunning(pending.chunk_ids.back(), 4));
  EXPECT_EQ(copy.GetServers().GetServer(5).zone, "east");

  const std::unique_ptr<SnapshotReader> reader = state_.CreateSnapshotReader();
  ASSERT_OK(CommitStripe(pending));
  EXPECT_EQ(ReadAllRecords(*reader), ReadSnapshot(copy));
}

TEST_F(StripeCommandsTest, RefusesSnapshotWithMalformedStripe) {
  EncodeChunks({first_id_, second_id_});
  const std::function<void(Record&)> edits[] = {
      [](Record& record) { record.mutable_stripes(0)->set_stripe_id(0); },
      [](Record& record) { record.mutable_stripes(0)->clear_code(); },
      [](Record& record) { record.mutable_stripes(0)->clear_commit_log_index(); },
      [](Record& record) { record.mutable_stripes(0)->add_staging_disk_ids(1); },
      [](Record& record) { record.mutable_stripes(0)->mutable_data_chunk_ids()->RemoveLast(); },
      [&](Record& record) { record.mutable_stripes(0)->add_data_chunk_ids(first_id_); },
      [&](Record& record) { record.mutable_stripes(0)->add_data_chunk_ids(first_id_ + 1); },
      [](Record& record) {
        record.MergeFrom(Record(record));
        record.mutable_stripes(1)->set_stripe_id(1);
      }};
  for (const auto& edit_record : edits) {
    ClusterState copy;
    EXPECT_TRUE(absl::IsDataLoss(LoadSnapshot(copy, [&](Record& record) {
      if (!record.stripes().empty()) edit_record(record);
    })));
  }
}

TEST_F(StripeCommandsTest, ChunkWithOneCopyRequiresItsColdStripe) {
  const Stripe stripe = EncodeChunks({first_id_});
  const auto load_single_copy = [&](ClusterState& copy, proto::StorageClass storage_class) {
    return LoadSnapshot(copy, [&](Record& record) {
      for (auto& stored : *record.mutable_stripes()) {
        stored.mutable_code()->set_storage_class(storage_class);
      }
      if (record.chunk_words().empty()) return;
      record.set_chunk_words(1, 1U << 31);
      record.set_chunk_words(6, kUnusedDiskIndex);
      record.set_chunk_words(7, kUnusedDiskIndex);
    });
  };
  ClusterState standard_copy;
  EXPECT_TRUE(absl::IsDataLoss(load_single_copy(standard_copy, proto::STORAGE_CLASS_STANDARD)));

  ClusterState cold_copy;
  ASSERT_OK(load_single_copy(cold_copy, proto::STORAGE_CLASS_COLD));
  EXPECT_EQ(cold_copy.GetChunks().GetReplicas(first_id_).size(), 1U);
  EXPECT_FALSE(cold_copy.GetChunks().GetInventory(1).slots.contains(GetChunkSlot(first_id_)));
  proto::ClusterCommand command;
  command.mutable_remove_stripe()->set_stripe_id(stripe.stripe_id);
  EXPECT_TRUE(absl::IsFailedPrecondition(cold_copy.ApplyCommand(command)));
}

}  // namespace
}  // namespace rackfs
