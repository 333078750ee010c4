#include "client/testing.h"

namespace rackfs {
namespace {

constexpr Duration kWriterTimeout = 5s;

class LockRevocationTest : public ClientCoreTest {
 protected:
  LockRevocationTest() {
    EXPECT_OK(RunTask(core_.SetGrant("writer", "reader", AccessLevel::kRead)));
    WriteRandomFile(kPath, 1);
  }

  ClientNode StartTeam(const std::string& name) {
    const AccessKey key = RunTask(core_.CreateTeam(name)).value();
    return cluster_.StartClient(name, kWriterTimeout, {key.access_key, key.secret_key});
  }

  // Returns true if the lock was granted.
  static bool TryLocking(ClientNode& client, LockMode mode, uint64_t owner = 1) {
    return !client.RunTask(client.core->SetLock(kPath, {.mode = mode, .owner = owner}, {}))
                .value()
                .conflicting_lock;
  }

  // Returns true if the writer was granted the bytes from 0 to `last_byte`.
  bool TryLockingPrefix(uint64_t last_byte, uint64_t owner = 1) {
    const FileLock lock = {.mode = LockMode::kExclusive, .owner = owner, .last_byte = last_byte};
    return !writer_.RunTask(writer_.core->SetLock(kPath, lock, {})).value().conflicting_lock;
  }

  void ExpectRefusals(Duration duration) {
    for (const TimePoint end_time = world_.GetTime() + duration; world_.GetTime() < end_time;) {
      ASSERT_FALSE(TryLocking(writer_, LockMode::kExclusive));
      world_.RunFor(500ms);
    }
  }

  static constexpr const char* kPath = "/writer/file";
  ClientNode writer_ = StartTeam("writer");
  ClientNode reader_ = StartTeam("reader");
};

TEST_F(LockRevocationTest, RetryAfterTheTimeoutRevokesTheSameLock) {
  ASSERT_TRUE(TryLocking(reader_, LockMode::kShared));
  EXPECT_FALSE(TryLocking(writer_, LockMode::kExclusive));
  world_.RunFor(kWriterTimeout);
  EXPECT_TRUE(TryLocking(writer_, LockMode::kExclusive));
}

TEST_F(LockRevocationTest, FenceAppliesToAFileThatIsNamedByItsPath) {
  ASSERT_OK(RunTask(core_.SetGrant("writer", "reader", AccessLevel::kWrite)));
  FileReference file = kPath;
  file.lock_session_id =
      reader_.RunTask(reader_.core->SetLock(file, {.mode = LockMode::kExclusive}, {}))->session_id;
  const auto apply_changes = [&]() -> std::vector<absl::Status> {
    ClientCore& core = *reader_.core;
    return {reader_.RunTask(core.WriteAt(file, 0, Buffer::CopyFrom("1"))).status(),
            reader_.RunTask(core.AppendRecord(file, Buffer::CopyFrom("2"))).status(),
            reader_.RunTask(core.Truncate(file, 1)).status(),
            reader_.RunTask(core.UpdateFile(file, {.modification_time_unix_ns = 1})).status()};
  };
  for (const absl::Status& status : apply_changes()) EXPECT_OK(status);

  ASSERT_OK(RunTask(core_.SetGrant("writer", "reader", AccessLevel::kRead)));
  EXPECT_FALSE(TryLocking(writer_, LockMode::kExclusive));
  world_.RunFor(kWriterTimeout);
  ASSERT_TRUE(TryLocking(writer_, LockMode::kExclusive));
  ASSERT_OK(RunTask(core_.SetGrant("writer", "reader", AccessLevel::kWrite)));

  for (const absl::Status& status : apply_changes()) EXPECT_TRUE(absl::IsAborted(status)) << status;
}

TEST_F(LockRevocationTest, SharedLockRevokesTheExclusiveLockOfAFormerWriter) {
  ASSERT_OK(RunTask(core_.SetGrant("writer", "reader", AccessLevel::kWrite)));
  ASSERT_TRUE(TryLocking(reader_, LockMode::kExclusive));
  EXPECT_FALSE(TryLocking(writer_, LockMode::kShared));
  world_.RunFor(kWriterTimeout);
  EXPECT_FALSE(TryLocking(writer_, LockMode::kShared));

  ASSERT_OK(RunTask(core_.SetGrant("writer", "reader", AccessLevel::kNone)));
  EXPECT_TRUE(TryLocking(writer_, LockMode::kShared));
}

TEST_F(LockRevocationTest, SharedLockDoesNotRestartTheWaitOfAnExclusiveLock) {
  ASSERT_TRUE(TryLocking(reader_, LockMode::kShared));
  EXPECT_FALSE(TryLocking(writer_, LockMode::kExclusive));
  world_.RunFor(kWriterTimeout);
  ASSERT_TRUE(TryLocking(writer_, LockMode::kShared));
  EXPECT_TRUE(TryLocking(writer_, LockMode::kExclusive));
}

TEST_F(LockRevocationTest, OldRefusalDoesNotRevokeANewLock) {
  ASSERT_TRUE(TryLocking(reader_, LockMode::kShared));
  EXPECT_FALSE(TryLocking(writer_, LockMode::kExclusive));
  for (const auto& [delay, owner] : {std::pair(3 * kWriterTimeout, 1), {kWriterTimeout, 2}}) {
    ASSERT_TRUE(TryLocking(reader_, LockMode::kUnlocked));
    world_.RunFor(delay);
    ASSERT_TRUE(TryLocking(reader_, LockMode::kShared, owner));
    EXPECT_FALSE(TryLocking(writer_, LockMode::kExclusive));
  }
}

TEST_F(LockRevocationTest, WaitForAnotherLockDoesNotRevokeAReader) {
  ClientNode other = cluster_.StartClient("other");
  // The reader's first lock ends long before its second.
  ASSERT_TRUE(TryLocking(reader_, LockMode::kShared));
  EXPECT_FALSE(TryLocking(writer_, LockMode::kExclusive));
  ASSERT_TRUE(TryLocking(other, LockMode::kShared));
  ASSERT_TRUE(TryLocking(reader_, LockMode::kUnlocked));
  ExpectRefusals(2 * kWriterTimeout);
  ASSERT_TRUE(TryLocking(reader_, LockMode::kShared));
  ASSERT_TRUE(TryLocking(other, LockMode::kUnlocked));

  ExpectRefusals(kWriterTimeout - 1s);
  world_.RunFor(1s);
  EXPECT_TRUE(TryLocking(writer_, LockMode::kExclusive));
}

TEST_F(LockRevocationTest, AnotherWaiterDoesNotProlongTheLockOfAReader) {
  const auto try_locking = [](ClientNode& client, const FileLock& lock) {
    return !client.RunTask(client.core->SetLock(kPath, lock, {})).value().conflicting_lock;
  };
  const FileLock whole_file = {.mode = LockMode::kExclusive, .owner = 1};
  ASSERT_TRUE(try_locking(reader_, {.mode = LockMode::kShared, .first_byte = 500}));
  ASSERT_TRUE(try_locking(writer_, {.mode = LockMode::kExclusive, .owner = 1, .last_byte = 9}));
  ASSERT_TRUE(try_locking(writer_, {.mode = LockMode::kExclusive, .owner = 1, .is_flock = true}));
  ASSERT_FALSE(try_locking(writer_, whole_file));
  world_.RunFor(kWriterTimeout);

  ASSERT_FALSE(try_locking(writer_, {.mode = LockMode::kExclusive, .owner = 2, .last_byte = 9}));
  ASSERT_FALSE(try_locking(writer_, {.mode = LockMode::kExclusive, .owner = 2, .is_flock = true}));

  EXPECT_TRUE(try_locking(writer_, whole_file));
}

TEST_F(LockRevocationTest, GrowingRangeContinuesTheWait) {
  const auto try_locking = [this](uint64_t last_byte) {
    const FileLock lock = {.mode = LockMode::kExclusive, .owner = 1, .last_byte = last_byte};
    return !writer_.RunTask(writer_.core->SetLock(kPath, lock, {})).value().conflicting_lock;
  };
  ASSERT_TRUE(TryLocking(reader_, LockMode::kShared));
  ASSERT_FALSE(try_locking(10));
  world_.RunFor(kWriterTimeout);

  EXPECT_TRUE(try_locking(20));
}

TEST_F(LockRevocationTest, GrantEndsTheWaitOfAResizedRange) {
  for (const int growth : {10, -10}) {
    ASSERT_TRUE(TryLocking(reader_, LockMode::kShared));
    ASSERT_FALSE(TryLockingPrefix(100));
    ASSERT_TRUE(TryLocking(reader_, LockMode::kUnlocked));
    ASSERT_TRUE(TryLockingPrefix(100 + growth));
    ASSERT_TRUE(TryLocking(writer_, LockMode::kUnlocked));
    world_.RunFor(kWriterTimeout);
    ASSERT_TRUE(TryLocking(reader_, LockMode::kShared));

    ASSERT_FALSE(TryLockingPrefix(100 + 2 * growth)) << "growth=" << growth;
  }
}

TEST_F(LockRevocationTest, ResizedRangesOfTwoOwnersRevokeAReader) {
  for (const int growth : {1, -1}) {
    ASSERT_TRUE(TryLocking(reader_, LockMode::kShared));
    for (int index = 0; index < 5; ++index) {
      for (const int owner : {1, 2}) ASSERT_FALSE(TryLockingPrefix(100 + index * growth, owner));
      world_.RunFor(kWriterTimeout / 5);
    }

    ASSERT_TRUE(TryLockingPrefix(100 + 5 * growth, 1) || TryLockingPrefix(100 + 5 * growth, 2))
        << "growth=" << growth;
    for (const int owner : {1, 2}) ASSERT_TRUE(TryLocking(writer_, LockMode::kUnlocked, owner));
  }
}

TEST_F(LockRevocationTest, GrantOutsideTheLockOfAReaderDoesNotEndTheWait) {
  ASSERT_OK(reader_.RunTask(
      reader_.core->SetLock(kPath, {.mode = LockMode::kShared, .first_byte = 50}, {})));
  ASSERT_FALSE(TryLockingPrefix(100));
  world_.RunFor(kWriterTimeout);
  ASSERT_TRUE(TryLockingPrefix(10));

  EXPECT_TRUE(TryLockingPrefix(100));
}

TEST_F(LockRevocationTest, RefusalByAWriterEndsTheWaitOfAContainedRange) {
  ClientNode other = cluster_.StartClient("other");
  ASSERT_TRUE(TryLocking(reader_, LockMode::kShared));
  ASSERT_FALSE(TryLockingPrefix(10, /*owner=*/2));
  ASSERT_TRUE(TryLocking(reader_, LockMode::kUnlocked));
  ASSERT_TRUE(TryLocking(other, LockMode::kShared));
  ASSERT_FALSE(TryLockingPrefix(20));
  world_.RunFor(kWriterTimeout);
  ASSERT_TRUE(TryLocking(other, LockMode::kUnlocked));
  ASSERT_TRUE(TryLocking(reader_, LockMode::kShared));

  EXPECT_FALSE(TryLockingPrefix(20));
}

TEST_F(LockRevocationTest, OtherLocksDoNotProlongTheLockOfAReader) {
  ClientNode other = cluster_.StartClient("other");
  ASSERT_TRUE(TryLocking(other, LockMode::kShared));
  ASSERT_TRUE(TryLocking(reader_, LockMode::kShared));
  ExpectRefusals(kWriterTimeout);
  ASSERT_TRUE(TryLocking(other, LockMode::kUnlocked));
  EXPECT_TRUE(TryLocking(writer_, LockMode::kExclusive));
}

}  // namespace
}  // namespace rackfs
