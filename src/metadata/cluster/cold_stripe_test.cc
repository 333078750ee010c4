#include <absl/strings/str_join.h>
#include <gmock/gmock.h>

#include "metadata/cluster/cluster_state_fixture.h"

namespace rackfs {
namespace {

using absl::StrFormat;

// Each cold stripe is RS(4,3) with one member for a rack. Data is on the disks 1, 2 and 3.
class ColdStripeTest : public ClusterStateTest {
 protected:
  ColdStripeTest() {
    EXPECT_OK(Apply("raise_feature_level {feature_level: 4}"));
    for (int number = 6; number <= 8; ++number) RegisterServer(number);
    for (ChunkId& chunk_id : chunk_ids_) {
      chunk_id = CreateSealedChunk();
      EXPECT_OK(Apply(StrFormat("confirm_seals {chunk_ids: %d}", chunk_id)));
    }
  }

  void TearDown() override { ReloadState(); }

  // `single_copy_disk`, unless it is zero, becomes the only disk of the first two chunks.
  void ReloadState(DiskId single_copy_disk = 0) {
    const std::vector<std::string> records = ReadAllRecords(*state_.CreateSnapshotReader());
    std::destroy_at(&state_);
    std::construct_at(&state_);
    for (const std::string& bytes : records) {
      proto::ClusterSnapshotRecord record;
      ASSERT_TRUE(record.ParseFromString(bytes));
      for (int start = 0; single_copy_disk != 0 && !record.chunk_words().empty() && start < 16;
           start += 8) {
        record.set_chunk_words(start + 1, 1U << 31);
        record.set_chunk_words(start + 5, *state_.GetServers().FindDisk(single_copy_disk));
        record.set_chunk_words(start + 6, kUnusedDiskIndex);
        record.set_chunk_words(start + 7, kUnusedDiskIndex);
      }
      ASSERT_OK(state_.LoadSnapshotRecord(record.SerializeAsString()));
    }
    ASSERT_OK(state_.FinishLoading());
  }

  absl::StatusOr<Stripe> StartStripe(const std::vector<ChunkId>& chunk_ids,
                                     const std::vector<std::string>& placements = {"6", "7", "8"},
                                     const char* code = kColdCode) {
    RETURN_IF_ERROR(
        Apply(StrFormat("start_stripe {code {data_position_count: 4 %s} data_chunk_ids: [%s] "
                        "parity_placements {disk_ids: [%s]}}",
                        code, absl::StrJoin(chunk_ids, ","),
                        absl::StrJoin(placements, "]} parity_placements {disk_ids: ["))));
    return *state_.GetStripes().FindStripe(log_index_);
  }

  std::string FormatCommit(const Stripe& stripe) {
    std::string text = StrFormat("stripe_id: %d", stripe.stripe_id);
    for (const ChunkId chunk_id : stripe.GetParityChunkIds()) {
      const DiskIndex disk = state_.GetChunks().GetReplicas(chunk_id).front().disk_index;
      text +=
          StrFormat(" parities {stored_disk_ids: %d}", state_.GetServers().GetDisk(disk).disk_id);
    }
    return text;
  }

  absl::Status CommitStripe(const Stripe& stripe, const std::string& fields = "") {
    return Apply(StrFormat("commit_stripe {%s %s}", FormatCommit(stripe), fields));
  }

  absl::Status RemoveStripe(const Stripe& stripe, const char* release) {
    return Apply(
        StrFormat("remove_stripe {stripe_id: %d release {%s}}", stripe.stripe_id, release));
  }

  static constexpr char kColdCode[] = "storage_class: STORAGE_CLASS_COLD max_members_per_rack: 1";
  std::array<ChunkId, 3> chunk_ids_ = {};
};

TEST_F(ColdStripeTest, ParityHasOneCopyAndOutlivesItsStripeForLaggingMasters) {
  ASSERT_OK_AND_ASSIGN(const Stripe stripe, StartStripe({chunk_ids_[0], chunk_ids_[1]}));
  ReloadState();
  ASSERT_OK(CommitStripe(stripe));
  const ChunkId parity_id = stripe.chunk_ids.back();
  EXPECT_TRUE(state_.GetChunks().FindChunk(parity_id)->is_single_copy);
  EXPECT_EQ(state_.GetChunks().GetReplicas(parity_id).size(), 1U);
  EXPECT_FALSE(state_.GetChunks().FindChunk(chunk_ids_[0])->is_single_copy);
  EXPECT_EQ(state_.GetStripes().GetCommittedColdCount(), 1U);
  ASSERT_OK(Apply(StrFormat("remove_stripe {stripe_id: %d}", stripe.stripe_id)));
  EXPECT_TRUE(state_.GetMemberHolds().IsHeld(parity_id));
}

TEST_F(ColdStripeTest, RefusesUnsafeCodeAndPlacement) {
  const std::vector<ChunkId> chunk_ids = {chunk_ids_[0]};
  EXPECT_TRUE(absl::IsInvalidArgument(StartStripe(chunk_ids, {"6", "7"}).status()));
  EXPECT_TRUE(absl::IsInvalidArgument(
      StartStripe(chunk_ids, {"6", "7", "8"},
                  StrFormat("%s max_members_per_zone: 2", kColdCode).c_str())
          .status()));
  EXPECT_TRUE(absl::IsFailedPrecondition(StartStripe(chunk_ids, {"6", "7", "7"}).status()));
  EXPECT_TRUE(absl::IsFailedPrecondition(StartStripe(chunk_ids, {"1", "5", "7"}).status()));
  EXPECT_TRUE(absl::IsUnavailable(StartStripe(chunk_ids, {"6", "7", "2, 3, 8"}).status()));
}

TEST_F(ColdStripeTest, StandardReplacementMayOmitOnlyColdMembers) {
  const auto encode_standard = [&](const std::vector<ChunkId>& chunk_ids) -> absl::Status {
    ASSIGN_OR_RETURN(const Stripe stripe, StartStripe(chunk_ids, {"2, 3, 4"}, ""));
    return CommitStripe(stripe);
  };
  ASSERT_OK(encode_standard({chunk_ids_.begin(), chunk_ids_.end()}));
  ASSERT_OK(CommitStripe(StartStripe({chunk_ids_[0]}).value()));
  EXPECT_TRUE(absl::IsFailedPrecondition(encode_standard({chunk_ids_[1]})));
  ASSERT_OK(encode_standard({chunk_ids_[1], chunk_ids_[2]}));
  EXPECT_FALSE(state_.GetStripes().IsCommittedMember(chunk_ids_[0]));
}

TEST_F(ColdStripeTest, ChunkWithoutThreeGoodCopiesCannotLeaveItsStripe) {
  ASSERT_OK_AND_ASSIGN(const Stripe stripe, StartStripe({chunk_ids_[0], chunk_ids_[1]}));
  ASSERT_OK(CommitStripe(stripe));
  ASSERT_OK_AND_ASSIGN(const Stripe replacement, StartStripe({chunk_ids_[1]}));
  ASSERT_OK(Apply(StrFormat("mark_replicas {disk_id: 2 damaged_chunk_ids: %d}", chunk_ids_[0])));
  EXPECT_TRUE(absl::IsFailedPrecondition(CommitStripe(replacement)));
  EXPECT_TRUE(absl::IsFailedPrecondition(
      Apply(StrFormat("remove_stripe {stripe_id: %d}", stripe.stripe_id))));
}

TEST_F(ColdStripeTest, ReplacementMustContainAndSpreadTheSingleCopies) {
  ASSERT_OK(CommitStripe(StartStripe({chunk_ids_[0], chunk_ids_[1]}).value()));
  ReloadState(/*single_copy_disk=*/1);
  EXPECT_EQ(state_.GetChunks().GetOverhead(kAdministratorTeamId).single_copy_bytes,
            int64_t{2 * kLength});
  EXPECT_TRUE(absl::IsFailedPrecondition(StartStripe({chunk_ids_[0]}).status()));
  EXPECT_TRUE(absl::IsFailedPrecondition(StartStripe({chunk_ids_[0]}, {"2, 3, 4"}, "").status()));
  ASSERT_OK_AND_ASSIGN(const Stripe crowded, StartStripe({chunk_ids_[0], chunk_ids_[1]}));
  EXPECT_THAT(std::string(CommitStripe(crowded).message()),
              testing::HasSubstr("shares its server"));
  ASSERT_OK(Apply(StrFormat("remove_stripe {stripe_id: %d}", crowded.stripe_id)));
  DropReference(chunk_ids_[1]);
  ASSERT_OK(CommitStripe(StartStripe({chunk_ids_[0], chunk_ids_[2]}).value()));
}

TEST_F(ColdStripeTest, RestoredChunkDependsOnItsStripeUntilItHasThreeReplicas) {
  ASSERT_OK(CommitStripe(StartStripe({chunk_ids_[0], chunk_ids_[1]}).value()));
  ReloadState(/*single_copy_disk=*/1);
  const ChunkId chunk_id = chunk_ids_[0];
  ASSERT_OK(Apply(StrFormat("restore_copies {chunk_ids: %d}", chunk_id)));
  for (const DiskId disk_id : {2, 3}) {
    ReloadState();
    EXPECT_TRUE(state_.DependsOnColdStripe(chunk_id));
    EXPECT_THAT(state_.GetChunks().GetIrregularSlots(),
                testing::ElementsAre(GetChunkSlot(chunk_id)));
    FinishRepair(StartRepair(chunk_id, disk_id), chunk_id);
    TrimReplica(chunk_id, disk_id, "1");
  }
  EXPECT_FALSE(state_.DependsOnColdStripe(chunk_id));
  EXPECT_TRUE(state_.GetChunks().GetIrregularSlots().empty());
}

TEST_F(ColdStripeTest, SingleCopyIsTrimmedOnlyBesideAnotherGoodReplica) {
  ASSERT_OK_AND_ASSIGN(const Stripe stripe, StartStripe({chunk_ids_[0]}));
  ASSERT_OK(CommitStripe(stripe));
  const ChunkId parity_id = stripe.chunk_ids.back();
  ASSERT_OK(Apply(StrFormat("restore_copies {chunk_ids: %d}", parity_id)));
  TrimReplica(parity_id, 8, "8");
  TrimReplica(parity_id, 8, "4");
  TrimReplica(parity_id, 8, "");
  FinishRepair(StartRepair(parity_id, 4), parity_id);
  EXPECT_THAT(GetDiskIds(parity_id), testing::ElementsAre(8, 4));
  TrimReplica(parity_id, 8, "4");
  EXPECT_THAT(GetDiskIds(parity_id), testing::ElementsAre(4));
}

TEST_F(ColdStripeTest, Level5ReleasesAMemberOnlyWithThreeHealthyCopiesAndAnotherStripe) {
  ASSERT_OK(Apply("raise_feature_level {feature_level: 5}"));
  ASSERT_OK_AND_ASSIGN(const Stripe cold, StartStripe({chunk_ids_[0]}));
  ASSERT_OK(CommitStripe(cold));
  EXPECT_TRUE(absl::IsFailedPrecondition(RemoveStripe(cold, "healthy_disk_ids: [1, 2, 3]")));
  ASSERT_OK_AND_ASSIGN(const Stripe standard, StartStripe({chunk_ids_[0]}, {"2, 3, 4"}, ""));
  ASSERT_OK(CommitStripe(standard));
  EXPECT_TRUE(absl::IsFailedPrecondition(RemoveStripe(cold, "healthy_disk_ids: [1, 2, 4]")));
  ASSERT_OK(RemoveStripe(cold, "healthy_disk_ids: [1, 2, 3]"));
  EXPECT_TRUE(state_.GetMemberHolds().IsHeld(chunk_ids_[0]));

  EXPECT_TRUE(absl::IsFailedPrecondition(RemoveStripe(standard, "healthy_disk_ids: [1, 2, 3]")));
  // A hold counts like a reference, but needs no other stripe.
  DropReference(chunk_ids_[0]);
  EXPECT_TRUE(absl::IsFailedPrecondition(RemoveStripe(standard, "allows_no_parity: true")));
  EXPECT_OK(RemoveStripe(standard, "healthy_disk_ids: [1, 2, 3]"));
}

TEST_F(ColdStripeTest, ReplacedStripeIsRetiredWhileItsParityIsHeld) {
  const auto replace_stripe = [&] {
    const Stripe stripe = StartStripe({chunk_ids_[0]}).value();
    EXPECT_OK(CommitStripe(stripe));
    return stripe;
  };
  const auto count_stripes = [&] {
    return state_.GetRetiredStripes().ListStripesOfChunk(chunk_ids_[0]).size();
  };
  replace_stripe();
  const Stripe stripe = replace_stripe();
  ASSERT_OK(Apply("raise_feature_level {feature_level: 5}"));
  replace_stripe();
  EXPECT_EQ(count_stripes(), 2U);

  ReloadState();
  ASSERT_EQ(count_stripes(), 1U);
  EXPECT_EQ(state_.GetRetiredStripes().ListStripesOfChunk(chunk_ids_[0]).front()->chunk_ids,
            stripe.chunk_ids);

  for (const ChunkId chunk_id : stripe.GetParityChunkIds()) state_.ReleaseMemberHold(chunk_id);
  state_.EndCommand();
  EXPECT_EQ(count_stripes(), 0U);
  EXPECT_TRUE(state_.GetRetiredStripes().GetPersistentStripes().empty());
}

TEST_F(ColdStripeTest, Level5DividesAStripeOnlyInOneCommitAndHoldsItsMembers) {
  ASSERT_OK(Apply("raise_feature_level {feature_level: 5}"));
  ASSERT_OK(CommitStripe(StartStripe({chunk_ids_[0], chunk_ids_[1]}).value()));
  ASSERT_OK_AND_ASSIGN(const Stripe first, StartStripe({chunk_ids_[0]}));
  ASSERT_OK_AND_ASSIGN(const Stripe second, StartStripe({chunk_ids_[1], chunk_ids_[2]}));
  const auto commit_with = [&](const std::string& further_stripe) {
    return CommitStripe(first, StrFormat("further_stripes {%s}", further_stripe));
  };
  EXPECT_TRUE(
      absl::IsFailedPrecondition(CommitStripe(first, "release {healthy_disk_ids: [1, 2, 3]}")));
  EXPECT_TRUE(absl::IsInvalidArgument(commit_with(FormatCommit(first))));
  EXPECT_TRUE(absl::IsNotFound(commit_with("stripe_id: 1")));
  EXPECT_EQ(state_.GetStripes().GetPendingStripeIds().size(), 2U);
  ASSERT_OK(commit_with(FormatCommit(second)));
  EXPECT_EQ(state_.GetStripes().GetStripeCount(), 2U);
  EXPECT_EQ(state_.GetStripes().GetCommittedColdCount(), 2U);
  EXPECT_TRUE(state_.GetMemberHolds().IsHeld(chunk_ids_[0]));
}

}  // namespace
}  // namespace rackfs
