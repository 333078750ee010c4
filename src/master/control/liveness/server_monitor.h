#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "master/control/liveness/link_checker.h"
#include "master/control/liveness/server_registrar.h"
#include "proto/administration.pb.h"

namespace rackfs {

// Derives the state of every server and disk from heartbeats, failed requests and the server table,
// and publishes it in the disk catalog. It requests registrations and declares deaths.
class ServerMonitor {
 public:
  struct Callbacks {
    // Called after each refresh of a disk's view, whether or not the view changed. That of a
    // healthy disk is refreshed only when LivenessMonitor::GetHeartbeat() or its record changes.
    std::function<void(DiskIndex)> on_disk_refreshed;
    std::function<void(ServerIndex)> on_findings;
    // True if the reconciliation of the disk waits for those of other disks.
    std::function<bool(DiskIndex)> is_reconciliation_waiting;
  };

  // Servers that fail together are declared dead within this time: the default interval of their
  // heartbeats, and the delays of the refreshes.
  static constexpr Duration kDeathSpread = 500ms;

  ServerMonitor(LeaderContext& context, RollbackDetector& rollback_detector, Callbacks callbacks);

  // Refreshes the server soon. Does not access the cluster state.
  void RecordServerChange(ServerIndex server_index);

  // True once the catalog covers every disk that existed at the start of the term.
  bool IsReady() const { return is_ready_; }

  // True while mass silence restricts repair to last replicas.
  bool IsRepairHeld() const { return is_repair_held_; }

  // Sorted names, as of the latest refresh.
  const std::vector<std::string>& GetDownZones() const { return down_zones_; }

  // True if a server will be dead within kDeathSpread unless it is heard.
  bool IsDeathPending() const { return !dying_servers_.empty(); }
  // Like IsDeathPending(), but early enough for a background request to end before the repair.
  bool IsRepairExpected() const { return context_.GetTime() < repair_expectation_end_; }

  bool IsLive(ServerIndex server_index) const {
    return server_index < servers_.size() && servers_[server_index].is_live;
  }
  bool IsInMaintenance(const ServerRecord& server) const;
  // True if the server has restarted three times within a dead timeout, outside maintenance.
  bool IsRestartingRepeatedly(ServerIndex server_index) const {
    return server_index < servers_.size() &&
           servers_[server_index].restart_times.front() >
               context_.GetTime() - context_.settings.dead_timeout;
  }
  // True if DiskView::is_slow is set, and was not at `time`.
  bool HasBecomeSlow(DiskIndex disk_index, TimePoint time) const {
    return disk_index < disk_times_.size() && disk_times_[disk_index].slow_since > time;
  }
  // When a disk has last become slow.
  TimePoint GetLastSlowTime() const { return last_slow_time_; }
  LinkChecker& GetLinkChecker() { return link_checker_; }
  const LinkChecker& GetLinkChecker() const { return link_checker_; }
  const proto::ClusterStatus::Traffic& GetTraffic() const { return traffic_; }

 private:
  struct Server {
    // The latest boot that has asked for its registration.
    uint64_t unregistered_boot_id = 0;
    // The latest heartbeat of the registered boot.
    std::shared_ptr<const proto::Heartbeat> heartbeat;
    // Heartbeats of the registered boot are arriving, and its stamp is consistent.
    bool is_reachable = false;
    bool is_live = false;
    // The server is live, has no findings, and all its disks are healthy or being reconciled.
    bool is_settled = false;
    // While heartbeats arrive from a boot that has not been registered: the time of the previous
    // refresh, and the duration of that state without the wait for other registrations.
    std::optional<TimePoint> replaced_refresh_time;
    Duration replaced_time{};
    TimePoint probe_time = TimePoint::min();
    // The oldest first.
    std::array<TimePoint, 3> restart_times = {TimePoint::min(), TimePoint::min(), TimePoint::min()};
  };

  struct DiskTimes {
    // The time for which the disk was failing, minus the time for which it was not.
    Duration failing_balance{};
    // The time and the result of the previous refresh.
    TimePoint refresh_time;
    std::optional<bool> is_failing;
    std::optional<TimePoint> dead_since;
    std::optional<TimePoint> slow_since;
  };

  Task<> RefreshContinuously();
  Task<> RefreshAllServers();
  // Takes one server from `changed_servers_`, and returns like PaceRefresh().
  Task<bool> RefreshChangedServer(size_t refreshed_count);
  void ProbeNextServer();
  // Fetches the registration, whose result counts like that of any request.
  void ProbeServer(Server& server);
  // Ends a step or a slice if one is complete. Returns false if the term has ended meanwhile.
  Task<bool> PaceRefresh(size_t refreshed_count);
  // False if only a new heartbeat, silence or a logged change could alter the views of the server.
  bool NeedsRefresh(ServerIndex server_index);
  void RefreshServer(ServerIndex server_index);
  void TrackReplacement(ServerIndex server_index, bool is_registration_waiting);
  bool IsHeard(ServerIndex server_index) const;
  // True if the disk works in a boot that is not registered yet, and then serves reads, or if the
  // first heartbeat of its server is not overdue yet.
  bool AwaitsRegistration(DiskIndex disk_index) const;
  bool AcceptHeartbeat(ServerIndex server_index);
  void RefreshDisk(DiskIndex disk_index, const Server& server, const proto::DiskHealth* health);
  // Returns true if the disk has been failing for most of the time, for the failure timeout or
  // more. The chunkserver's `health`, if set, covers the time before this term. While
  // `is_failing` is nullopt, the time counts neither for nor against the disk.
  bool TrackFailure(DiskIndex disk_index, std::optional<bool> is_failing,
                    const proto::DiskHealth* health);
  DiskCondition GetCondition(DiskIndex disk_index, bool is_working);
  bool IsFailingRequests(ServerIndex server_index);
  Duration GetConfirmedSilence(ServerIndex server_index) const;
  // The confirmed silence and, once that makes the server suspect, its carried outage time.
  Duration GetOutageTime(ServerIndex server_index) const;
  // True if the server has been silent since its zone was down, for less than the zone timeout. The
  // racks of a zone return one after another, so this outlasts the outage by the mass silence hold.
  bool IsInZoneOutage(ServerIndex server_index) const;
  bool IsDeathDeferred(ServerIndex server_index) const;
  bool IsDeathDue(ServerIndex server_index) const;
  bool MayLoseVote(ServerIndex server_index) const;
  bool IsDeathImminent(ServerIndex server_index) const;
  Task<absl::Status> DeclareDeath(ServerIndex server_index);
  Task<absl::Status> SealOpenChunks(DiskIndex disk_index);
  void UpdateZoneOutages();
  // True if the server was dead before its silence could cause that. A restart of all masters
  // restarts every silence.
  bool WasDeadBeforeSilence(ServerIndex server_index) const;
  void UpdateRepairHold();
  void UpdateUnreliableDrain();
  void UpdateTraffic();

  LeaderContext& context_;
  RollbackDetector& rollback_detector_;
  const Callbacks callbacks_;
  ServerRegistrar registrar_;
  LinkChecker link_checker_{context_, std::bind_front(&ServerMonitor::RecordServerChange, this)};
  std::vector<std::string> down_zones_;
  WorkQueue<ServerIndex> death_queue_;
  WorkQueue<DiskIndex> seal_queue_;
  ConditionVariable change_;
  absl::btree_set<ServerIndex> changed_servers_;
  absl::btree_set<ServerIndex> dying_servers_;
  TimePoint repair_expectation_end_ = TimePoint::min();
  TimePoint last_slow_time_ = TimePoint::min();
  std::vector<Server> servers_;
  size_t probed_index_ = 0;
  std::vector<DiskTimes> disk_times_;
  std::vector<uint32_t> host_server_counts_;
  // The values of DiskView::host.
  absl::flat_hash_map<std::pair<RackIndex, HostIndex>, uint32_t> host_numbers_;
  bool is_ready_ = false;
  bool is_repair_held_ = false;
  bool can_drain_unreliable_servers_ = false;

  // The bytes since `traffic_start_time_`, and the rates of the interval before it.
  std::array<uint64_t, 4> traffic_bytes_ = {};
  TimePoint traffic_start_time_;
  proto::ClusterStatus::Traffic traffic_;
};

}  // namespace rackfs
