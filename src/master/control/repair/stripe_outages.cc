#include "master/control/repair/stripe_outages.h"

#include <algorithm>

namespace rackfs {

void StripeOutages::AddMember(ChunkId chunk_id, const Member& member) {
  members_.emplace(chunk_id, member);
  if (member.has_second_stripe && member.is_referenced &&
      member.redundancy != Redundancy::kReconciling) {
    second_stripe_members_.insert(chunk_id);
  }
  CountMember(chunk_id, member, 1);
}

void StripeOutages::RemoveMember(ChunkId chunk_id) {
  const auto entry = members_.extract(chunk_id);
  if (!entry) return;
  second_stripe_members_.erase(chunk_id);
  CountMember(chunk_id, entry.mapped(), -1);
}

StripeOutages::Counts StripeOutages::ComputeCounts(const StripeTable& stripes) const {
  Counts counts = counts_;
  for (const ChunkId chunk_id : second_stripe_members_) {
    const Member& member = members_.at(chunk_id);
    const Outage& outage = outages_.at(member.stripe_id);
    const int cold_margin = outage.GetMargin();
    const bool is_unverified = cold_margin < 0 && cold_margin + outage.damaged_count >= 0;
    const Stripe* stripe = stripes.FindCommittedStripe(chunk_id);
    if (cold_margin > 0 || is_unverified || member.has_failed_rebuild || stripe == nullptr)
      continue;
    const int64_t margin =
        stripe->parity_count -
        std::ranges::count_if(stripe->chunk_ids, [&](ChunkId id) { return members_.contains(id); });
    if (margin < 0) continue;
    if (margin > 0) ++counts.readable_count;
    if (cold_margin < 0) ++counts.recoverable_count;
    if (member.redundancy == Redundancy::kLost && outage.lost_count > outage.parity_count)
      ++counts.restorable_count;
  }
  return counts;
}

StripeOutages::Outage StripeOutages::GetOutage(StripeId stripe_id) const {
  const auto entry = outages_.find(stripe_id);
  return entry == outages_.end() ? Outage() : entry->second;
}

void StripeOutages::CountMember(ChunkId chunk_id, const Member& member, int sign) {
  Outage& outage = outages_[member.stripe_id];
  outage.parity_count = member.parity_count;
  const bool was_undecodable = outage.IsUndecodable();
  CountOutage(outage, -1);
  margins_.erase({outage.GetMargin(), member.stripe_id});
  if (sign > 0) {
    outage.chunk_ids.push_back(chunk_id);
  } else {
    outage.chunk_ids.erase(std::ranges::find(outage.chunk_ids, chunk_id));
  }
  const bool is_lost = member.redundancy == Redundancy::kLost;
  if (is_lost) outage.lost_count += sign;
  if (member.redundancy == Redundancy::kReconciling) {
    outage.reconciling_count += sign;
  } else if (member.is_referenced) {
    outage.referenced_count += sign;
    if (is_lost) outage.referenced_lost_count += sign;
    if (member.has_failed_rebuild) outage.failed_count += sign;
    if (member.has_failed_rebuild && is_lost) outage.failed_lost_count += sign;
  }
  if (member.may_supply_blocks) outage.damaged_count += sign;
  outage.rebuild_bytes.output_bytes += sign * int64_t{member.output_bytes};
  outage.rebuild_bytes.input_bytes += sign * static_cast<int64_t>(member.input_bytes);
  CountOutage(outage, 1);
  const bool has_changed = outage.IsUndecodable() != was_undecodable;
  if (outage.chunk_ids.empty()) {
    outages_.erase(member.stripe_id);
  } else {
    margins_.emplace(outage.GetMargin(), member.stripe_id);
  }
  if (has_changed && listener_) listener_(member.stripe_id);
}

std::optional<int> StripeOutages::FindMinKnownMargin() const {
  if (known_margin_counts_.empty()) return std::nullopt;
  return known_margin_counts_.begin()->first;
}

void StripeOutages::CountOutage(const Outage& outage, int sign) {
  if (const int margin = outage.GetMargin() + outage.reconciling_count;
      margin < outage.parity_count) {
    int64_t& stripe_count = known_margin_counts_[margin];
    stripe_count += sign;
    if (stripe_count == 0) known_margin_counts_.erase(margin);
  }
  const int64_t referenced_count = int64_t{sign} * outage.referenced_count;
  if (outage.GetMargin() >= 0) counts_.recoverable_count += referenced_count;
  if (outage.GetMargin() > 0) counts_.readable_count += referenced_count;
  if (outage.GetMargin() >= kMinSafeMargin) counts_.safe_count += referenced_count;
  if (outage.lost_count <= outage.parity_count) {
    counts_.restorable_count += int64_t{sign} * outage.referenced_lost_count;
  }
  const bool may_be_decodable = outage.GetMargin() + outage.damaged_count >= 0;
  if (may_be_decodable) {
    rebuild_bytes_.output_bytes += sign * outage.rebuild_bytes.output_bytes;
    rebuild_bytes_.input_bytes += sign * outage.rebuild_bytes.input_bytes;
  }
  if (!may_be_decodable || outage.GetMargin() >= 0) return;
  unverified_counts_.member_count += referenced_count - int64_t{sign} * outage.failed_count;
  if (outage.lost_count > outage.parity_count) {
    unverified_counts_.lost_count +=
        int64_t{sign} * (outage.referenced_lost_count - outage.failed_lost_count);
  }
}

}  // namespace rackfs
