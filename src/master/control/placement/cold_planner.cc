#include "master/control/placement/cold_planner.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace rackfs {
namespace {

// Parity is as long as the longest member.
constexpr double kMaxLengthRatio = 1.19;
// The most space that a narrow stripe may take for each byte. Three copies with parity take 3.1.
constexpr double kMaxSpaceRatio = 2.5;
constexpr size_t kMaxLayoutAttemptCount = 8;
// One job encodes the stripes of a regrouping in turn, and any failure discards them all.
constexpr size_t kMaxRegroupedStripeCount = 4;

bool AreLengthsSimilar(uint64_t min_length, uint64_t max_length) {
  return static_cast<double>(max_length) <= kMaxLengthRatio * static_cast<double>(min_length);
}

}  // namespace

void ColdPlanner::AddToGroup(const ColdPlan::Member& member, Group& group) {
  group.plan.members.push_back(member);
  group.min_length = std::min(group.min_length, member.length);
  group.max_length = std::max(group.max_length, member.length);
}

void ColdPlanner::AddSparseStripe(ColdPlan plan, bool is_required) {
  Group group = {.plan = {.replaced_stripe_id = plan.replaced_stripe_id},
                 .layout = code_.CreateLayout(catalog_),
                 .is_required = is_required};
  for (const ColdPlan::Member& member : plan.members) {
    if (group.plan.members.size() == code_.data_count || !group.layout->AddMember(member.disks)) {
      // The stripe is from another topology.
      if (is_required) unfit_plans_.push_back(std::move(plan));
      return;
    }
    AddToGroup(member, group);
  }
  // A stripe that was narrowed for unequal members takes only the likes of its longest.
  if (!AreLengthsSimilar(group.min_length, group.max_length)) group.min_length = group.max_length;
  // The fullest come first, because they need the fewest chunks.
  const auto position = std::ranges::find_if(groups_, [&](const Group& other) {
    return !other.layout || other.plan.members.size() < group.plan.members.size();
  });
  groups_.insert(position, std::move(group));
}

std::optional<ColdPlan> ColdPlanner::AddChunk(const ColdPlan::Member& member) {
  size_t attempt_count = 0;
  auto group = groups_.begin();
  for (; group != groups_.end(); ++group) {
    if (group->plan.members.size() < code_.data_count &&
        AreLengthsSimilar(std::min(group->min_length, member.length),
                          std::max(group->max_length, member.length)) &&
        (!group->layout ||
         (++attempt_count <= kMaxLayoutAttemptCount && group->layout->AddMember(member.disks)))) {
      break;
    }
  }
  if (group == groups_.end()) group = groups_.emplace(group);
  AddToGroup(member, *group);
  group->is_required = true;
  if (group->plan.members.size() < code_.data_count) return std::nullopt;
  ColdPlan plan = std::move(group->plan);
  groups_.erase(group);
  return plan;
}

ColdPlanner::Remainder ColdPlanner::TakeRemainder(uint64_t max_regrouped_bytes) {
  Remainder remainder;
  for (std::span<const ColdPlan> rest = unfit_plans_; !rest.empty();) {
    const auto plans = rest.first(std::min(rest.size(), kMaxRegroupedStripeCount));
    remainder.regroupings.push_back(PlanRegrouping(plans, {}));
    rest = rest.subspan(plans.size());
  }
  unfit_plans_.clear();
  std::vector<Group> sparse_groups;
  std::vector<ColdPlan::Member> leftovers;
  for (Group& group : std::exchange(groups_, {})) {
    if (!group.layout) {
      leftovers.insert(leftovers.end(), group.plan.members.begin(), group.plan.members.end());
    } else {
      sparse_groups.push_back(std::move(group));
    }
  }
  PlanSparseStripes(std::move(sparse_groups), max_regrouped_bytes, remainder);
  PlanLeftovers(std::move(leftovers), remainder);
  return remainder;
}

bool ColdPlanner::SavesSpace(std::span<const ColdPlan::Member> members) const {
  uint64_t data_bytes = 0;
  uint64_t parity_length = 0;
  for (const ColdPlan::Member& member : members) {
    data_bytes += member.length;
    parity_length = std::max(parity_length, member.length);
  }
  return static_cast<double>(data_bytes + code_.parity_count * parity_length) <=
         kMaxSpaceRatio * static_cast<double>(data_bytes);
}

// The single copies of two stripes almost never fit into one, so the emptiest are dissolved. No
// member returns to the standard class, because it would then survive fewer failures.
void ColdPlanner::PlanSparseStripes(std::vector<Group> groups, uint64_t max_regrouped_bytes,
                                    Remainder& remainder) const {
  std::ranges::sort(groups, {}, [](const Group& group) {
    return std::pair(group.plan.members.size(), group.plan.replaced_stripe_id);
  });
  while (!groups.empty()) {
    const uint64_t length = groups.front().max_length;
    std::vector<Group> batch;
    size_t member_count = 0;
    for (auto group = groups.begin();
         group != groups.end() && member_count + group->plan.members.size() <=
                                      kMaxRegroupedStripeCount * code_.data_count;) {
      if (!AreLengthsSimilar(std::min(length, group->max_length),
                             std::max(length, group->max_length))) {
        ++group;
        continue;
      }
      member_count += group->plan.members.size();
      batch.push_back(std::move(*group));
      group = groups.erase(group);
    }
    const size_t dissolved_count =
        batch.size() - (member_count + code_.data_count - 1) / code_.data_count;
    // Only a vacancy starts a regrouping, so replacements end when deletions do.
    if (dissolved_count == 0 || member_count * length > max_regrouped_bytes ||
        std::ranges::none_of(batch, &Group::is_required)) {
      for (Group& group : batch) {
        if (group.is_required) remainder.plans.push_back(std::move(group.plan));
      }
      continue;
    }
    std::vector<ColdPlan> dissolved_plans(dissolved_count);
    for (size_t index = 0; index < dissolved_count; ++index)
      dissolved_plans[index] = std::move(batch[index].plan);
    // The fullest are filled first.
    std::ranges::reverse(batch);
    batch.resize(batch.size() - dissolved_count);
    remainder.regroupings.push_back(PlanRegrouping(dissolved_plans, std::move(batch)));
  }
}

ColdPlanner::Regrouping ColdPlanner::PlanRegrouping(std::span<const ColdPlan> dissolved_plans,
                                                    std::vector<Group> groups) const {
  Regrouping regrouping;
  bool has_copies = true;
  for (const ColdPlan& plan : dissolved_plans) {
    regrouping.dissolved_stripe_ids.push_back(plan.replaced_stripe_id);
    has_copies &= std::ranges::all_of(plan.members, [&](const ColdPlan::Member& member) {
      return kStandardRedundancy.IsSatisfied(catalog_.GetSpread(member.disks));
    });
  }
  regrouping.stripe_ids = regrouping.dissolved_stripe_ids;
  for (const Group& group : groups) regrouping.stripe_ids.push_back(group.plan.replaced_stripe_id);
  if (!has_copies) return regrouping;
  for (const ColdPlan& plan : dissolved_plans) {
    for (const ColdPlan::Member& member : plan.members) {
      size_t index = 0;
      for (;; ++index) {
        if (index == groups.size()) {
          groups.push_back({.plan = {.replaced_stripe_id = plan.replaced_stripe_id},
                            .layout = code_.CreateLayout(catalog_)});
        }
        if (groups[index].plan.members.size() < code_.data_count &&
            groups[index].layout->AddMember(member.disks)) {
          break;
        }
      }
      AddToGroup(member, groups[index]);
    }
  }
  for (Group& group : groups) regrouping.plans.push_back(std::move(group.plan));
  return regrouping;
}

void ColdPlanner::PlanLeftovers(std::vector<ColdPlan::Member> members, Remainder& remainder) const {
  std::ranges::sort(members, std::greater(), [](const ColdPlan::Member& member) {
    return std::pair(member.length, ~member.chunk_id);
  });
  for (std::span<const ColdPlan::Member> rest = members; !rest.empty();) {
    const auto longest = rest.first(std::min(rest.size(), code_.data_count));
    if (SavesSpace(longest) || rest.front().is_required) {
      remainder.plans.push_back({.members = {longest.begin(), longest.end()}});
      rest = rest.subspan(longest.size());
    } else {
      remainder.chunk_ids.push_back(rest.front().chunk_id);
      rest = rest.subspan(1);
    }
  }
}

}  // namespace rackfs
