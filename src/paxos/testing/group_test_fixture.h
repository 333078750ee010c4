#pragma once

#include <gtest/gtest.h>

#include "common/testing.h"
#include "paxos/testing/simulated_group.h"

namespace rackfs::paxos {

// A group of five masters with default settings.
class GroupTest : public testing::Test {
 protected:
  // Starts all masters, and commits `command_count` commands on all of them.
  void StartGroup(size_t command_count) {
    group_.StartAll();
    group_.CommitCommands(command_count);
    ASSERT_TRUE(group_.WaitUntilConverged());
  }

  void CutAllPower() {
    for (SimulatedMaster& master : masters_) master.host.CutPower();
  }

  // Starts the masters with the given positions in `masters_`.
  void StartMasters(std::initializer_list<size_t> indexes) {
    for (const size_t index : indexes) group_.Start(masters_[index]);
  }

  bool ElectsLeader() {
    return world_.RunUntil([this] { return group_.FindLeader() != nullptr; }, 20s);
  }

  uint64_t GetLeaderCommandCount() {
    return group_.WaitForLeader().state_machine->GetSummary().command_count;
  }

  SimulatedGroup group_{5};
  SimulatedWorld& world_ = group_.GetWorld();
  std::deque<SimulatedMaster>& masters_ = group_.GetMasters();
  PaxosSettings& settings_ = group_.GetOptions().settings;
};

}  // namespace rackfs::paxos
