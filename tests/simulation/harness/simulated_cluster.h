#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <vector>

#include "chunkserver/chunkserver_options.h"
#include "client/client_core.h"
#include "master/master.h"
#include "paxos/paxos_options.h"
#include "rpc/rpc_client.h"
#include "runtime/simulated/simulated_world.h"

namespace rackfs {

// The defaults scale chunks and timeouts down, so that a minute covers repair and deletion.
struct SimulatedClusterOptions {
  size_t master_count = 5;
  size_t masters_per_rack = 1;
  size_t rack_count = 5;
  size_t chunkservers_per_rack = 2;
  // By rack index, the chunkservers that a rack has in addition.
  std::map<size_t, size_t> extra_chunkserver_counts;
  size_t disks_per_chunkserver = 1;
  // The chunkservers that register with the name of another host than their own.
  std::map<std::string, std::string> reported_hosts;
  // Unless this is zero, the chunkservers of rack N are in zone N % zone_count.
  size_t zone_count = 0;
  bool use_encryption = true;
  BandwidthSettings bandwidth;
  // Replaces `bandwidth` for these chunkservers. The last server of a rack determines its uplink.
  std::map<std::string, BandwidthSettings> node_bandwidths;
  NetworkConditions network;
  // Each disk draws its sync latency, so that replicas finish at different times.
  Duration max_sync_latency = 2ms;
  Duration extra_chunkserver_sync_latency{};
  MasterSettings master = {.chunk_bytes = kMinChunkBytes,
                           .chunk_idle_timeout = 10s,
                           .session_timeout = 20s,
                           .control = {.dead_timeout = 10s,
                                       .mass_silence_hold = 20s,
                                       .deletion_delay = 2s,
                                       .scrub_period = 30s}};
  ChunkserverSettings chunkserver;
  uint64_t master_descriptor_limit = MasterOptions().descriptor_limit;
  uint64_t chunkserver_descriptor_limit = UINT64_MAX;
  WriteTuning write_tuning;

  const BandwidthSettings& GetBandwidths(const std::string& node_name) const {
    return node_bandwidths.contains(node_name) ? node_bandwidths.at(node_name) : bandwidth;
  }
};

// A master or chunkserver, which has its host to itself.
struct ServerNode {
  const std::string& GetName() const { return host->GetName(); }
  bool IsRunning() const { return process != nullptr && process->IsAlive(); }

  bool is_master = false;
  // Set for a master that has been replaced. It never starts again.
  bool is_retired = false;
  SimulatedHost* host = nullptr;
  // Of a chunkserver, from its next start on.
  std::string zone;
  std::string port = "7000";
  std::vector<std::string> disk_directories;
  std::vector<SimulatedDisk*> disks;
  // The latest process, and its master if that has started.
  SimulatedProcess* process = nullptr;
  Master* master = nullptr;
  // When the latest process completed its startup, or kNoDeadline.
  TimePoint ready_time = kNoDeadline;
};

// A client process. `core` is valid until the process is killed.
struct ClientNode {
  template <typename T>
  T RunTask(Task<T> task) const {
    return world->RunTask(*process, std::move(task), 10min);
  }

  SimulatedWorld* world = nullptr;
  SimulatedProcess* process = nullptr;
  ClientCore* core = nullptr;
};

// The production masters, chunkservers and clients in a SimulatedWorld. Master N is in "rackN",
// and the chunkservers are in the first `rack_count` racks.
//
// Thread ownership: one thread.
class SimulatedCluster {
 public:
  // Starts all servers. They run when the world does.
  SimulatedCluster(uint64_t seed, SimulatedClusterOptions options);

  SimulatedWorld& GetWorld() { return world_; }
  const SimulatedClusterOptions& GetOptions() const { return options_; }
  // Applies to the masters that start later.
  void SetMasterSettings(const MasterSettings& settings) { options_.master = settings; }

  // The initial masters come first.
  std::deque<ServerNode>& GetNodes() { return nodes_; }
  ServerNode& GetNode(const std::string& name);
  std::vector<ServerNode*> GetNodesInRack(const std::string& rack);
  static std::string GetRackName(size_t rack_index);

  // Starts a process unless one is running. A process whose startup fails is restarted.
  void StartNode(ServerNode& node);

  // Adds a master in the rack of `old_master`, which it replaces in the configuration of every
  // process that starts later. Neither starts it nor changes the members.
  ServerNode& AddSuccessor(const ServerNode& old_master);
  void RetireMaster(ServerNode& master);
  static Address GetAddress(const ServerNode& node) { return node.GetName() + ":" + node.port; }

  // Starts a client process with the administrator's key on the host `host_name`.
  ClientNode StartClient(const std::string& host_name, Duration timeout = 60s);
  ClientNode StartClient(const std::string& host_name, Duration timeout, const PresharedKey& key,
                         const std::string& rack = "clients");
  ClientNode StartClientInRack(const std::string& host_name, const std::string& rack);

  // For the operator's tools of `master`.
  PaxosOptions GetPaxosOptions(const ServerNode& master) const;
  RpcClientOptions GetServerClientOptions() const {
    return {keys_.GetServerKey(), options_.use_encryption};
  }

  // Returns the started masters, paused ones included.
  std::vector<ServerNode*> GetRunningMasters();

  // Returns the running master that leads under the highest ballot, or null.
  ServerNode* FindLeader();

 private:
  ServerNode& AddNode(const std::string& name, const std::string& rack, bool is_master);
  Task<absl::Status> StartMaster(ServerNode& node);
  Task<absl::Status> StartChunkserver(ServerNode& node);
  Task<> SuperviseStartup(ServerNode& node);
  std::vector<Address> GetMasterAddresses() const;

  SimulatedClusterOptions options_;
  ClusterKeys keys_;
  std::deque<ServerNode> nodes_;
  std::vector<const ServerNode*> configured_masters_;
  SimulatedWorld world_;
};

}  // namespace rackfs
