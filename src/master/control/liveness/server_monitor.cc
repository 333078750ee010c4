#include "master/control/liveness/server_monitor.h"

#include <algorithm>

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include "common/coverage_probe.h"
#include "common/units.h"
#include "master/control/liveness/mass_fault.h"
#include "master/control/liveness/zone_outages.h"

namespace rackfs {
namespace {

// Covers the next refresh of the server, or the time from its death to the first repair task.
constexpr Duration kRepairExpectationLifetime = 2s;

constexpr Duration kRefreshInterval = 100ms;
// For each refresh. It gives the 3 s by which the mean wait of a disk lags.
constexpr double kRecentChunkDecay = 0.97;
constexpr Duration kTrafficInterval = 1s;
constexpr size_t kServersPerStep = 32;
constexpr size_t kServersPerSlice = 8 * kServersPerStep;
constexpr size_t kMaxConcurrentCommands = 64;

// The silences that the other masters report are up to this old.
constexpr Duration kPeerViewLag = 300ms;

// Repair is announced this long before a death, so that full socket buffers drain before it starts.
constexpr Duration kRepairLeadTime = 5s;

// A server is suspect after this many consecutive failed requests over at least this time.
constexpr uint32_t kMinFailureCount = 3;
constexpr Duration kMinFailureDuration = 5s;

// Heartbeats do not show that a server accepts connections, and an idle one may get no request for
// hours. Each refresh probes at most one server whose requests have not failed.
constexpr Duration kProbeInterval = 10s;
constexpr Duration kFailureProbeInterval = kMinFailureDuration / 2;

std::array<uint64_t, 4> GetByteCounters(const proto::Heartbeat& heartbeat) {
  return {heartbeat.client_read_bytes(), heartbeat.client_write_bytes(), heartbeat.repair_bytes(),
          heartbeat.scrub_bytes()};
}

bool HasOtherWritableRacks(const DiskCatalog& catalog, RackIndex rack) {
  const auto& racks = catalog.GetWritableRacks();
  return kStandardRedundancy.HasEnoughRacks(racks.size() - std::ranges::count(racks, rack));
}

// Returns for how long `is_true` has been set in consecutive calls with one `start_time`.
Duration TrackDuration(bool is_true, TimePoint now, std::optional<TimePoint>& start_time) {
  start_time = is_true ? start_time.value_or(now) : std::optional<TimePoint>();
  return now - start_time.value_or(now);
}

}  // namespace

ServerMonitor::ServerMonitor(LeaderContext& context, RollbackDetector& rollback_detector,
                             Callbacks callbacks)
    : context_(context),
      rollback_detector_(rollback_detector),
      callbacks_(std::move(callbacks)),
      registrar_(context, rollback_detector),
      death_queue_(context, kMaxConcurrentCommands,
                   [this](ServerIndex server) { return DeclareDeath(server); }),
      seal_queue_(context, kMaxConcurrentCommands,
                  [this](DiskIndex disk) { return SealOpenChunks(disk); }),
      change_(context.runtime),
      traffic_start_time_(context.GetTime()) {
  context_.Spawn(RefreshContinuously());
}

void ServerMonitor::RecordServerChange(ServerIndex server_index) {
  changed_servers_.insert(server_index);
  change_.NotifyOne();
}

bool ServerMonitor::IsInMaintenance(const ServerRecord& server) const {
  return server.maintenance_until_unix_ms > context_.liveness.GetClusterTimeMs();
}

Task<> ServerMonitor::RefreshContinuously() {
  while (context_.IsActive() && context_.GetState().GetHistoryId() == 0) {
    proto::ClusterCommand command;
    command.mutable_initialize_cluster()->set_history_id(context_.runtime.GetRandom() | 1);
    command.mutable_initialize_cluster()->set_restore_epoch(context_.GetLeadership().restore_epoch);
    command.mutable_initialize_cluster()->set_feature_level(
        context_.settings.initial_feature_level);
    if (!(co_await context_.Propose(std::move(command))).ok()) {
      co_await context_.Sleep(kRefreshInterval);
    }
  }
  while (context_.IsActive()) {
    co_await RefreshAllServers();
    const TimePoint next_time = context_.GetTime() + kRefreshInterval;
    for (size_t count = 1; context_.IsActive() && context_.GetTime() < next_time;) {
      if (changed_servers_.empty()) {
        co_await change_.Wait(next_time);
        continue;
      }
      co_await RefreshChangedServer(count++);
    }
  }
}

Task<bool> ServerMonitor::RefreshChangedServer(size_t refreshed_count) {
  RefreshServer(changed_servers_.extract(changed_servers_.begin()).value());
  return PaceRefresh(refreshed_count);
}

Task<> ServerMonitor::RefreshAllServers() {
  // Precedes the deaths that this refresh may declare.
  UpdateZoneOutages();
  UpdateRepairHold();
  UpdateUnreliableDrain();
  host_server_counts_.assign(context_.GetServers().GetHostCount(), 0);
  for (ServerIndex index = 0; index < context_.GetServers().GetServerCount(); ++index) {
    const ServerRecord& server = context_.GetServers().GetServer(index);
    if (!server.is_removed) ++host_server_counts_[server.host_index];
  }
  size_t count = 0;
  for (ServerIndex index = 0; index < context_.GetServers().GetServerCount(); ++index) {
    // After a mass restart this pass takes seconds, for which a registered or reconciled server
    // would stay unwritable.
    while (is_ready_ && !changed_servers_.empty()) {
      if (!co_await RefreshChangedServer(++count)) co_return;
    }
    if (!NeedsRefresh(index)) continue;
    RefreshServer(index);
    if (!co_await PaceRefresh(++count)) co_return;
  }
  is_ready_ = true;
  UpdateTraffic();
  ProbeNextServer();
  if (!context_.GetState().GetRepairTasks().empty()) context_.liveness.AnnounceRepair();

  for (const auto& heartbeat : context_.liveness.GetUnregisteredHeartbeats()) {
    rollback_detector_.CheckHeartbeat(*heartbeat);
    registrar_.RequestRegistration(*heartbeat);
    if (!co_await PaceRefresh(++count)) co_return;
  }
}

void ServerMonitor::ProbeNextServer() {
  if (servers_.empty()) return;
  probed_index_ = (probed_index_ + 1) % servers_.size();
  Server& server = servers_[probed_index_];
  if (server.is_live && context_.GetTime() >= server.probe_time + kProbeInterval)
    ProbeServer(server);
}

void ServerMonitor::ProbeServer(Server& server) {
  server.probe_time = context_.GetTime();
  registrar_.RequestRegistration(*server.heartbeat);
}

Task<bool> ServerMonitor::PaceRefresh(size_t refreshed_count) {
  const bool is_slice_complete = refreshed_count % kServersPerSlice == 0;
  // Allocations wait for the first refresh of a term, so it does not slow down under load.
  if (!is_ready_)
    co_return !is_slice_complete || co_await context_.Sleep(LeaderContext::kMinSlicePause);
  if (is_slice_complete) co_return co_await context_.EndSlice();
  co_return refreshed_count % kServersPerStep != 0 || co_await context_.EndStep();
}

bool ServerMonitor::NeedsRefresh(ServerIndex server_index) {
  return server_index >= servers_.size() || !servers_[server_index].is_settled ||
         !context_.liveness.IsLatestHeartbeat(server_index,
                                              servers_[server_index].heartbeat.get()) ||
         context_.liveness.GetLocalSilence(server_index) >= context_.settings.GetSuspectTimeout() ||
         context_.GetRequestFailures(server_index).count > 0 || IsDeathImminent(server_index);
}

void ServerMonitor::RefreshServer(ServerIndex server_index) {
  servers_.resize(context_.GetServers().GetServerCount());
  disk_times_.resize(context_.GetServers().GetDiskCount());
  const ServerRecord& record = context_.GetServers().GetServer(server_index);
  Server& server = servers_[server_index];
  // AcceptHeartbeat() requests a registration, which then always waits.
  const bool is_registration_waiting = registrar_.IsWaiting(record.name);
  server.is_reachable = !record.is_removed && AcceptHeartbeat(server_index);

  if (!server.is_reachable && IsHeard(server_index)) {
    // The requests that failed before a restart say nothing about the new boot.
    const uint64_t boot_id = context_.liveness.GetHeartbeat(server_index)->boot_id();
    if (std::exchange(server.unregistered_boot_id, boot_id) != boot_id)
      context_.GetRequestFailures(server_index) = {};
  }
  const bool is_failing = IsHeard(server_index) && IsFailingRequests(server_index);
  context_.liveness.SetUnresponsive(server_index, is_failing);
  if (server.is_reachable && context_.GetRequestFailures(server_index).count > 0 &&
      (is_failing || context_.GetTime() >= server.probe_time + kFailureProbeInterval)) {
    ProbeServer(server);
  }
  server.is_live = server.is_reachable && !is_failing && !server.heartbeat->is_stalled();
  TrackReplacement(server_index, is_registration_waiting);

  if (IsDeathDue(server_index)) death_queue_.Schedule(server_index);
  dying_servers_.erase(server_index);
  if (IsDeathImminent(server_index)) {
    repair_expectation_end_ = context_.GetTime() + kRepairExpectationLifetime;
    context_.liveness.AnnounceRepair();
    if (GetOutageTime(server_index) + kDeathSpread >= context_.settings.dead_timeout) {
      dying_servers_.insert(server_index);
    }
  }
  if (server.is_reachable && server.heartbeat->has_findings()) callbacks_.on_findings(server_index);
  if (server.is_live) link_checker_.RecordReports(server_index, *server.heartbeat);
  for (int reported_count = 0; const DiskIndex disk_index : record.disks) {
    const proto::DiskHealth* health =
        server.heartbeat == nullptr
            ? nullptr
            : FindReportedDisk(*server.heartbeat, context_.GetDiskId(disk_index), reported_count);
    if (health != nullptr) ++reported_count;
    RefreshDisk(disk_index, server, health);
  }
  server.is_settled = server.is_live && !server.heartbeat->has_findings() &&
                      MatchesRegistration(context_.GetServers(), server_index, *server.heartbeat) &&
                      std::ranges::all_of(record.disks, [&](DiskIndex disk_index) {
                        const DiskView& view = context_.GetCatalog().GetDisk(disk_index);
                        return view.condition == DiskCondition::kHealthy || view.is_reconciling;
                      });
}

void ServerMonitor::TrackReplacement(ServerIndex server_index, bool is_registration_waiting) {
  Server& server = servers_[server_index];
  if (server.is_reachable || !context_.AllowsChanges() || !IsHeard(server_index)) {
    server.replaced_refresh_time.reset();
    server.replaced_time = {};
    return;
  }
  const TimePoint now = context_.GetTime();
  const TimePoint previous_time = std::exchange(server.replaced_refresh_time, now).value_or(now);
  // After a mass restart, the backlog of the leader would otherwise cause deaths of live servers.
  if (!is_registration_waiting) server.replaced_time += now - previous_time;
}

bool ServerMonitor::IsHeard(ServerIndex server_index) const {
  return context_.liveness.GetHeartbeat(server_index) != nullptr &&
         context_.liveness.GetLocalSilence(server_index) < context_.settings.GetSuspectTimeout();
}

bool ServerMonitor::AwaitsRegistration(DiskIndex disk_index) const {
  const DiskRecord& disk = context_.GetServers().GetDisk(disk_index);
  if (context_.liveness.GetLocalSilence(disk.server_index) >= context_.settings.GetSuspectTimeout())
    return false;
  const auto heartbeat = context_.liveness.GetHeartbeat(disk.server_index);
  // A master that has just started can lead before the first heartbeat is due.
  if (heartbeat == nullptr) return true;
  const proto::DiskHealth* health = FindReportedDisk(*heartbeat, disk.disk_id, 0);
  return heartbeat->boot_id() != context_.GetServers().GetServer(disk.server_index).boot_id &&
         health != nullptr && !health->is_unhealthy() &&
         !context_.liveness.IsUnresponsive(disk.server_index);
}

bool ServerMonitor::AcceptHeartbeat(ServerIndex server_index) {
  const ServerRecord& record = context_.GetServers().GetServer(server_index);
  if (!IsHeard(server_index)) return false;
  std::shared_ptr<const proto::Heartbeat> heartbeat = context_.liveness.GetHeartbeat(server_index);
  const bool is_trusted = rollback_detector_.CheckHeartbeat(*heartbeat);
  if (!MatchesRegistration(context_.GetServers(), server_index, *heartbeat)) {
    registrar_.RequestRegistration(*heartbeat);
  }

  std::shared_ptr<const proto::Heartbeat>& previous = servers_[server_index].heartbeat;
  const bool has_previous = previous != nullptr && previous->boot_id() == record.boot_id;
  if (heartbeat->boot_id() != record.boot_id) {
    // The heartbeats of a clone can hide those of the registered boot.
    return has_previous && !record.is_dead && registrar_.IsClone(*heartbeat);
  }
  if (previous != nullptr && !has_previous && !IsInMaintenance(record)) {
    auto& restart_times = servers_[server_index].restart_times;
    *std::shift_left(restart_times.begin(), restart_times.end(), 1) = context_.GetTime();
  }
  if (has_previous && previous != heartbeat) {
    for (size_t index = 0; index < traffic_bytes_.size(); ++index) {
      traffic_bytes_[index] +=
          GetByteCounters(*heartbeat)[index] - GetByteCounters(*previous)[index];
    }
  }
  previous = std::move(heartbeat);
  // A boot can be registered while the command that raises the level is pending.
  return is_trusted && !record.is_dead &&
         SupportsFeatureLevel(*previous, context_.GetState().GetFeatureLevel());
}

void ServerMonitor::RefreshDisk(DiskIndex disk_index, const Server& server,
                                const proto::DiskHealth* health) {
  const DiskRecord& disk = context_.GetServers().GetDisk(disk_index);
  const ServerRecord& record = context_.GetServers().GetServer(disk.server_index);
  const size_t open_chunk_count = context_.GetChunks().GetInventory(disk_index).open_slots.size();

  DiskView view = {.rack = record.rack_index, .server = disk.server_index};
  view.host =
      host_numbers_.try_emplace({record.rack_index, record.host_index}, host_numbers_.size())
          .first->second;
  if (!record.zone.empty()) view.zone = record.zone_index;
  if (record.host_index < host_server_counts_.size()) {
    view.host_server_count = std::max(1U, host_server_counts_[record.host_index]);
  }
  view.is_reachable = server.is_reachable && health != nullptr && !disk.is_failed;
  view.is_source_only =
      server.is_reachable &&
      std::ranges::count(server.heartbeat->source_only_disk_ids(), disk.disk_id) > 0;
  const bool is_working = view.is_reachable && server.is_live && !health->is_unhealthy();
  view.condition = GetCondition(disk_index, is_working);
  view.is_reconciling = is_working && !disk.is_reconciled;

  // This drain is not logged, so it ends soon after the disk works again.
  std::optional<bool> is_failing = view.is_reachable && view.condition != DiskCondition::kHealthy &&
                                   context_.AllowsChanges() && !IsInMaintenance(record);
  // After a mass restart, the backlog of the leader would otherwise drain working disks.
  if (view.is_reconciling && callbacks_.is_reconciliation_waiting(disk_index)) is_failing.reset();
  const bool is_unreliable = can_drain_unreliable_servers_ && !IsInMaintenance(record) &&
                             context_.liveness.GetUnreliableServers().contains(disk.server_index);
  // A disk that works at the moment stays in service if writes need its rack.
  const bool is_evacuated = (TrackFailure(disk_index, is_failing, health) &&
                             (view.condition != DiskCondition::kHealthy ||
                              HasOtherWritableRacks(context_.GetCatalog(), view.rack))) ||
                            is_unreliable;
  view.is_evacuated = is_evacuated;
  view.is_reconciling |=
      view.condition == DiskCondition::kSuspect && AwaitsRegistration(disk_index);
  // The heartbeats of a hung disk continue, so no silence makes it overdue. Only they report the
  // time for which it has failed during maintenance.
  if (view.condition == DiskCondition::kSuspect && view.is_reachable && !is_working &&
      std::max<Duration>(disk_times_[disk_index].failing_balance,
                         health->failing_balance_seconds() * 1s) >=
          context_.settings.GetOverdueTimeout()) {
    view.condition = DiskCondition::kOverdue;
  }
  view.is_draining = disk.is_draining || is_evacuated;
  view.is_flapping = context_.liveness.GetCarriedOutageTime(disk.server_index) > Duration();
  if (view.is_flapping) RACKFS_COVERAGE_PROBE("control.flapping_server");
  view.stored_bytes = context_.GetChunks().GetInventory(disk_index).sealed_bytes;
  if (health != nullptr) {
    view.is_full = !health->accepts_writes() && !health->is_unhealthy();
    view.is_unhealthy = health->is_unhealthy();
    view.is_slow = health->is_slow() || link_checker_.IsSlow(disk.server_index);
    view.capacity_bytes = health->capacity_bytes();
    view.available_bytes = health->available_bytes();
    view.open_chunk_count = open_chunk_count;
    if (const DiskCatalog& catalog = context_.GetCatalog(); disk_index < catalog.GetDiskCount()) {
      view.recent_chunk_count = kRecentChunkDecay * catalog.GetDisk(disk_index).recent_chunk_count;
    }
    view.mean_wait = health->mean_wait_us() * 1us;
  }
  if (health != nullptr && health->bandwidth() != 0) {
    view.reported_bandwidths = {.host_bandwidth = server.heartbeat->host_bandwidth(),
                                .rack_bandwidth = server.heartbeat->rack_bandwidth(),
                                .disk_bandwidth = health->bandwidth()};
    view.transfer_bandwidth = health->transfer_bandwidth();
  }
  std::optional<TimePoint>& slow_since = disk_times_[disk_index].slow_since;
  TrackDuration(view.is_slow, context_.GetTime(), slow_since);
  last_slow_time_ = std::max(last_slow_time_, slow_since.value_or(TimePoint::min()));
  context_.GetCatalog().PutDisk(disk_index, view);
  callbacks_.on_disk_refreshed(disk_index);

  // Only sealed chunks can be copied. Sealing earlier would interrupt writers on a false suspicion.
  if (open_chunk_count > 0 && (is_evacuated || view.condition == DiskCondition::kOverdue)) {
    seal_queue_.Schedule(disk_index);
  }
}

bool ServerMonitor::TrackFailure(DiskIndex disk_index, std::optional<bool> is_failing,
                                 const proto::DiskHealth* health) {
  DiskTimes& times = disk_times_[disk_index];
  const Duration elapsed_time =
      context_.GetTime() - std::exchange(times.refresh_time, context_.GetTime());
  Duration change{};
  if (times.is_failing) change = *times.is_failing ? elapsed_time : -elapsed_time;
  times.is_failing = is_failing;
  Duration reported_balance{};
  if (is_failing == true && health != nullptr)
    reported_balance = health->failing_balance_seconds() * 1s;
  times.failing_balance = std::min(std::max(times.failing_balance + change, reported_balance),
                                   context_.settings.GetMaxFailingBalance());
  return times.failing_balance > context_.settings.GetFailureTimeout();
}

DiskCondition ServerMonitor::GetCondition(DiskIndex disk_index, bool is_working) {
  const DiskRecord& disk = context_.GetServers().GetDisk(disk_index);
  const bool is_dead = !context_.GetServers().IsDiskAvailable(disk_index);
  if (TrackDuration(is_dead, context_.GetTime(), disk_times_[disk_index].dead_since) >
      context_.settings.dead_replica_retention) {
    return DiskCondition::kExpired;
  }
  if (is_dead) return DiskCondition::kDead;
  if (is_working && disk.is_reconciled) return DiskCondition::kHealthy;
  return GetOutageTime(disk.server_index) >= context_.settings.GetOverdueTimeout()
             ? DiskCondition::kOverdue
             : DiskCondition::kSuspect;
}

bool ServerMonitor::IsFailingRequests(ServerIndex server_index) {
  const RequestFailures& failures = context_.GetRequestFailures(server_index);
  return failures.count >= kMinFailureCount &&
         context_.GetTime() >= failures.first_time + kMinFailureDuration;
}

Duration ServerMonitor::GetConfirmedSilence(ServerIndex server_index) const {
  const Duration majority_silence = context_.liveness.GetMajoritySilence(server_index);
  if (majority_silence == Duration()) return {};
  return std::min(context_.liveness.GetLocalSilence(server_index), majority_silence + kPeerViewLag);
}

Duration ServerMonitor::GetOutageTime(ServerIndex server_index) const {
  const Duration silence = GetConfirmedSilence(server_index);
  if (silence < context_.settings.GetSuspectTimeout()) return silence;
  return silence + context_.liveness.GetCarriedOutageTime(server_index);
}

bool ServerMonitor::IsInZoneOutage(ServerIndex server_index) const {
  const ControlSettings& settings = context_.settings;
  const ServerRecord& server = context_.GetServers().GetServer(server_index);
  const Duration silence = context_.liveness.GetLocalSilence(server_index);
  if (silence < settings.GetSuspectTimeout() || silence >= settings.zone_timeout ||
      !CountsForZone(context_.GetServers(), server)) {
    return false;
  }
  return std::ranges::binary_search(down_zones_, server.zone) ||
         context_.liveness.GetTimeSinceZoneOutage(server.zone) <=
             std::min(silence, settings.mass_silence_hold);
}

bool ServerMonitor::IsDeathDeferred(ServerIndex server_index) const {
  return IsInMaintenance(context_.GetServers().GetServer(server_index)) ||
         IsInZoneOutage(server_index);
}

bool ServerMonitor::IsDeathDue(ServerIndex server_index) const {
  const ServerRecord& server = context_.GetServers().GetServer(server_index);
  // A refused boot keeps sending heartbeats under the name, although the registered one is gone.
  const bool is_gone = GetOutageTime(server_index) >= context_.settings.dead_timeout ||
                       servers_[server_index].replaced_time > context_.settings.GetFailureTimeout();
  return is_gone && !server.is_dead && !servers_[server_index].is_reachable &&
         !IsDeathDeferred(server_index) && MayLoseVote(server_index);
}

// Dead servers do not vote, so deaths before the confirmation, which for a restore follows its
// acceptance, would turn the remaining servers into a quorum.
bool ServerMonitor::MayLoseVote(ServerIndex server_index) const {
  if (context_.AllowsChanges() || context_.GetRestoreState() == RestoreState::kMigrating)
    return true;
  // A disk that has been reconciled in this epoch shows that the acceptance has succeeded earlier.
  const ServerTable& servers = context_.GetServers();
  if (context_.GetRestoreState() == RestoreState::kReported &&
      std::ranges::any_of(servers.GetServer(server_index).disks,
                          [&](DiskIndex disk) { return servers.GetDisk(disk).is_reconciled; })) {
    return true;
  }
  // A renamed server registers only after this death, and then votes again.
  const auto has_disk = [&](const auto& heartbeat) {
    return FindServerByDisk(servers, *heartbeat) == server_index;
  };
  return context_.master.GetRestoreEvidence().has_quorum_reported &&
         std::ranges::any_of(context_.liveness.GetUnregisteredHeartbeats(), has_disk);
}

bool ServerMonitor::IsDeathImminent(ServerIndex server_index) const {
  const Duration silence = GetOutageTime(server_index);
  if (silence == Duration() || silence + kRepairLeadTime < context_.settings.dead_timeout) {
    return false;
  }
  const ServerRecord& server = context_.GetServers().GetServer(server_index);
  return !server.is_dead && !server.is_removed && !IsDeathDeferred(server_index);
}

Task<absl::Status> ServerMonitor::DeclareDeath(ServerIndex server_index) {
  if (!IsDeathDue(server_index)) co_return absl::OkStatus();
  proto::ClusterCommand command;
  command.mutable_declare_server_dead()->set_name(
      context_.GetServers().GetServer(server_index).name);
  spdlog::warn("declaring a chunkserver dead: server={} silence={} earlier_outages={}",
               command.declare_server_dead().name(),
               FormatDuration(GetConfirmedSilence(server_index)),
               FormatDuration(context_.liveness.GetCarriedOutageTime(server_index)));
  co_return (co_await context_.Propose(std::move(command))).status();
}

Task<absl::Status> ServerMonitor::SealOpenChunks(DiskIndex disk_index) {
  proto::ClusterCommand command;
  for (const ChunkSlot slot : context_.GetChunks().GetInventory(disk_index).open_slots) {
    command.mutable_seal_chunks()->add_chunk_ids(context_.GetChunks().GetChunkId(slot));
    if (command.seal_chunks().chunk_ids_size() == 1024) break;
  }
  if (!command.has_seal_chunks()) co_return absl::OkStatus();
  co_return (co_await context_.Propose(std::move(command))).status();
}

void ServerMonitor::UpdateZoneOutages() {
  std::vector<std::string> zones = ListDownZones(context_.GetServers(), [&](ServerIndex index) {
    return context_.liveness.GetLocalSilence(index) >= context_.settings.GetSuspectTimeout();
  });
  // Neither a short outage nor one of the leader's own link earns the zone a grace period.
  const auto is_overdue = [&](ServerIndex index) {
    return GetConfirmedSilence(index) >= context_.settings.GetOverdueTimeout();
  };
  if (!zones.empty()) {
    for (const std::string& zone : ListDownZones(context_.GetServers(), is_overdue))
      context_.liveness.RecordZoneOutage(zone, context_.GetTime());
  }
  if (zones == down_zones_) return;
  down_zones_ = std::move(zones);
  spdlog::warn("the zones that are down have changed: zones=[{}]",
               absl::StrJoin(down_zones_, ", "));
}

bool ServerMonitor::WasDeadBeforeSilence(ServerIndex server_index) const {
  const ServerRecord& server = context_.GetServers().GetServer(server_index);
  if (!server.is_dead || context_.liveness.GetHeartbeat(server_index) != nullptr) return false;
  const Duration silence = context_.liveness.GetLocalSilence(server_index);
  return std::ranges::all_of(server.disks, [&](DiskIndex disk) {
    const TimePoint now = context_.GetTime();
    const TimePoint death_time =
        disk < disk_times_.size() ? disk_times_[disk].dead_since.value_or(now) : now;
    return silence - (now - death_time) < context_.settings.dead_timeout * 3 / 4;
  });
}

void ServerMonitor::UpdateRepairHold() {
  const ControlSettings& settings = context_.settings;
  size_t silent_count = 0;
  // The hold follows from the silences alone, so a new leader continues it.
  const auto is_silent = [&](ServerIndex index) {
    const Duration silence = context_.liveness.GetLocalSilence(index);
    const bool result = silence >= settings.GetSuspectTimeout() && !IsInZoneOutage(index) &&
                        silence <= settings.dead_timeout + settings.mass_silence_hold;
    silent_count += result ? 1 : 0;
    return result;
  };
  const bool is_held =
      IsMassFault(context_.GetServers(), settings.mass_silence_fraction, is_silent,
                  [this](ServerIndex index) { return WasDeadBeforeSilence(index); });
  if (std::exchange(is_repair_held_, is_held) != is_held) {
    spdlog::warn("restriction of repair to last replicas {}: silent_servers={}",
                 is_held ? "starts" : "ends", silent_count);
  }
}

// An unreliable third rack is better than none.
void ServerMonitor::UpdateUnreliableDrain() {
  const absl::btree_set<ServerIndex>& unreliable = context_.liveness.GetUnreliableServers();
  can_drain_unreliable_servers_ = false;
  if (unreliable.empty() || !context_.AllowsChanges()) return;
  absl::btree_set<RackIndex> other_racks;
  const DiskCatalog& catalog = context_.GetCatalog();
  for (DiskIndex disk = 0;
       disk < catalog.GetDiskCount() && !kStandardRedundancy.HasEnoughRacks(other_racks.size());
       ++disk) {
    const DiskView& view = catalog.GetDisk(disk);
    if (view.IsWritable() && !unreliable.contains(view.server)) other_racks.insert(view.rack);
  }
  can_drain_unreliable_servers_ = kStandardRedundancy.HasEnoughRacks(other_racks.size());
}

void ServerMonitor::UpdateTraffic() {
  const Duration elapsed_time = context_.GetTime() - traffic_start_time_;
  if (elapsed_time < kTrafficInterval) return;
  const auto take_rate = [&](size_t index) {
    return static_cast<uint64_t>(static_cast<double>(std::exchange(traffic_bytes_[index], 0)) /
                                 ToSeconds(elapsed_time));
  };
  traffic_.set_client_read(take_rate(0));
  traffic_.set_client_write(take_rate(1));
  traffic_.set_repair(take_rate(2));
  traffic_.set_scrub(take_rate(3));
  traffic_start_time_ = context_.GetTime();
}

}  // namespace rackfs
