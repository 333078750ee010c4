#include "master/control/placement/stripe_planner.h"

#include <algorithm>
#include <iterator>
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
  const Group added = CreateGroup(plan);
  auto group = std::ranges::find_if(
      groups_, [&](const Group& other) { return CanJoinGroup(added, other, shape_.spread); });
  if (group == groups_.end()) group = groups_.emplace(groups_.end());
  AddToGroup(added, *group);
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

StripePlanner::Group StripePlanner::CreateGroup(const StripePlan& plan) const {
  Group group = {.plan = plan};
  std::vector<ServerSet> members;
  for (const StripePlan::Member& member : plan.members) {
    group.min_length = std::min(group.min_length, member.length);
    group.max_length = std::max(group.max_length, member.length);
    group.servers.insert(member.servers.begin(), member.servers.end());
    ++group.member_counts[member.servers];
    members.push_back(member.servers);
  }
  group.spread = MeasureStripeSpread(members);
  if (plan.replaced_count > 0) group.min_spread = std::min(group.spread, shape_.retained_spread);
  return group;
}

StripeSpread StripePlanner::RateOverlap(const Group& smaller, const Group& larger) {
  if (std::ranges::none_of(smaller.servers,
                           [&](ServerIndex server) { return larger.servers.contains(server); })) {
    return StripeSpread::kDistinctServers;
  }
  size_t max_count = 0;
  for (const auto& [servers, count] : smaller.member_counts) {
    const auto entry = larger.member_counts.find(servers);
    if (entry != larger.member_counts.end()) max_count = std::max(max_count, count + entry->second);
  }
  return RateSharedServerSet(max_count);
}

void StripePlanner::AddToGroup(const Group& added, Group& group) {
  group.spread = std::min({group.spread, added.spread, RateOverlap(added, group)});
  group.min_spread = std::max(group.min_spread, added.min_spread);
  group.min_length = std::min(group.min_length, added.min_length);
  group.max_length = std::max(group.max_length, added.max_length);
  group.servers.insert(added.servers.begin(), added.servers.end());
  for (const auto& [servers, count] : added.member_counts) group.member_counts[servers] += count;
  std::ranges::copy(added.plan.members, std::back_inserter(group.plan.members));
  group.plan.replaced_count += added.plan.replaced_count;
  group.plan.is_required |= added.plan.is_required;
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
    if (!CanJoinGroup(*other, result, StripeSpread::kNone)) {
      ++other;
      continue;
    }
    AddToGroup(*other, result);
    other = groups_.erase(other);
  }
  return std::move(result.plan);
}

bool StripePlanner::CanJoinGroup(const Group& added, const Group& group,
                                 StripeSpread min_overlap_spread) const {
  const StripeSpread min_spread = std::max(added.min_spread, group.min_spread);
  // The width of the shape leaves room for parity only at its own spread.
  return group.plan.members.size() + added.plan.members.size() <= shape_.max_data_count &&
         min_spread <= std::min({shape_.spread, added.spread, group.spread}) &&
         HaveSimilarLengths(added, group) &&
         RateOverlap(added, group) >= std::max(min_spread, min_overlap_spread);
}

}  // namespace rackfs
