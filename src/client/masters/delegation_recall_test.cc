// The changes that must end a read right although they do not write to the file by its id.
#include <memory>

#include "client/testing.h"
#include "protocol/delegation_limits.h"

namespace rackfs {
namespace {

class DelegationRecallTest : public ClientCoreTest {
 protected:
  // Confirms every recall at once.
  struct Holder {
    std::shared_ptr<ReadDelegation> delegation;
    int recall_count = 0;
  };

  ClientNode StartTeam(const std::string& name) {
    const AccessKey key = RunTask(core_.CreateTeam(name)).value();
    return cluster_.StartClient(name, 10s, {key.access_key, key.secret_key});
  }

  static std::shared_ptr<Holder> HoldFile(ClientNode& client, FileId file_id) {
    auto holder = std::make_shared<Holder>();
    const auto on_recall = [weak_holder = std::weak_ptr(holder)] {
      const auto self = weak_holder.lock();
      if (!self || !self->delegation) return;
      ++self->recall_count;
      self->delegation->ConfirmVersion(self->delegation->GetLatestState().version);
    };
    holder->delegation = client.RunTask(client.core->AcquireDelegation(file_id, on_recall)).value();
    return holder;
  }

  FileId CreateFile(const std::string& path) {
    return RunTask(core_.OpenOrCreateFile(path)).value().file_id;
  }

  // Fails if the leader has applied a change of the file while `holder` may still read it.
  void ExpectNoStaleState(const Holder& holder, FileId file_id, Duration duration) {
    proto::QueryRequest query;
    query.mutable_get_file_info()->mutable_file()->set_file_id(file_id);
    for (const TimePoint end_time = world_.GetTime() + duration; world_.GetTime() < end_time;) {
      world_.RunFor(20us);
      const auto state = holder.delegation->GetCurrentState();
      const auto file =
          cluster_.FindLeader()->master->GetState()->Query({.is_server = true}, query);
      ASSERT_TRUE(!state || state->version == file->file().version());
    }
  }

  // Waits until the leader refuses a query of the file by `principal`.
  void ExpectNoUnreadableState(const Holder& holder, FileId file_id, Duration timeout,
                               const Principal& principal = {.is_server = true}) {
    proto::QueryRequest query;
    query.mutable_get_file_info()->mutable_file()->set_file_id(file_id);
    const auto is_readable = [&] {
      return cluster_.FindLeader()->master->GetState()->Query(principal, query).ok();
    };
    ASSERT_TRUE(world_.RunUntil([&] { return !is_readable(); }, timeout));
    EXPECT_FALSE(holder.delegation->GetCurrentState());
  }

  ClientNode reader_ = StartTeam("reader");
  ClientNode owner_ = StartTeam("owner");
  ClientNode holder_ = cluster_.StartClient("holder");
};

TEST_F(DelegationRecallTest, RenameOntoThePathOfAWaitingWrite) {
  ClientNode paused = cluster_.StartClient("paused");
  const auto old_holder = HoldFile(paused, CreateFile("/file"));
  const FileId file_id = CreateFile("/next");
  const auto holder = HoldFile(holder_, file_id);
  paused.process->Pause();
  const auto result = StartInBackground(core_.Truncate("/file", 5));
  world_.RunFor(100ms);
  ASSERT_OK(RunTask(core_.Rename("/next", "/file", {.overwrite = true})));
  ExpectNoStaleState(*holder, file_id, 2s);
  ASSERT_OK_AND_ASSIGN(const FileInfo file, WaitForResult(result));
  EXPECT_EQ(file.file_id, file_id);
}

TEST_F(DelegationRecallTest, WriteThatFollowsAnUnappliedRename) {
  for (int round = 0; round < 10; ++round) {
    const FileId file_id = CreateFile("/next");
    const auto holder = HoldFile(holder_, file_id);
    const auto rename = StartInBackground(core_.Rename("/next", "/file", {.overwrite = true}));
    world_.RunFor(round * 30us);
    const auto truncation = StartInBackground(core_.Truncate("/file", 5));
    ExpectNoStaleState(*holder, file_id, 100ms);
    ASSERT_OK(WaitForResult(rename));
    WaitForResult(truncation).IgnoreError();
  }
}

TEST_F(DelegationRecallTest, RefusedWriteRecallsNothing) {
  const FileId file_id = CreateFile("/owner/file");
  const auto holder = HoldFile(owner_, file_id);
  owner_.process->Pause();
  const TimePoint start_time = world_.GetTime();
  for (const FileReference& file : {FileReference("/owner/file"), FileReference::FromId(file_id)}) {
    EXPECT_TRUE(
        absl::IsPermissionDenied(reader_.RunTask(reader_.core->Truncate(file, 0)).status()));
  }
  EXPECT_LT(world_.GetTime() - start_time, kDelegationPollDelay);
}

TEST_F(DelegationRecallTest, PurgeEndsTheReadRight) {
  const auto holder = HoldFile(holder_, CreateFile("/file"));
  ASSERT_OK(RunTask(core_.Remove("/file", {.purge = true})));
  EXPECT_FALSE(holder->delegation->GetCurrentState());
}

TEST_F(DelegationRecallTest, ReadRightEndsBeforeAPurgeIsVisible) {
  for (const std::string_view kind : {"file", "tree", "trash"}) {
    SCOPED_TRACE(kind);
    ASSERT_OK(RunTask(core_.CreateDirectory("/owner/a/b", {.create_parents = true})));
    const FileId file_id = CreateFile("/owner/a/b/file");
    if (kind == "trash") ASSERT_OK(RunTask(core_.Remove("/owner/a", {.recursive = true})));
    const auto holder = HoldFile(holder_, file_id);
    ASSERT_TRUE(holder->delegation->GetCurrentState());
    holder_.process->Pause();
    if (kind == "trash") {
      StartInBackground(core_.PurgeTrash("/owner"));
    } else {
      StartInBackground(core_.Remove(kind == "file" ? "/owner/a/b/file" : "/owner/a",
                                     {.recursive = kind == "tree", .purge = true}));
    }
    ExpectNoUnreadableState(*holder, file_id, 2s);
    holder_.process->Resume();
    world_.RunFor(1s);
  }
}

TEST_F(DelegationRecallTest, PurgeEndsBesideADelegationOfTheRoot) {
  ASSERT_OK(RunTask(core_.CreateDirectory("/owner/tree", {})));
  const auto root_holder = HoldFile(holder_, RunTask(core_.GetFileInfo("/")).value().file_id);
  const auto holder = HoldFile(holder_, CreateFile("/owner/tree/file"));

  EXPECT_OK(owner_.RunTask(owner_.core->Remove("/owner/tree", {.recursive = true, .purge = true})));
}

TEST_F(DelegationRecallTest, DelegationsOfOtherTeamsDoNotDelayAPurge) {
  ASSERT_OK(RunTask(core_.CreateDirectory("/owner/tree", {})));
  const FileId file_id = CreateFile("/owner/tree/file");
  const auto holder = HoldFile(owner_, file_id);
  const FileId other_file_id = CreateFile("/reader/file");
  // A sweep of these takes half a second.
  std::vector<Promise<absl::StatusOr<std::shared_ptr<ReadDelegation>>>> acquisitions;
  acquisitions.reserve(32'000);
  while (acquisitions.size() < 32'000) {
    acquisitions.push_back(StartTask(reader_.process->GetRuntime(),
                                     reader_.core->AcquireDelegation(other_file_id, [] {})));
  }
  std::vector<std::shared_ptr<ReadDelegation>> delegations;
  delegations.reserve(acquisitions.size());
  for (const auto& acquisition : acquisitions) {
    delegations.push_back(reader_.RunTask(acquisition.TakeValue())->value());
  }

  const TimePoint start_time = world_.GetTime();
  const auto result =
      StartInBackground(core_.Remove("/owner/tree", {.recursive = true, .purge = true}));

  ExpectNoUnreadableState(*holder, file_id, 200ms);
  ASSERT_OK(WaitForResult(result));
  ASSERT_OK(RunTask(core_.PurgeTrash("/owner")));
  EXPECT_LT(GetSecondsSince(start_time), 0.2);
}

TEST_F(DelegationRecallTest, MoveIntoAWaitingPurgeEndsTheReadRight) {
  ClientNode paused = cluster_.StartClient("paused");
  ASSERT_OK(RunTask(core_.CreateDirectory("/purged", {})));
  ASSERT_OK(RunTask(core_.CreateDirectory("/moved", {})));
  const auto old_holder = HoldFile(paused, CreateFile("/purged/file"));
  const FileId file_id = CreateFile("/moved/file");
  const auto holder = HoldFile(holder_, file_id);
  paused.process->Pause();
  StartInBackground(core_.Remove("/purged", {.recursive = true, .purge = true}));
  world_.RunFor(100ms);
  ASSERT_OK(RunTask(core_.Rename("/moved", "/purged/moved", {})));
  ExpectNoUnreadableState(*holder, file_id, 2s);
}

TEST_F(DelegationRecallTest, PurgeThatFollowsAnUnappliedRename) {
  for (int round = 0; round < 10; ++round) {
    ASSERT_OK(RunTask(core_.CreateDirectory("/purged", {})));
    const FileId file_id = CreateFile("/file");
    const auto holder = HoldFile(holder_, file_id);
    const auto rename = StartInBackground(core_.Rename("/file", "/purged/file", {}));
    world_.RunFor(200us + round * 50us);
    const auto purge =
        StartInBackground(core_.Remove("/purged", {.recursive = true, .purge = true}));
    ExpectNoUnreadableState(*holder, file_id, 1s);
    ASSERT_OK(WaitForResult(rename));
    ASSERT_OK(WaitForResult(purge));
  }
}

TEST_F(DelegationRecallTest, ReadRightEndsBeforeALossOfAccessIsVisible) {
  for (const std::string kind : {"grant", "key", "move", "removal"}) {
    SCOPED_TRACE(kind);
    const AccessKey key = RunTask(core_.CreateTeam(kind)).value();
    ClientNode client = cluster_.StartClient(kind, 10s, {key.access_key, key.secret_key});
    const Principal principal = ParseIdentity(key.access_key).value();
    ASSERT_OK(RunTask(core_.SetGrant("owner", kind, AccessLevel::kRead)));
    const FileId file_id = CreateFile("/owner/" + kind);
    const auto holder = HoldFile(client, file_id);
    ASSERT_TRUE(holder->delegation->GetCurrentState());
    client.process->Pause();
    if (kind == "grant") StartInBackground(core_.SetGrant("owner", kind, AccessLevel::kNone));
    if (kind == "key") StartInBackground(core_.RevokeAccessKey(kind, principal.key_id));
    if (kind == "move") StartInBackground(core_.Rename("/owner/move", "/reader/move", {}));
    if (kind == "removal") StartInBackground(core_.RemoveTeam(kind));
    ExpectNoUnreadableState(*holder, file_id, 2s, principal);
  }
}

TEST_F(DelegationRecallTest, RefusedPurgeRecallsNothing) {
  ASSERT_OK(RunTask(core_.SetGrant("owner", "reader", AccessLevel::kRead)));
  const auto holder = HoldFile(owner_, CreateFile("/owner/file"));
  owner_.process->Pause();
  const TimePoint start_time = world_.GetTime();
  EXPECT_TRUE(absl::IsPermissionDenied(
      reader_.RunTask(reader_.core->Remove("/owner/file", {.purge = true}))));
  EXPECT_LT(world_.GetTime() - start_time, kDelegationPollDelay);
}

TEST_F(DelegationRecallTest, StagingFileHasNoReadRight) {
  const FileId file_id =
      RunTask(core_.CreateStagingFile({.target = {.path = "/file"}})).value().file_id;
  EXPECT_FALSE(HoldFile(holder_, file_id)->delegation->GetCurrentState());
}

TEST_F(DelegationRecallTest, MoveToAnotherTeamEndsTheReadRight) {
  const auto holder = HoldFile(owner_, CreateFile("/owner/file"));
  ASSERT_OK(RunTask(core_.Rename("/owner/file", "/reader/file", {})));
  EXPECT_FALSE(holder->delegation->GetCurrentState());
}

TEST_F(DelegationRecallTest, PurgeWaitsOnlyForTheHoldersOfItsFiles) {
  CreateFile("/unheld");
  const auto holder = HoldFile(holder_, CreateFile("/held"));
  holder_.process->Pause();
  const TimePoint start_time = world_.GetTime();
  ASSERT_OK(RunTask(core_.Remove("/unheld", {.purge = true})));
  EXPECT_LT(world_.GetTime() - start_time, kDelegationPollDelay);
  ASSERT_OK(RunTask(core_.Remove("/held", {.purge = true})));
  EXPECT_FALSE(holder->delegation->GetCurrentState());
}

TEST_F(DelegationRecallTest, ConcatenationIntoAStagingFileEndsTheReadRight) {
  WriteRandomFile("/source", 7);
  const FileId file_id =
      RunTask(core_.CreateStagingFile({.target = {.path = "/file"}})).value().file_id;
  const auto holder = HoldFile(holder_, file_id);
  ASSERT_OK(RunTask(core_.ConcatenateIntoStagingFile({{.file = "/source"}}, file_id, {})));
  EXPECT_EQ(holder->delegation->GetCurrentState().value_or(ContentState{.size = 7}).size, 7);
  world_.RunFor(1s);
  EXPECT_EQ(holder->delegation->GetLatestState().size, 7);
}

TEST_F(DelegationRecallTest, DelegationEndsWithItsGrantAndReturnsWithIt) {
  ASSERT_OK(RunTask(core_.SetGrant("owner", "reader", AccessLevel::kRead)));
  const auto holder = HoldFile(reader_, CreateFile("/owner/file"));
  ASSERT_OK(RunTask(core_.SetGrant("owner", "reader", AccessLevel::kNone)));
  EXPECT_FALSE(holder->delegation->GetCurrentState());
  ASSERT_OK(RunTask(core_.Truncate("/owner/file", 3)));

  ASSERT_OK(RunTask(core_.SetGrant("owner", "reader", AccessLevel::kRead)));
  world_.RunFor(1s);
  EXPECT_EQ(holder->recall_count, 1);
  ASSERT_OK(RunTask(core_.Truncate("/owner/file", 4)));
  EXPECT_EQ(holder->recall_count, 2);
  EXPECT_EQ(holder->delegation->GetLatestState().size, 4);
}

TEST_F(DelegationRecallTest, DirectoryChangesAreIncompleteAfterAWithdrawal) {
  ASSERT_OK(RunTask(core_.SetGrant("owner", "reader", AccessLevel::kRead)));
  const FileId root_id = RunTask(core_.GetFileInfo("/")).value().file_id;
  const auto list_changes = [&](uint64_t after_version) {
    return reader_.RunTask(reader_.core->ListDirectoryChanges(root_id, after_version)).value();
  };
  const uint64_t version = list_changes(0).version;
  ASSERT_OK(RunTask(core_.SetGrant("owner", "reader", AccessLevel::kNone)));
  EXPECT_TRUE(list_changes(version).is_incomplete);
}

class DelegationExpiryTest : public ClientCoreTest {
 protected:
  DelegationExpiryTest() : ClientCoreTest(MakeExpiryOptions()) {}

  static SimulatedClusterOptions MakeExpiryOptions() {
    SimulatedClusterOptions options;
    options.master.trash_lifetime = 70s;
    return options;
  }
};

TEST_F(DelegationExpiryTest, ReadRightEndsBeforeTheFileLeavesTheTrash) {
  const FileId file_id = RunTask(core_.OpenOrCreateFile("/file")).value().file_id;
  const auto delegation = RunTask(core_.AcquireDelegation(file_id, [] {})).value();
  ASSERT_OK(RunTask(core_.Remove("/file", {})));
  world_.RunFor(5s);
  EXPECT_TRUE(delegation->GetCurrentState());

  proto::QueryRequest query;
  query.mutable_get_file_info()->mutable_file()->set_file_id(file_id);
  const MetadataState& state = *cluster_.FindLeader()->master->GetState();
  ASSERT_TRUE(world_.RunUntil([&] { return !state.Query({.is_server = true}, query).ok(); }, 80s));
  EXPECT_FALSE(delegation->GetCurrentState());
}

class ExpectedDirectoryTest : public ClientCoreTest {
 protected:
  FileId CreateDirectory(const std::string& path) {
    return RunTask(core_.CreateDirectory(path, {})).value().file_id;
  }
};

TEST_F(ExpectedDirectoryTest, ReplacementAndMoveNeverBothSucceed) {
  // Like a mount, which is the sender of such conditions.
  const auto delegation = RunTask(core_.AcquireDelegation(CreateDirectory("/held"), [] {})).value();
  for (int round = 0; round < 40; ++round) {
    const std::string prefix = absl::StrFormat("/%d-", round);
    CreateDirectory(prefix + "next");
    const FileId file_id = CreateDirectory(prefix + "current");
    const auto move = StartInBackground(core_.Rename(prefix + "current", prefix + "old", {}));
    world_.RunFor(round * 50us);
    const absl::Status status =
        RunTask(core_.Rename(prefix + "next", prefix + "current",
                             {.overwrite = true, .expected_destination_id = file_id}));
    ASSERT_OK(WaitForResult(move));
    if (status.ok()) {
      EXPECT_NE(RunTask(core_.GetFileInfo(prefix + "old")).value().file_id, file_id) << round;
    } else {
      EXPECT_EQ(GetReason(status), ErrorReason::kFileChanged);
    }
  }
}

TEST_F(ExpectedDirectoryTest, RemovalKeepsAnotherDirectory) {
  const FileId other_id = CreateDirectory("/other");
  const FileId file_id = CreateDirectory("/directory");
  const auto remove_directory = [&](FileId expected_id) {
    return RunTask(core_.Remove(
        "/directory", {.expected_kind = EntryKind::kDirectory, .expected_file_id = expected_id}));
  };
  EXPECT_EQ(GetReason(remove_directory(other_id)), ErrorReason::kFileChanged);
  EXPECT_OK(remove_directory(file_id));
}

}  // namespace
}  // namespace rackfs
