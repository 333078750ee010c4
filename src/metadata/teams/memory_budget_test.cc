#include "metadata/teams/memory_budget.h"

#include <random>

#include "metadata/metadata_limits.h"
#include "metadata/state_fixture.h"
#include "protocol/request_batch.h"

namespace rackfs::metadata {
namespace {

class MemoryBudgetTest : public StateFixture {
 protected:
  MemoryBudgetTest() {
    AddTeam("a");
    AddTeam("b");
    SelectClient("a");
    initial_bytes_ = GetBudget().GetClusterBytes();
  }

  MemoryBudget GetBudget() { return GetState().GetMemoryBudget(limits_); }
  int64_t GetOwnBytes() { return GetBudget().GetTeamBytes(GetClient().principal.team_id); }
  void RaiseFeatureLevel() { ApplyText("cluster {raise_feature_level {feature_level: 2}}"); }

  absl::StatusOr<int64_t> CheckRequest(const std::string& text) {
    const auto request = ParseText<proto::MutationRequest>(text);
    proto::ClientCommand command;
    command.set_team_id(GetClient().principal.team_id);
    if (IsBatchable(request)) {
      AppendToBatch(request, *command.mutable_batch());
    } else {
      *command.mutable_request() = request;
    }
    return GetBudget().CheckCommand(command);
  }

  // Gives /a/tree two to the power of `count` entries, of which few have been copied.
  void NestSnapshots(int count) {
    ASSERT_OK(Mutate("create_directory {path: '/a/tree'}"));
    for (int index = 0; index < count; ++index) {
      ASSERT_OK(Mutate(
          StrFormat("create_snapshot {source: '/a/tree' destination: '/a/tree/%d'}", index)));
    }
  }

  // The last result of each session remains.
  void ExpectNoCharges() {
    EXPECT_LE(std::abs(GetBudget().GetClusterBytes() - initial_bytes_), 200);
  }

  MemoryLimits limits_ = {.cluster_bytes = 1 * kMiB, .team_share = 0.5};
  int64_t initial_bytes_ = 0;
};

TEST_F(MemoryBudgetTest, RefusesASnapshotBeyondTheShareOfItsTeam) {
  NestSnapshots(10);
  EXPECT_OK(CheckRequest("create_snapshot {source: '/a/tree/9' destination: '/a/s'}"));
  EXPECT_THAT(CheckRequest("create_snapshot {source: '/a/tree' destination: '/a/s'}"),
              HasReason(ErrorReason::kQuotaExceeded));
}

TEST_F(MemoryBudgetTest, ExhaustedTeamCanRetryAndPurgeAndIsChargedUntilCollection) {
  NestSnapshots(11);
  const std::string create = "create_directory {path: '/a/d'}";
  EXPECT_THAT(CheckRequest(create), HasReason(ErrorReason::kQuotaExceeded));
  EXPECT_OK(CheckRequest(StrFormat("session_id: %d sequence: %d create_snapshot {}",
                                   GetClient().session_id, GetClient().last_sequence)));
  const std::string purge = "remove {path: '/a/tree' recursive: true purge: true}";
  EXPECT_OK(CheckRequest(purge));
  const int64_t charged_bytes = GetOwnBytes();
  ASSERT_OK(Mutate(purge));
  EXPECT_GT(GetOwnBytes(), charged_bytes / 2);
  FinishMaintenance();
  EXPECT_OK(CheckRequest(create));
  ExpectNoCharges();
}

TEST_F(MemoryBudgetTest, GranteeIsServedButCannotAddToAnExhaustedTeam) {
  ASSERT_OK(Mutate("set_grant {team: 'a' grantee: 'b' level: ACCESS_LEVEL_WRITE}"));
  NestSnapshots(11);
  SelectClient("b");
  EXPECT_OK(CheckRequest("create_directory {path: '/b/d'}"));
  EXPECT_THAT(CheckRequest("create_directory {path: '/a/d'}"),
              HasReason(ErrorReason::kQuotaExceeded));
}

TEST_F(MemoryBudgetTest, UnacknowledgedResultsOfPurgesAreBounded) {
  const auto format_request = [](int sequence) {
    return StrFormat(
        "sequence: %d first_pending_sequence: 1 remove {path: '/a/%0250d' purge: true}", sequence,
        0);
  };
  for (int sequence = 1; CheckRequest(format_request(sequence)).ok(); ++sequence) {
    ASSERT_THAT(Mutate(format_request(sequence)), HasCode(StatusCode::kNotFound));
  }
  EXPECT_LE(GetOwnBytes(), limits_.cluster_bytes / 2 + int64_t{kKiB});
  EXPECT_OK(CheckRequest("close_session {}"));
}

TEST_F(MemoryBudgetTest, AdministratorCancelsCopiesOfLevel1ThatExceedTheMemory) {
  NestSnapshots(24);
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));
  EXPECT_FALSE(GetBudget().CanCompleteCopies());
  SelectClient("admin");
  const std::string purge = "remove {path: '/a/tree' recursive: true purge: true}";
  ASSERT_OK(CheckRequest(purge));
  ASSERT_OK(Mutate(purge));
  RaiseFeatureLevel();
  for (int count = 0; count < 100; ++count) {
    ApplyText("maintain_namespace {is_copying_paused: true}");
    ASSERT_OK(LoadRecords(GetRecords(), GetState()));
  }
  ExpectNoCharges();
}

TEST_F(MemoryBudgetTest, SnapshotsOfOneTeamDoNotHoldUpThatOfAnother) {
  limits_.cluster_bytes = 8 * kGiB;
  RaiseFeatureLevel();
  NestSnapshots(20);
  EXPECT_THAT(CheckRequest("create_snapshot {source: '/a/tree' destination: '/a/s'}"),
              HasReason(ErrorReason::kOverloaded));
  SelectClient("b");
  PutFiles("/b/d", 2000);
  const std::string snapshot = "create_snapshot {source: '/b/d' destination: '/b/s'}";
  ASSERT_OK(CheckRequest(snapshot));
  ASSERT_OK(Mutate(snapshot));
  for (size_t count = 0; count < kMaxPendingSnapshots; ++count) RunMaintenanceStep();
  EXPECT_OK(GetFileInfo("/b/s/f01999"));
}

TEST_F(MemoryBudgetTest, ConcatenationsCollectTheGarbageOfEarlierOnes) {
  RaiseFeatureLevel();
  ASSERT_OK(CommitData("create {path: '/a/part'}", 1, 8));
  auto request = ParseText<proto::MutationRequest>("concatenate {target {path: '/a/file'}}");
  for (int count = 0; count < 2000; ++count) {
    request.mutable_concatenate()->add_sources()->mutable_file()->set_path("/a/part");
  }
  ASSERT_OK(Mutate(request));
  const int64_t file_bytes = GetOwnBytes();
  for (int count = 0; count < 20; ++count) {
    ASSERT_OK(Mutate("remove {path: '/a/file' purge: true}"));
    ASSERT_OK(Mutate(request));
  }
  EXPECT_LT(GetOwnBytes(), 2 * file_bytes);
}

// Starts at level 1, because a cancelled copy stays charged until it is collected or loaded.
TEST_F(MemoryBudgetTest, ChargesOfRandomRequestsEqualThoseOfTheLoadedStateAndEndWithAPurge) {
  PutFiles("/a/0/0", 1500);
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto choose_path = [&] {
    std::string path = "/a";
    for (uint64_t count = 1 + random() % 3; count > 0; --count)
      path += StrFormat("/%d", random() % 3);
    return path;
  };
  for (int step = 0; step < 200; ++step) {
    const std::string path = choose_path();
    const std::string other_path = choose_path();
    const std::vector<std::string> requests = {
        StrFormat("create_snapshot {source: '%s' destination: '%s'}", path, other_path),
        StrFormat("create_snapshot {source: '/a/0' destination: '%s'}", path),
        StrFormat("rename {source: '%s' destination: '%s-renamed' overwrite: true}", path,
                  other_path),
        StrFormat("remove {path: '%s/1' recursive: true purge: %d}", path, step % 2),
        StrFormat("undelete {path: '%s/1'}", path),
        StrFormat("update_file {file {path: '%s'} set_attributes {key: 'k%d'}}", path, step),
        StrFormat("truncate {file {path: '/a/0/0/f01400'} size: %d}", step),
        StrFormat("create_staging_file {target {path: '/a/f'} key: '%s' attributes {key: 'k'}}",
                  path)};
    const std::string& request = requests[random() % requests.size()];
    limits_.cluster_bytes = 6 * kMiB;
    if (CheckRequest(request).ok()) Mutate(request).IgnoreError();
    if (step % 5 != 0) continue;
    CommitData("file {path: '/a/0/0/f01400'} record_append {}", 1, 200).IgnoreError();
    if (step % 15 == 0) RunMaintenanceStep();
    MetadataState loaded_state;
    ASSERT_OK(LoadRecords(GetRecords(), loaded_state));
    ASSERT_EQ(loaded_state.GetMemoryBudget(limits_).GetClusterBytes(),
              GetBudget().GetClusterBytes())
        << step;
  }
  RaiseFeatureLevel();
  for (const std::string& name : ListNames("/a")) {
    ASSERT_OK(Mutate(StrFormat("remove {path: '/a/%s' recursive: true}", name)));
  }
  AdvanceTime(2 * kLifetimeMs);
  FinishMaintenance();
  ExpectNoCharges();
}

}  // namespace
}  // namespace rackfs::metadata
