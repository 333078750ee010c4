#include "rpc/admission_controller.h"

#include <algorithm>
#include <queue>
#include <tuple>
#include <vector>

#include "common/status.h"

namespace rackfs {
namespace {

// The part of each resource that the heaviest team must leave free.
constexpr double kFairnessReserveFraction = 0.125;
// The part that direct requests must leave free for this long after a forwarded request. It is
// smaller than the fairness reserve, so that a forwarded flood cannot exclude direct requests.
constexpr double kForwardingReserveFraction = 0.1;
constexpr Duration kForwardedPriorityDuration = 1s;
// Below this share, the fairness reserve applies only in part to a team's forwarded requests.
constexpr double kDominantShare = 0.25;

constexpr Duration kTeamCapDuration = 1s;

constexpr uint64_t kMinWaitingCapacity = 1024;
constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 1s;

}  // namespace

AdmissionController::Ticket::~Ticket() {
  if (controller_ != nullptr) controller_->SetUsage(*this, {});
}

void AdmissionController::Ticket::FinishHandler(uint64_t reply_bytes) {
  if (controller_ == nullptr) return;
  if (usage_[kRunning] > 0) {
    controller_->transferred_bytes_.Increment(static_cast<double>(request_bytes_ + reply_bytes));
  }
  controller_->SetUsage(*this, {reply_bytes, /*kWaiting*/ 0, /*kRunning*/ 0});
}

AdmissionController::AdmissionController(Runtime& runtime, Limits limits)
    : runtime_(runtime),
      max_queue_delay_(limits.max_queue_delay),
      capacity_{limits.max_bytes, std::max(limits.max_running_count, kMinWaitingCapacity),
                limits.max_running_count},
      admitted_requests_(GetCounter("rackfs_rpc_admitted_requests_total",
                                    "Client requests that admission control admitted.")),
      refused_requests_(GetCounter("rackfs_rpc_refused_requests_total",
                                   "Client requests that were refused because of overload.")),
      transferred_bytes_(GetCounter("rackfs_rpc_transferred_bytes_total",
                                    "Request and reply bytes of admitted client requests.")),
      dispatcher_wakeup_(runtime) {}

absl::Status AdmissionController::Reserve(TeamId team_id, uint64_t request_bytes, bool is_forwarded,
                                          Ticket& ticket) {
  Team& team = teams_[team_id];
  team.team_id = team_id;
  ticket.team_ = &team;
  ticket.request_bytes_ = request_bytes;
  const TimePoint now = runtime_.GetTime();
  if (is_forwarded) forwarded_priority_end_ = now + kForwardedPriorityDuration;
  ticket.is_forwarded_ = is_forwarded;
  ticket.yields_to_forwarded_ = !is_forwarded && now < forwarded_priority_end_;
  if ((request_bytes > 0 && !HasCapacity(kBytes, ticket, request_bytes)) ||
      !HasCapacity(kWaiting, ticket, 1)) {
    return RefuseRequest(team);
  }
  ticket.controller_ = this;
  SetUsage(ticket, {request_bytes, /*kWaiting*/ 1, /*kRunning*/ 0});
  return absl::OkStatus();
}

void AdmissionController::Schedule(Ticket& ticket, uint64_t reply_bytes, Callback callback) {
  // An estimate comes from the request, and must not overflow the counters.
  reply_bytes = std::min(reply_bytes, capacity_[kBytes]);
  if (queues_.empty() && CanStart(ticket, reply_bytes)) {
    StartRequest(ticket, reply_bytes, callback);
    return;
  }
  queues_[ticket.team_->team_id].push_back({.ticket = &ticket,
                                            .reply_bytes = reply_bytes,
                                            .expiry = runtime_.GetTime() + max_queue_delay_,
                                            .callback = std::move(callback)});
  dispatcher_wakeup_.NotifyOne();
  if (!std::exchange(is_dispatcher_running_, true)) runtime_.Spawn(RunDispatcher());
}

bool AdmissionController::HasCapacity(Resource resource, const Ticket& ticket,
                                      uint64_t amount) const {
  const uint64_t capacity = capacity_[resource];
  const uint64_t used = total_usage_[resource];
  const uint64_t reserve = GetReserve(resource, ticket);
  // The only request of a team may exceed the capacity, or else a large one could starve.
  if (ticket.team_->usage[resource] == ticket.usage_[resource]) {
    return used - ticket.usage_[resource] + reserve < capacity;
  }
  if (resource == kBytes && !ticket.is_forwarded_ &&
      HasReachedTeamCap(ticket.team_->usage[kBytes] - ticket.usage_[kBytes])) {
    return false;
  }
  return used + amount + reserve <= capacity;
}

bool AdmissionController::HasReachedTeamCap(uint64_t team_bytes) const {
  return team_cap_bytes_ > 0 && team_bytes >= team_cap_bytes_ && runtime_.GetTime() < team_cap_end_;
}

uint64_t AdmissionController::GetReserve(Resource resource, const Ticket& ticket) const {
  const auto capacity = static_cast<double>(capacity_[resource]);
  const auto used_by_team =
      static_cast<double>(ticket.team_->usage[resource] - ticket.usage_[resource]);
  double fraction = ticket.yields_to_forwarded_ ? kForwardingReserveFraction : 0;
  if (used_by_team > 0) {
    const double used_by_heaviest =
        std::max(used_by_team, static_cast<double>(heaviest_teams_[resource]->usage[resource]));
    const double squared_ratio =
        (used_by_team / used_by_heaviest) * (used_by_team / used_by_heaviest);
    // The fourth power leaves nearly all of the reserve to a team with half of the heaviest usage.
    double weight = squared_ratio * squared_ratio;
    // When many teams share the load, the heads of their chains already enforce fairness.
    if (ticket.is_forwarded_) weight *= std::min(1.0, used_by_team / (capacity * kDominantShare));
    fraction += kFairnessReserveFraction * weight;
  }
  return static_cast<uint64_t>(capacity * fraction);
}

bool AdmissionController::CanStart(const Ticket& ticket, uint64_t reply_bytes) const {
  if (!HasCapacity(kRunning, ticket, 1)) return false;
  if (reply_bytes == 0 || HasCapacity(kBytes, ticket, reply_bytes)) return true;
  // The waiting requests of a team must not keep each other from starting.
  return ticket.team_->usage[kRunning] == 0 && total_usage_[kBytes] < capacity_[kBytes] / 2;
}

void AdmissionController::StartRequest(Ticket& ticket, uint64_t reply_bytes, Callback& callback) {
  admitted_requests_.Increment();
  SetUsage(ticket, {ticket.request_bytes_ + reply_bytes, /*kWaiting*/ 0, /*kRunning*/ 1});
  callback(absl::OkStatus());
}

absl::Status AdmissionController::RefuseRequest(const Team& team) {
  refused_requests_.Increment();
  // When more than the reserve is released at once, the team with the most arrivals takes it. The
  // refusal of a lighter team therefore caps all teams halfway between it and the heaviest.
  const Team* heaviest = heaviest_teams_[kBytes];
  if (total_usage_[kBytes] > capacity_[kBytes] / 2 &&
      team.usage[kBytes] < heaviest->usage[kBytes] && !HasReachedTeamCap(team.usage[kBytes])) {
    team_cap_bytes_ = (team.usage[kBytes] + heaviest->usage[kBytes]) / 2;
    team_cap_end_ = runtime_.GetTime() + kTeamCapDuration;
  }
  return MakeOverloadedError(
      absl::StrFormat("server is overloaded: team_id=%d team_requests=%d/%d team_bytes=%d/%d",
                      team.team_id, team.usage[kRunning], capacity_[kRunning], team.usage[kBytes],
                      capacity_[kBytes]),
      std::clamp(max_queue_delay_, kMinRetryDelay, kMaxRetryDelay));
}

void AdmissionController::SetUsage(Ticket& ticket, Usage usage) {
  Team& team = *ticket.team_;
  for (size_t resource = 0; resource < kResourceCount; ++resource) {
    // Unsigned arithmetic wraps, so this also subtracts.
    const uint64_t difference = usage[resource] - ticket.usage_[resource];
    total_usage_[resource] += difference;
    team.usage[resource] += difference;
    const Team*& heaviest = heaviest_teams_[resource];
    if (heaviest == nullptr || team.usage[resource] > heaviest->usage[resource]) heaviest = &team;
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
  if (total_usage_[kRunning] >= capacity_[kRunning]) return;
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
  const auto get_share = [&](Resource resource) {
    return static_cast<double>(team.usage[resource]) / static_cast<double>(capacity_[resource]);
  };
  return std::max(get_share(kBytes), get_share(kRunning));
}

// A queued callback owns its connection, whose replies hold tickets of other controllers.
AdmissionPools::~AdmissionPools() {
  shared_controller_.DiscardQueuedRequests();
  for (auto& [key, controller] : controllers_) controller.DiscardQueuedRequests();
}

}  // namespace rackfs
