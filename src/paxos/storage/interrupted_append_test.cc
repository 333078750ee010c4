// A power cut of all masters leaves the sectors that they are writing unreadable.
#include <algorithm>
#include <map>

#include "paxos/testing/group_test_fixture.h"

namespace rackfs::paxos {
namespace {

using ContentsByPath = std::map<std::string, std::string>;

ContentsByPath ReadFiles(const SimulatedDisk& disk) {
  ContentsByPath contents;
  for (const std::string& path : disk.ListFiles()) contents[path] = disk.ReadFile(path).value();
  return contents;
}

// Returns the offset of the first difference in each file that differs from `old_contents`.
std::map<std::string, uint64_t> FindChanges(const SimulatedDisk& disk,
                                            const ContentsByPath& old_contents) {
  std::map<std::string, uint64_t> offsets;
  for (const auto& [path, old_content] : old_contents) {
    const std::string content = disk.ReadFile(path).value();
    if (content == old_content) continue;
    offsets[path] = std::ranges::mismatch(content, old_content).in1 - content.begin();
  }
  return offsets;
}

// The parameter is the number of masters.
class InterruptedAppendTest : public testing::TestWithParam<size_t> {
 protected:
  static constexpr uint64_t kCommandCount = 5;

  void SetUp() override {
    group_.StartAll();
    group_.CommitCommands(kCommandCount);
    ASSERT_TRUE(group_.WaitUntilConverged());
    world_.RunFor(1s);
  }

  // Proposes a command, and cuts the power of each master during the first write that follows
  // `completed_sync_count` syncs.
  void InterruptAppend(uint64_t completed_sync_count) {
    struct SyncedState {
      ContentsByPath contents;
      uint64_t sync_count = 0;
      uint64_t final_sync_count = 0;
    };
    std::map<std::string, SyncedState> states;
    for (SimulatedMaster& master : group_.GetMasters()) {
      const uint64_t sync_count = master.disk.GetCounters().sync_count;
      states[master.member.name] = {ReadFiles(master.disk), sync_count,
                                    sync_count + completed_sync_count};
      master.disk.GetConditions().survival_probability = 0;
    }
    const auto cut_power_if_writing = [&](SimulatedMaster& master) {
      SyncedState& state = states[master.member.name];
      const uint64_t sync_count = master.disk.GetCounters().sync_count;
      if (std::exchange(state.sync_count, sync_count) != sync_count) {
        state.contents = ReadFiles(master.disk);
      }
      const auto changes = FindChanges(master.disk, state.contents);
      if (sync_count < state.final_sync_count || changes.empty()) return;
      master.host.CutPower();
      for (const auto& [path, offset] : changes) {
        ASSERT_OK(master.disk.SetFileFaults(path, {.unreadable_offset = offset}));
      }
    };
    SimulatedMaster& leader = group_.WaitForLeader();
    // The leader must run until the followers have received the command.
    leader.disk.GetConditions().access_latency = 10ms;
    const auto result = StartTask(leader.process->GetRuntime(),
                                  leader.node->Propose("command", world_.GetTime() + 5s));
    ASSERT_TRUE(world_.RunUntil(
        [&] {
          for (SimulatedMaster& master : group_.GetMasters()) {
            if (master.IsRunning()) cut_power_if_writing(master);
          }
          return std::ranges::none_of(group_.GetMasters(), &SimulatedMaster::IsRunning);
        },
        100ms));
  }

  // A master retries an unreadable segment for a minute.
  void RestartGroup() {
    group_.StartAll();
    world_.RunFor(80s);
  }

  SimulatedGroup group_{GetParam()};
  SimulatedWorld& world_ = group_.GetWorld();
};

TEST_P(InterruptedAppendTest, UnreadableFirstWriteIsDropped) {
  ASSERT_NO_FATAL_FAILURE(InterruptAppend(/*completed_sync_count=*/0));
  RestartGroup();
  ASSERT_NE(group_.FindLeader(), nullptr);
  EXPECT_EQ(group_.FindLeader()->state_machine->GetSummary().command_count, kCommandCount);
}

TEST_P(InterruptedAppendTest, UnreadableSecondWriteIsRestored) {
  ASSERT_NO_FATAL_FAILURE(InterruptAppend(/*completed_sync_count=*/1));
  RestartGroup();
  ASSERT_NE(group_.FindLeader(), nullptr);
  EXPECT_EQ(group_.FindLeader()->state_machine->GetSummary().command_count, kCommandCount + 1);
}

TEST_P(InterruptedAppendTest, AcknowledgedRecordWithoutAReadableCopyPreventsAnElection) {
  std::map<std::string, ContentsByPath> old_contents;
  for (const SimulatedMaster& master : group_.GetMasters()) {
    old_contents[master.member.name] = ReadFiles(master.disk);
  }
  group_.CommitCommands(1);
  world_.RunFor(10ms);
  for (SimulatedMaster& master : group_.GetMasters()) {
    const auto changes = FindChanges(master.disk, old_contents[master.member.name]);
    master.host.CutPower();
    for (const auto& [path, offset] : changes) {
      ASSERT_OK(master.disk.SetFileFaults(path, {.unreadable_offset = offset}));
    }
  }
  RestartGroup();
  EXPECT_EQ(group_.FindLeader(), nullptr);
}

INSTANTIATE_TEST_SUITE_P(GroupSizes, InterruptedAppendTest, testing::Values(3, 5));

}  // namespace
}  // namespace rackfs::paxos
