#include "master/control/repair/stripe_outages.h"

namespace rackfs {

void StripeOutages::AddMember(ChunkId chunk_id, const Member& member) {
  members_.emplace(chunk_id, member);
  CountMember(member, 1);
}

void StripeOutages::RemoveMember(ChunkId chunk_id) {
  if (const auto entry = members_.extract(chunk_id)) CountMember(entry.mapped(), -1);
}

StripeOutages::Outage StripeOutages::GetOutage(StripeId stripe_id) const {
  const auto entry = outages_.find(stripe_id);
  return entry == outages_.end() ? Outage() : entry->second;
}

void StripeOutages::CountMember(const Member& member, int sign) {
  Outage& outage = outages_[member.stripe_id];
  CountOutage(outage, member.parity_count, -1);
  const bool is_lost = member.redundancy == Redundancy::kLost;
  outage.absent_count += sign;
  if (is_lost) outage.lost_count += sign;
  if (member.is_referenced && member.redundancy != Redundancy::kReconciling) {
    outage.referenced_count += sign;
    if (is_lost) outage.referenced_lost_count += sign;
  }
  CountOutage(outage, member.parity_count, 1);
  if (outage.absent_count == 0) outages_.erase(member.stripe_id);
}

void StripeOutages::CountOutage(const Outage& outage, int parity_count, int sign) {
  const int64_t referenced_count = int64_t{sign} * outage.referenced_count;
  if (outage.absent_count <= parity_count) counts_.recoverable_count += referenced_count;
  if (outage.absent_count < parity_count) counts_.readable_count += referenced_count;
  if (outage.lost_count <= parity_count) {
    counts_.restorable_count += int64_t{sign} * outage.referenced_lost_count;
  }
}

}  // namespace rackfs
