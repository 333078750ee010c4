#include "master/control/liveness/rollback_detector.h"

#include <gmock/gmock.h>

#include "common/testing.h"

namespace rackfs {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;

// The leader has history 7, epoch 2 and ballot round 5. Its entries are 100 to 150.
class StampConflictTest : public ::testing::Test {
 protected:
  void SetUp() override {
    proto::ClusterCommand command;
    command.mutable_initialize_cluster()->set_history_id(7);
    ASSERT_OK(state_.ApplyCommand(command));
    command.mutable_start_epoch()->set_epoch(2);
    ASSERT_OK(state_.ApplyCommand(command));
  }

  std::string FindConflict(uint64_t history_id, uint32_t epoch, uint64_t round, LogIndex index,
                           std::optional<uint64_t> entry_boot_id = std::nullopt) const {
    proto::LeaderStamp stamp;
    stamp.set_history_id(history_id);
    stamp.set_epoch(epoch);
    stamp.set_ballot_round(round);
    stamp.set_applied_log_index(index);
    return FindStampConflict(stamp, state_, {.ballot = {.round = 5}, .first_log_index = 100}, 150,
                             entry_boot_id);
  }

  ClusterState state_;
};

TEST_F(StampConflictTest, AcceptsStampsOfThisLog) {
  EXPECT_THAT(FindConflict(0, 0, 0, 0), IsEmpty());
  EXPECT_THAT(FindConflict(7, 1, 9, 900), IsEmpty());
  EXPECT_THAT(FindConflict(7, 2, 4, 99), IsEmpty());
  EXPECT_THAT(FindConflict(7, 2, 5, 150), IsEmpty());
}

TEST_F(StampConflictTest, NamesWhatThisLogLacks) {
  EXPECT_THAT(FindConflict(8, 0, 1, 1), HasSubstr("server_history_id"));
  EXPECT_THAT(FindConflict(7, 3, 1, 1), HasSubstr("server_epoch=3"));
  EXPECT_THAT(FindConflict(7, 2, 6, 1), HasSubstr("server_ballot_round=6"));
  EXPECT_THAT(FindConflict(7, 2, 5, 151), HasSubstr("server_log_index=151"));
}

TEST_F(StampConflictTest, DetectsARollbackAfterTheLogHasGrownPastTheLostEntries) {
  EXPECT_THAT(FindConflict(7, 2, 4, 120), HasSubstr("master_log_index=99"));
}

TEST_F(StampConflictTest, RequiresThatTheSenderAppendedTheEntryAtItsAppliedIndex) {
  EXPECT_THAT(FindConflict(7, 2, 3, 90, /*entry_boot_id=*/0), IsEmpty());
  EXPECT_THAT(FindConflict(7, 2, 3, 90, /*entry_boot_id=*/1), HasSubstr("log_index=90"));
}

}  // namespace
}  // namespace rackfs
