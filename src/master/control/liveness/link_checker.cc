#include "master/control/liveness/link_checker.h"

#include <algorithm>
#include <vector>

#include <spdlog/spdlog.h>

#include "master/control/liveness/unreachable_disks.h"
#include "protocol/link_check_methods.h"

namespace rackfs {
namespace {

// A healthy link needs a few round trips, and a first measurement that fails only causes another.
constexpr Duration kFirstMeasurementDuration = 250ms;
constexpr Duration kMeasurementDuration = 750ms;
constexpr Duration kReplyMargin = 250ms;
// One measurement can fail because of a retransmission or a pause.
constexpr int kMeasurementCount = 2;
// A faulty witness spoils a measurement, which is then repeated with others.
constexpr int kMaxMeasurementCount = 4;

// A slow link also stays below this fraction of the rate between the witnesses.
constexpr int kWitnessRateDivisor = 4;

// These bound the checks that clients can cause to 64 a second, and each server's to one.
constexpr size_t kMaxRunningCheckCount = 16;
constexpr Duration kMinCheckDuration = 250ms;
constexpr Duration kMinCheckInterval = 1s;
constexpr Duration kSlowServerCheckInterval = 5s;
// A transfer that stays late is reported again within this time. Older requests expire, or a burst
// of load on thousands of servers would delay every later check by minutes.
constexpr Duration kRequestLifetime = 2s;
// Where all links are slow, measurements take this fraction of the time.
constexpr int kInconclusiveTimeDivisor = 10;

}  // namespace

LinkChecker::LinkChecker(LeaderContext& context, std::function<void(ServerIndex)> on_change)
    : context_(context),
      on_change_(std::move(on_change)),
      queue_(context, kMaxRunningCheckCount, std::bind_front(&LinkChecker::CheckServer, this)) {}

void LinkChecker::RequestCheck(ServerIndex server_index) {
  const proto::Heartbeat* heartbeat = FindRecentHeartbeat(server_index);
  if (heartbeat == nullptr || heartbeat->is_link_busy() || IsSlow(server_index)) return;
  const TimePoint due_time = std::max(check_times_[server_index], context_.GetTime());
  if (request_expiry_times_.insert_or_assign(server_index, due_time + kRequestLifetime).second)
    queue_.Schedule(server_index, due_time - context_.GetTime());
}

void LinkChecker::RequestChecks(std::span<const DiskIndex> disks) {
  const auto get_server = [&](DiskIndex disk) {
    return context_.GetServers().GetDisk(disk).server_index;
  };
  const auto is_late = [&](DiskIndex disk) {
    return context_.liveness.GetLocalSilence(get_server(disk)) >= kLateHeartbeatAge;
  };
  const bool has_late_server = std::ranges::any_of(disks, is_late);
  for (const DiskIndex disk : disks) {
    if (is_late(disk) || !has_late_server) RequestCheck(get_server(disk));
  }
}

void LinkChecker::RecordReports(ServerIndex sender_index, const proto::Heartbeat& heartbeat) {
  for (const auto* disk_ids : {&heartbeat.slow_disk_ids(), &heartbeat.unreachable_disk_ids()}) {
    for (const DiskId disk_id : *disk_ids) {
      const std::optional<DiskIndex> disk = context_.GetServers().FindDisk(disk_id);
      if (!disk) continue;
      const ServerIndex server_index = context_.GetServers().GetDisk(*disk).server_index;
      // A fault at one end explains the report.
      if (IsSlow(server_index) || IsSlow(sender_index)) continue;
      RequestCheck(server_index);
      if (context_.liveness.GetLocalSilence(server_index) < kLateHeartbeatAge)
        RequestCheck(sender_index);
    }
  }
}

proto::CheckLinksResponse LinkChecker::CheckLinks(const proto::CheckLinksRequest& request) {
  proto::CheckLinksResponse response;
  for (int index = 0; index < std::min(request.disk_ids_size(), kMaxCheckedDiskCount); ++index) {
    const std::optional<DiskIndex> disk = context_.GetServers().FindDisk(request.disk_ids(index));
    if (!disk) continue;
    const ServerIndex server_index = context_.GetServers().GetDisk(*disk).server_index;
    if (IsSlow(server_index)) response.add_slow_disk_ids(request.disk_ids(index));
    RequestCheck(server_index);
  }
  return response;
}

bool LinkChecker::IsSlow(ServerIndex server_index) const {
  const auto entry = slow_boot_ids_.find(server_index);
  return entry != slow_boot_ids_.end() &&
         entry->second == context_.GetServers().GetServer(server_index).boot_id;
}

Task<absl::Status> LinkChecker::CheckServer(ServerIndex server_index) {
  const TimePoint start_time = context_.GetTime();
  if (const auto request = request_expiry_times_.find(server_index);
      request != request_expiry_times_.end() && request->second < start_time &&
      !IsSlow(server_index)) {
    request_expiry_times_.erase(request);
    co_return absl::OkStatus();
  }
  const uint64_t boot_id = context_.GetServers().GetServer(server_index).boot_id;
  Verdict verdict = Verdict::kUnknown;
  int slow_count = 0;
  for (int count = 0;
       count < kMaxMeasurementCount && verdict != Verdict::kFast && slow_count < kMeasurementCount;
       ++count) {
    verdict = co_await MeasureServer(server_index, /*is_complete=*/count > 0);
    if (!context_.IsActive()) co_return absl::OkStatus();
    if (verdict == Verdict::kSlow) ++slow_count;
  }
  const ServerRecord& server = context_.GetServers().GetServer(server_index);
  if (verdict == Verdict::kFast || server.boot_id != boot_id || server.is_dead) {
    SetSlow(server_index, false);
  } else if (slow_count == kMeasurementCount) {
    SetSlow(server_index, true);
  }
  const Duration duration = context_.GetTime() - start_time;
  check_times_[server_index] =
      context_.GetTime() + kMinCheckInterval +
      (verdict == Verdict::kUnknown ? kInconclusiveTimeDivisor * duration : 0s);
  if (IsSlow(server_index)) queue_.Schedule(server_index, kSlowServerCheckInterval);
  // A verdict takes a moment to reach the catalog.
  co_await context_.Sleep(std::max<Duration>(kMinCheckDuration - duration, kMinCheckDuration / 2));
  request_expiry_times_.erase(server_index);
  co_return absl::OkStatus();
}

Task<LinkChecker::Verdict> LinkChecker::MeasureServer(ServerIndex server_index, bool is_complete) {
  const proto::Heartbeat* heartbeat = FindRecentHeartbeat(server_index);
  if (heartbeat == nullptr) co_return Verdict::kUnknown;
  if (IsHostBusy(server_index)) co_return Verdict::kFast;
  const std::optional<Witnesses> witnesses = ChooseWitnesses(server_index);
  if (!witnesses) co_return Verdict::kUnknown;
  const auto [first, second] = *witnesses;
  uint64_t target_rate = UINT64_MAX;
  for (const ServerIndex index : {server_index, first, second}) {
    heartbeat = FindRecentHeartbeat(index);
    target_rate = std::min({target_rate, GetMinLinkRate(heartbeat->host_bandwidth()),
                            GetMinLinkRate(heartbeat->rack_bandwidth())});
  }
  for (const ServerIndex index : *witnesses) witness_times_[index] = context_.GetTime();
  // The payloads travel in both directions, but a firewall can refuse connections in one.
  const std::array<std::pair<ServerIndex, ServerIndex>, 5> links = {{{first, server_index},
                                                                     {server_index, second},
                                                                     {second, server_index},
                                                                     {server_index, first},
                                                                     {first, second}}};
  std::vector<Task<std::optional<uint64_t>>> measurements;
  for (const auto& [source, destination] : std::span(links).first(is_complete ? 5 : 2))
    measurements.push_back(
        MeasureLink(source, destination, target_rate,
                    is_complete ? kMeasurementDuration : kFirstMeasurementDuration));
  std::vector<std::optional<uint64_t>> rates =
      co_await WaitForAll(context_.runtime, std::move(measurements));
  rates.resize(links.size());
  // A server that has stopped meanwhile is silent, not slow.
  if (!context_.IsActive() || FindRecentHeartbeat(server_index) == nullptr)
    co_return Verdict::kUnknown;
  if (IsHostBusy(server_index)) co_return Verdict::kFast;
  const uint64_t witness_rate = rates[4].value_or(0);
  const bool has_reference = witness_rate >= target_rate;
  const uint64_t min_rate =
      has_reference ? std::min(target_rate, witness_rate / kWitnessRateDivisor) : target_rate;
  const auto is_fast = [&](size_t index) { return rates[index].value_or(0) >= min_rate; };
  if ((is_fast(0) || is_fast(2)) && (is_fast(1) || is_fast(3))) co_return Verdict::kFast;
  const auto is_slow = [&](size_t index) { return rates[index].value_or(min_rate) < min_rate; };
  const bool is_confirmed =
      has_reference && ((is_slow(0) && is_slow(2)) || (is_slow(1) && is_slow(3)));
  co_return (is_complete ? is_confirmed : is_slow(0) || is_slow(1)) ? Verdict::kSlow
                                                                    : Verdict::kUnknown;
}

Task<std::optional<uint64_t>> LinkChecker::MeasureLink(ServerIndex source, ServerIndex destination,
                                                       uint64_t target_rate, Duration duration) {
  if (!context_.IsActive()) co_return std::nullopt;
  proto::MeasureLinkRequest request;
  request.set_address(context_.GetServers().GetServer(destination).address);
  request.set_target_rate(target_rate);
  request.set_duration_ms(ToMilliseconds(duration));
  const absl::StatusOr<proto::MeasureLinkResponse> reply = co_await context_.CallAddress(
      kMeasureLinkMethod, context_.GetServers().GetServer(source).address, std::move(request),
      duration + kReplyMargin);
  if (!reply.ok()) co_return std::nullopt;
  co_return reply->rate();
}

std::optional<LinkChecker::Witnesses> LinkChecker::ChooseWitnesses(ServerIndex server_index) const {
  const ServerTable& servers = context_.GetServers();
  const ServerRecord& server = servers.GetServer(server_index);
  // A busy uplink delays all other racks, and is no fault of one server.
  const bool needs_same_rack = FindRecentHeartbeat(server_index)->is_uplink_busy();
  const auto choose_witness = [&](std::optional<ServerIndex> other_witness) {
    std::optional<ServerIndex> witness;
    int best_rank = -1;
    const size_t server_count = servers.GetServerCount();
    const size_t first_index = context_.runtime.GetRandomBelow(server_count);
    for (size_t count = 0; count < server_count && best_rank < 3; ++count) {
      const auto index = static_cast<ServerIndex>((first_index + count) % server_count);
      const ServerRecord& candidate = servers.GetServer(index);
      const auto is_independent_of = [&](const ServerRecord& other) {
        return needs_same_rack ? candidate.rack_index == other.rack_index &&
                                     candidate.host_index != other.host_index
                               : candidate.rack_index != other.rack_index;
      };
      if (!is_independent_of(server) ||
          (other_witness && !is_independent_of(servers.GetServer(*other_witness)))) {
        continue;
      }
      const proto::Heartbeat* heartbeat = FindRecentHeartbeat(index);
      if (heartbeat == nullptr || IsSlow(index)) continue;
      // The link between two zones is no fault of one server either.
      const auto witness_time = witness_times_.find(index);
      const bool is_loaded = heartbeat->is_link_busy() ||
                             (witness_time != witness_times_.end() &&
                              witness_time->second > context_.GetTime() - kMinCheckInterval);
      const int rank = (candidate.zone == server.zone ? 2 : 0) + (is_loaded ? 0 : 1);
      if (rank <= best_rank) continue;
      best_rank = rank;
      witness = index;
    }
    return witness;
  };
  const std::optional<ServerIndex> first = choose_witness(std::nullopt);
  if (!first) return std::nullopt;
  const std::optional<ServerIndex> second = choose_witness(first);
  if (!second) return std::nullopt;
  return Witnesses{*first, *second};
}

const proto::Heartbeat* LinkChecker::FindRecentHeartbeat(ServerIndex server_index) const {
  const ServerRecord& server = context_.GetServers().GetServer(server_index);
  const proto::Heartbeat* heartbeat = context_.liveness.GetHeartbeat(server_index).get();
  const bool is_recent = heartbeat != nullptr && heartbeat->boot_id() == server.boot_id &&
                         !server.is_dead && !server.is_removed && !heartbeat->is_stalled() &&
                         context_.liveness.GetLocalSilence(server_index) < kMeasurementDuration;
  return is_recent ? heartbeat : nullptr;
}

bool LinkChecker::IsHostBusy(ServerIndex server_index) const {
  const ServerTable& servers = context_.GetServers();
  const ServerRecord& server = servers.GetServer(server_index);
  for (ServerIndex index = 0; index < servers.GetServerCount(); ++index) {
    const ServerRecord& other = servers.GetServer(index);
    if (other.host_index != server.host_index || other.rack_index != server.rack_index) continue;
    const proto::Heartbeat* heartbeat = FindRecentHeartbeat(index);
    if (heartbeat != nullptr && heartbeat->is_link_busy()) return true;
  }
  return false;
}

void LinkChecker::SetSlow(ServerIndex server_index, bool is_slow) {
  const ServerRecord& server = context_.GetServers().GetServer(server_index);
  const bool was_slow = IsSlow(server_index);
  slow_boot_ids_.erase(server_index);
  if (is_slow) slow_boot_ids_[server_index] = server.boot_id;
  if (is_slow == was_slow) return;
  spdlog::warn("the link of a chunkserver {}: server={}",
               is_slow ? "is far below its rate or blocked" : "works again", server.name);
  on_change_(server_index);
}

}  // namespace rackfs
