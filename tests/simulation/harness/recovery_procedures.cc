#include "simulation/harness/recovery_procedures.h"

#include "common/status.h"
#include "master/survivor_suffix.h"
#include "metadata/lineage.h"
#include "paxos/backup/backup.h"
#include "protocol/master_methods.h"

namespace rackfs {
namespace {

constexpr char kBackupDirectory[] = "/backup";
constexpr Duration kTimeout = 1min;

SimulatedHost& GetOperatorHost(SimulatedCluster& cluster) {
  return cluster.GetWorld().AddHost("operator", "clients");
}

Task<absl::Status> RunBackup(SimulatedProcess& process, RpcClient& rpc_client, PaxosOptions options,
                             Address leader_address, std::string name) {
  Runtime& runtime = process.GetRuntime();
  const TimePoint deadline = runtime.GetTime() + kTimeout;
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Disk> output, runtime.OpenDisk(kBackupDirectory));
  proto::AdministrationRequest request;
  request.mutable_start_backup();
  CO_RETURN_IF_ERROR(
      (co_await rpc_client.Call(kAdministerMethod, leader_address, request, {deadline})).status());
  CO_ASSIGN_OR_RETURN(const BackupInfo backup,
                      co_await ExportBackup(runtime, rpc_client, std::move(options), *output,
                                            std::move(name), metadata::ParseLineage, kTimeout));
  request.mutable_finish_backup()->set_log_index(backup.log_index);
  co_return (co_await rpc_client.Call(kAdministerMethod, leader_address, request, {deadline}))
      .status();
}

// Recovers from the data directory if `backup_name` is empty.
Task<absl::Status> SeedDirectory(Runtime& runtime, RpcClient& rpc_client, std::string directory,
                                 PaxosOptions options, std::string backup_name,
                                 uint64_t min_restore_epoch) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Disk> disk, runtime.OpenDisk(directory));
  if (backup_name.empty()) {
    const auto choose_policy = [&] {
      return FindLastKeptIndex(runtime, rpc_client, *disk, options);
    };
    co_return (co_await RestoreFromSurvivor(runtime, *disk, options, /*allow_damage=*/false,
                                            choose_policy, metadata::BuildRestoreCommand,
                                            min_restore_epoch))
        .status();
  }
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Disk> input, runtime.OpenDisk(kBackupDirectory));
  co_return (co_await RestoreFromBackup(runtime, *input, backup_name, *disk, options,
                                        metadata::BuildRestoreCommand, min_restore_epoch))
      .status();
}

absl::Status StartNewGroup(SimulatedCluster& cluster, ServerNode& seed,
                           const std::string& backup_name, uint64_t min_restore_epoch) {
  for (ServerNode& node : cluster.GetNodes()) {
    if (!node.is_master) continue;
    node.host->CutPower();
    if (&node != &seed || !backup_name.empty()) node.disks.front()->Wipe();
  }
  SimulatedProcess& process = seed.host->StartProcess();
  auto& rpc_client =
      process.CreateComponent<RpcClient>(process.GetRuntime(), cluster.GetServerClientOptions());
  RETURN_IF_ERROR(cluster.GetWorld().RunTask(
      process, SeedDirectory(process.GetRuntime(), rpc_client, seed.disk_directories.front(),
                             cluster.GetPaxosOptions(seed), backup_name, min_restore_epoch)));
  process.Kill();
  for (ServerNode& node : cluster.GetNodes()) {
    if (node.is_master) cluster.StartNode(node);
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status CreateMasterBackup(SimulatedCluster& cluster, const std::string& name) {
  SimulatedWorld& world = cluster.GetWorld();
  if (!world.RunUntil([&] { return cluster.FindLeader() != nullptr; }, kTimeout)) {
    return absl::UnavailableError("the masters have no leader");
  }
  const ServerNode& leader = *cluster.FindLeader();
  SimulatedHost& host = GetOperatorHost(cluster);
  host.AddDisk(kBackupDirectory);
  SimulatedProcess& process = host.StartProcess();
  auto& rpc_client =
      process.CreateComponent<RpcClient>(process.GetRuntime(), cluster.GetServerClientOptions());
  const absl::Status status =
      world.RunTask(process,
                    RunBackup(process, rpc_client, cluster.GetPaxosOptions(leader),
                              SimulatedCluster::GetAddress(leader), name),
                    10 * kTimeout);
  process.Kill();
  return status;
}

absl::Status RestoreMasterBackup(SimulatedCluster& cluster, const std::string& name,
                                 uint64_t min_restore_epoch) {
  ServerNode& seed = *std::ranges::find_if(cluster.GetNodes(), [](const ServerNode& node) {
    return node.is_master && !node.is_retired;
  });
  seed.host->CutPower();
  seed.host->AddDisk(kBackupDirectory)
      .RestoreImage(GetOperatorHost(cluster).AddDisk(kBackupDirectory).SaveImage());
  return StartNewGroup(cluster, seed, name, min_restore_epoch);
}

absl::Status RecoverMasters(SimulatedCluster& cluster, ServerNode& survivor) {
  return StartNewGroup(cluster, survivor, "", /*min_restore_epoch=*/0);
}

}  // namespace rackfs
