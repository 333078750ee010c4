#include "chunkserver/service/request_backlog.h"

#include <algorithm>

namespace rackfs {
namespace {

constexpr Duration kExpiryCheckInterval = 250ms;

}  // namespace

bool RequestBacklog::TryAdmitRequest(TimePoint now, TeamId team_id, uint64_t request_id,
                                     bool is_congested) {
  ExpireRequests(now);
  recent_arrivals_.AddAmount(now, 1);
  if (!is_congested || static_cast<double>(request_count_) < ComputeLimit(now)) {
    excess_start_time_ = now;
  } else if (ShouldRefuse(now, team_id)) {
    last_refusal_time_ = overload_time_ = now;
    return false;
  }
  TeamRequests& requests = teams_[team_id];
  if (requests.size() < options_.max_team_request_count &&
      requests.try_emplace(request_id, now).second) {
    ++request_count_;
  }
  return true;
}

void RequestBacklog::ReleaseRequest(TimePoint now, TeamId team_id, uint64_t request_id,
                                    bool has_run) {
  const auto team = teams_.find(team_id);
  if (team == teams_.end() || team->second.erase(request_id) == 0) return;
  --request_count_;
  if (team->second.empty()) teams_.erase(team);
  if (has_run) recent_completions_.AddAmount(now, 1);
}

double RequestBacklog::ComputeLimit(TimePoint now) const {
  const double limit =
      options_.base_count + recent_completions_.GetValue(now) * ToSeconds(options_.target_delay);
  if (now < overload_time_ + options_.overload_memory) return limit;
  return std::max(options_.first_refusal_factor * limit, options_.min_first_refusal_limit);
}

bool RequestBacklog::ShouldRefuse(TimePoint now, TeamId team_id) const {
  double factor = options_.max_excess_factor;
  const bool is_persistent = now - excess_start_time_ >= options_.max_excess_duration &&
                             late_request_time_ > excess_start_time_;
  if (now < last_refusal_time_ + options_.refusal_duration || is_persistent) {
    factor = 1;
  } else if (recent_arrivals_.GetValue(now) >=
             options_.flood_factor * recent_completions_.GetValue(now)) {
    factor = options_.flood_factor;
  }
  return static_cast<double>(CountCompetingRequests(team_id)) >= factor * ComputeLimit(now);
}

void RequestBacklog::ExpireRequests(TimePoint now) {
  if (now < next_expiry_check_time_) return;
  next_expiry_check_time_ = now + kExpiryCheckInterval;
  request_count_ = 0;
  for (auto& [team_id, requests] : teams_) {
    absl::erase_if(requests, [&](const auto& request) {
      if (now - request.second > options_.max_latency) late_request_time_ = now;
      return now - request.second >= options_.lifetime;
    });
    request_count_ += requests.size();
  }
  std::erase_if(teams_, [](const auto& team) { return team.second.empty(); });
}

size_t RequestBacklog::CountCompetingRequests(TeamId team_id) const {
  const auto team = teams_.find(team_id);
  const size_t max_count = 1 + (team == teams_.end() ? 0 : team->second.size());
  size_t request_count = 0;
  for (const auto& [id, requests] : teams_) request_count += std::min(requests.size(), max_count);
  return request_count;
}

}  // namespace rackfs
