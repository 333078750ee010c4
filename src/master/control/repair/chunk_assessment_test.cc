#include "master/control/repair/chunk_assessment.h"

#include <gmock/gmock.h>

namespace rackfs {
namespace {

using ::testing::ElementsAre;

constexpr ReplicaState kDamaged = ReplicaState::kDamaged;
constexpr ReplicaState kMissing = ReplicaState::kMissing;

// Disk N is in rack N, except that disk 5 is in rack 0.
class ChunkAssessmentTest : public ::testing::Test {
 protected:
  void SetCondition(DiskIndex disk, DiskCondition condition) {
    disks_[disk].condition = condition;
    disks_[disk].is_reachable = condition == DiskCondition::kHealthy;
  }

  ChunkAssessment Assess(const ReplicaList& replicas = {{0}, {1}, {2}}) const {
    return AssessChunk({replicas, policy_}, disks_, history_, move_);
  }

  std::vector<DiskView> disks_ = {{.rack = 0}, {.rack = 1}, {.rack = 2},
                                  {.rack = 3}, {.rack = 4}, {.rack = 0}};
  RedundancyPolicy policy_ = kStandardRedundancy;
  RepairHistory history_;
  std::optional<ReplicaMove> move_;
};

TEST_F(ChunkAssessmentTest, SuspectReplicaIsCountedButNotReplaced) {
  EXPECT_EQ(Assess().redundancy, Redundancy::kFull);
  SetCondition(0, DiskCondition::kOverdue);
  EXPECT_EQ(Assess().redundancy, Redundancy::kTwoRacks);
  EXPECT_FALSE(Assess().request);
}

TEST_F(ChunkAssessmentTest, ChunkWithOneCopyIsCopiedOnlyByADrain) {
  policy_ = RedundancyPolicy(1);
  EXPECT_EQ(Assess({{0}}).redundancy, Redundancy::kFull);
  EXPECT_FALSE(Assess({{0}}).request);
  EXPECT_THAT(Assess({{0}, {1}}).request->trimmed_disks, ElementsAre(1));
  disks_[0].is_draining = true;
  EXPECT_EQ(Assess({{0}}).request->priority, RepairPriority::kDrain);
  SetCondition(0, DiskCondition::kDead);
  EXPECT_EQ(Assess({{0}}).redundancy, Redundancy::kLost);
}

TEST_F(ChunkAssessmentTest, RebuiltSingleCopyMovesBeforeItsDeadReplicaExpires) {
  policy_ = RedundancyPolicy(1, kMinSafeMargin);
  SetCondition(0, DiskCondition::kDead);
  move_ = {.source = 1, .destination = 2};
  EXPECT_EQ(Assess({{0}, {1}}).request->preferred_destination, 2U);
  EXPECT_THAT(Assess({{0}, {1}, {2}}).request->trimmed_disks, ElementsAre(1));
  EXPECT_FALSE(Assess({{0}, {2}}).request);
}

TEST_F(ChunkAssessmentTest, MarginOfColdStripeDecidesTheUrgency) {
  disks_[3].is_draining = disks_[3].is_evacuated = true;
  policy_ = RedundancyPolicy(1, kMinSafeMargin);
  EXPECT_EQ(Assess({{3}}).request->priority, RepairPriority::kRepair);
  policy_ = RedundancyPolicy(1, kMinSafeMargin - 1);
  EXPECT_EQ(Assess({{3}}).request->priority, RepairPriority::kLastReplica);
}

TEST_F(ChunkAssessmentTest, RestoredCopiesAreNoRepairWhileTheMarginIsSafe) {
  policy_ = RedundancyPolicy(kReplicaCount, kMinSafeMargin);
  EXPECT_EQ(Assess({{0}}).redundancy, Redundancy::kFull);
  EXPECT_EQ(Assess({{0}}).request->priority, RepairPriority::kRebalance);
  EXPECT_EQ(Assess({{0}, {1, kDamaged}}).request->priority, RepairPriority::kRepair);
  policy_ = kStandardRedundancy;
  EXPECT_EQ(Assess({{0}}).redundancy, Redundancy::kOneRack);
  EXPECT_EQ(Assess({{0}}).request->priority, RepairPriority::kLastReplica);
}

TEST_F(ChunkAssessmentTest, DeadReplicaIsReplacedFromEitherSurvivor) {
  SetCondition(1, DiskCondition::kDead);
  EXPECT_EQ(Assess().request, (RepairRequest{.sources = {0, 2}, .kept_disks = {0, 2}}));
}

TEST_F(ChunkAssessmentTest, DiskThatIsListedAndUnlistedIsOneSource) {
  const ChunkAssessment assessment = AssessChunk(
      {.replicas = {{0, kDamaged}, {1, kDamaged}, {2, kDamaged}}}, disks_, history_, move_, {1, 3});
  EXPECT_THAT(assessment.request.value_or(RepairRequest()).sources, ElementsAre(0, 1, 2, 3));
}

TEST_F(ChunkAssessmentTest, LastReplicaIsCopiedBeforeTheOthersAreDead) {
  SetCondition(0, DiskCondition::kOverdue);
  SetCondition(1, DiskCondition::kSuspect);
  EXPECT_FALSE(Assess().request);
  SetCondition(1, DiskCondition::kOverdue);
  EXPECT_EQ(Assess().request.value().priority, RepairPriority::kLastReplica);
  EXPECT_FALSE(Assess({{0}, {1}, {2}, {3}}).request);
}

TEST_F(ChunkAssessmentTest, TwoReplicasInOneRackCountOnce) {
  SetCondition(2, DiskCondition::kDead);
  const ChunkAssessment assessment = Assess({{0}, {1}, {2}, {5}});
  EXPECT_EQ(assessment.redundancy, Redundancy::kTwoRacks);
  EXPECT_EQ(assessment.request.value().priority, RepairPriority::kRepair);
}

TEST_F(ChunkAssessmentTest, DamagedReplicaIsRepairedInPlaceUntilThatKeepsFailing) {
  const ReplicaList replicas = {{0}, {1, kDamaged}, {2}};
  EXPECT_EQ(Assess(replicas).request.value().preferred_destination, 1);
  history_ = {.failure_count = 2, .failed_destination = 1};
  EXPECT_FALSE(Assess(replicas).request.value().preferred_destination);
  EXPECT_EQ(Assess(replicas).request.value().avoided_destination, 1);
}

TEST_F(ChunkAssessmentTest, DamagedReplicasAreLostOnlyAfterAMergeOfAllHasFailed) {
  const ReplicaList replicas = {{0, kDamaged}, {1, kDamaged}, {2, kMissing}};
  EXPECT_EQ(Assess(replicas).redundancy, Redundancy::kNoLiveRack);
  EXPECT_TRUE(Assess(replicas).request.value().needs_all_sources);
  EXPECT_THAT(Assess(replicas).request.value().sources, ElementsAre(0, 1, 2));
  history_.has_unreadable_block = true;
  EXPECT_EQ(Assess(replicas).redundancy, Redundancy::kLost);
  SetCondition(1, DiskCondition::kSuspect);
  EXPECT_EQ(Assess(replicas).redundancy, Redundancy::kNoLiveRack);
}

TEST_F(ChunkAssessmentTest, ChunkOnSilentServersIsLostOnlyWhenAllAreDead) {
  SetCondition(0, DiskCondition::kDead);
  SetCondition(1, DiskCondition::kDead);
  SetCondition(2, DiskCondition::kOverdue);
  EXPECT_EQ(Assess().redundancy, Redundancy::kNoLiveRack);
  SetCondition(2, DiskCondition::kDead);
  EXPECT_EQ(Assess().redundancy, Redundancy::kLost);
  EXPECT_FALSE(Assess().request);
}

TEST_F(ChunkAssessmentTest, ReplacedReplicaStaysUntilItsServerReturnsOrExpires) {
  const ReplicaList replicas = {{0}, {1}, {2}, {3}};
  SetCondition(0, DiskCondition::kDead);
  EXPECT_FALSE(Assess(replicas).request);
  SetCondition(0, DiskCondition::kExpired);
  EXPECT_THAT(Assess(replicas).request.value().trimmed_disks, ElementsAre(0));
  SetCondition(0, DiskCondition::kHealthy);
  EXPECT_THAT(Assess(replicas).request.value().trimmed_disks, ElementsAre(3));
  EXPECT_EQ(Assess(replicas).redundancy, Redundancy::kSurplus);
}

TEST_F(ChunkAssessmentTest, TrimKeepsThreeHealthyRacks) {
  EXPECT_THAT(Assess({{0}, {5}, {1}, {2}}).request.value().sources, ElementsAre(0, 1, 2));
  SetCondition(1, DiskCondition::kSuspect);
  EXPECT_FALSE(Assess({{0}, {5}, {1}, {2}}).request);
}

TEST_F(ChunkAssessmentTest, DrainAddsBeforeItRemoves) {
  disks_[0].is_draining = true;
  EXPECT_EQ(Assess().redundancy, Redundancy::kFull);
  EXPECT_EQ(Assess().request.value().priority, RepairPriority::kDrain);
  EXPECT_THAT(Assess().request.value().kept_disks, ElementsAre(1, 2));
  EXPECT_THAT(Assess({{0}, {1}, {2}, {5}}).request.value().trimmed_disks, ElementsAre(0));
}

TEST_F(ChunkAssessmentTest, MoveToAFlappingServerEnds) {
  move_ = {.source = 1, .destination = 4};
  disks_[4].is_flapping = true;
  EXPECT_THAT(Assess({{0}, {1}, {2}, {4}}).request.value().trimmed_disks, ElementsAre(1));
}

TEST_F(ChunkAssessmentTest, MoveTrimsItsSource) {
  move_ = {.source = 1, .destination = 4};
  EXPECT_EQ(Assess().request.value().preferred_destination, 4);
  EXPECT_THAT(Assess({{0}, {1}, {2}, {4}}).request.value().trimmed_disks, ElementsAre(1));
  EXPECT_FALSE(Assess({{0}, {2}, {4}}).request);
}

}  // namespace
}  // namespace rackfs
