#include "master/control/liveness/liveness.h"

#include <algorithm>
#include <functional>

#include <spdlog/spdlog.h>

#include "common/feature_level.h"
#include "common/release_version.h"

namespace rackfs {
namespace {

constexpr Method<proto::GetLivenessViewRequest, proto::LivenessView> kGetLivenessViewMethod{
    250, "GetLivenessView", MethodAccess::kServer};

constexpr Duration kRefreshInterval = 100ms;
constexpr int kRefreshesPerExchange = 2;
constexpr int kRefreshesPerServerCount = 100;
constexpr int kMaxOneWayRefreshCount = 30;
constexpr Duration kMinReportedSilence = 500ms;
constexpr Duration kMaxViewAge = 1s;
// Together with kMaxViewAge, this is the time that a stamp needs to reach a server quorum.
constexpr Duration kIsolationTimeout = 1s;
constexpr Duration kMaxUnregisteredAge = 5s;
constexpr size_t kArrivalsPerSlice = 256;
// Several seconds, which cover the end of an outage that was in progress at the start.
constexpr size_t kViewsWithMissedTimesPerPeer = 25;

Duration GetSilence(const std::vector<Duration>& silences, ServerIndex server_index) {
  return server_index < silences.size() ? silences[server_index] : Duration();
}

}  // namespace

LivenessMonitor::LivenessMonitor(Runtime& runtime, Runtime& heartbeat_runtime,
                                 RpcServer& rpc_server, RpcClient& rpc_client, ClusterKeys keys,
                                 MasterContext& context, const ControlSettings& settings,
                                 std::string master_name)
    : runtime_(runtime),
      heartbeat_runtime_(heartbeat_runtime),
      rpc_client_(rpc_client),
      context_(context),
      settings_(settings),
      master_name_(std::move(master_name)),
      receiver_(heartbeat_runtime, std::move(keys), master_name_),
      collection_mutex_(runtime, 1),
      majority_contact_time_(runtime.GetTime()),
      clock_(runtime.GetUnixTimeMs() - GetMonotonicMs(), kMaxViewAge) {
  rpc_server.RegisterHandler(
      kGetLivenessViewMethod,
      [this](auto /*context*/, auto request) -> Task<absl::StatusOr<Message<proto::LivenessView>>> {
        one_way_refresh_count_ = 0;
        co_await CollectArrivals();
        proto::LivenessView view = BuildLocalView();
        if (request.header.includes_missed_times()) {
          for (const Duration balance : reliability_.GetBalances())
            view.add_missed_times_ms(ToMilliseconds(balance));
        }
        co_return Message<proto::LivenessView>{std::move(view)};
      });
}

Task<absl::Status> LivenessMonitor::Start(Address address,
                                          std::function<void(bool)> set_unreachable) {
  set_unreachable_ = std::move(set_unreachable);
  const Promise<absl::Status> result(runtime_);
  // The promise is touched only on this runtime.
  heartbeat_runtime_.Post([this, address = std::move(address), &result] {
    runtime_.Post([status = receiver_.Start(address), &result] { result.SetValue(status); });
  });
  CO_RETURN_IF_ERROR((co_await result.TakeValue()).value_or(absl::CancelledError()));
  runtime_.Spawn(RefreshPeriodically());
  co_return absl::OkStatus();
}

std::shared_ptr<const proto::Heartbeat> LivenessMonitor::GetHeartbeat(
    ServerIndex server_index) const {
  return server_index < arrivals_.size() ? arrivals_[server_index].heartbeat : nullptr;
}

void LivenessMonitor::SetUnresponsive(ServerIndex server_index, bool is_unresponsive) {
  if (is_unresponsive) {
    unresponsive_servers_.insert(server_index);
  } else {
    unresponsive_servers_.erase(server_index);
  }
}

bool LivenessMonitor::IsDiskUnhealthy(ServerIndex server_index, DiskId disk_id) const {
  if (server_index >= has_unhealthy_disk_.size() || !has_unhealthy_disk_[server_index])
    return false;
  return std::ranges::any_of(arrivals_[server_index].heartbeat->disks(),
                             [&](const proto::DiskHealth& disk) {
                               return disk.is_unhealthy() && disk.disk_id() == disk_id;
                             });
}

std::vector<std::shared_ptr<const proto::Heartbeat>> LivenessMonitor::GetUnregisteredHeartbeats()
    const {
  std::vector<std::shared_ptr<const proto::Heartbeat>> heartbeats;
  for (const auto& [name, arrival] : unregistered_arrivals_) {
    if (!context_.GetClusterState().GetServers().FindServer(name)) {
      heartbeats.push_back(arrival.heartbeat);
    }
  }
  return heartbeats;
}

std::shared_ptr<const proto::Heartbeat> LivenessMonitor::FindRecentHeartbeat(
    const std::string& name) const {
  if (const auto index = context_.GetClusterState().GetServers().FindServer(name)) {
    return GetLocalSilence(*index) < settings_.GetSuspectTimeout() ? GetHeartbeat(*index) : nullptr;
  }
  const auto arrival = unregistered_arrivals_.find(name);
  return arrival == unregistered_arrivals_.end() ? nullptr : arrival->second.heartbeat;
}

bool LivenessMonitor::IsHeardByPeer(ServerIndex server_index) const {
  return std::ranges::any_of(peer_views_, [&](const auto& entry) {
    return entry.second.request_time + kMaxViewAge >= runtime_.GetTime() &&
           GetSilence(entry.second.silences, server_index) < settings_.GetSuspectTimeout();
  });
}

bool LivenessMonitor::HasConfirmedPeer() const {
  return std::ranges::any_of(peer_views_, [&](const auto& entry) {
    const std::optional<proto::ConfirmedHistory>& history = entry.second.confirmed_history;
    return history && (IsIsolated() || entry.second.request_time > isolation_time_) &&
           entry.second.request_time + kMaxViewAge >= runtime_.GetTime() && IsOwnHistory(*history);
  });
}

bool LivenessMonitor::IsOwnHistory(const proto::ConfirmedHistory& history) const {
  return history.history_id() == context_.GetClusterState().GetHistoryId() &&
         history.history_version() == context_.GetHistoryVersion();
}

bool LivenessMonitor::IsPeerUnconfirmed(const std::string& name) const {
  if (name == master_name_ || !AllowsChanges(context_.GetRestoreState())) return false;
  const auto view = peer_views_.find(name);
  return view == peer_views_.end() || !view->second.confirmed_history;
}

Duration LivenessMonitor::GetCarriedOutageTime(ServerIndex server_index) const {
  return std::max(GetSilence(outage_balances_, server_index) - settings_.dead_timeout, Duration());
}

Duration LivenessMonitor::GetLocalSilence(ServerIndex server_index) const {
  if (server_index >= arrivals_.size()) return {};
  // During a collection, an arrival can be newer than listening_time_.
  return std::max(listening_time_ - arrivals_[server_index].listening_time, Duration());
}

Duration LivenessMonitor::GetMajoritySilence(ServerIndex server_index) const {
  return GetSilence(majority_silences_, server_index);
}

void LivenessMonitor::RecordZoneOutage(const std::string& zone, TimePoint time) {
  TimePoint& latest_time = zone_outage_times_.try_emplace(zone, time).first->second;
  latest_time = std::max(latest_time, time);
}

Duration LivenessMonitor::GetTimeSinceZoneOutage(const std::string& zone) const {
  const auto outage = zone_outage_times_.find(zone);
  return outage == zone_outage_times_.end() ? Duration::max() : runtime_.GetTime() - outage->second;
}

Duration LivenessMonitor::GetObservationAge(
    absl::FunctionRef<bool(ServerIndex)> is_selected) const {
  Duration max_silence{};
  for (ServerIndex index = 0; index < arrivals_.size(); ++index) {
    if (is_selected(index)) max_silence = std::max(max_silence, GetLocalSilence(index));
  }
  // The listening time advances in steps.
  TimePoint oldest_time = collection_time_ - max_silence - kRefreshInterval;
  for (const MemberStatus& status : context_.GetLog().GetMemberStatuses()) {
    const auto view = peer_views_.find(status.member.name);
    if (view != peer_views_.end()) oldest_time = std::min(oldest_time, view->second.request_time);
  }
  return runtime_.GetTime() - std::max(oldest_time, TimePoint());
}

int64_t LivenessMonitor::GetMonotonicMs() const {
  return ToMilliseconds(runtime_.GetTime().time_since_epoch());
}

Task<> LivenessMonitor::RefreshPeriodically() {
  for (uint64_t refresh_count = 0;; ++refresh_count) {
    // A peer that reports a confirmation is not isolated itself.
    if (IsIsolated() && !HasConfirmedPeer()) DropConfirmation();
    co_await CollectArrivals();
    const std::vector<MemberStatus> members = context_.GetLog().GetMemberStatuses();
    CombineViews(members);
    if (refresh_count % kRefreshesPerExchange == 0) RequestPeerViews(members);
    if (refresh_count % kRefreshesPerServerCount == 0 ||
        published_server_count_ != arrivals_.size()) {
      PublishServerCounts();
    }
    co_await runtime_.Sleep(kRefreshInterval);
  }
}

bool LivenessMonitor::IsIsolated() const {
  return runtime_.GetTime() - majority_contact_time_ > kIsolationTimeout;
}

// The other masters may have committed changes without this one, and returned with old disks.
void LivenessMonitor::DropConfirmation() {
  isolation_time_ = runtime_.GetTime();
  isolation_listening_time_ = listening_time_ + 1ns;
  RestoreEvidence& evidence = context_.GetRestoreEvidence();
  evidence.confirmed_history_version.reset();
  evidence.has_quorum_reported = false;
}

Task<> LivenessMonitor::CollectArrivals() {
  const Semaphore::Permit lock = co_await collection_mutex_.Acquire();
  const TimePoint start_time = runtime_.GetTime();
  HeartbeatReceiver::Arrivals arrivals = receiver_.TakeArrivals();
  // The silence of a server starts when this master learns of it.
  arrivals_.resize(context_.GetClusterState().GetServers().GetServerCount(),
                   {.listening_time = arrivals.listening_time});
  outage_balances_.resize(arrivals_.size());
  has_unhealthy_disk_.resize(arrivals_.size());
  for (auto& [name, arrival] : std::exchange(unregistered_arrivals_, {})) {
    StoreArrival(std::move(arrival));
  }
  for (size_t count = 0; HeartbeatReceiver::Arrival & arrival : arrivals.latest) {
    StoreArrival(std::move(arrival));
    if (++count % kArrivalsPerSlice == 0) co_await runtime_.Yield();
  }
  // Advancing the time earlier would make the servers of later slices appear silent.
  listening_time_ = arrivals.listening_time;
  collection_time_ = start_time;
}

void LivenessMonitor::StoreArrival(HeartbeatReceiver::Arrival arrival) {
  if (arrival.sender_index >= server_indexes_.size()) {
    server_indexes_.resize(arrival.sender_index + 1);
  }
  ServerIndex& server_index = server_indexes_[arrival.sender_index];
  if (IsLatestHeartbeat(server_index, arrival.heartbeat.get())) {
    AccountInterval(server_index, arrival);
    arrivals_[server_index].listening_time = arrival.listening_time;
    arrivals_[server_index].missed_time = arrival.missed_time;
    return;
  }
  const std::string& name = arrival.heartbeat->name();
  const std::optional<ServerIndex> index = context_.GetClusterState().GetServers().FindServer(name);
  if (index && *index < arrivals_.size()) {
    server_index = *index;
    AccountInterval(*index, arrival);
    has_unhealthy_disk_[*index] =
        std::ranges::any_of(arrival.heartbeat->disks(), &proto::DiskHealth::is_unhealthy);
    arrivals_[*index] = std::move(arrival);
  } else if (listening_time_ - arrival.listening_time < kMaxUnregisteredAge) {
    unregistered_arrivals_[name] = arrival;
  }
}

void LivenessMonitor::AccountInterval(ServerIndex server_index,
                                      const HeartbeatReceiver::Arrival& arrival) {
  const Duration interval = arrival.listening_time - arrivals_[server_index].listening_time;
  // A paused process skips no sequence number.
  const Duration missed_time = interval < settings_.GetSuspectTimeout()
                                   ? arrival.missed_time - arrivals_[server_index].missed_time
                                   : interval;
  const bool is_excused = missed_time > Duration() && IsAbsenceExcused(server_index, interval);
  reliability_.AddInterval(server_index, interval, is_excused ? Duration() : missed_time);
  if (is_excused) return;

  const Duration change =
      interval < settings_.GetSuspectTimeout()
          ? -std::max(interval, Duration())
          : std::min({interval, GetMajoritySilence(server_index), settings_.dead_timeout});
  Duration& balance = outage_balances_[server_index];
  balance = std::clamp(balance + change, Duration(), 2 * settings_.dead_timeout);
}

bool LivenessMonitor::IsAbsenceExcused(ServerIndex server_index, Duration interval) const {
  const ServerRecord& server = context_.GetClusterState().GetServers().GetServer(server_index);
  return server.maintenance_until_unix_ms > GetClusterTimeMs() ||
         GetTimeSinceZoneOutage(server.zone) <= interval;
}

void LivenessMonitor::PublishServerCounts() {
  const ServerTable& servers = context_.GetClusterState().GetServers();
  published_server_count_ = servers.GetServerCount();
  std::vector<uint32_t> counts_by_host(servers.GetHostCount());
  std::vector<uint32_t> counts_by_rack(servers.GetRackCount());
  for (ServerIndex index = 0; index < published_server_count_; ++index) {
    const ServerRecord& server = servers.GetServer(index);
    if (server.is_removed) continue;
    ++counts_by_host[server.host_index];
    ++counts_by_rack[server.rack_index];
  }
  absl::flat_hash_map<std::string, HeartbeatReceiver::ServerCounts> counts_by_name(
      published_server_count_);
  for (ServerIndex index = 0; index < published_server_count_; ++index) {
    const ServerRecord& server = servers.GetServer(index);
    if (server.is_removed) continue;
    counts_by_name[server.name] = {counts_by_host[server.host_index],
                                   counts_by_rack[server.rack_index], server.rack_index};
  }
  receiver_.SetServerCounts(std::move(counts_by_name));
}

void LivenessMonitor::RequestPeerViews(const std::vector<MemberStatus>& members) {
  for (const MemberStatus& status : members) {
    if (status.member.name == master_name_) continue;
    if (!std::exchange(peer_views_[status.member.name].is_request_pending, true)) {
      runtime_.Spawn(FetchPeerView(status.member));
    }
  }
}

std::string LivenessMonitor::GetMasterVersion(const std::string& name) const {
  if (name == master_name_) return GetReleaseVersion();
  const auto view = peer_views_.find(name);
  return view == peer_views_.end() ? "" : view->second.release_version;
}

Task<absl::StatusOr<proto::LivenessView>> LivenessMonitor::FetchView(
    Member member, proto::GetLivenessViewRequest request) const {
  CO_ASSIGN_OR_RETURN(auto reply, co_await rpc_client_.Call(
                                      kGetLivenessViewMethod, member.address, std::move(request),
                                      {.deadline = runtime_.GetTime() + kMaxViewAge}));
  co_return std::move(reply.header);
}

Task<> LivenessMonitor::FetchPeerView(Member member) {
  // Dating the view by its request keeps a reply that was delayed from appearing fresh.
  const TimePoint request_time = runtime_.GetTime();
  proto::GetLivenessViewRequest request;
  request.set_includes_missed_times(fetched_view_count_ <
                                    kViewsWithMissedTimesPerPeer * peer_views_.size());
  const auto reply = co_await FetchView(member, request);
  PeerView& view = peer_views_[member.name];
  view.is_request_pending = false;
  if (!reply.ok() || reply->server_indexes_size() != reply->silences_ms_size()) {
    co_return;
  }
  view.request_time = request_time;
  view.release_version = reply->release_version();
  view.confirmed_history.reset();
  if (reply->has_confirmed_history()) view.confirmed_history = reply->confirmed_history();
  if (view.confirmed_history && IsOwnHistory(*view.confirmed_history) &&
      AllowsChanges(context_.GetRestoreState())) {
    deletion_delay_tracker_.MergeSamples(runtime_.GetTime(), context_.GetLog().GetAppliedIndex(),
                                         *reply);
  }
  view.clock_offset_ms = reply->wall_clock_unix_ms() - GetMonotonicMs();
  view.unreliable_servers.assign(reply->unreliable_server_indexes().begin(),
                                 reply->unreliable_server_indexes().end());
  view.unresponsive_servers.assign(reply->unresponsive_server_indexes().begin(),
                                   reply->unresponsive_server_indexes().end());
  for (const proto::ZoneOutage& outage : reply->zone_outages()) {
    RecordZoneOutage(outage.zone(), request_time - std::chrono::milliseconds(outage.age_ms()));
  }
  fetched_view_count_ += arrivals_.empty() ? 0 : 1;
  view.missed_times.clear();
  for (const uint64_t time_ms : reply->missed_times_ms())
    view.missed_times.emplace_back(std::chrono::milliseconds(time_ms));
  view.silences.assign(arrivals_.size(), Duration());
  for (int index = 0; index < reply->server_indexes_size(); ++index) {
    if (reply->server_indexes(index) >= view.silences.size()) continue;
    view.silences[reply->server_indexes(index)] =
        std::chrono::milliseconds(reply->silences_ms(index));
  }
}

void LivenessMonitor::CombineViews(const std::vector<MemberStatus>& members) {
  std::vector<const PeerView*> fresh_views;
  std::vector<int64_t> clock_offsets_ms;
  HeartbeatReceiver::ReplyContent reply_content;
  for (const MemberStatus& status : members) {
    reply_content.master_addresses.push_back(status.member.address);
    if (status.member.name == master_name_) {
      clock_offsets_ms.push_back(runtime_.GetUnixTimeMs() - GetMonotonicMs());
    }
    const auto view = peer_views_.find(status.member.name);
    if (view == peer_views_.end() || view->second.request_time == TimePoint::min()) continue;
    if (view->second.request_time + kMaxViewAge < runtime_.GetTime()) continue;
    clock_offsets_ms.push_back(view->second.clock_offset_ms);
    fresh_views.push_back(&view->second);
  }
  const size_t majority = members.size() / 2 + 1;
  if (fresh_views.size() + 1 >= majority) {
    if (IsIsolated()) DropConfirmation();
    majority_contact_time_ = runtime_.GetTime();
  }
  AdoptPeerSilences(fresh_views, majority);
  AdoptPeerMissedTimes(fresh_views, majority);
  UpdateMajoritySilences(fresh_views, majority);
  UpdateUnreliableServers(fresh_views, majority);
  if (!context_.GetLog().GetLeadership()) {
    unresponsive_servers_.clear();
    for (const PeerView* view : fresh_views)
      unresponsive_servers_.insert(view->unresponsive_servers.begin(),
                                   view->unresponsive_servers.end());
  }
  UpdateReachability(!fresh_views.empty() && fresh_views.size() + 1 >= majority);

  clock_.AddSamples(std::move(clock_offsets_ms), members.size(), runtime_.GetTime());
  if (clock_.IsKnown()) {
    const ClusterTime& offsets = clock_.GetOffsets();
    reply_content.clock_offset_ms = offsets.earliest_ms;
    reply_content.time_uncertainty_ms = offsets.latest_ms - offsets.earliest_ms;
  }
  reply_content.max_failing_balance = settings_.GetMaxFailingBalance();
  reply_content.dead_timeout = settings_.dead_timeout;
  receiver_.SetReplyContent(std::move(reply_content));
}

void LivenessMonitor::AdoptPeerSilences(const std::vector<const PeerView*>& views,
                                        size_t majority) {
  const size_t required_count = majority - 1;
  if (required_count == 0 || views.size() < required_count) return;
  std::vector<Duration> silences;
  for (ServerIndex index = 0; index < arrivals_.size(); ++index) {
    if (arrivals_[index].heartbeat != nullptr ||
        GetLocalSilence(index) < settings_.GetSuspectTimeout() || IsHeardByPeer(index)) {
      continue;
    }
    silences.clear();
    for (const PeerView* view : views) silences.push_back(GetSilence(view->silences, index));
    std::ranges::sort(silences, std::greater());
    Duration& start_time = arrivals_[index].listening_time;
    start_time = std::min(start_time, listening_time_ - silences[required_count - 1]);
  }
}

void LivenessMonitor::AdoptPeerMissedTimes(const std::vector<const PeerView*>& views,
                                           size_t majority) {
  if (views.empty() || views.size() + 1 < majority) return;
  size_t server_count = arrivals_.size();
  for (const PeerView* view : views)
    server_count = std::min(server_count, view->missed_times.size());
  for (ServerIndex index = 0; index < server_count; ++index) {
    Duration min_time = Duration::max();
    for (const PeerView* view : views) min_time = std::min(min_time, view->missed_times[index]);
    reliability_.RaiseBalance(index, min_time);
  }
}

void LivenessMonitor::UpdateUnreliableServers(const std::vector<const PeerView*>& views,
                                              size_t majority) {
  absl::btree_map<ServerIndex, size_t> vote_counts;
  local_unreliable_servers_ = reliability_.ListUnreliableServers(
      context_.GetClusterState().GetServers(), settings_.mass_silence_fraction);
  for (const ServerIndex index : local_unreliable_servers_) ++vote_counts[index];
  for (const PeerView* view : views) {
    for (const ServerIndex index : view->unreliable_servers) ++vote_counts[index];
  }
  unreliable_servers_.clear();
  for (const auto& [index, vote_count] : vote_counts) {
    if (vote_count >= majority) unreliable_servers_.insert(index);
  }
}

void LivenessMonitor::UpdateMajoritySilences(const std::vector<const PeerView*>& views,
                                             size_t majority) {
  majority_silences_.assign(arrivals_.size(), Duration());
  std::vector<Duration> votes;
  for (ServerIndex index = 0; index < arrivals_.size(); ++index) {
    votes.clear();
    const auto add_vote = [&](Duration silence) {
      if (silence >= kMinReportedSilence) votes.push_back(silence);
    };
    add_vote(GetLocalSilence(index));
    for (const PeerView* view : views) add_vote(GetSilence(view->silences, index));
    if (votes.size() < majority) continue;
    std::ranges::sort(votes, std::greater());
    majority_silences_[index] = votes[majority - 1];
  }
}

void LivenessMonitor::UpdateReachability(bool has_answering_peers) {
  if (has_answering_peers && one_way_refresh_count_ < kMaxOneWayRefreshCount)
    ++one_way_refresh_count_;
  const bool is_unreachable = one_way_refresh_count_ == kMaxOneWayRefreshCount;
  if (!std::exchange(is_unreachable_, is_unreachable) && is_unreachable) {
    spdlog::warn(
        "the other masters answer but do not call this one, so it does not lead; check its address "
        "and firewall");
  }
  set_unreachable_(is_unreachable || runtime_.GetTime() < abstention_end_time_);
}

proto::LivenessView LivenessMonitor::BuildLocalView() const {
  proto::LivenessView view;
  view.set_release_version(GetReleaseVersion());
  view.set_max_feature_level(kMaxFeatureLevel);
  view.mutable_unreliable_server_indexes()->Add(local_unreliable_servers_.begin(),
                                                local_unreliable_servers_.end());
  if (context_.GetLog().GetLeadership()) {
    view.mutable_unresponsive_server_indexes()->Add(unresponsive_servers_.begin(),
                                                    unresponsive_servers_.end());
  }
  if (AllowsChanges(context_.GetRestoreState()) && !IsIsolated()) {
    view.mutable_confirmed_history()->set_history_id(context_.GetClusterState().GetHistoryId());
    view.mutable_confirmed_history()->set_history_version(context_.GetHistoryVersion());
    deletion_delay_tracker_.EncodeSamples(runtime_.GetTime(), view);
  }
  view.set_wall_clock_unix_ms(runtime_.GetUnixTimeMs());
  for (const auto& [zone, time] : zone_outage_times_) {
    proto::ZoneOutage& outage = *view.add_zone_outages();
    outage.set_zone(zone);
    outage.set_age_ms(ToMilliseconds(runtime_.GetTime() - time) + 1);
  }
  for (ServerIndex index = 0; index < arrivals_.size(); ++index) {
    if (GetLocalSilence(index) < kMinReportedSilence) continue;
    view.add_server_indexes(index);
    view.add_silences_ms(ToMilliseconds(GetLocalSilence(index)));
  }
  return view;
}

}  // namespace rackfs
