#include "master/service/credit_allocator.h"

#include <algorithm>

namespace rackfs {

double CreditAllocator::Load::ComputeShare() const {
  return std::max(1 / static_cast<double>(member_count),
                  static_cast<double>(member_cost) / static_cast<double>(total_cost));
}

CreditAllocator::Load CreditAllocator::Load::GetMaximum(const Load& other) const {
  return {std::max(member_cost, other.member_cost), std::max(total_cost, other.total_cost),
          std::max(member_count, other.member_count)};
}

CreditAllocator::Request::Request(CreditAllocator& allocator, TeamId team_id, uint64_t client_id,
                                  uint64_t cost)
    : allocator_(allocator),
      team_(allocator.teams_[team_id]),
      client_id_(client_id),
      cost_(std::max<uint64_t>(cost, 1)) {
  uint64_t& client_cost = allocator_.client_costs_[client_id_];
  if (client_cost == 0) ++team_.client_count;
  if (team_.pending_cost == 0) ++allocator_.pending_team_count_;
  client_cost += cost_;
  team_.pending_cost += cost_;
  allocator_.pending_cost_ += cost_;
  initial_team_load_ = GetTeamLoad();
  initial_client_load_ = GetClientLoad();
}

CreditAllocator::Request::~Request() {
  const auto client = allocator_.client_costs_.find(client_id_);
  client->second -= cost_;
  team_.pending_cost -= cost_;
  allocator_.pending_cost_ -= cost_;
  if (team_.pending_cost == 0) --allocator_.pending_team_count_;
  if (client->second == 0) {
    --team_.client_count;
    allocator_.client_costs_.erase(client);
  }
}

uint32_t CreditAllocator::Request::GrantCredits() {
  const TimePoint now = allocator_.runtime_.GetTime();
  allocator_.completion_rate_.AddAmount(now, static_cast<double>(cost_));
  const double window =
      static_cast<double>(allocator_.options_.base_cost) +
      allocator_.completion_rate_.GetValue(now) * ToSeconds(allocator_.options_.target_delay);
  // Requests complete in groups. The last of a group sees the load only on arrival, and the first
  // only on completion.
  const double share = GetTeamLoad().GetMaximum(initial_team_load_).ComputeShare() *
                       GetClientLoad().GetMaximum(initial_client_load_).ComputeShare();
  return static_cast<uint32_t>(std::max(1.0, window * share));
}

CreditAllocator::Load CreditAllocator::Request::GetTeamLoad() const {
  return {team_.pending_cost, allocator_.pending_cost_, allocator_.pending_team_count_};
}

CreditAllocator::Load CreditAllocator::Request::GetClientLoad() const {
  return {allocator_.client_costs_.at(client_id_), team_.pending_cost, team_.client_count};
}

}  // namespace rackfs
