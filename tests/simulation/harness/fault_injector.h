#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "simulation/harness/fault_record.h"
#include "simulation/harness/simulated_cluster.h"

namespace rackfs {

enum class FaultKind {
  kKillLeader,
  // Not a fault, but it moves and trims replicas during the others.
  kDrainServer,
  kKillServer,
  kCutServerPower,
  kCutRackPower,
  kCutClusterPower,
  kPauseServer,
  kIsolateServer,
  kPartitionHosts,
  kBlockRoutes,
  kDegradeNetwork,
  kResetConnections,
  kShiftWallClock,
  kSlowDisk,
  kDiskErrors,
  kFailSync,
  kFillDisk,
  kRestartClient,
  kPauseClient,
  // These destroy synced data, so they affect only one rack of chunkservers and one master.
  kDamageFile,
  kRestoreOldDisk,
  kWipeDisk,
  // Two masters miss some commits, and then restart with the third acceptor on an old disk.
  kRollBackAcceptor,
  // Cuts the power of one rack until RestoreLostRack().
  kLoseRack,
  // Not a fault, but it changes the quorums during the others.
  kReplaceMaster,
  // Every client starts a burst of concurrent operations.
  kOverload,
  // Blocks the routes between the leader and the chunkservers or the clients, in one direction.
  kDisconnectLeader,
  // Stops the chunkservers of a rack several times, each for less than the dead timeout.
  kFlapRack,
  // Stops all chunkservers while the masters keep running.
  kStopChunkservers,
  // These affect the chunkservers of the rack in which kDamageFile does.
  kMakeDiskReadOnly,
  kFlipIdentityBit,
  kExchangeDisks,
  // Overwrites a disk with another one of its rack.
  kCloneDisk,
  // Overwrites a disk with one of any rack, except for the identity file.
  kCopyReplicas,
  kMakeReplicaUnopenable,
  // Reads of the sector take up to several seconds to fail.
  kMakeSectorUnreadable,
  kCorruptWrites,
  // Unlike kFlipIdentityBit, leaves the server running.
  kDamageIdentity,
};

struct FaultOptions {
  std::vector<FaultKind> kinds;
  Duration mean_interval = 1s;
  Duration max_duration = 10s;
};

// Injects random, overlapping faults within the fault model: one old, empty or damaged disk for
// each replica set and for the master group, on top of a lost rack and cluster-wide power cuts.
//
// Lifetime: the constructor's arguments must outlive it, and the world must not run after it.
class FaultInjector {
 public:
  // `start_client` starts the workers of the client host with the given index, and `start_burst`
  // starts many single operations there.
  FaultInjector(SimulatedCluster& cluster, FaultOptions options, FaultRecord& record,
                std::vector<ClientNode>& clients, std::function<void(size_t)> start_client,
                std::function<void(size_t)> start_burst);

  void StartFaults();
  TimePoint GetNextFaultTime() const { return next_fault_time_; }

  // Ends all faults except a lost rack.
  void StopFaults();
  void RestoreLostRack();

 private:
  void ScheduleNextFault();
  // `node` is the target of the kinds that affect one server or its rack.
  void InjectFault(FaultKind kind, ServerNode& node);
  void InjectServerFault(FaultKind kind, ServerNode& node);
  void InjectNetworkFault(FaultKind kind);
  void InjectDiskFault(FaultKind kind, ServerNode& node);
  void InjectClientFault(FaultKind kind);
  void DestroyData(FaultKind kind);
  void InjectSalvageFault(FaultKind kind, ServerNode& other_node);
  void InjectMediumFault(FaultKind kind);
  void RollBackAcceptor();
  void LoseRack();
  void DisconnectLeader();
  Task<> FlapRack(std::string rack);
  // Ends the quarantine of a disk once, as an operator would, if the status names the disk after
  // all faults have ended.
  Task<> ReturnDiskToService(ServerNode& node, size_t disk_index);
  Task<> ReplaceMaster(Duration shutdown_delay);
  Task<> DrainServer(std::string name, Duration duration);

  // Stops `node` until the end of the current fault, or until another fault restarts it.
  void StopServer(ServerNode& node, bool cut_power);
  void StartServer(ServerNode& node);

  void ScheduleRecovery(std::function<void()> recover);

  // Favors the leader.
  ServerNode& ChooseServer();
  std::vector<std::string> GetHostNames();

  SimulatedCluster& cluster_;
  SimulatedWorld& world_;
  SeededRandom& random_;
  FaultOptions options_;
  FaultRecord& record_;
  std::vector<ClientNode>& clients_;
  std::function<void(size_t)> start_client_;
  std::function<void(size_t)> start_burst_;
  ClientNode operator_;
  size_t replacement_count_ = 0;
  size_t burst_count_ = 0;
  bool is_rack_flapping_ = false;

  // The chunkservers of one rack, followed by one master.
  std::vector<ServerNode*> damageable_nodes_;
  // By server name and disk index.
  std::map<std::pair<std::string, size_t>, SimulatedDisk::Image> old_images_;
  bool has_corrupted_writes_ = false;
  std::map<uint64_t, std::function<void()>> pending_recoveries_;
  uint64_t recovery_count_ = 0;
  // The duration of the fault that is being injected.
  Duration duration_{0};
  TimePoint next_fault_time_ = kNoDeadline;
};

}  // namespace rackfs
