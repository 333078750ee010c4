#include "master/control/server_administration.h"

#include <algorithm>

#include <absl/container/btree_set.h>
#include <absl/strings/str_cat.h>

#include "common/crc32c.h"
#include "master/control/drain_diagnosis.h"
#include "master/control/placement/cold_code.h"

namespace rackfs {
namespace {

constexpr size_t kDeletionsPerStep = 1024;
constexpr size_t kStripesPerStep = 4096;
constexpr uint64_t kMaxMaintenanceMs = uint64_t{366} * 24 * 60 * 60 * 1000;

// A new leader must hear the servers and repeat the verifications that a finished drain relied on.
// The wait is shorter than the first attempt of a client.
constexpr Duration kMaxRemovalWait = 1s;
constexpr Duration kRemovalRetryInterval = 100ms;

// The first chunkserver of a host has the host's name, which selects all servers of that host.
absl::StatusOr<std::vector<ServerIndex>> ResolveServers(const ServerTable& servers,
                                                        const std::string& target) {
  std::vector<ServerIndex> rack_servers;
  std::vector<ServerIndex> named_servers;
  for (ServerIndex index = 0; index < servers.GetServerCount(); ++index) {
    const ServerRecord& server = servers.GetServer(index);
    if (server.is_removed) continue;
    if (server.rack == target || (!server.zone.empty() && server.zone == target)) {
      rack_servers.push_back(index);
    }
    if (server.name == target || server.host == target || server.address == target) {
      named_servers.push_back(index);
    }
  }
  if (rack_servers.empty() && named_servers.empty()) {
    return absl::NotFoundError("no rack, host, chunkserver or disk has this name: target=" +
                               target);
  }
  if (rack_servers.empty()) return named_servers;
  if (named_servers.empty() || named_servers == rack_servers) return rack_servers;
  return absl::InvalidArgumentError("target names both a rack and a host or chunkserver: target=" +
                                    target);
}

absl::StatusOr<absl::btree_set<DiskIndex>> ResolveDisks(const ServerTable& servers,
                                                        const std::string& target) {
  absl::btree_set<DiskIndex> disks;
  const size_t separator = target.find(':');
  const std::optional<ServerIndex> owner = servers.FindServer(target.substr(0, separator));
  if (separator != std::string::npos && owner) {
    for (const DiskIndex disk : servers.GetServer(*owner).disks) {
      if (servers.GetDisk(disk).path == target.substr(separator + 1)) disks.insert(disk);
    }
    if (!disks.empty()) return disks;
  }
  ASSIGN_OR_RETURN(const std::vector<ServerIndex> server_indexes, ResolveServers(servers, target));
  for (const ServerIndex server : server_indexes) {
    disks.insert(servers.GetServer(server).disks.begin(), servers.GetServer(server).disks.end());
  }
  return disks;
}

// True if the server reports that it lacks `disk_index` and has no disk configured at its path.
bool IsDiskRemoved(const LeaderContext& context, DiskIndex disk_index) {
  const DiskRecord& disk = context.GetServers().GetDisk(disk_index);
  const auto heartbeat = context.liveness.GetHeartbeat(disk.server_index);
  return disk.is_failed && !context.GetServers().IsDiskReplaced(disk_index) &&
         heartbeat != nullptr && heartbeat->has_failed_paths() &&
         heartbeat->boot_id() == context.GetServers().GetServerOfDisk(disk_index).boot_id &&
         std::ranges::count(heartbeat->disks(), disk.disk_id, &proto::DiskHealth::disk_id) == 0 &&
         std::ranges::count(heartbeat->failed_paths().crc32cs(), ComputeCrc32c(disk.path)) == 0;
}

absl::Status CheckRemainingRacks(const ServerTable& servers,
                                 const absl::btree_set<DiskIndex>& disks,
                                 const std::string& target) {
  absl::btree_set<RackIndex> racks;
  for (DiskIndex disk = 0;
       disk < servers.GetDiskCount() && !kStandardRedundancy.HasEnoughRacks(racks.size()); ++disk) {
    if (servers.IsDiskAvailable(disk) && !servers.GetDisk(disk).is_draining &&
        !disks.contains(disk)) {
      racks.insert(servers.GetServerOfDisk(disk).rack_index);
    }
  }
  if (kStandardRedundancy.HasEnoughRacks(racks.size())) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "the drain would leave too few racks: target=%s remaining_racks=%d required_racks=%d", target,
      racks.size(), kStandardRedundancy.GetCopyCount()));
}

// Fails if a cold stripe fits the cluster only with `disks` or with dead servers. The arguments
// must outlive the call.
Task<absl::Status> CheckColdStripesFit(LeaderContext& context,
                                       const absl::btree_set<DiskIndex>& disks,
                                       const std::string& target) {
  if (context.GetState().GetStripes().GetCommittedColdCount() == 0) co_return absl::OkStatus();
  const DiskCatalog& catalog = context.GetCatalog();
  // A drain only acknowledges the loss of disks that do not work.
  if (std::ranges::none_of(disks, [&](DiskIndex disk) {
        return disk < catalog.GetDiskCount() &&
               (catalog.GetDisk(disk).IsInService() || catalog.GetDisk(disk).is_reconciling);
      })) {
    co_return absl::OkStatus();
  }
  const auto is_dead = [&](DiskIndex disk) { return !context.GetServers().IsDiskAvailable(disk); };
  const auto is_excluded = [&](DiskIndex disk) { return is_dead(disk) || disks.contains(disk); };
  // Before and after the drain. Stripes of release 0.4.0 may fit only if members share hosts.
  std::vector<std::pair<ColdTopology, ColdTopology>> topologies;
  for (const bool merges_hosts : {true, false}) {
    ColdTopology after(catalog, is_excluded, merges_hosts);
    if (after.GetServerCount() == ColdTopology(catalog, is_dead, merges_hosts).GetServerCount())
      continue;
    topologies.emplace_back(
        ColdTopology(catalog, [](DiskIndex) { return false; }, merges_hosts), std::move(after));
  }
  if (topologies.empty()) co_return absl::OkStatus();
  // Stripes that do not even fit with the dead servers are being replaced.
  const auto loses_position = [&](const Stripe& stripe) {
    return std::ranges::any_of(topologies, [&](const auto& pair) {
      return pair.first.FitsStripe(stripe) && !pair.second.FitsStripe(stripe);
    });
  };
  size_t stripe_count = 0;
  for (size_t index = 0; index < context.GetState().GetStripes().GetShards().GetPageCount();
       ++index) {
    for (const auto& [stripe_id, stripe] :
         context.GetState().GetStripes().GetShards().GetPage(index)) {
      ++stripe_count;
      if (!stripe.IsCold() || !loses_position(stripe)) continue;
      co_return absl::FailedPreconditionError(absl::StrFormat(
          "the drain would leave too few servers for the cold stripes; add servers, or return the "
          "cold directories to the standard class: target=%s member_count=%d "
          "max_members_per_rack=%d max_members_per_zone=%d",
          target, stripe.chunk_ids.size(), stripe.max_members_per_rack,
          stripe.max_members_per_zone));
    }
    if (stripe_count < kStripesPerStep) continue;
    stripe_count = 0;
    if (!co_await context.EndStep()) break;
  }
  co_return context.CheckActive();
}

// Adds to `response` the replicas of `disk` that the chunk table does not list, but that may be
// needed. A disk whose content is unknown counts as one.
Task<absl::Status> AddUnlistedReplicas(LeaderContext& context, const RedundancyTracker& tracker,
                                       DeletionChecker& deletion_checker, DiskIndex disk,
                                       proto::DrainResponse& response) {
  const auto add_replica = [&](const auto& describe_cause) {
    response.set_remaining_replicas(response.remaining_replicas() + 1);
    if (response.wait_cause().empty()) response.set_wait_cause(describe_cause());
  };
  const ServerTable& servers = context.GetServers();
  // Like a failed disk, one that hangs is never listed.
  const DiskCatalog& catalog = context.GetCatalog();
  const bool is_abandoned = disk < catalog.GetDiskCount() && catalog.GetDisk(disk).is_evacuated &&
                            catalog.GetDisk(disk).is_unhealthy &&
                            !servers.GetDisk(disk).is_reconciled;
  const bool is_listable = servers.IsDiskAvailable(disk) && !is_abandoned;
  if (!context.AllowsChanges()) {
    add_replica([] {
      return "the cluster is frozen or unconfirmed, so the content of its disks is unknown";
    });
  } else if (is_listable && !servers.GetDisk(disk).is_reconciled) {
    add_replica([&] {
      return absl::StrFormat("the replicas on %s:%s have not been listed yet",
                             servers.GetServerOfDisk(disk).name, servers.GetDisk(disk).path);
    });
  } else if (is_listable) {
    const auto chunk_id = co_await deletion_checker.FindReplicaOfOtherBackup(disk);
    if (!chunk_id.ok()) {
      add_replica([&] {
        return absl::StrCat(
            "a backup from before the restore may need a disk that cannot be listed; take a new "
            "backup to give it up: ",
            chunk_id.status().message());
      });
    } else if (*chunk_id) {
      add_replica([&] {
        return absl::StrFormat(
            "a backup from before the restore may need the replica of chunk %016x; restore that "
            "backup, or take a new one to give it up",
            **chunk_id);
      });
    }
  } else if (context.GetState().GetEpoch() > 0 && !servers.IsDiskReplaced(disk)) {
    // The lost history may have moved replicas to this disk, which no listing has found since.
    proto::ClusterStatus::Chunks counts;
    tracker.FillCounts(counts);
    if (counts.max_missing_racks() == kStandardRedundancy.GetCopyCount()) {
      add_replica([&] {
        return absl::StrFormat(
            "%s:%s is unavailable, and since a restore it may hold a chunk that has no other "
            "replica; start it, or purge the files that `rackfs fsck` reports as lost",
            servers.GetServerOfDisk(disk).name, servers.GetDisk(disk).path);
      });
    } else if (context.GetRestoreState() == RestoreState::kRestored) {
      add_replica([&] {
        return absl::StrFormat(
            "%s:%s is unavailable, and a backup from before the restore may need its replicas; "
            "start it, or take a new backup to give that one up",
            servers.GetServerOfDisk(disk).name, servers.GetDisk(disk).path);
      });
    }
  }
  std::vector<ChunkId> kept_chunk_ids;
  for (ChunkId next_chunk_id = 0;;) {
    const PendingDeletions& deletions = context.GetState().GetPendingDeletions(disk);
    auto entry = deletions.lower_bound(next_chunk_id);
    for (size_t count = 0; entry != deletions.end() && count < kDeletionsPerStep;
         ++entry, ++count) {
      const auto blocker = deletion_checker.PrepareRemoval(disk, entry->first, RemovalKind::kDisk);
      if (blocker == DeletionBlocker::kLaggingMaster) {
        add_replica([&] {
          return absl::StrFormat(
              "a master that is behind may need the replica of chunk %016x; start or replace the "
              "master that `rackfs status` reports",
              entry->first);
        });
      } else if (blocker && context.GetChunks().FindChunk(entry->first) != nullptr) {
        kept_chunk_ids.push_back(entry->first);
      }
    }
    if (entry == deletions.end()) break;
    next_chunk_id = entry->first;
    if (!co_await context.EndStep()) co_return context.CheckActive();
  }
  // After a failure, the replicas count as present.
  (co_await deletion_checker.DropAbsentReplicas(disk, kept_chunk_ids)).IgnoreError();
  for (const ChunkId chunk_id : kept_chunk_ids) {
    if (!context.GetState().GetPendingDeletions(disk).contains(chunk_id)) continue;
    add_replica([&] {
      return absl::StrFormat(
          "the unlisted replica of chunk %016x is kept until three others have been verified, or "
          "one of a complete and spread cold stripe",
          chunk_id);
    });
  }
  co_return context.CheckActive();
}

}  // namespace

Task<absl::StatusOr<proto::DrainResponse>> DrainTarget(LeaderContext& context,
                                                       const ServerMonitor& monitor,
                                                       const RedundancyTracker& tracker,
                                                       DeletionChecker& deletion_checker,
                                                       proto::DrainRequest request) {
  CO_ASSIGN_OR_RETURN(const absl::btree_set<DiskIndex> disks,
                      ResolveDisks(context.GetServers(), request.target()));
  const bool is_draining = !request.is_cancellation();
  proto::ClusterCommand command;
  command.mutable_set_draining()->set_is_draining(is_draining);
  for (const DiskIndex disk : disks) {
    const DiskRecord& record = context.GetServers().GetDisk(disk);
    if (record.is_draining == is_draining) continue;
    // The flag also acknowledges a removal, which only a cancellation for that disk revokes.
    if (!is_draining && IsDiskRemoved(context, disk) &&
        request.target() !=
            absl::StrCat(context.GetServers().GetServerOfDisk(disk).name, ":", record.path)) {
      continue;
    }
    command.mutable_set_draining()->add_disk_ids(context.GetDiskId(disk));
  }
  if (command.set_draining().disk_ids().empty()) {
    // A deposed leader must not report that removal is safe.
    CO_RETURN_IF_ERROR(co_await context.master.WaitForReadIndex(context.GetTime() +
                                                                LeaderContext::kDefaultTimeout));
  } else if (request.is_poll()) {
    co_return absl::AbortedError(absl::StrFormat(
        "the drain of %s was cancelled, or a disk was added; it is not safe to remove",
        request.target()));
  } else {
    if (is_draining) {
      CO_RETURN_IF_ERROR(co_await CheckColdStripesFit(context, disks, request.target()));
      CO_RETURN_IF_ERROR(CheckRemainingRacks(context.GetServers(), disks, request.target()));
    }
    CO_RETURN_IF_ERROR((co_await context.Propose(std::move(command))).status());
  }

  proto::DrainResponse response;
  for (const DiskIndex disk : disks) {
    const DiskInventory& inventory = context.GetChunks().GetInventory(disk);
    response.set_remaining_replicas(response.remaining_replicas() + inventory.slots.size());
    response.set_remaining_bytes(response.remaining_bytes() + inventory.sealed_bytes);
    if (inventory.slots.empty() || !response.wait_cause().empty()) continue;
    response.set_wait_cause(DescribeDrainWait(
        context, monitor, context.GetChunks().GetChunkId(*inventory.slots.begin())));
  }
  // A copy that started before the drain can still add replicas.
  for (const auto& [task_id, task] : context.GetState().GetRepairTasks()) {
    if (!disks.contains(*context.GetServers().FindDisk(task.disk_id()))) continue;
    response.set_remaining_replicas(response.remaining_replicas() + task.chunk_ids_size());
    if (response.wait_cause().empty()) response.set_wait_cause("a copy to the target is running");
  }
  if (!is_draining || response.remaining_replicas() > 0) co_return response;
  for (const DiskIndex disk : disks) {
    CO_RETURN_IF_ERROR(
        co_await AddUnlistedReplicas(context, tracker, deletion_checker, disk, response));
  }
  co_return response;
}

Task<absl::Status> RemoveDrainedServer(LeaderContext& context, const RedundancyTracker& tracker,
                                       DeletionChecker& deletion_checker,
                                       proto::RemoveServer request) {
  // The log refuses an unknown server, and one with listed replicas.
  if (const std::optional<ServerIndex> server = context.GetServers().FindServer(request.name())) {
    const std::vector<DiskIndex> disks = context.GetServers().GetServer(*server).disks;
    const TimePoint deadline = context.GetTime() + kMaxRemovalWait;
    while (true) {
      proto::DrainResponse unlisted;
      for (const DiskIndex disk : disks) {
        CO_RETURN_IF_ERROR(
            co_await AddUnlistedReplicas(context, tracker, deletion_checker, disk, unlisted));
      }
      if (unlisted.remaining_replicas() == 0) break;
      if (context.GetTime() >= deadline) {
        co_return absl::FailedPreconditionError(
            absl::StrFormat("server may hold needed replicas; drain it first: server=%s cause=%s",
                            request.name(), unlisted.wait_cause()));
      }
      if (!co_await context.Sleep(kRemovalRetryInterval)) co_return context.CheckActive();
    }
  }
  proto::ClusterCommand command;
  *command.mutable_remove_server() = std::move(request);
  co_return (co_await context.Propose(std::move(command))).status();
}

Task<absl::Status> SetTargetMaintenance(LeaderContext& context,
                                        proto::AdministrationRequest::Maintenance request) {
  if (request.duration_ms() > kMaxMaintenanceMs) {
    co_return absl::InvalidArgumentError(
        absl::StrFormat("maintenance is too long: duration_ms=%d max_duration_ms=%d",
                        request.duration_ms(), kMaxMaintenanceMs));
  }
  CO_ASSIGN_OR_RETURN(const std::vector<ServerIndex> servers,
                      ResolveServers(context.GetServers(), request.target()));
  proto::ClusterCommand command;
  for (const ServerIndex server : servers) {
    command.mutable_set_maintenance()->add_server_names(
        context.GetServers().GetServer(server).name);
  }
  if (request.duration_ms() != 0) {
    command.mutable_set_maintenance()->set_until_unix_ms(
        context.liveness.GetClusterTimeMs() + static_cast<int64_t>(request.duration_ms()));
  }
  co_return (co_await context.Propose(std::move(command))).status();
}

}  // namespace rackfs
