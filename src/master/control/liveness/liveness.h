#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "master/control/cluster_clock.h"
#include "master/control/control_settings.h"
#include "master/control/inventory/deletion_delay_tracker.h"
#include "master/control/liveness/heartbeat_receiver.h"
#include "master/control/liveness/reliability_tracker.h"
#include "master/control/master_context.h"
#include "proto/liveness.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Tracks, on every master, the latest heartbeat of each chunkserver and how long the masters have
// been without one. It reports observations, refreshed every 100 ms; the controller draws the
// conclusions. Silence never includes time during which a master was stalled or not running,
// unless a master that has not heard the server since its start continues the silence of its peers.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Shutdown() of both runtimes.
class LivenessMonitor {
 public:
  LivenessMonitor(Runtime& runtime, Runtime& heartbeat_runtime, RpcServer& rpc_server,
                  RpcClient& rpc_client, ClusterKeys keys, MasterContext& context,
                  const ControlSettings& settings, std::string master_name);

  // Binds the heartbeat socket to `address` and starts exchanging views with the other masters.
  // Tells `set_unreachable` whether this master must not lead: while the masters that answer it
  // fail to call it, and during an abstention.
  Task<absl::Status> Start(Address address, std::function<void(bool)> set_unreachable);

  const std::string& GetMasterName() const { return master_name_; }

  // Continues the samples of the confirmed peers, so that a restart does not restart the delay.
  DeletionDelayTracker& GetDeletionDelayTracker() { return deletion_delay_tracker_; }

  void AbstainUntil(TimePoint end_time) { abstention_end_time_ = end_time; }

  // The heartbeat of the server `name`, which may be unregistered, or null if it is silent.
  std::shared_ptr<const proto::Heartbeat> FindRecentHeartbeat(const std::string& name) const;

  // True if the server is not silent at some other master.
  bool IsHeardByPeer(ServerIndex server_index) const;

  // The latest heartbeat under the name of a registered server, or null if this master has received
  // none. It may be old: see GetLocalSilence() and HeartbeatReceiver::Arrival.
  std::shared_ptr<const proto::Heartbeat> GetHeartbeat(ServerIndex server_index) const;

  // True if GetHeartbeat() would return `heartbeat`. Cheaper, because it reads only the pointer.
  bool IsLatestHeartbeat(ServerIndex server_index, const proto::Heartbeat* heartbeat) const {
    return server_index < arrivals_.size() && arrivals_[server_index].heartbeat.get() == heartbeat;
  }

  // True if the latest heartbeat of the server reports the disk as unhealthy.
  bool IsDiskUnhealthy(ServerIndex server_index, DiskId disk_id) const;

  // The leader's verdict that the server sends heartbeats, but answers none of its requests. Every
  // master learns it with the leader's next view.
  void SetUnresponsive(ServerIndex server_index, bool is_unresponsive);
  bool IsUnresponsive(ServerIndex server_index) const {
    return unresponsive_servers_.contains(server_index);
  }

  // Recent heartbeats whose name is not in the server table, in name order.
  std::vector<std::shared_ptr<const proto::Heartbeat>> GetUnregisteredHeartbeats() const;

  // The time since this master received a heartbeat of the server.
  Duration GetLocalSilence(ServerIndex server_index) const;

  // The longest time for which a majority of the masters has been without a heartbeat of the
  // server. An unreachable master does not count as having lost it. Values below 500 ms may read as
  // zero.
  Duration GetMajoritySilence(ServerIndex server_index) const;

  // The part of the server's earlier outages that counts toward the dead timeout of its next one.
  // It is zero unless there were several, and the server has lately been silent most of the time.
  Duration GetCarriedOutageTime(ServerIndex server_index) const;

  // The servers that a majority of the masters finds unreliable; see ReliabilityTracker.
  const absl::btree_set<ServerIndex>& GetUnreliableServers() const { return unreliable_servers_; }

  // The masters exchange the latest time at which a leader has found each zone down, so that a
  // failover does not end the grace period of a zone that is returning.
  void RecordZoneOutage(const std::string& zone, TimePoint time);
  // Returns Duration::max() if no outage of `zone` is known.
  Duration GetTimeSinceZoneOutage(const std::string& zone) const;

  // Returns a time within which this master has heard every other master, and every server for
  // which `is_selected` holds.
  Duration GetObservationAge(absl::FunctionRef<bool(ServerIndex)> is_selected) const;

  // The release that a master has last reported, or "".
  std::string GetMasterVersion(const std::string& name) const;

  // Asks `member`, which need not be in the group yet, for its current view.
  Task<absl::StatusOr<proto::LivenessView>> FetchView(
      Member member, proto::GetLivenessViewRequest request = {}) const;

  // Until HasClusterTime() is true, both return the local wall clock. The second is the median.
  ClusterTime GetClusterTime() const { return clock_.GetOffsets() + GetMonotonicMs(); }
  int64_t GetClusterTimeMs() const { return GetClusterTime().median_ms; }

  // True once the clocks of a majority of the masters have been read.
  bool HasClusterTime() const { return clock_.IsKnown(); }

  // Tells the chunkservers, for the next seconds, to keep client traffic from starving repair.
  void AnnounceRepair() { receiver_.AnnounceRepair(); }

  HeartbeatReceiver& GetReceiver() { return receiver_; }

  // True if a server quorum has confirmed the current history of this master to a running peer.
  // Once an isolation of this master has ended, the reports from before its end do not count.
  bool HasConfirmedPeer() const;
  // True if this master is confirmed, but the last view of the peer `name` was not. Such a peer
  // would serve nothing as the leader, for example because it receives no heartbeats.
  bool IsPeerUnconfirmed(const std::string& name) const;

  // True if a heartbeat of the server has arrived since this master was last cut off from a
  // majority of the masters. An earlier one cannot show what that majority has committed meanwhile.
  bool IsHeardSinceIsolation(ServerIndex server_index) const {
    return server_index < arrivals_.size() &&
           arrivals_[server_index].listening_time >= isolation_listening_time_;
  }

  // True once every live server has had the suspect timeout to reach this master.
  bool HasHeardLiveServers() const { return listening_time_ >= settings_.GetSuspectTimeout(); }

  const ControlSettings& GetSettings() const { return settings_; }

 private:
  bool IsOwnHistory(const proto::ConfirmedHistory& history) const;

  struct PeerView {
    TimePoint request_time = TimePoint::min();
    int64_t clock_offset_ms = 0;
    // Indexed by ServerIndex. An omitted server is not silent.
    std::vector<Duration> silences;
    // Indexed by ServerIndex. Empty unless this master has just started.
    std::vector<Duration> missed_times;
    std::vector<ServerIndex> unreliable_servers;
    std::vector<ServerIndex> unresponsive_servers;
    std::string release_version;
    std::optional<proto::ConfirmedHistory> confirmed_history;
    bool is_request_pending = false;
  };

  Task<> RefreshPeriodically();
  bool IsIsolated() const;
  void DropConfirmation();
  Task<> CollectArrivals();
  void StoreArrival(HeartbeatReceiver::Arrival arrival);
  // Accounts for the interval between the stored arrival of the server and `arrival`.
  void AccountInterval(ServerIndex server_index, const HeartbeatReceiver::Arrival& arrival);
  // True if the server is in maintenance, or its zone was down within the last `interval`.
  bool IsAbsenceExcused(ServerIndex server_index, Duration interval) const;
  void PublishServerCounts();
  void RequestPeerViews(const std::vector<MemberStatus>& members);
  Task<> FetchPeerView(Member member);
  void CombineViews(const std::vector<MemberStatus>& members);
  void AdoptPeerSilences(const std::vector<const PeerView*>& views, size_t majority);
  // A restarted master continues with the least balance that its peers have for each server.
  void AdoptPeerMissedTimes(const std::vector<const PeerView*>& views, size_t majority);
  void UpdateUnreliableServers(const std::vector<const PeerView*>& views, size_t majority);
  void UpdateMajoritySilences(const std::vector<const PeerView*>& views, size_t majority);
  void UpdateReachability(bool has_answering_peers);
  proto::LivenessView BuildLocalView() const;
  int64_t GetMonotonicMs() const;

  Runtime& runtime_;
  Runtime& heartbeat_runtime_;
  RpcClient& rpc_client_;
  MasterContext& context_;
  const ControlSettings& settings_;
  DeletionDelayTracker deletion_delay_tracker_{settings_.deletion_delay};
  const std::string master_name_;
  HeartbeatReceiver receiver_;

  // A follower has those of the leader's view.
  absl::btree_set<ServerIndex> unresponsive_servers_;

  Semaphore collection_mutex_;
  Duration listening_time_{};
  // The requests of peer views that have had an answer since the server table was loaded.
  size_t fetched_view_count_ = 0;
  // When `listening_time_` was read.
  TimePoint collection_time_;
  // The last refresh with recent views of a majority.
  TimePoint majority_contact_time_;
  // The last refresh that found this master isolated, and `listening_time_` at that refresh.
  TimePoint isolation_time_ = TimePoint::min();
  Duration isolation_listening_time_{};
  // These four are indexed by ServerIndex.
  std::vector<HeartbeatReceiver::Arrival> arrivals_;
  // Spares each lookup of a replica the scan of a heartbeat.
  std::vector<bool> has_unhealthy_disk_;
  std::vector<Duration> majority_silences_;
  // Ended outages, of at most one dead timeout each, minus the uptime. At most two dead timeouts.
  std::vector<Duration> outage_balances_;
  ReliabilityTracker reliability_{settings_.dead_timeout};
  std::vector<ServerIndex> local_unreliable_servers_;
  absl::btree_set<ServerIndex> unreliable_servers_;
  // By Arrival::sender_index: the server under which the latest arrival was stored.
  std::vector<ServerIndex> server_indexes_;
  absl::btree_map<std::string, HeartbeatReceiver::Arrival> unregistered_arrivals_;
  absl::btree_map<std::string, PeerView> peer_views_;
  absl::btree_map<std::string, TimePoint> zone_outage_times_;
  // The cluster time at monotonic time zero.
  ClusterClock clock_;
  size_t published_server_count_ = 0;

  std::function<void(bool)> set_unreachable_;
  // The refreshes since the last request of a peer at which a majority was answering this master.
  int one_way_refresh_count_ = 0;
  bool is_unreachable_ = false;
  TimePoint abstention_end_time_;
};

}  // namespace rackfs
