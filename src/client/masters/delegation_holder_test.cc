#include <algorithm>
#include <memory>

#include "client/testing.h"
#include "protocol/delegation_limits.h"

namespace rackfs {
namespace {

// `core_` writes, and `holder_` has a delegation.
class DelegationTest : public ClientCoreTest {
 protected:
  DelegationTest() {
    file_ = FileReference::FromId(RunTask(core_.OpenOrCreateFile("/file")).value().file_id);
    const auto on_recall = [this] {
      ++recall_count_;
      if (!confirms_recalls_) return;
      confirmed_size_ = delegation_->GetLatestState().size;
      delegation_->ConfirmVersion(delegation_->GetLatestState().version);
    };
    delegation_ =
        holder_.RunTask(holder_.core->AcquireDelegation(file_.file_id, on_recall)).value();
  }

  Duration TimeAppend(const FileReference& file) {
    const TimePoint start_time = world_.GetTime();
    EXPECT_OK(RunTask(core_.AppendRecord(file, GenerateData(1))));
    return world_.GetTime() - start_time;
  }

  std::optional<uint64_t> GetDelegatedSize() const {
    const std::optional<ContentState> state = delegation_->GetCurrentState();
    return state ? std::optional(state->size) : std::nullopt;
  }

  Task<> AppendForever(ClientNode writer, FileReference file) {
    while (true) {
      (co_await writer.core->AppendRecord(file, GenerateData(1))).IgnoreError();
      Runtime& runtime = writer.process->GetRuntime();
      co_await runtime.Sleep(runtime.AddJitter(900ms));
    }
  }

  ClientNode holder_ = cluster_.StartClient("holder", /*timeout=*/3s);
  FileReference file_;
  std::shared_ptr<ReadDelegation> delegation_;
  bool confirms_recalls_ = true;
  int recall_count_ = 0;
  uint64_t confirmed_size_ = 0;
};

TEST_F(DelegationTest, StaysValidWhileNothingChanges) {
  for (int step = 0; step < 3000; ++step) {
    world_.RunFor(10ms);
    ASSERT_EQ(GetDelegatedSize(), 0);
  }
  EXPECT_EQ(recall_count_, 0);
}

TEST_F(DelegationTest, AcknowledgementFollowsTheConfirmation) {
  EXPECT_LT(TimeAppend("/file"), kDelegationPollDelay);
  EXPECT_EQ(confirmed_size_, 1);
  ASSERT_OK(RunTask(core_.Truncate(file_, 7)));
  EXPECT_EQ(confirmed_size_, 7);
  world_.RunFor(50ms);
  EXPECT_EQ(GetDelegatedSize(), 7);
}

TEST_F(DelegationTest, OwnChangeNeedsNoRecall) {
  ASSERT_OK(holder_.RunTask(holder_.core->CreateDirectory("/opens_the_session")));
  world_.RunFor(1s);
  ASSERT_OK(holder_.RunTask(holder_.core->AppendRecord(file_, GenerateData(5))));
  EXPECT_EQ(GetDelegatedSize(), 5);
  EXPECT_EQ(recall_count_, 0);
}

TEST_F(DelegationTest, PausedHolderDelaysOneWriteOfItsFile) {
  WriteRandomFile("/other", 1);
  holder_.process->Pause();
  EXPECT_LT(TimeAppend("/other"), kDelegationPollDelay);
  EXPECT_LT(TimeAppend(file_), 2s);
  EXPECT_EQ(GetDelegatedSize(), std::nullopt);
  EXPECT_LT(TimeAppend(file_), kDelegationPollDelay);
  holder_.process->Resume();
  world_.RunFor(1s);
  EXPECT_EQ(GetDelegatedSize(), 2);
  EXPECT_EQ(confirmed_size_, 2);
}

TEST_F(DelegationTest, HolderThatRenewsWithoutConfirmingDelaysOneWrite) {
  confirms_recalls_ = false;
  EXPECT_THAT(TimeAppend(file_), testing::AllOf(testing::Ge(kDelegationLifetime), testing::Lt(2s)));
  world_.RunFor(5s);
  EXPECT_LT(TimeAppend(file_), kDelegationPollDelay);
  EXPECT_EQ(GetDelegatedSize(), std::nullopt);
}

TEST_F(DelegationTest, ReleaseEndsTheDelayAndTheLoggedGroup) {
  delegation_.reset();
  EXPECT_LT(TimeAppend(file_), kDelegationPollDelay);
  world_.RunFor(15s);
  EXPECT_TRUE(cluster_.FindLeader()->master->GetState()->GetDelegationGroups().empty());
}

TEST_F(DelegationTest, NewLeaderOutwaitsOnlyGroupsWithDelegations) {
  for (int index = 0; index < 64; ++index) WriteRandomFile(absl::StrFormat("/%d", index), 1);
  holder_.process->Pause();
  cluster_.FindLeader()->host->KillProcesses();
  while (cluster_.FindLeader() == nullptr) world_.RunFor(1ms);
  const TimePoint election_time = world_.GetTime();
  TimeAppend("/63");
  ASSERT_OK(RunTask(core_.Rename("/file", "/renamed")));
  EXPECT_LT(world_.GetTime() - election_time, kDelegationValidity);
  TimeAppend(file_);
  EXPECT_GE(world_.GetTime() - election_time, kDelegationLifetime);
}

TEST_F(DelegationTest, DirectoryChangeWaitsOnlyForTheTreesThatContainIt) {
  for (const char* path : {"/tree/a/b", "/other/a"}) {
    ASSERT_OK(RunTask(core_.CreateDirectory(path, {.create_parents = true})));
  }
  const FileId tree_id = RunTask(core_.GetFileInfo("/tree")).value().file_id;
  const auto tree = holder_.RunTask(holder_.core->AcquireDelegation(tree_id, [] {})).value();
  const TimePoint start_time = world_.GetTime();
  ASSERT_OK(RunTask(core_.Rename("/other/a", "/other/b")));
  ASSERT_OK(RunTask(core_.Rename("/file", "/tree/file")));
  ASSERT_OK(RunTask(core_.Remove("/tree/file")));
  EXPECT_LT(world_.GetTime() - start_time, kDelegationPollDelay);
  EXPECT_TRUE(tree->IsConfirmationCurrent());

  ASSERT_OK(RunTask(core_.Rename("/tree/a/b", "/other/c")));
  EXPECT_FALSE(tree->IsConfirmationCurrent());
  tree->ConfirmVersion(tree->GetLatestState().version);
  world_.RunFor(1s);
  EXPECT_TRUE(tree->IsConfirmationCurrent());

  cluster_.FindLeader()->host->KillProcesses();
  ASSERT_OK(RunTask(core_.Remove("/tree/a")));
  EXPECT_FALSE(tree->IsConfirmationCurrent());
  world_.RunFor(5s);
  EXPECT_FALSE(tree->IsConfirmationCurrent());
}

TEST_F(DelegationTest, IsNeverBehindAnotherClientsQueryUnderFaults) {
  // The short timeout gives writes an unknown outcome.
  for (const ClientNode& writer : {cluster_.StartClient("writer"), holder_,
                                   cluster_.StartClient("second_writer", /*timeout=*/100ms)}) {
    writer.process->GetRuntime().Spawn(AppendForever(writer, file_));
  }
  int valid_count = 0;
  for (int round = 0; round < 24; ++round) {
    world_.GetNetwork().HealPartitions();
    const ServerNode* leader = cluster_.FindLeader();
    if (round % 6 == 1) world_.GetNetwork().IsolateHost("holder");
    if (round % 6 == 3) world_.GetNetwork().PartitionOneWay("holder", leader->GetName());
    for (const ServerNode* master : cluster_.GetRunningMasters()) {
      // The holder still reaches the deposed leader.
      if (round % 6 != 5 || master == leader) continue;
      world_.GetNetwork().Partition({leader->GetName()}, {master->GetName()});
    }
    for (const TimePoint end_time = world_.GetTime() + 4s; world_.GetTime() < end_time;) {
      ASSERT_OK_AND_ASSIGN(const FileInfo file, RunTask(core_.GetFileInfo(file_)));
      ASSERT_GE(GetDelegatedSize().value_or(file.size), file.size) << "round=" << round;
      valid_count += GetDelegatedSize() ? 1 : 0;
    }
  }
  EXPECT_GT(valid_count, 1000);
}

}  // namespace
}  // namespace rackfs
