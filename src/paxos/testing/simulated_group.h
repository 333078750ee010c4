#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "paxos/paxos_node.h"
#include "paxos/testing/history_state_machine.h"
#include "runtime/simulated/simulated_world.h"

namespace rackfs::paxos {

// One machine of a SimulatedGroup.
struct SimulatedMaster {
  Member member;
  SimulatedHost& host;
  SimulatedDisk& disk;
  // Of the latest start. `node` and `state_machine` are valid only while IsRunning().
  SimulatedProcess* process = nullptr;
  PaxosNode* node = nullptr;
  HistoryStateMachine* state_machine = nullptr;
  std::optional<absl::Status> start_status;

  bool IsRunning() const { return process != nullptr && process->IsAlive(); }
};

// PaxosNodes in a simulated world, each on its own host and rack.
class SimulatedGroup {
 public:
  static constexpr const char* kDataDirectory = "/data";

  // Adds `member_count` masters, the initial members, without starting them.
  explicit SimulatedGroup(size_t member_count, uint64_t seed = 1);

  SimulatedWorld& GetWorld() { return world_; }
  std::deque<SimulatedMaster>& GetMasters() { return masters_; }

  // Apply to the masters that start afterwards.
  PaxosOptions& GetOptions() { return options_; }
  void SetSnapshotPaddingBytes(size_t bytes) { snapshot_padding_bytes_ = bytes; }

  // Lets the histories of the masters differ from those so far, as after a restore.
  void ClearHistory() { history_.clear(); }

  SimulatedMaster& AddMaster();

  // Kills the master's process, if it has one, and starts another.
  void Start(SimulatedMaster& master);
  void StartAll();

  RpcClient& CreateRpcClient(SimulatedProcess& process);

  // Returns the running, unpaused master that has the leadership with the greatest ballot, or null.
  SimulatedMaster* FindLeader();

  // Runs until FindLeader() succeeds, and aborts if that takes a minute.
  SimulatedMaster& WaitForLeader();

  // Returns the running masters other than the leader.
  std::vector<SimulatedMaster*> GetFollowers();

  // Runs until every member is recovered and has applied what the leader has.
  [[nodiscard]] bool WaitUntilConverged(Duration timeout = 30s);

  absl::StatusOr<std::string> Propose(SimulatedMaster& master, std::string command,
                                      Duration timeout = 5s);
  absl::Status WaitForReadIndex(SimulatedMaster& master, Duration timeout = 5s);

  // Proposes `count` commands to the leader, one at a time, and expects success.
  void CommitCommands(size_t count);

 private:
  bool IsConverged();

  HistoryStateMachine::SharedHistory history_;
  std::deque<SimulatedMaster> masters_;
  ClusterKeys keys_;
  PaxosOptions options_;
  size_t snapshot_padding_bytes_ = 0;
  SimulatedWorld world_;
};

// Returns the paths on `disk` that end with `suffix`.
std::vector<std::string> FindFiles(const SimulatedDisk& disk, std::string_view suffix);

}  // namespace rackfs::paxos
