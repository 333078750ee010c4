#include "simulation/harness/fault_injector.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "common/check.h"
#include "simulation/harness/disk_damage.h"

namespace rackfs {
namespace {

using enum FaultKind;

// The share of faults that wait for a disk operation of their server, so that they interrupt the
// short steps of recovery, sealing, repair and snapshots.
constexpr double kDiskTriggerProbability = 0.4;

// Long enough for a handover in about half of the cases.
constexpr Duration kMaxLeaderDisconnectionTime = 20s;

// Bounds the CPU time of a simulation.
constexpr size_t kMaxBurstCount = 3;

// A disk that is unhealthy in two polls with this interval has not recovered by itself.
constexpr Duration kOperatorPollInterval = 5s;

}  // namespace

FaultInjector::FaultInjector(SimulatedCluster& cluster, FaultOptions options, FaultRecord& record,
                             std::vector<ClientNode>& clients,
                             std::function<void(size_t)> start_client,
                             std::function<void(size_t)> start_burst)
    : cluster_(cluster),
      world_(cluster.GetWorld()),
      random_(world_.GetRandom()),
      options_(std::move(options)),
      record_(record),
      clients_(clients),
      start_client_(std::move(start_client)),
      start_burst_(std::move(start_burst)),
      operator_(cluster.StartClient("operator")) {
  damageable_nodes_ = cluster_.GetNodesInRack(
      SimulatedCluster::GetRackName(random_.GetBelow(cluster_.GetOptions().rack_count)));
  std::erase_if(damageable_nodes_, [](const ServerNode* node) { return node->is_master; });
  damageable_nodes_.push_back(
      &cluster_.GetNodes()[random_.GetBelow(cluster_.GetOptions().master_count)]);
}

void FaultInjector::StartFaults() {
  if (!options_.kinds.empty()) ScheduleNextFault();
}

void FaultInjector::StopFaults() {
  spdlog::info("fault: all faults end");
  next_fault_time_ = kNoDeadline;
  for (const auto& [id, recover] : std::exchange(pending_recoveries_, {})) recover();
}

void FaultInjector::RestoreLostRack() {
  for (const std::string& name : std::exchange(record_.lost_servers, {})) {
    spdlog::info("fault: lost server returns: name={}", name);
    StartServer(cluster_.GetNode(name));
  }
}

void FaultInjector::ScheduleNextFault() {
  // Some faults follow each other closely, so that one interrupts the recovery from another.
  const Duration max_interval = random_.DrawBernoulli(0.2) ? 20ms : 2 * options_.mean_interval;
  next_fault_time_ = world_.GetTime() + random_.GetDuration(0s, max_interval);
  world_.GetEvents().ScheduleAt(next_fault_time_, [this] {
    if (next_fault_time_ == kNoDeadline) return;
    const FaultKind kind = random_.ChooseElement(options_.kinds);
    ServerNode& node = ChooseServer();
    if (random_.DrawBernoulli(kDiskTriggerProbability)) {
      SimulatedDisk& disk = *random_.ChooseElement(node.disks);
      disk.SetTrigger(random_.GetLogUniform(64), [this, kind, &node] { InjectFault(kind, node); });
    } else {
      InjectFault(kind, node);
    }
    ScheduleNextFault();
  });
}

void FaultInjector::InjectFault(FaultKind kind, ServerNode& node) {
  if (next_fault_time_ == kNoDeadline) return;
  ++record_.fault_count;
  duration_ =
      random_.GetDuration(0s, options_.max_duration / random_.ChooseValue({1, 1, 4, 16, 256}));
  if (kind == kKillLeader) {
    if (ServerNode* leader = cluster_.FindLeader()) StopServer(*leader, random_.DrawBernoulli(0.5));
  } else if (kind == kDrainServer) {
    if (!node.is_master)
      operator_.process->GetRuntime().Spawn(DrainServer(node.GetName(), duration_));
  } else if (kind <= kIsolateServer) {
    InjectServerFault(kind, node);
  } else if (kind <= kShiftWallClock) {
    InjectNetworkFault(kind);
  } else if (kind <= kFillDisk) {
    InjectDiskFault(kind, node);
  } else if (kind <= kPauseClient) {
    InjectClientFault(kind);
  } else if (kind <= kWipeDisk) {
    DestroyData(kind);
  } else if (kind == kRollBackAcceptor) {
    RollBackAcceptor();
  } else if (kind == kLoseRack) {
    LoseRack();
  } else if (kind == kDisconnectLeader) {
    DisconnectLeader();
  } else if (kind == kStopChunkservers) {
    duration_ = random_.GetDuration(0s, 2 * cluster_.GetOptions().master.control.dead_timeout);
    for (ServerNode& other : cluster_.GetNodes()) {
      if (!other.is_master) StopServer(other, /*cut_power=*/true);
    }
  } else if (kind == kFlapRack) {
    operator_.process->GetRuntime().Spawn(FlapRack(node.host->GetRack()));
  } else if (kind == kReplaceMaster) {
    operator_.process->GetRuntime().Spawn(ReplaceMaster(duration_));
  } else if (kind >= kMakeDiskReadOnly && kind <= kCopyReplicas) {
    InjectSalvageFault(kind, node);
  } else if (kind >= kMakeReplicaUnopenable && kind <= kDamageIdentity) {
    InjectMediumFault(kind);
  } else if (burst_count_++ < kMaxBurstCount) {
    spdlog::info("fault: overload");
    for (size_t index = 0; index < clients_.size(); ++index) start_burst_(index);
  }
}

void FaultInjector::InjectServerFault(FaultKind kind, ServerNode& node) {
  if (kind == kCutClusterPower) {
    const Duration max_duration = duration_;
    for (ServerNode& other : cluster_.GetNodes()) {
      duration_ = random_.GetDuration(0s, max_duration);
      StopServer(other, /*cut_power=*/true);
    }
  } else if (kind == kCutRackPower && !node.zone.empty() && random_.GetBelow(2) == 0) {
    for (ServerNode& other : cluster_.GetNodes()) {
      if (other.zone == node.zone) StopServer(other, /*cut_power=*/true);
    }
  } else if (kind == kCutRackPower) {
    for (ServerNode* other : cluster_.GetNodesInRack(node.host->GetRack()))
      StopServer(*other, /*cut_power=*/true);
  } else if (kind == kPauseServer) {
    spdlog::info("fault: pause: name={} seconds={}", node.GetName(), ToSeconds(duration_));
    node.process->Pause();
    ScheduleRecovery([process = node.process] { process->Resume(); });
  } else if (kind == kIsolateServer) {
    spdlog::info("fault: isolation: name={} seconds={}", node.GetName(), ToSeconds(duration_));
    world_.GetNetwork().IsolateHost(node.GetName());
    ScheduleRecovery([&node] { node.host->GetInterface().is_isolated = false; });
  } else {
    StopServer(node, kind == kCutServerPower);
  }
}

void FaultInjector::InjectNetworkFault(FaultKind kind) {
  NetworkFabric& network = world_.GetNetwork();
  std::vector<std::string> hosts = GetHostNames();
  if (kind == kShiftWallClock) {
    SimulatedHost& host = *ChooseServer().host;
    const Duration offset =
        std::chrono::seconds(random_.GetLogUniform(7200)) * random_.ChooseValue({-1, 1});
    spdlog::info("fault: wall clock: name={} offset={} seconds={}", host.GetName(),
                 ToSeconds(offset), ToSeconds(duration_));
    host.ShiftWallClock(offset);
    ScheduleRecovery([&host, offset] { host.ShiftWallClock(-offset); });
  } else if (kind == kResetConnections) {
    const std::string& host = random_.ChooseElement(hosts);
    spdlog::info("fault: connection reset: name={}", host);
    world_.GetHost(host).ResetConnections();
  } else if (kind == kDegradeNetwork) {
    spdlog::info("fault: degraded network: seconds={}", ToSeconds(duration_));
    const auto draw_probability = [this] { return random_.ChooseValue({0.0, 0.002, 0.02}); };
    network.GetConditions() = {.max_latency = network.GetConditions().max_latency,
                               .delay_probability = 5 * draw_probability(),
                               .max_delay = random_.ChooseValue<Duration>({10ms, 300ms, 2s}),
                               .datagram_loss_probability = 5 * draw_probability(),
                               .datagram_duplication_probability = 5 * draw_probability(),
                               .datagram_corruption_probability = draw_probability(),
                               .stream_corruption_probability = draw_probability(),
                               .stream_reset_probability = draw_probability()};
    ScheduleRecovery([this, &network] { network.GetConditions() = cluster_.GetOptions().network; });
  } else {
    // Either blocks the routes between two sides, or a random subset of all one-way routes.
    std::set<std::string> first_side;
    for (const std::string& host : hosts) {
      if (random_.DrawBernoulli(0.35)) first_side.insert(host);
    }
    const double route_probability = random_.ChooseValue({0.02, 0.1, 0.3});
    for (const std::string& source : hosts) {
      std::vector<std::string> destinations;
      for (const std::string& destination : hosts) {
        if (kind == kBlockRoutes
                ? random_.DrawBernoulli(route_probability)
                : first_side.contains(source) != first_side.contains(destination)) {
          network.PartitionOneWay(source, destination);
          destinations.push_back(destination);
        }
      }
      if (destinations.empty()) continue;
      spdlog::info("fault: partition: source={} destinations={} seconds={}", source,
                   fmt::join(destinations, ","), ToSeconds(duration_));
    }
    ScheduleRecovery([&network] { network.HealPartitions(); });
  }
}

void FaultInjector::InjectDiskFault(FaultKind kind, ServerNode& node) {
  const size_t disk_index = random_.GetBelow(node.disks.size());
  SimulatedDisk& disk = *node.disks[disk_index];
  DiskConditions& conditions = disk.GetConditions();
  if (kind == kSlowDisk) {
    conditions.slowdown_factor = random_.ChooseValue({10, 1000});
    conditions.is_stalled = random_.DrawBernoulli(0.2);
  } else if (kind == kFillDisk) {
    conditions.is_full = true;
    record_.has_filled_chunkserver_disk |= !node.is_master;
  } else if (kind == kFailSync) {
    conditions.failing_sync_count = 1;
  } else {
    conditions.error_probability = random_.ChooseValue({0.01, 0.2, 1.0});
    conditions.error_number = random_.ChooseValue({EIO, EIO, EMFILE});
  }
  spdlog::info(
      "fault: disk: name={} disk={} slowdown={} is_stalled={} is_full={} failing_syncs={} "
      "error_probability={} errno={} seconds={}",
      node.GetName(), disk_index, conditions.slowdown_factor, conditions.is_stalled,
      conditions.is_full, conditions.failing_sync_count, conditions.error_probability,
      conditions.error_number, ToSeconds(duration_));

  ScheduleRecovery([this, &node, &disk] {
    DiskConditions& current = disk.GetConditions();
    if (current.is_full && !node.is_master) record_.full_disk_end_time = world_.GetTime();
    current = {.bytes_per_second = current.bytes_per_second, .sync_latency = current.sync_latency};
    disk.EvictCache();
  });
}

void FaultInjector::InjectClientFault(FaultKind kind) {
  const size_t index = random_.GetBelow(clients_.size());
  SimulatedProcess* process = clients_[index].process;
  spdlog::info("fault: client {}: name={} seconds={}", kind == kPauseClient ? "pause" : "restart",
               process->GetHost().GetName(), ToSeconds(duration_));
  if (kind == kPauseClient) {
    process->Pause();
    ScheduleRecovery([process] { process->Resume(); });
  } else {
    if (random_.DrawBernoulli(0.5)) process->GetHost().CutPower();
    process->Kill();
    start_client_(index);
  }
}

void FaultInjector::DestroyData(FaultKind kind) {
  ServerNode& node = *random_.ChooseElement(damageable_nodes_);
  const size_t disk_index = random_.GetBelow(node.disks.size());
  SimulatedDisk& disk = *node.disks[disk_index];
  SimulatedDisk::Image& old_image = old_images_[{node.GetName(), disk_index}];
  std::string description = "image saved";
  if (kind == kRestoreOldDisk && (!old_image || random_.DrawBernoulli(0.2))) {
    old_image = disk.SaveImage();
  } else if (kind == kDamageFile) {
    description = DamageRandomFile(disk, random_);
  } else {
    description = kind == kWipeDisk ? "wiped" : "old image restored";
    StopServer(node, /*cut_power=*/true);
    kind == kWipeDisk ? disk.Wipe() : disk.RestoreImage(old_image);
  }
  record_.damaged_servers.insert(node.GetName());
  spdlog::info("fault: stored data: name={} disk={} {}", node.GetName(), disk_index, description);
}

void FaultInjector::InjectSalvageFault(FaultKind kind, ServerNode& other_node) {
  const auto choose_chunkserver = [this]() -> ServerNode& {
    return *damageable_nodes_[random_.GetBelow(damageable_nodes_.size() - 1)];
  };
  ServerNode& node = choose_chunkserver();
  ServerNode& source_node =
      kind == kCopyReplicas && !other_node.is_master ? other_node : choose_chunkserver();
  SimulatedDisk& disk = *random_.ChooseElement(node.disks);
  SimulatedDisk& source_disk = *random_.ChooseElement(source_node.disks);
  if (kind == kMakeDiskReadOnly) {
    spdlog::info("fault: read-only disk: name={} seconds={}", node.GetName(), ToSeconds(duration_));
    disk.GetConditions().is_read_only = true;
    ScheduleRecovery([&disk] { disk.GetConditions().is_read_only = false; });
    return;
  }
  StopServer(node, /*cut_power=*/true);
  record_.damaged_servers.insert(node.GetName());
  if (kind == kFlipIdentityBit) {
    spdlog::info("fault: flipped identity bit: name={}", node.GetName());
    // A wiped disk has no identity file.
    disk.FlipBit("identity", random_.GetBelow(disk.ReadFile("identity").value_or("").size() + 1))
        .IgnoreError();
  } else if (kind == kExchangeDisks) {
    spdlog::info("fault: exchanged disks: names={},{}", node.GetName(), source_node.GetName());
    StopServer(source_node, /*cut_power=*/true);
    record_.damaged_servers.insert(source_node.GetName());
    ExchangeDisks(disk, source_disk);
  } else {
    spdlog::info("fault: copied disk: name={} source={} has_identity={}", node.GetName(),
                 source_node.GetName(), kind == kCloneDisk);
    disk.RestoreImage(source_disk.SaveImage());
    if (kind == kCopyReplicas) disk.RemoveFile("identity").IgnoreError();
  }
}

void FaultInjector::InjectMediumFault(FaultKind kind) {
  ServerNode& node = *damageable_nodes_[random_.GetBelow(damageable_nodes_.size() - 1)];
  SimulatedDisk& disk = *node.disks[random_.GetBelow(node.disks.size())];
  record_.damaged_servers.insert(node.GetName());
  if (kind == kCorruptWrites) {
    if (!std::exchange(has_corrupted_writes_, true)) {
      // Other faults move or copy the content of a disk, and with it the quarantine.
      for (ServerNode* other : damageable_nodes_) {
        for (size_t index = 0; index < other->disks.size(); ++index) {
          operator_.process->GetRuntime().Spawn(ReturnDiskToService(*other, index));
        }
      }
    }
    spdlog::info("fault: corrupted writes: name={} seconds={}", node.GetName(),
                 ToSeconds(duration_));
    disk.GetConditions().corrupted_path_prefix = "replicas/";
    ScheduleRecovery([&disk] { disk.GetConditions().corrupted_path_prefix.reset(); });
    return;
  }
  if (kind == kDamageIdentity) {
    spdlog::info("fault: damaged identity: name={}", node.GetName());
    // A wiped disk has no identity file.
    disk.FlipBit("identity", random_.GetBelow(16)).IgnoreError();
    return;
  }
  std::vector<std::string> paths = disk.ListFiles();
  std::erase_if(paths, [](const std::string& path) { return !path.starts_with("replicas/"); });
  if (paths.empty()) return;
  const std::string& path = random_.ChooseElement(paths);
  SimulatedInode::Faults faults = {.is_unopenable = kind == kMakeReplicaUnopenable};
  if (kind == kMakeSectorUnreadable) {
    faults.unreadable_offset = random_.GetBelow(disk.ReadFile(path)->size() + 1);
    faults.failure_delay = random_.ChooseValue<Duration>({0s, 1s, 7s});
  }
  spdlog::info("fault: unreadable replica: name={} path={} is_unopenable={} delay_seconds={}",
               node.GetName(), path, faults.is_unopenable, ToSeconds(faults.failure_delay));
  RACKFS_CHECK(disk.SetFileFaults(path, faults).ok());
}

void FaultInjector::RollBackAcceptor() {
  ServerNode& acceptor = *damageable_nodes_.back();
  std::vector<ServerNode*> others;
  for (ServerNode& node : cluster_.GetNodes()) {
    if (node.is_master && !node.is_retired && &node != &acceptor) others.push_back(&node);
  }
  std::rotate(others.begin(), others.begin() + random_.GetBelow(others.size()), others.end());
  // Leaves a bare majority, which needs `acceptor` for each commit.
  const size_t master_count = cluster_.GetOptions().master_count;
  others.resize(master_count - 1);
  while (others.size() > master_count / 2) {
    StopServer(*others.front(), /*cut_power=*/true);
    others.erase(others.begin());
  }
  ScheduleRecovery([this, &acceptor, others, image = acceptor.disks.front()->SaveImage()] {
    if (next_fault_time_ == kNoDeadline) return;
    spdlog::info("fault: stored data: name={} old image restored", acceptor.GetName());
    duration_ = random_.GetDuration(0s, options_.max_duration);
    for (ServerNode* node : others) StopServer(*node, /*cut_power=*/true);
    StopServer(acceptor, /*cut_power=*/true);
    acceptor.disks.front()->RestoreImage(image);
    StartServer(acceptor);
  });
}

// Follows the procedure in docs/recovery.md.
Task<> FaultInjector::ReplaceMaster(Duration shutdown_delay) {
  ServerNode* old_master = &ChooseServer();
  while (!old_master->is_master) old_master = &ChooseServer();
  // Leaves two of the addresses with which the first clients have started.
  if (record_.is_replacing_master || replacement_count_ + 2 == cluster_.GetOptions().master_count)
    co_return;
  record_.is_replacing_master = true;
  ++replacement_count_;
  ServerNode& successor = cluster_.AddSuccessor(*old_master);
  spdlog::info("fault: replacement: old_name={} new_name={}", old_master->GetName(),
               successor.GetName());
  StartServer(successor);

  proto::AdministrationRequest request;
  auto& change = *request.mutable_replace_master();
  change.set_old_name(old_master->GetName());
  change.set_new_name(successor.GetName());
  change.set_new_address(SimulatedCluster::GetAddress(successor));
  change.set_new_rack(successor.host->GetRack());
  Runtime& runtime = operator_.process->GetRuntime();
  while (true) {
    const absl::Status status = (co_await operator_.core->AdministerCluster(request)).status();
    spdlog::info("fault: replacement: new_name={} status={}", successor.GetName(),
                 status.ToString());
    if (status.ok()) break;
    co_await runtime.Sleep(1s);
  }
  co_await runtime.Sleep(shutdown_delay);
  cluster_.RetireMaster(*old_master);
  if (damageable_nodes_.back() == old_master) damageable_nodes_.back() = &successor;
  record_.is_replacing_master = false;
}

Task<> FaultInjector::DrainServer(std::string name, Duration duration) {
  ++record_.pending_drain_count;
  proto::DrainRequest request;
  request.set_target(name);
  const absl::Status status = (co_await operator_.core->DrainTarget(request)).status();
  spdlog::info("fault: drain: name={} seconds={} status={}", name, ToSeconds(duration),
               status.ToString());
  co_await operator_.process->GetRuntime().Sleep(duration);
  request.set_is_cancellation(true);
  while (!(co_await operator_.core->DrainTarget(request)).ok())
    co_await operator_.process->GetRuntime().Sleep(1s);
  --record_.pending_drain_count;
}

Task<> FaultInjector::ReturnDiskToService(ServerNode& node, size_t disk_index) {
  SimulatedDisk& disk = *node.disks[disk_index];
  const std::string disk_path = node.disk_directories[disk_index];
  const auto names_disk = [&](const proto::ClusterStatus::Fault& fault) {
    return fault.server() == node.GetName() && fault.disk_path() == disk_path &&
           fault.state() == "unhealthy";
  };
  for (bool was_unhealthy = false;;) {
    co_await operator_.process->GetRuntime().Sleep(kOperatorPollInterval);
    if (next_fault_time_ != kNoDeadline || !disk.ReadFile("quarantine").ok()) continue;
    const auto status = co_await operator_.core->GetClusterStatus(proto::GetClusterStatusRequest());
    const bool is_unhealthy = status.ok() && std::ranges::any_of(status->faults(), names_disk);
    if (!std::exchange(was_unhealthy, is_unhealthy) || !is_unhealthy) continue;
    spdlog::info("fault: restart after corrupted writes: name={}", node.GetName());
    node.host->KillProcesses();
    RACKFS_CHECK(disk.RemoveFile("quarantine").ok());
    StartServer(node);
    co_return;
  }
}

void FaultInjector::LoseRack() {
  const size_t rack_count = cluster_.GetOptions().rack_count;
  if (rack_count <= kReplicaCount || !record_.lost_servers.empty()) return;
  const std::string rack = SimulatedCluster::GetRackName(random_.GetBelow(rack_count));
  spdlog::info("fault: lost rack: name={}", rack);
  for (ServerNode* node : cluster_.GetNodesInRack(rack)) {
    node->host->CutPower();
    record_.lost_servers.insert(node->GetName());
  }
}

void FaultInjector::DisconnectLeader() {
  const ServerNode* leader = cluster_.FindLeader();
  if (leader == nullptr) return;
  const std::string prefix = random_.DrawBernoulli(0.7) ? "chunkserver" : "client";
  const bool is_inbound = random_.DrawBernoulli(0.5);
  duration_ = random_.GetDuration(0s, kMaxLeaderDisconnectionTime);
  spdlog::info("fault: disconnected leader: name={} peers={} is_inbound={} seconds={}",
               leader->GetName(), prefix, is_inbound, ToSeconds(duration_));
  NetworkFabric& network = world_.GetNetwork();
  for (const std::string& host : GetHostNames()) {
    if (!host.starts_with(prefix)) continue;
    network.PartitionOneWay(is_inbound ? host : leader->GetName(),
                            is_inbound ? leader->GetName() : host);
  }
  ScheduleRecovery([&network] { network.HealPartitions(); });
}

Task<> FaultInjector::FlapRack(std::string rack) {
  if (std::exchange(is_rack_flapping_, true)) co_return;
  const Duration period = cluster_.GetOptions().master.control.dead_timeout;
  while (next_fault_time_ != kNoDeadline) {
    duration_ = random_.GetDuration(period * 3 / 4, period * 9 / 10);
    for (ServerNode* node : cluster_.GetNodesInRack(rack)) {
      if (!node->is_master) StopServer(*node, /*cut_power=*/true);
    }
    co_await operator_.process->GetRuntime().Sleep(period);
  }
}

void FaultInjector::StopServer(ServerNode& node, bool cut_power) {
  spdlog::info("fault: {}: name={} seconds={}", cut_power ? "power cut" : "kill", node.GetName(),
               ToSeconds(duration_));
  if (cut_power) node.host->CutPower();
  node.host->KillProcesses();
  ScheduleRecovery([this, &node] { StartServer(node); });
}

void FaultInjector::StartServer(ServerNode& node) {
  if (!record_.lost_servers.contains(node.GetName())) cluster_.StartNode(node);
}

void FaultInjector::ScheduleRecovery(std::function<void()> recover) {
  const uint64_t id = recovery_count_++;
  pending_recoveries_[id] = std::move(recover);
  world_.GetEvents().ScheduleAfter(duration_, [this, id] {
    if (auto recovery = pending_recoveries_.extract(id)) recovery.mapped()();
  });
}

ServerNode& FaultInjector::ChooseServer() {
  ServerNode* leader = cluster_.FindLeader();
  if (leader != nullptr && random_.DrawBernoulli(0.2)) return *leader;
  while (true) {
    ServerNode& node = random_.ChooseElement(cluster_.GetNodes());
    if (!node.is_retired) return node;
  }
}

std::vector<std::string> FaultInjector::GetHostNames() {
  std::vector<std::string> names;
  for (const ServerNode& node : cluster_.GetNodes()) names.push_back(node.GetName());
  for (const ClientNode& client : clients_) names.push_back(client.process->GetHost().GetName());
  return names;
}

}  // namespace rackfs
