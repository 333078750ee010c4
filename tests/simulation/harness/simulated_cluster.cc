#include "simulation/harness/simulated_cluster.h"

#include <algorithm>

#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>

#include "chunkserver/chunkserver.h"
#include "common/status.h"

namespace rackfs {
namespace {

constexpr char kClusterId[] = "simulation";
constexpr Duration kRestartDelay = 1s;

}  // namespace

SimulatedCluster::SimulatedCluster(uint64_t seed, SimulatedClusterOptions options)
    : options_(options), keys_(*ClusterKeys::Create({std::string(32, 'k')})), world_(seed) {
  world_.GetNetwork().GetConditions() = options_.network;
  for (size_t index = 0; index < options_.master_count; ++index) {
    configured_masters_.push_back(&AddNode(absl::StrFormat("master%d", index),
                                           GetRackName(index / options_.masters_per_rack),
                                           /*is_master=*/true));
  }
  for (size_t rack_index = 0; rack_index < options_.rack_count; ++rack_index) {
    const size_t server_count =
        options_.chunkservers_per_rack + options_.extra_chunkserver_counts[rack_index];
    for (size_t index = 0; index < server_count; ++index) {
      ServerNode& node =
          AddNode(absl::StrFormat("chunkserver%d-%d", rack_index, index), GetRackName(rack_index),
                  /*is_master=*/false);
      if (options_.zone_count == 0) continue;
      node.zone = absl::StrFormat("zone%d", rack_index % options_.zone_count);
    }
  }
  for (ServerNode& node : nodes_) StartNode(node);
}

ServerNode& SimulatedCluster::GetNode(const std::string& name) {
  const auto node = std::ranges::find(nodes_, name, &ServerNode::GetName);
  RACKFS_CHECK(node != nodes_.end());
  return *node;
}

std::vector<ServerNode*> SimulatedCluster::GetNodesInRack(const std::string& rack) {
  std::vector<ServerNode*> nodes;
  for (ServerNode& node : nodes_) {
    if (node.host->GetRack() == rack) nodes.push_back(&node);
  }
  return nodes;
}

std::string SimulatedCluster::GetRackName(size_t rack_index) {
  return absl::StrFormat("rack%d", rack_index);
}

void SimulatedCluster::StartNode(ServerNode& node) {
  if (node.IsRunning() || node.is_retired) return;
  node.master = nullptr;
  node.ready_time = kNoDeadline;
  node.process = &node.host->StartProcess();
  node.process->GetRuntime().Spawn(SuperviseStartup(node));
}

ServerNode& SimulatedCluster::AddSuccessor(const ServerNode& old_master) {
  const std::string name =
      absl::StrFormat("master%d", std::ranges::count(nodes_, true, &ServerNode::is_master));
  ServerNode& successor = AddNode(name, old_master.host->GetRack(), /*is_master=*/true);
  *std::ranges::find(configured_masters_, &old_master) = &successor;
  return successor;
}

void SimulatedCluster::RetireMaster(ServerNode& master) {
  master.is_retired = true;
  master.host->KillProcesses();
}

ClientNode SimulatedCluster::StartClient(const std::string& host_name, Duration timeout) {
  return StartClient(host_name, timeout,
                     keys_.DeriveAccessKey(kAdministratorTeamId, kInitialAdministratorKeyId));
}

ClientNode SimulatedCluster::StartClientInRack(const std::string& host_name,
                                               const std::string& rack) {
  return StartClient(host_name, 60s,
                     keys_.DeriveAccessKey(kAdministratorTeamId, kInitialAdministratorKeyId), rack);
}

ClientNode SimulatedCluster::StartClient(const std::string& host_name, Duration timeout,
                                         const PresharedKey& key, const std::string& rack) {
  SimulatedProcess& process = world_.AddHost(host_name, rack).StartProcess();
  ClientConfig config{.masters = GetMasterAddresses(),
                      .access_key = key.identity,
                      .secret_key = key.secret,
                      .encryption = options_.use_encryption,
                      .timeout = timeout};
  config.rack = rack;
  return {&world_, &process,
          &process.CreateComponent<ClientCore>(process.GetRuntime(), config, nullptr,
                                               options_.write_tuning)};
}

PaxosOptions SimulatedCluster::GetPaxosOptions(const ServerNode& master) const {
  PaxosOptions options{
      .name = master.GetName(), .cluster_id = kClusterId, .settings = options_.master.paxos};
  // A master that is being replaced keeps its old configuration. Its successor is the newest
  // master.
  const bool is_replaced = std::ranges::count(configured_masters_, &master) == 0;
  const auto newest_master =
      std::ranges::find_if(nodes_.rbegin(), nodes_.rend(), &ServerNode::is_master);
  for (const ServerNode* member : configured_masters_) {
    if (is_replaced && member == &*newest_master) member = &master;
    options.initial_members.push_back(
        {member->GetName(), GetAddress(*member), member->host->GetRack()});
  }
  return options;
}

std::vector<ServerNode*> SimulatedCluster::GetRunningMasters() {
  std::vector<ServerNode*> masters;
  for (ServerNode& node : nodes_) {
    if (node.IsRunning() && node.master != nullptr) masters.push_back(&node);
  }
  return masters;
}

ServerNode* SimulatedCluster::FindLeader() {
  ServerNode* leader = nullptr;
  Ballot highest_ballot;
  for (ServerNode* node : GetRunningMasters()) {
    const std::optional<Leadership> leadership = node->master->GetLog()->GetLeadership();
    if (leadership && leadership->ballot >= highest_ballot) {
      leader = node;
      highest_ballot = leadership->ballot;
    }
  }
  return leader;
}

ServerNode& SimulatedCluster::AddNode(const std::string& name, const std::string& rack,
                                      bool is_master) {
  ServerNode& node =
      nodes_.emplace_back(ServerNode{.is_master = is_master, .host = &world_.AddHost(name, rack)});
  const BandwidthSettings& bandwidths = options_.GetBandwidths(name);
  NetworkInterface& interface = node.host->GetInterface();
  interface.egress.bytes_per_second = bandwidths.host_bandwidth;
  interface.ingress.bytes_per_second = bandwidths.host_bandwidth;
  interface.rack_uplink->egress.bytes_per_second = bandwidths.rack_bandwidth;
  interface.rack_uplink->ingress.bytes_per_second = bandwidths.rack_bandwidth;
  for (size_t index = 0; index < (is_master ? 1 : options_.disks_per_chunkserver); ++index) {
    node.disk_directories.push_back(absl::StrFormat("/disk%d", index));
    node.disks.push_back(&node.host->AddDisk(node.disk_directories.back()));
    node.disks.back()->GetConditions() = {
        .bytes_per_second = bandwidths.disk_bandwidth,
        .sync_latency = world_.GetRandom().GetDuration(100us, options_.max_sync_latency) +
                        (is_master ? 0s : options_.extra_chunkserver_sync_latency)};
  }
  return node;
}

Task<absl::Status> SimulatedCluster::StartMaster(ServerNode& node) {
  MasterOptions options{.name = node.GetName(),
                        .listen_address = GetAddress(node),
                        .cluster_id = kClusterId,
                        .data_directory = node.disk_directories.front(),
                        .use_encryption = options_.use_encryption,
                        .descriptor_limit = options_.master_descriptor_limit,
                        .bandwidth = options_.bandwidth,
                        .settings = options_.master};
  options.initial_members = GetPaxosOptions(node).initial_members;
  SimulatedProcess& process = *node.process;
  auto& master =
      process.CreateComponent<Master>(process.GetRuntime(), process.AddRuntime(), keys_, options);
  CO_RETURN_IF_ERROR(co_await master.Start());
  node.master = &master;
  co_return absl::OkStatus();
}

Task<absl::Status> SimulatedCluster::StartChunkserver(ServerNode& node) {
  const auto host = options_.reported_hosts.try_emplace(node.GetName(), node.GetName()).first;
  const ChunkserverOptions options{.name = node.GetName(),
                                   .rack = node.host->GetRack(),
                                   .zone = node.zone,
                                   .host = host->second,
                                   .address = GetAddress(node),
                                   .cluster_id = kClusterId,
                                   .master_addresses = GetMasterAddresses(),
                                   .disk_directories = node.disk_directories,
                                   .use_encryption = options_.use_encryption,
                                   .format_empty_disks = true,
                                   .descriptor_limit = options_.chunkserver_descriptor_limit,
                                   .bandwidth = options_.GetBandwidths(node.GetName()),
                                   .settings = options_.chunkserver};
  SimulatedProcess& process = *node.process;
  co_return co_await process
      .CreateComponent<Chunkserver>(process.GetRuntime(), process.AddRuntime(), keys_, options)
      .Start();
}

Task<> SimulatedCluster::SuperviseStartup(ServerNode& node) {
  const absl::Status status =
      co_await (node.is_master ? StartMaster(node) : StartChunkserver(node));
  if (status.ok()) {
    node.ready_time = world_.GetTime();
    co_return;
  }
  spdlog::error("startup failed: {}", status.ToString());
  world_.GetEvents().ScheduleAfter(kRestartDelay, [this, &node, process = node.process] {
    if (!process->IsAlive()) return;
    process->Kill();
    StartNode(node);
  });
}

std::vector<Address> SimulatedCluster::GetMasterAddresses() const {
  std::vector<Address> addresses;
  addresses.reserve(configured_masters_.size());
  for (const ServerNode* master : configured_masters_) addresses.push_back(GetAddress(*master));
  return addresses;
}

}  // namespace rackfs
