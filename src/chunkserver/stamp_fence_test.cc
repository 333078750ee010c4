#include "chunkserver/testing.h"

namespace rackfs {
namespace {

// The parameter says whether the power is cut before each command.
class StampFenceTest : public ChunkserverTest, public ::testing::WithParamInterface<bool> {
 protected:
  struct Stamp {
    uint64_t history_id = 77;
    uint32_t epoch = 0;
    uint64_t round = 5;
    uint64_t boot_id = 0;
    uint64_t first_index = 10;
    uint64_t applied_index = 20;
  };

  void UseStamp(const Stamp& stamp) {
    stamp_.set_history_id(stamp.history_id);
    stamp_.set_epoch(stamp.epoch);
    stamp_.set_ballot_round(stamp.round);
    stamp_.set_ballot_boot_id(stamp.boot_id);
    stamp_.set_first_log_index(stamp.first_index);
    stamp_.set_applied_log_index(stamp.applied_index);
  }

  // Returns true if a deletion with `stamp` removes a new replica.
  bool CanDelete(const Stamp& stamp) {
    if (GetParam()) CyclePower(first_);
    const TestChunk chunk = WriteChunk({&first_}, MakeChunk(10));
    UseStamp(stamp);
    const bool is_confirmed = Await(Delete(first_, chunk)) == kOk;
    EXPECT_EQ(first_.FindReplicaPath(chunk).empty(), is_confirmed);
    return is_confirmed;
  }

  void SetUp() override {
    first_.disk->GetConditions().survival_probability = 0;
    ASSERT_TRUE(CanDelete({}));
  }
};

TEST_P(StampFenceTest, RefusesAnotherHistory) {
  EXPECT_FALSE(CanDelete({.history_id = 0}));
  EXPECT_FALSE(CanDelete({.history_id = 78, .epoch = 9, .round = 99, .first_index = 99}));
  EXPECT_TRUE(CanDelete({}));
}

TEST_P(StampFenceTest, RefusesAnOlderBallotOrEpoch) {
  EXPECT_TRUE(CanDelete({.applied_index = 15}));
  EXPECT_TRUE(CanDelete({.boot_id = 1, .first_index = 21, .applied_index = 21}));
  EXPECT_FALSE(CanDelete({}));
  EXPECT_TRUE(CanDelete({.epoch = 1, .round = 1, .first_index = 1}));
  EXPECT_FALSE(CanDelete({.round = 99, .first_index = 99}));
}

TEST_P(StampFenceTest, RefusesEverythingAfterARollbackUntilTheEpochRises) {
  EXPECT_FALSE(CanDelete({.round = 6, .first_index = 20}));
  // A refused request reaches the disks with the next periodic check.
  world_.RunFor(2s);
  EXPECT_FALSE(CanDelete({.round = 7, .first_index = 500, .applied_index = 500}));
  EXPECT_TRUE(CanDelete({.epoch = 1, .round = 7, .first_index = 15}));
}

TEST_P(StampFenceTest, RemembersAndReportsTheHighestAppliedIndex) {
  EXPECT_TRUE(CanDelete({.applied_index = 50}));
  EXPECT_EQ(AwaitHeartbeat(first_).highest_stamp().applied_log_index(), 50);
  EXPECT_FALSE(CanDelete({.round = 6, .first_index = 40}));
  EXPECT_EQ(GetRegistration(first_).highest_stamp().applied_log_index(), 50);
}

TEST_P(StampFenceTest, SurvivesADamagedSector) {
  ASSERT_OK(first_.disk->FlipBit("fence", 10));
  EXPECT_FALSE(CanDelete({.history_id = 78}));
}

TEST_P(StampFenceTest, DoesNotActOnAStampThatItCannotPersist) {
  const TestChunk chunk = WriteChunk({&first_}, MakeChunk(10));
  UseStamp({.round = 6, .first_index = 21});
  first_.disk->GetConditions().failing_sync_count = 1000;
  EXPECT_EQ(Await(Delete(first_, chunk)), kRetry);
  EXPECT_TRUE(HasContent(first_, chunk));
}

INSTANTIATE_TEST_SUITE_P(, StampFenceTest, ::testing::Bool());

}  // namespace
}  // namespace rackfs
