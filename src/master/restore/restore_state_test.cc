#include "master/restore/restore_state.h"

#include <gtest/gtest.h>

namespace rackfs {
namespace {

using enum RestoreState;

class RestoreStateTest : public testing::Test {
 protected:
  RestoreState GetState() const { return ComputeRestoreState(logged_, evidence_); }

  void ConfirmHistory() {
    evidence_.has_quorum_reported = true;
    evidence_.has_witness = true;
    evidence_.confirmed_history_version = logged_.history_version;
  }

  LoggedRestoreStatus logged_;
  RestoreEvidence evidence_;
};

TEST_F(RestoreStateTest, StartedMasterServesAfterTheReportsAndTheirCheck) {
  EXPECT_EQ(GetState(), kUnconfirmed);
  evidence_.has_quorum_reported = true;
  EXPECT_EQ(GetState(), kUnconfirmed);
  evidence_.has_witness = true;
  EXPECT_EQ(GetState(), kReported);
  ConfirmHistory();
  EXPECT_EQ(GetState(), kServing);
}

TEST_F(RestoreStateTest, RefutedRollbackNeedsNoNewConfirmation) {
  ConfirmHistory();
  evidence_.is_rollback_suspected = true;
  EXPECT_EQ(GetState(), kFreezing);
  evidence_.is_rollback_suspected = false;
  EXPECT_EQ(GetState(), kServing);
}

TEST_F(RestoreStateTest, AcceptedRestoreNeedsAConfirmationOfItsOwnHistoryVersion) {
  ConfirmHistory();
  logged_ = {.history_version = 1, .is_restore_pending = true};
  EXPECT_EQ(GetState(), kFreezing);
  logged_.is_frozen = true;
  EXPECT_EQ(GetState(), kFrozen);
  logged_ = {.history_version = 1, .is_restore_recent = true};
  EXPECT_EQ(GetState(), kReported);
  ConfirmHistory();
  EXPECT_EQ(GetState(), kRestored);
  logged_.is_restore_recent = false;
  EXPECT_EQ(GetState(), kServing);
}

TEST_F(RestoreStateTest, RestartedFrozenMasterNeedsAWitnessButNoQuorum) {
  logged_.is_frozen = true;
  EXPECT_EQ(GetState(), kUnconfirmed);
  evidence_.has_witness = true;
  EXPECT_EQ(GetState(), kFrozen);
}

TEST_F(RestoreStateTest, LaterRestoreOverridesAConfirmationAndAFreeze) {
  ConfirmHistory();
  evidence_.is_superseded = true;
  EXPECT_EQ(GetState(), kSuperseded);
  logged_.is_frozen = true;
  EXPECT_EQ(GetState(), kSuperseded);
}

TEST_F(RestoreStateTest, EachStateAdmitsItsOperations) {
  struct Expectation {
    RestoreState state;
    bool admits_queries;
    bool admits_commands;
    bool allows_changes;
  };
  for (const Expectation& expected : {Expectation{kUnconfirmed, false, false, false},
                                      {kReported, true, false, false},
                                      {kFreezing, false, false, false},
                                      {kFrozen, true, true, false},
                                      {kSuperseded, false, false, false},
                                      {kRestored, true, true, true},
                                      {kServing, true, true, true}}) {
    SCOPED_TRACE(static_cast<int>(expected.state));
    EXPECT_EQ(CheckAdmitsQueries(expected.state).ok(), expected.admits_queries);
    EXPECT_EQ(CheckAdmitsQueries(expected.state, /*needs_migration=*/true).ok(),
              expected.admits_queries && expected.state != RestoreState::kReported);
    EXPECT_EQ(CheckAdmitsCommands(expected.state).ok(), expected.admits_commands);
    EXPECT_EQ(AllowsChanges(expected.state), expected.allows_changes);
  }
}

}  // namespace
}  // namespace rackfs
