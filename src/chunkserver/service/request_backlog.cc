#include "chunkserver/service/request_backlog.h"

#include <algorithm>

#include "common/constants.h"

namespace rackfs {
namespace {

constexpr Duration kExpiryCheckInterval = 100ms;
constexpr Duration kLateRequestMemory = 500ms;
constexpr Duration kArrivalWindow = 300ms;

// These bound the bandwidth that a refusing backlog assumes.
constexpr double kMaxThroughputFactor = 1.25;
constexpr double kMinBandwidthFraction = 0.25;

constexpr double kYieldingLimitFraction = 0.25;

double Square(uint64_t cost) { return static_cast<double>(cost) * static_cast<double>(cost); }

}  // namespace

bool RequestBacklog::TryAdmitRequest(TimePoint now, const Request& request,
                                     const Conditions& conditions) {
  ExpireRequests(now);
  const auto cost = static_cast<double>(request.cost);
  Team& team = teams_[request.team_id];
  recent_arrivals_.AddAmount(now, cost);
  team.recent_arrivals.AddAmount(now, cost);
  ExpireArrivals(now);
  latest_arrivals_.emplace_back(now, request.cost);
  latest_arrival_cost_ += request.cost;
  if (!conditions.is_congested) {
    excess_start_time_ = now;
  } else if (const double threshold = UpdateThreshold(now, team, request, conditions);
             static_cast<double>(pending_cost_) >= threshold &&
             static_cast<double>(ComputeCompetingCost(team, request)) >= threshold &&
             !IsBelowFairShare(now, team)) {
    last_refusal_time_ = overload_time_ = now;
    return false;
  }
  const Duration transfer_time = FromSeconds(cost / conditions.bandwidth);
  const PendingRequest pending{
      .cost = request.cost,
      .due_time = now + transfer_time,
      .expiry = now + options_.lifetime + options_.lifetime_factor * transfer_time};
  if (team.requests.size() < options_.max_team_request_count &&
      team.requests.try_emplace(request.id, pending).second) {
    team.pending_cost += request.cost;
    pending_cost_ += request.cost;
    pending_squared_cost_ += Square(request.cost);
  }
  return true;
}

bool RequestBacklog::IsDraining(TimePoint now, double bandwidth) {
  ExpireArrivals(now);
  return static_cast<double>(latest_arrival_cost_) <
         EstimateCapacity(now, bandwidth) * ToSeconds(kArrivalWindow);
}

void RequestBacklog::RecordTransfer(TimePoint now, TeamId team_id, uint64_t cost,
                                    bool ends_request) {
  ExpireRequests(now);
  recent_transfers_.AddAmount(now, static_cast<double>(cost));
  Team& team = teams_[team_id];
  team.recent_transfers.AddAmount(now, static_cast<double>(cost));
  if (ends_request) team.recent_transferred_requests.AddAmount(now, 1);
}

uint64_t RequestBacklog::EstimateRequestCost(TimePoint now, TeamId team_id) const {
  const auto team = teams_.find(team_id);
  if (team == teams_.end()) return 0;
  const double request_count = team->second.recent_transferred_requests.GetValue(now);
  if (request_count == 0) return 0;
  return static_cast<uint64_t>(std::min<double>(
      team->second.recent_transfers.GetValue(now) / request_count, kMaxAtomicWriteBytes));
}

bool RequestBacklog::IsStarving(TimePoint now) const {
  return IsRefusing(now) && late_request_time_ > now - kLateRequestMemory;
}

void RequestBacklog::ReleaseRequest(TimePoint now, TeamId team_id, uint64_t request_id,
                                    bool has_run) {
  const auto team = teams_.find(team_id);
  if (team == teams_.end()) return;
  const auto request = team->second.requests.extract(request_id);
  if (!request) return;
  SubtractCost(team->second, request.mapped().cost);
  if (has_run) recent_completions_.AddAmount(now, static_cast<double>(request.mapped().cost));
}

bool RequestBacklog::IsRefusing(TimePoint now) const {
  return now < last_refusal_time_ + options_.refusal_duration;
}

double RequestBacklog::GetThroughput(TimePoint now) const {
  return std::max(recent_completions_.GetValue(now), recent_transfers_.GetValue(now));
}

// The other kind of request, and seeks, leave only a part of the bandwidth.
double RequestBacklog::EstimateCapacity(TimePoint now, double bandwidth) const {
  return std::clamp(kMaxThroughputFactor * GetThroughput(now), kMinBandwidthFraction * bandwidth,
                    bandwidth);
}

double RequestBacklog::ComputeLimit(TimePoint now, const Request& request, double bandwidth) const {
  if (IsRefusing(now)) bandwidth = EstimateCapacity(now, bandwidth);
  // Weighted by cost, so that one large request among small ones does not exceed the base.
  const double mean_cost = (pending_squared_cost_ + Square(request.cost)) /
                           static_cast<double>(pending_cost_ + request.cost);
  return std::min(options_.base_count * mean_cost, bandwidth * ToSeconds(options_.max_base_delay)) +
         recent_completions_.GetValue(now) * ToSeconds(options_.target_delay);
}

double RequestBacklog::UpdateThreshold(TimePoint now, const Team& team, const Request& request,
                                       const Conditions& conditions) {
  double limit = ComputeLimit(now, request, conditions.bandwidth);
  if (conditions.must_yield) return kYieldingLimitFraction * limit;
  const double max_threshold = std::max(limit, std::max(conditions.bandwidth, GetThroughput(now)) *
                                                   ToSeconds(options_.max_backlog_delay));
  if (now >= overload_time_ + options_.overload_memory) {
    limit = std::max(options_.first_refusal_factor * limit, options_.min_first_refusal_limit);
  }
  if (static_cast<double>(pending_cost_) < limit) excess_start_time_ = now;
  double factor = options_.max_excess_factor;
  const bool is_persistent = now - excess_start_time_ >= options_.max_excess_duration &&
                             late_request_time_ > excess_start_time_;
  if (IsRefusing(now) || is_persistent || team.max_delay >= options_.max_team_delay) {
    factor = 1;
  } else if (conditions.has_long_queue ||
             recent_arrivals_.GetValue(now) >=
                 options_.flood_factor * recent_completions_.GetValue(now)) {
    factor = options_.flood_factor;
  }
  return std::min(factor * limit, max_threshold);
}

// The pending requests of a team follow the latency, which another team can cause. Its rate does
// not. The share is that of max-min fairness.
bool RequestBacklog::IsBelowFairShare(TimePoint now, const Team& team) const {
  if (team.max_delay >= options_.max_team_delay) return false;
  const double team_rate = team.recent_arrivals.GetValue(now);
  double total_rate = 0;
  for (const auto& [id, other] : teams_) {
    total_rate += std::min(team_rate, std::max(other.recent_arrivals.GetValue(now),
                                               other.recent_transfers.GetValue(now)));
  }
  return total_rate < GetThroughput(now);
}

uint64_t RequestBacklog::ComputeCompetingCost(const Team& team, const Request& request) const {
  uint64_t cost = 0;
  for (const auto& [id, other] : teams_) {
    cost += std::min(other.pending_cost, team.pending_cost + request.cost);
  }
  return cost;
}

void RequestBacklog::SubtractCost(Team& team, uint64_t cost) {
  team.pending_cost -= cost;
  pending_cost_ -= cost;
  pending_squared_cost_ = pending_cost_ == 0 ? 0 : pending_squared_cost_ - Square(cost);
}

void RequestBacklog::ExpireArrivals(TimePoint now) {
  while (!latest_arrivals_.empty() && latest_arrivals_.front().first + kArrivalWindow <= now) {
    latest_arrival_cost_ -= latest_arrivals_.front().second;
    latest_arrivals_.pop_front();
  }
}

void RequestBacklog::ExpireRequests(TimePoint now) {
  if (now < next_expiry_check_time_) return;
  next_expiry_check_time_ = now + kExpiryCheckInterval;
  for (auto& [team_id, team] : teams_) {
    team.max_delay = {};
    absl::erase_if(team.requests, [&](const auto& entry) {
      const PendingRequest& request = entry.second;
      if (now >= request.expiry) {
        SubtractCost(team, request.cost);
        return true;
      }
      team.max_delay = std::max(team.max_delay, now - request.due_time);
      return false;
    });
    if (team.max_delay > options_.max_latency) late_request_time_ = now;
  }
  std::erase_if(teams_, [now](const auto& entry) {
    const Team& team = entry.second;
    return team.requests.empty() &&
           team.recent_arrivals.GetValue(now) + team.recent_transfers.GetValue(now) < 1;
  });
}

}  // namespace rackfs
