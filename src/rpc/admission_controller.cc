#include "rpc/admission_controller.h"

#include <algorithm>
#include <queue>
#include <tuple>

#include "common/status.h"

namespace rackfs {
namespace {

// A team may hold this multiple of the free part of a resource, so a single team can use 8/9 of it.
constexpr uint64_t kShareFactor = 8;
constexpr uint64_t kForwardedShareFactor = 32;

constexpr uint64_t kMinWaitingCapacity = 1024;
constexpr Duration kMinRetryDelay = 10ms;

}  // namespace

AdmissionController::Ticket::~Ticket() {
  if (controller_ != nullptr) controller_->SetUsage(*this, {});
}

void AdmissionController::Ticket::FinishHandler(uint64_t reply_bytes) {
  if (controller_ == nullptr) return;
  if (usage_.running_count > 0) team_->traffic.transferred_bytes += request_bytes_ + reply_bytes;
  controller_->SetUsage(*this, {.bytes = reply_bytes});
}

AdmissionController::AdmissionController(Runtime& runtime, Limits limits)
    : runtime_(runtime),
      max_queue_delay_(limits.max_queue_delay),
      capacity_{.bytes = limits.max_bytes,
                .waiting_count = std::max(limits.max_running_count, kMinWaitingCapacity),
                .running_count = limits.max_running_count},
      dispatcher_wakeup_(runtime) {}

absl::Status AdmissionController::Reserve(TeamId team_id, uint64_t request_bytes, bool is_forwarded,
                                          Ticket& ticket) {
  Team& team = teams_[team_id];
  team.traffic.team_id = team_id;
  ticket.team_ = &team;
  ticket.request_bytes_ = request_bytes;
  ticket.is_forwarded_ = is_forwarded;
  if (!HasCapacity(&Usage::bytes, ticket, request_bytes) ||
      !HasCapacity(&Usage::waiting_count, ticket, 1)) {
    return RefuseRequest(team);
  }
  ticket.controller_ = this;
  SetUsage(ticket, {.bytes = request_bytes, .waiting_count = 1});
  return absl::OkStatus();
}

void AdmissionController::Schedule(Ticket& ticket, uint64_t reply_bytes, Callback callback) {
  // An estimate comes from the request, and must not overflow the counters.
  reply_bytes = std::min(reply_bytes, capacity_.bytes);
  if (queues_.empty() && CanStart(ticket, reply_bytes)) {
    StartRequest(ticket, reply_bytes, callback);
    return;
  }
  queues_[ticket.team_->traffic.team_id].push_back({.ticket = &ticket,
                                                    .reply_bytes = reply_bytes,
                                                    .expiry = runtime_.GetTime() + max_queue_delay_,
                                                    .callback = std::move(callback)});
  dispatcher_wakeup_.NotifyOne();
  if (!std::exchange(is_dispatcher_running_, true)) runtime_.Spawn(RunDispatcher());
}

std::vector<TeamTraffic> AdmissionController::GetTeamTraffic() const {
  std::vector<TeamTraffic> traffic;
  traffic.reserve(teams_.size());
  for (const auto& [team_id, team] : teams_) traffic.push_back(team.traffic);
  std::ranges::sort(traffic, {}, &TeamTraffic::team_id);
  return traffic;
}

bool AdmissionController::HasCapacity(uint64_t Usage::* resource, const Ticket& ticket,
                                      uint64_t amount) const {
  const uint64_t capacity = capacity_.*resource;
  const uint64_t used_by_others = total_usage_.*resource - ticket.usage_.*resource;
  const uint64_t used_by_team = ticket.team_->usage.*resource - ticket.usage_.*resource;
  // The only request of a team may exceed the capacity, or else a large one could starve.
  if (used_by_team == 0) return used_by_others < capacity;
  const uint64_t factor = ticket.is_forwarded_ ? kForwardedShareFactor : kShareFactor;
  return total_usage_.*resource + amount + used_by_team / factor <= capacity;
}

bool AdmissionController::CanStart(const Ticket& ticket, uint64_t reply_bytes) const {
  if (!HasCapacity(&Usage::running_count, ticket, 1)) return false;
  if (reply_bytes == 0 || HasCapacity(&Usage::bytes, ticket, reply_bytes)) return true;
  // The waiting requests of a team must not keep each other from starting.
  return ticket.team_->usage.running_count == 0 && total_usage_.bytes < capacity_.bytes / 2;
}

void AdmissionController::StartRequest(Ticket& ticket, uint64_t reply_bytes, Callback& callback) {
  ++ticket.team_->traffic.admitted_request_count;
  SetUsage(ticket, {.bytes = ticket.request_bytes_ + reply_bytes, .running_count = 1});
  callback(absl::OkStatus());
}

absl::Status AdmissionController::RefuseRequest(Team& team) {
  ++team.traffic.refused_request_count;
  return MakeOverloadedError(
      absl::StrFormat("server is overloaded: team_id=%d team_requests=%d/%d team_bytes=%d/%d",
                      team.traffic.team_id, team.usage.running_count, capacity_.running_count,
                      team.usage.bytes, capacity_.bytes),
      std::max(max_queue_delay_, kMinRetryDelay));
}

void AdmissionController::SetUsage(Ticket& ticket, Usage usage) {
  for (const auto resource : {&Usage::bytes, &Usage::waiting_count, &Usage::running_count}) {
    // Unsigned arithmetic wraps, so this also subtracts.
    const uint64_t difference = usage.*resource - ticket.usage_.*resource;
    total_usage_.*resource += difference;
    ticket.team_->usage.*resource += difference;
  }
  ticket.usage_ = usage;
  dispatcher_wakeup_.NotifyOne();
}

Task<> AdmissionController::RunDispatcher() {
  while (true) {
    StartQueuedRequests();
    const TimePoint next_expiry = RefuseExpiredRequests();
    if (next_expiry == kNoDeadline) break;
    co_await dispatcher_wakeup_.Wait(next_expiry);
  }
  is_dispatcher_running_ = false;
}

void AdmissionController::StartQueuedRequests() {
  // The team with the smallest share goes first, and among equals the oldest request.
  using Candidate = std::tuple<double, TimePoint, TeamId>;
  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> candidates;
  const auto add_candidate = [&](TeamId team_id, const Queue& queue) {
    if (queue.empty()) return;
    candidates.emplace(GetDominantShare(*queue.front().ticket->team_), queue.front().expiry,
                       team_id);
  };
  if (total_usage_.running_count >= capacity_.running_count) return;
  for (const auto& [team_id, queue] : queues_) add_candidate(team_id, queue);

  while (!candidates.empty()) {
    const TeamId team_id = std::get<TeamId>(candidates.top());
    candidates.pop();
    Queue& queue = queues_.at(team_id);
    QueuedRequest& request = queue.front();
    if (!CanStart(*request.ticket, request.reply_bytes)) continue;
    StartRequest(*request.ticket, request.reply_bytes, request.callback);
    queue.pop_front();
    add_candidate(team_id, queue);
  }
}

TimePoint AdmissionController::RefuseExpiredRequests() {
  const TimePoint now = runtime_.GetTime();
  TimePoint next_expiry = kNoDeadline;
  for (auto& [team_id, queue] : queues_) {
    for (; !queue.empty() && queue.front().expiry <= now; queue.pop_front()) {
      queue.front().callback(RefuseRequest(*queue.front().ticket->team_));
    }
    if (!queue.empty()) next_expiry = std::min(next_expiry, queue.front().expiry);
  }
  absl::erase_if(queues_, [](const auto& entry) { return entry.second.empty(); });
  return next_expiry;
}

double AdmissionController::GetDominantShare(const Team& team) const {
  const auto get_share = [&](uint64_t Usage::* resource) {
    return static_cast<double>(team.usage.*resource) / static_cast<double>(capacity_.*resource);
  };
  return std::max(get_share(&Usage::bytes), get_share(&Usage::running_count));
}

}  // namespace rackfs
