#include "master/control/status_report.h"

#include <algorithm>
#include <limits>
#include <map>
#include <set>

#include "common/metrics.h"
#include "master/control/placement/file_capacity.h"
#include "protocol/cluster_status.h"

namespace rackfs {
namespace {

constexpr const char* kReleaseWithoutVersionReport = "0.1.0";

constexpr size_t kMaxFaultsPerState = 1000;

// A page ends with the server that reaches this size, which takes the event loop about 1 ms.
constexpr size_t kServerPageBytes = 128 * kKiB;

void CountServer(bool is_dead, bool is_live, proto::ServerCounts& counts) {
  if (is_dead) {
    counts.set_dead(counts.dead() + 1);
  } else if (is_live) {
    counts.set_live(counts.live() + 1);
  } else {
    counts.set_suspect(counts.suspect() + 1);
  }
}

template <typename Totals>
void AddSpace(const DiskView& view, Totals& totals) {
  totals.set_capacity_bytes(totals.capacity_bytes() + view.capacity_bytes);
  totals.set_available_bytes(totals.available_bytes() + view.available_bytes);
}

// A disk that was registered a moment ago may not be in the catalog.
const DiskView& GetDiskView(const LeaderContext& context, DiskIndex disk) {
  static const DiskView kUnknownView;
  return disk < context.GetCatalog().GetDiskCount() ? context.GetCatalog().GetDisk(disk)
                                                    : kUnknownView;
}

// The disks of an unreliable server are evacuated even while they work.
bool IsHealthy(const DiskView& view) {
  return view.condition == DiskCondition::kHealthy && !view.is_evacuated;
}

bool IsDiskFaulty(const ServerTable& servers, DiskIndex index, const DiskView& view) {
  const DiskRecord& disk = servers.GetDisk(index);
  // Draining a failed disk acknowledges its removal.
  if (disk.is_failed) return !disk.is_draining && !servers.IsDiskReplaced(index);
  return (disk.is_reconciled || view.is_unhealthy) && !IsHealthy(view);
}

const char* GetDiskStateName(const DiskRecord& disk, const DiskView& view) {
  if (disk.is_failed) return "failed";
  if (!disk.is_reconciled && !view.is_unhealthy) return "reconciling";
  return IsHealthy(view) ? "online" : "unhealthy";
}

const char* GetServerStateName(bool is_dead, bool is_live) {
  if (is_dead) return "dead";
  return is_live ? "live" : "suspect";
}

void DescribeServer(const LeaderContext& context, const ServerMonitor& monitor, ServerIndex index,
                    proto::ClusterStatus::Server& entry) {
  const ServerRecord& server = context.GetServers().GetServer(index);
  entry.set_name(server.name);
  entry.set_rack(server.rack);
  entry.set_host(server.host);
  entry.set_address(server.address);
  entry.set_state(GetServerStateName(server.is_dead, monitor.IsLive(index)));
  entry.set_is_in_maintenance(monitor.IsInMaintenance(server));
  if (const auto heartbeat = context.liveness.GetHeartbeat(index)) {
    const std::string& version = heartbeat->release_version();
    entry.set_release_version(version.empty() ? kReleaseWithoutVersionReport : version);
  }
  for (const DiskIndex disk_index : server.disks) {
    const DiskRecord& disk = context.GetServers().GetDisk(disk_index);
    const DiskView& view = GetDiskView(context, disk_index);
    const size_t replica_count = context.GetChunks().GetInventory(disk_index).slots.size();
    proto::ClusterStatus::Disk& disk_entry = *entry.add_disks();
    disk_entry.set_disk_id(disk.disk_id);
    disk_entry.set_path(disk.path);
    disk_entry.set_state(GetDiskStateName(disk, view));
    disk_entry.set_is_draining(disk.is_draining || view.is_draining);
    disk_entry.set_replica_count(replica_count);
    AddSpace(view, disk_entry);
    if (disk_index >= context.GetCatalog().GetDiskCount() || !view.is_reachable) continue;
    const BandwidthSettings bandwidths = context.GetCatalog().GetBandwidths(disk_index);
    entry.set_host_bandwidth(bandwidths.host_bandwidth);
    entry.set_rack_bandwidth(bandwidths.rack_bandwidth);
    disk_entry.set_bandwidth(bandwidths.disk_bandwidth);
  }
}

void ListServers(const LeaderContext& context, const ServerMonitor& monitor,
                 const proto::GetClusterStatusRequest& request, proto::ClusterStatus& status) {
  const ServerTable& servers = context.GetServers();
  size_t page_bytes = 0;
  for (ServerIndex index = request.first_server_index(); index < servers.GetServerCount();
       ++index) {
    if (servers.GetServer(index).is_removed) continue;
    if (request.has_first_server_index() && page_bytes >= kServerPageBytes) {
      status.set_next_server_index(index);
      return;
    }
    proto::ClusterStatus::Server& entry = *status.add_servers();
    DescribeServer(context, monitor, index, entry);
    page_bytes += entry.ByteSizeLong();
  }
}

// `racks` is indexed by RackIndex.
void ListFaults(const LeaderContext& context, const ServerMonitor& monitor,
                const std::vector<proto::ClusterStatus::Rack*>& racks,
                proto::ClusterStatus& status) {
  const ServerTable& servers = context.GetServers();
  std::map<std::string_view, size_t> counts_by_state;
  for (ServerIndex index = 0; index < servers.GetServerCount(); ++index) {
    const ServerRecord& server = servers.GetServer(index);
    if (server.is_removed) continue;
    const auto add_fault = [&](const std::string& disk_path, std::string_view state) {
      if (!disk_path.empty() && state != kSlowState) {
        status.set_faulty_disks(status.faulty_disks() + 1);
        racks[server.rack_index]->set_faulty_disks(racks[server.rack_index]->faulty_disks() + 1);
      }
      if (++counts_by_state[state] > kMaxFaultsPerState) return;
      proto::ClusterStatus::Fault& fault = *status.add_faults();
      fault.set_server(server.name);
      fault.set_disk_path(disk_path);
      fault.set_state(std::string(state));
    };
    if (server.is_dead || !monitor.IsLive(index)) {
      add_fault("", GetServerStateName(server.is_dead, /*is_live=*/false));
      continue;
    }
    const bool has_slow_link = monitor.GetLinkChecker().IsSlow(index);
    if (has_slow_link) add_fault("", kSlowState);
    // A failed disk shares its path with the records of its predecessors.
    std::set<std::string_view> faulty_paths;
    for (const DiskIndex disk : server.disks) {
      const DiskView& view = GetDiskView(context, disk);
      if (!IsDiskFaulty(servers, disk, view)) {
        if (view.is_slow && !has_slow_link) add_fault(servers.GetDisk(disk).path, kSlowState);
        continue;
      }
      if (!faulty_paths.insert(servers.GetDisk(disk).path).second) continue;
      add_fault(servers.GetDisk(disk).path, GetDiskStateName(servers.GetDisk(disk), view));
    }
    // Once it is drained as unreliable, its disks are listed instead.
    if (faulty_paths.empty() && monitor.IsRestartingRepeatedly(index))
      add_fault("", kRestartingState);
    // A disk that has never loaded has no record.
    const auto heartbeat = context.liveness.GetHeartbeat(index);
    if (heartbeat == nullptr) continue;
    for (const std::string& path : heartbeat->failed_paths().paths()) {
      const auto has_path = [&](DiskIndex disk) { return servers.GetDisk(disk).path == path; };
      if (std::ranges::any_of(server.disks, has_path)) continue;
      add_fault(path, "failed");
    }
  }
}

uint64_t ComputeAvailableFileBytes(const LeaderContext& context) {
  std::vector<uint64_t> rack_bytes(context.GetServers().GetRackCount());
  for (const DiskIndex disk : context.GetCatalog().GetWritableDisks()) {
    const DiskView& view = context.GetCatalog().GetDisk(disk);
    rack_bytes[view.rack] += view.available_bytes;
  }
  return ComputeFileCapacity(context.GetServers(), rack_bytes);
}

void FillBackupAge(const LeaderContext& context, proto::ClusterStatus& status) {
  const int64_t backup_unix_ms = context.GetState().GetBackupHolds().GetLastBackupUnixMs();
  if (backup_unix_ms == 0) return;
  status.set_backup_age_seconds(
      std::max<int64_t>(context.liveness.GetClusterTimeMs() - backup_unix_ms, 0) / 1000);
}

void SetGaugeIfKnown(const std::string& name, const char* help, bool is_known, uint64_t value) {
  GetGauge("rackfs_cluster_" + name, help)
      .Set(is_known ? static_cast<double>(value) : std::numeric_limits<double>::quiet_NaN());
}

void PublishSafetyMetrics(const proto::ClusterStatus& status) {
  const proto::ClusterStatus::FailureTolerance tolerance = GetFailureTolerance(status);
  const bool is_checked = status.has_chunks() && tolerance.is_checked();
  SetGaugeIfKnown("tolerated_server_failures", "Servers, up to 2, whose loss all data survives",
                  is_checked, tolerance.servers());
  SetGaugeIfKnown("tolerated_rack_failures", "Racks, up to 2, whose loss all data survives",
                  is_checked, tolerance.racks());
  SetGaugeIfKnown("tolerated_zone_failures", "Zones, up to 2, whose loss all data survives",
                  tolerance.has_zones(), tolerance.zones());
  SetGaugeIfKnown("cold_crowded_stripes", "Cold stripes that exceed a limit of their code",
                  is_checked, status.cold().crowded_stripes());
  const uint32_t rack_count = status.has_chunks() ? CountAssuredRacks(status.chunks()) : 0;
  SetGaugeIfKnown("assured_racks", "Racks, up to 3, that must fail before data is lost",
                  is_checked || rack_count <= 1, std::min(rack_count, tolerance.racks() + 1));
}

void PublishParityMetrics(const proto::ClusterStatus& status) {
  const proto::ClusterStatus::Parity& parity = status.parity();
  // Like the other gauges, these are zero after the end of a term.
  const bool is_counted = !status.has_parity() || parity.has_bytes_without_parity();
  SetGaugeIfKnown("bytes_without_parity", "Sealed data that only its replicas protect, or NaN",
                  is_counted, parity.bytes_without_parity());
  SetGaugeIfKnown("bytes_with_parity", "Data in committed stripes, or NaN", is_counted,
                  parity.bytes_with_parity());
  SetGaugeIfKnown("parity_overhead_bytes", "Parity and the deleted chunks that it keeps, or NaN",
                  is_counted, parity.overhead_bytes());
  SetGaugeIfKnown("parity_active", "1 while the cluster can create stripes", /*is_known=*/true,
                  status.has_parity() && parity.inactive_reason().empty() ? 1 : 0);
}

void PublishColdMetrics(const proto::ColdStatus& cold) {
  const auto set_gauge = [](const std::string& name, const char* help, uint64_t value) {
    GetGauge("rackfs_cluster_cold_" + name, help).Set(static_cast<double>(value));
  };
  set_gauge("bytes", "Data with one copy in cold stripes", cold.cold_bytes());
  set_gauge("overhead_bytes", "Cold parity and the deleted chunks that it keeps",
            cold.overhead_bytes());
  set_gauge("bytes_to_encode", "Data that waits for a cold stripe", cold.bytes_to_encode());
  set_gauge("bytes_to_reduce", "Data in cold stripes that still has three copies",
            cold.bytes_to_reduce());
  set_gauge("bytes_to_restore", "Cold data that waits for three copies", cold.bytes_to_restore());
}

void PublishFaultMetrics(const proto::ClusterStatus& status) {
  auto list_labels = [faults = status.faults()] {
    std::set<prometheus::Labels> label_sets;
    for (const proto::ClusterStatus::Fault& fault : faults) {
      label_sets.insert(prometheus::Labels{
          {"server", fault.server()}, {"disk", fault.disk_path()}, {"state", fault.state()}});
    }
    return label_sets;
  };
  SetGaugeSeries("rackfs_cluster_fault", "1 for each faulty or slow server and disk",
                 std::move(list_labels));
}

}  // namespace

void FillServerStatus(const LeaderContext& context, const ServerMonitor& monitor,
                      const proto::GetClusterStatusRequest& request, proto::ClusterStatus& status) {
  if (request.first_server_index() > 0) return ListServers(context, monitor, request, status);
  const ServerTable& servers = context.GetServers();
  std::vector<proto::ClusterStatus::Rack*> racks(servers.GetRackCount());
  uint64_t pending_deletion_count = 0;
  status.mutable_chunkservers();
  for (ServerIndex index = 0; index < servers.GetServerCount(); ++index) {
    const ServerRecord& server = servers.GetServer(index);
    if (server.is_removed) continue;
    proto::ClusterStatus::Rack*& rack = racks[server.rack_index];
    if (rack == nullptr) {
      rack = status.add_racks();
      rack->set_name(server.rack);
      rack->set_zone(server.zone);
      rack->set_is_draining(true);
    }
    if (monitor.IsInMaintenance(server)) {
      rack->set_servers_in_maintenance(rack->servers_in_maintenance() + 1);
    }
    CountServer(server.is_dead, monitor.IsLive(index), *status.mutable_chunkservers());
    CountServer(server.is_dead, monitor.IsLive(index), *rack->mutable_chunkservers());
    for (const DiskIndex disk : server.disks) {
      pending_deletion_count += context.GetState().GetPendingDeletions(disk).size();
      if (!servers.GetDisk(disk).is_draining) rack->set_is_draining(false);
      if (!monitor.IsLive(index)) continue;
      const DiskView& view = GetDiskView(context, disk);
      AddSpace(view, status);
      AddSpace(view, *rack);
      if (view.IsWritable() && view.capacity_bytes > 0) rack->set_is_writable(true);
    }
  }
  if (request.include_servers()) ListServers(context, monitor, request, status);
  const auto has_lower_name = [](const auto* left, const auto* right) {
    return left->name() < right->name();
  };
  std::sort(status.mutable_racks()->pointer_begin(), status.mutable_racks()->pointer_end(),
            has_lower_name);
  std::sort(status.mutable_servers()->pointer_begin(), status.mutable_servers()->pointer_end(),
            has_lower_name);
  status.mutable_chunks()->set_pending_deletions(pending_deletion_count);
  status.set_writable_racks(context.GetCatalog().GetWritableRacks().size());
  status.set_has_too_few_zones(!RedundancyPolicy::HasEnoughZones(
      context.GetCatalog().GetWritableZoneCount(), context.GetCatalog().GetZoneCount()));
  for (const std::string& zone : monitor.GetDownZones()) {
    status.mutable_repair()->add_down_zones(zone);
  }
  status.set_available_file_bytes(ComputeAvailableFileBytes(context));
  status.set_observation_age_ms(ToMilliseconds(context.liveness.GetObservationAge(
      [&](ServerIndex index) { return monitor.IsLive(index); })));
  ListFaults(context, monitor, racks, status);
  FillBackupAge(context, status);
}

void PublishStatusMetrics(const proto::ClusterStatus& status) {
  const auto set_gauge = [](const std::string& name, const char* help, uint64_t value,
                            const prometheus::Labels& labels = {}) {
    GetGauge("rackfs_cluster_" + name, help, labels).Set(static_cast<double>(value));
  };
  const proto::ServerCounts& servers = status.chunkservers();
  for (const auto& [state, count] : {std::pair{"live", servers.live()},
                                     {"suspect", servers.suspect()},
                                     {"dead", servers.dead()}}) {
    set_gauge("chunkservers", "Chunkservers by state", count, {{"state", state}});
  }
  const proto::ClusterStatus::Chunks& chunks = status.chunks();
  set_gauge("chunks", "Chunks in the chunk table", chunks.total());
  set_gauge("under_replicated_chunks", "Chunks with good replicas in fewer than three live racks",
            chunks.under_replicated());
  set_gauge("single_replica_chunks", "Chunks with good replicas in one live rack",
            chunks.single_replica());
  set_gauge("unavailable_chunks", "Chunks that neither a replica nor parity can supply now",
            chunks.unavailable());
  set_gauge("recoverable_chunks", "Chunks with no good replica that parity can rebuild",
            chunks.recoverable());
  set_gauge("lost_chunks", "Chunks that cannot be restored", chunks.lost());
  set_gauge("lost_backup_chunks", "Lost chunks that only the latest backup may need",
            chunks.lost_for_backup());
  set_gauge("repair_remaining_bytes", "Bytes that repair and drain still have to copy",
            status.repair().remaining_bytes());
  set_gauge("repair_held", "1 while mass silence restricts repair",
            status.repair().is_held() ? 1 : 0);
  set_gauge("down_zones", "Zones that are down, and whose replicas are not replaced yet",
            status.repair().down_zones_size());
  set_gauge("too_few_zones", "1 while writes are refused because only one zone is writable",
            status.has_too_few_zones() ? 1 : 0);
  set_gauge("frozen", "1 while a rollback of the masters blocks changes",
            status.freeze_reason().empty() ? 0 : 1);
  set_gauge("awaiting_server_quorum", "1 while too few chunkservers have confirmed the masters",
            status.is_awaiting_server_quorum() ? 1 : 0);
  set_gauge("scrub_age_seconds", "Age of the oldest unverified replica",
            status.scrub().oldest_unverified_age_seconds());
  set_gauge("scrub_period_seconds", "The value of scrub.period", status.scrub().period_seconds());
  set_gauge("faulty_disks", "Disks of live servers that are failed or unhealthy",
            status.faulty_disks());
  set_gauge("writable_racks", "Racks that accept new chunks", status.writable_racks());
  set_gauge("capacity_bytes", "Raw space of the live chunkservers", status.capacity_bytes());
  set_gauge("available_bytes", "Free raw space of the live chunkservers", status.available_bytes());
  set_gauge("available_file_bytes", "Size of the files that fit on the writable disks",
            status.available_file_bytes());
  GetGauge("rackfs_cluster_backup_age_seconds", "Age of the last backup of the masters, or +Inf")
      .Set(status.has_backup_age_seconds() ? static_cast<double>(status.backup_age_seconds())
                                           : std::numeric_limits<double>::infinity());
  PublishSafetyMetrics(status);
  PublishParityMetrics(status);
  PublishColdMetrics(status.cold());
  PublishFaultMetrics(status);
}

}  // namespace rackfs
