#include "metadata/cluster/reduction_checks.h"

#include <gmock/gmock.h>

#include "metadata/cluster/cluster_state_fixture.h"

namespace rackfs {
namespace {

using absl::StrFormat;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

// A cold stripe with one member for a rack. Its two data members are on the disks 1, 2 and 3, and
// its parity on 6, 7 and 8.
class ReductionTest : public ClusterStateTest {
 protected:
  ReductionTest() {
    EXPECT_OK(Apply("raise_feature_level {feature_level: 4}"));
    for (int number = 6; number <= 8; ++number) RegisterServer(number);
    for (ChunkId* chunk_id : {&first_id_, &second_id_}) {
      *chunk_id = CreateSealedChunk();
      EXPECT_OK(Apply(StrFormat("confirm_seals {chunk_ids: %d}", *chunk_id)));
    }
    EXPECT_OK(Apply(StrFormat(
        "start_stripe {code {data_position_count: 4 storage_class: STORAGE_CLASS_COLD "
        "max_members_per_rack: 1} data_chunk_ids: [%d, %d] parity_placements {disk_ids: 6} "
        "parity_placements {disk_ids: 7} parity_placements {disk_ids: 8}}",
        first_id_, second_id_)));
    stripe_id_ = log_index_;
    EXPECT_THAT(Reduce(), HasSubstr("no committed cold stripe"));
    EXPECT_OK(
        Apply(StrFormat("commit_stripe {stripe_id: %d parities {stored_disk_ids: 6} "
                        "parities {stored_disk_ids: 7} parities {stored_disk_ids: 8}}",
                        stripe_id_)));
    replicated_index_ = verification_index_ = log_index_;
  }

  // Returns the message of the refusal, which must leave all replicas, or an empty one.
  std::string Reduce(const char* disk_ids = "1, 2, 6, 7, 8", ChunkId other_chunk_id = 0) {
    const std::vector<DiskId> old_disk_ids = GetDiskIds(first_id_);
    const absl::Status status = Apply(StrFormat(
        "reduce_copies {stripe_id: %d verified_disk_ids: [%s] verification_log_index: %d "
        "chunk_ids: [%d, %d] replicated_log_index: %d backup_lifetime_ms: %d}",
        stripe_id_, disk_ids, verification_index_, first_id_,
        other_chunk_id != 0 ? other_chunk_id : first_id_, replicated_index_, backup_lifetime_ms_));
    EXPECT_EQ(state_.GetChunks().FindChunk(first_id_)->is_single_copy, status.ok());
    EXPECT_TRUE(status.ok() || GetDiskIds(first_id_) == old_disk_ids);
    return std::string(status.message());
  }

  ChunkId GetParityId() const {
    return state_.GetStripes().FindStripe(stripe_id_)->chunk_ids.back();
  }

  ChunkId first_id_ = 0;
  ChunkId second_id_ = 0;
  StripeId stripe_id_ = 0;
  LogIndex replicated_index_ = 0;
  LogIndex verification_index_ = 0;
  uint64_t backup_lifetime_ms_ = 1000;
};

TEST_F(ReductionTest, KeepsTheVerifiedReplicaOfTheNamedChunks) {
  EXPECT_EQ(Reduce("3, 1, 6, 7, 8"), "");
  EXPECT_THAT(GetDiskIds(first_id_), ElementsAre(3));
  EXPECT_THAT(state_.FindUnlistedReplicas(first_id_), ElementsAre(0, 1));
  EXPECT_THAT(GetDiskIds(second_id_), ElementsAre(1, 2, 3));
  EXPECT_EQ(Reduce("3, 1, 6, 7, 8", second_id_), "");
  EXPECT_THAT(GetDiskIds(second_id_), ElementsAre(1));
  EXPECT_TRUE(
      absl::IsFailedPrecondition(Apply(StrFormat("remove_stripe {stripe_id: %d}", stripe_id_))));
}

TEST_F(ReductionTest, NeedsAGoodReplicaOfEveryMember) {
  EXPECT_THAT(Reduce("1, 2, 6, 7"), HasSubstr("needs one verified disk"));
  EXPECT_THAT(Reduce("1, 2, 7, 6, 8"), HasSubstr("no good replica"));
  EXPECT_THAT(Reduce("4, 2, 6, 7, 8"), HasSubstr("no good replica"));
  EXPECT_THAT(Reduce("99, 2, 6, 7, 8"), HasSubstr("no good replica"));
  ASSERT_OK(Apply("declare_server_dead {name: 's2'}"));
  EXPECT_THAT(Reduce(), HasSubstr("not on an available"));
  ASSERT_OK(Apply(StrFormat("mark_replicas {disk_id: 8 missing_chunk_ids: %d}", GetParityId())));
  EXPECT_THAT(Reduce("1, 3, 6, 7, 8"), HasSubstr("no good replica"));
}

TEST_F(ReductionTest, NeedsTheSpreadAlsoOfMembersThatKeepTheirCopies) {
  EXPECT_THAT(Reduce("1, 1, 6, 7, 8"), HasSubstr("shares its server"));
  FinishRepair(StartRepair(second_id_, 5), second_id_);
  EXPECT_THAT(Reduce("1, 5, 6, 7, 8"), HasSubstr("limit of its rack"));
}

TEST_F(ReductionTest, RefusesDisksThatDrainOrHaveRestartedSinceTheVerification) {
  ASSERT_OK(Apply("set_draining {disk_ids: 1 is_draining: true}"));
  EXPECT_THAT(Reduce(), HasSubstr("is draining"));
  RegisterServer(7);
  EXPECT_THAT(Reduce("3, 2, 6, 7, 8"), HasSubstr("has restarted"));
  verification_index_ = log_index_;
  EXPECT_EQ(Reduce("3, 2, 6, 7, 8"), "");
}

TEST_F(ReductionTest, RefusesOtherChunksAndBusyMembers) {
  EXPECT_THAT(Reduce("1, 2, 6, 7, 8", CreateSealedChunk()), HasSubstr("no data member"));
  const LogIndex task_id = StartRepair(first_id_, 3);
  EXPECT_THAT(Reduce(), HasSubstr("under repair"));
  FinishRepair(task_id, first_id_);
  ASSERT_OK(
      Apply(StrFormat("start_stripe {code {data_position_count: 4} data_chunk_ids: %d "
                      "parity_placements {disk_ids: [2, 3, 4]}}",
                      second_id_)));
  EXPECT_THAT(Reduce("1, 2, 6, 7, 8", second_id_), HasSubstr("in another stripe"));
  ASSERT_OK(Apply("freeze_cluster {reason: 'test'}"));
  EXPECT_THAT(Reduce(), HasSubstr("frozen"));
}

TEST_F(ReductionTest, NeedsTheCommitOnEveryMasterAndInAFinishedBackup) {
  const LogIndex commit_index = replicated_index_--;
  EXPECT_THAT(Reduce(), HasSubstr("a master is behind"));
  ++replicated_index_;
  ASSERT_OK(Apply("start_backup {}"));
  EXPECT_THAT(Reduce(), HasSubstr("backup"));
  ASSERT_OK(Apply(StrFormat("finish_backup {log_index: %d}", commit_index - 1)));
  EXPECT_THAT(Reduce(), HasSubstr("backup"));
  ASSERT_OK(Apply(StrFormat("finish_backup {log_index: %d}", commit_index)));
  EXPECT_EQ(Reduce(), "");
}

TEST_F(ReductionTest, IgnoresABackupThatHasOutlivedItsLifetime) {
  ASSERT_OK(Apply("start_backup {}"));
  const Stripe& stripe = *state_.GetStripes().FindStripe(stripe_id_);
  EXPECT_TRUE(FindRecoveryObstacle(state_, stripe, -5000, log_index_, 1000));
  EXPECT_TRUE(FindRecoveryObstacle(state_, stripe, 999, log_index_, 1000));
  EXPECT_FALSE(FindRecoveryObstacle(state_, stripe, 1000, log_index_, 1000));
}

}  // namespace
}  // namespace rackfs
