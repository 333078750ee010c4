#include "master/control/placement/stripe_planner.h"

#include <algorithm>
#include <utility>

namespace rackfs {
namespace {

// Parity is as long as the longest member, so this bounds its share of the space.
constexpr uint64_t kMaxLengthRatio = 4;
constexpr size_t kMaxGroupCount = 128;
// Parity costs 10% at this width.
constexpr size_t kMinMeanWidth = 10 * kStripeParityCount;
// Random placement leaves up to this many narrow groups, which keep their spread.
constexpr size_t kMaxNarrowGroupCount = 6;

bool IsWorthEncoding(const StripePlan& plan) { return plan.is_required || plan.replaced_count > 1; }

}  // namespace

std::optional<StripePlan> StripePlanner::AddPlan(const StripePlan& plan) {
  auto group =
      std::ranges::find_if(groups_, [&](const Group& other) { return CanJoinGroup(plan, other); });
  if (group == groups_.end()) group = groups_.emplace(groups_.end());
  AddToGroup(plan, *group);
  member_count_ += plan.members.size();
  if (group->plan.members.size() < shape_.max_data_count) {
    if (groups_.size() <= kMaxGroupCount) return std::nullopt;
    group = std::ranges::max_element(groups_, {},
                                     [](const Group& other) { return other.plan.members.size(); });
  }
  StripePlan result = TakeGroup(group);
  if (!IsWorthEncoding(result)) return std::nullopt;
  return result;
}

std::vector<StripePlan> StripePlanner::TakeRemainingPlans() {
  std::vector<StripePlan> plans;
  while (!groups_.empty()) {
    StripePlan plan = TakeGroup(groups_.begin());
    if (IsWorthEncoding(plan)) plans.push_back(std::move(plan));
  }
  return plans;
}

bool StripePlanner::HaveSimilarLengths(const Group& first, const Group& second) {
  return std::max(first.max_length, second.max_length) <=
         kMaxLengthRatio * std::min(first.min_length, second.min_length);
}

void StripePlanner::AddToGroup(const StripePlan& plan, Group& group) {
  for (const StripePlan::Member& member : plan.members) {
    group.plan.members.push_back(member);
    group.min_length = std::min(group.min_length, member.length);
    group.max_length = std::max(group.max_length, member.length);
    group.servers.insert(member.servers.begin(), member.servers.end());
    ++group.member_counts[member.servers];
  }
  group.plan.replaced_count += plan.replaced_count;
  group.plan.is_required |= plan.is_required;
}

bool StripePlanner::IsCrowded(const Group& group) const {
  const auto is_mergeable = [&](const Group& other) {
    return 2 * other.plan.members.size() <= shape_.max_data_count &&
           HaveSimilarLengths(group, other);
  };
  return is_mergeable(group) &&
         taken_group_count_ + groups_.size() >
             member_count_ / kMinMeanWidth + kMaxNarrowGroupCount &&
         std::cmp_greater(std::ranges::count_if(groups_, is_mergeable), kMaxNarrowGroupCount);
}

StripePlan StripePlanner::TakeGroup(std::vector<Group>::iterator group) {
  const bool is_crowded = IsCrowded(*group);
  Group result = std::move(*group);
  groups_.erase(group);
  ++taken_group_count_;
  for (auto other = groups_.begin(); is_crowded && other != groups_.end();) {
    if (result.plan.members.size() + other->plan.members.size() > shape_.max_data_count ||
        !HaveSimilarLengths(result, *other)) {
      ++other;
      continue;
    }
    AddToGroup(other->plan, result);
    other = groups_.erase(other);
  }
  return std::move(result.plan);
}

bool StripePlanner::CanJoinGroup(const StripePlan& plan, const Group& group) const {
  if (group.plan.members.size() + plan.members.size() > shape_.max_data_count) return false;
  return std::ranges::all_of(plan.members, [&](const StripePlan::Member& member) {
    return member.length <= kMaxLengthRatio * group.min_length &&
           group.max_length <= kMaxLengthRatio * member.length &&
           KeepsSpread(member.servers, group);
  });
}

bool StripePlanner::KeepsSpread(const ServerSet& servers, const Group& group) const {
  if (shape_.spread == StripeSpread::kDistinctServers) {
    return std::ranges::none_of(servers,
                                [&](ServerIndex server) { return group.servers.contains(server); });
  }
  const auto entry = group.member_counts.find(servers);
  return entry == group.member_counts.end() ||
         RateSharedServerSet(entry->second + 1) >= shape_.spread;
}

}  // namespace rackfs
