#include "metadata/state_fixture.h"

namespace rackfs::metadata {
namespace {

class LockTableTest : public StateFixture {
 protected:
  void SetUp() override {
    ApplyText("cluster {raise_feature_level {feature_level: 2}}");
    file_id_ = PutFile("/file", 1).value().file_id();
    AddClient("second", {.key_id = kInitialAdministratorKeyId});
  }

  absl::StatusOr<proto::MutationResponse> SetLock(const std::string& mode, int first_byte,
                                                  int last_byte, const std::string& fields = "") {
    return Mutate(StrFormat(
        "set_lock {file {file_id: %d} lock {mode: MODE_%s first_byte: %d last_byte: %d %s}}",
        file_id_, mode, first_byte, last_byte, fields));
  }

  bool TryLock(const std::string& mode, int first_byte, int last_byte,
               const std::string& fields = "") {
    return !SetLock(mode, first_byte, last_byte, fields).value().has_conflicting_lock();
  }

  FileId file_id_ = 0;
};

TEST_F(LockTableTest, ConflictsNeedAnotherOwnerAnOverlapAndAnExclusiveLock) {
  EXPECT_TRUE(TryLock("SHARED", 0, 9));
  EXPECT_TRUE(TryLock("EXCLUSIVE", 5, 5));
  EXPECT_FALSE(TryLock("SHARED", 5, 5, "owner: 1"));
  SelectClient("admin");
  EXPECT_TRUE(TryLock("SHARED", 0, 4));
  EXPECT_FALSE(TryLock("SHARED", 0, 5));
  EXPECT_FALSE(TryLock("EXCLUSIVE", 9, 20));
  EXPECT_TRUE(TryLock("EXCLUSIVE", 10, 20));
  EXPECT_TRUE(TryLock("EXCLUSIVE", 0, 20, "is_flock: true"));
}

TEST_F(LockTableTest, ReleaseSplitsARangeAndSurvivesASnapshot) {
  EXPECT_TRUE(TryLock("EXCLUSIVE", 0, 9));
  EXPECT_TRUE(TryLock("UNLOCKED", 3, 6));
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));
  SelectClient("admin");
  EXPECT_FALSE(TryLock("SHARED", 2, 6));
  EXPECT_FALSE(TryLock("SHARED", 3, 7));
  EXPECT_TRUE(TryLock("EXCLUSIVE", 3, 6));
}

TEST_F(LockTableTest, LimitCountsMergedRanges) {
  for (int index = 0; index < 1024; ++index) ASSERT_OK(SetLock("SHARED", 2 * index, 2 * index));
  EXPECT_THAT(SetLock("SHARED", 9000, 9000), HasCode(StatusCode::kResourceExhausted));
  EXPECT_OK(SetLock("SHARED", 1, 1));
  EXPECT_OK(SetLock("SHARED", 9000, 9000));
}

TEST_F(LockTableTest, ReaderCannotExcludeAWriter) {
  AddTeam("owner");
  AddTeam("reader");
  SelectClient("owner");
  ASSERT_OK(Mutate("set_grant {team: 'owner' grantee: 'reader' level: ACCESS_LEVEL_READ}"));
  file_id_ = PutFile("/owner/file", 1).value().file_id();
  SelectClient("reader");
  EXPECT_THAT(SetLock("EXCLUSIVE", 0, 0), HasCode(StatusCode::kPermissionDenied));
  for (int offset = 0; SetLock("SHARED", offset, offset).ok();) offset += 2;
  SelectClient("admin");
  EXPECT_TRUE(TryLock("SHARED", 2, 2));

  SelectClient("owner");
  EXPECT_FALSE(TryLock("EXCLUSIVE", 0, 0));
  const auto try_revoking = [&](int last_byte) {
    return !Mutate(StrFormat("set_lock {file {file_id: %d} revokes_readers: true "
                             "lock {mode: MODE_EXCLUSIVE last_byte: %d}}",
                             file_id_, last_byte))
                .value()
                .has_conflicting_lock();
  };
  EXPECT_FALSE(try_revoking(2));
  EXPECT_TRUE(try_revoking(0));
  SelectClient("reader");
  EXPECT_FALSE(SetLock("UNLOCKED", 0, 0).value().had_locks());
}

TEST_F(LockTableTest, RevocationFencesTheHolderUntilItsLastRelease) {
  ApplyText("cluster {raise_feature_level {feature_level: 3}}");
  AddTeam("owner");
  AddTeam("guest");
  const auto set_grant = [&](const std::string& level) {
    SelectClient("owner");
    EXPECT_OK(Mutate("set_grant {team: 'owner' grantee: 'guest' level: " + level + "}"));
  };
  set_grant("ACCESS_LEVEL_WRITE");
  file_id_ = PutFile("/owner/file", 1).value().file_id();
  SelectClient("guest");
  const std::string file = StrFormat("file {file_id: %d lock_session_id: %d}", file_id_,
                                     SetLock("EXCLUSIVE", 0, 9).value().session_id());
  const std::string truncation = "truncate {" + file + "}";
  set_grant("ACCESS_LEVEL_READ");
  ASSERT_OK(Mutate(
      StrFormat("set_lock {file {file_id: %d} revokes_readers: true lock {mode: MODE_EXCLUSIVE}}",
                file_id_)));
  set_grant("ACCESS_LEVEL_WRITE");
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));
  EXPECT_TRUE(TryLock("EXCLUSIVE", 0, 9));

  SelectClient("guest");
  EXPECT_THAT(Mutate(truncation), HasCode(StatusCode::kAborted));
  EXPECT_FALSE(Mutate("set_lock {" + file + " keeps_revocation: true lock {last_byte: 4}}")
                   .value()
                   .has_locks());
  EXPECT_THAT(Mutate(truncation), HasCode(StatusCode::kAborted));
  // A mount of release 0.2.0 names its session in the last release too.
  EXPECT_FALSE(
      Mutate("set_lock {" + file + " lock {first_byte: 5 last_byte: 9}}").value().had_locks());
  EXPECT_OK(Mutate(truncation));
}

TEST_F(LockTableTest, ExpiryReleasesLocksAndFencesTheirHolder) {
  const SessionId session_id = SetLock("EXCLUSIVE", 0, 9).value().session_id();
  SelectClient("admin");
  const std::string write =
      StrFormat("file {file_id: %d lock_session_id: %d} write_at {}", file_id_, session_id);
  EXPECT_OK(CommitData(write, 1));
  ApplyText(StrFormat("expire_sessions {session_ids: %d}", session_id));
  EXPECT_TRUE(TryLock("EXCLUSIVE", 0, 9));
  EXPECT_THAT(CommitData(write, 1), HasCode(StatusCode::kAborted));
}

}  // namespace
}  // namespace rackfs::metadata
