#include "master/control/model/sample_stripes.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace rackfs {
namespace {

static_assert(kStripeParityCount == 2);

ServerSet ComputeUnion(const ServerSet& first, const ServerSet& second) {
  ServerSet servers;
  std::ranges::set_union(first, second, std::back_inserter(servers));
  return servers;
}

// Sums the probabilities of all sets of three members. A set with an overlap counts as one without,
// and once more for each overlapping pair.
double BoundLossProbability(const std::vector<ServerSet>& members, bool has_overlap,
                            const PowerCut& cut) {
  const auto count = static_cast<double>(members.size());
  double probability =
      count * (count - 1) * (count - 2) / 6 * cut.GetProbability(3 * kReplicaCount);
  for (size_t first = 0; has_overlap && first < members.size(); ++first) {
    for (size_t second = 0; second < first; ++second) {
      const ServerSet servers = ComputeUnion(members[first], members[second]);
      if (servers.size() == 2 * kReplicaCount) continue;
      for (size_t third = 0; third < members.size(); ++third) {
        if (third == first || third == second) continue;
        probability += cut.GetProbability(ComputeUnion(servers, members[third]).size());
      }
    }
  }
  return probability;
}

}  // namespace

void SampleStripes::AddStripe(std::vector<SampleIndex> members) {
  for (const SampleIndex sample : members) stripe_indexes_[sample] = stripes_.size();
  stripes_.push_back(std::move(members));
}

std::vector<SampleIndex> SampleStripes::RemoveStripe(size_t stripe_index) {
  for (const SampleIndex sample : stripes_[stripe_index]) stripe_indexes_[sample] = kNoStripe;
  return std::exchange(stripes_[stripe_index], {});
}

StripeOccupancy SampleStripes::GetOccupancy(SampleIndex sample) const {
  if (stripe_indexes_[sample] == kNoStripe) return {};
  std::vector<ServerSet> members;
  for (const SampleIndex member : stripes_[stripe_indexes_[sample]]) {
    if (member == sample) continue;
    DiskList disks(samples_[member].begin(), samples_[member].end());
    if (const auto copy = copy_destinations_.find(member); copy != copy_destinations_.end()) {
      disks.push_back(copy->second);
    }
    members.push_back(GetServerSet(catalog_, disks));
  }
  return StripeOccupancy(std::move(members));
}

DiskList SampleStripes::FindConflicts(ChunkId chunk_id, const DiskList& kept_disks,
                                      const DiskList& candidates) const {
  const uint32_t stripe_index = stripe_indexes_[chunk_id];
  if (stripe_index == kNoStripe) return {};
  return FindSpreadConflicts(catalog_, GetOccupancy(static_cast<SampleIndex>(chunk_id)),
                             capacity_.GetTargetSpread(stripes_[stripe_index].size()), kept_disks,
                             candidates);
}

void SampleStripes::RecordCopy(ChunkId chunk_id, DiskIndex destination) {
  copy_destinations_[static_cast<SampleIndex>(chunk_id)] = destination;
}

SampleStripes::Summary SampleStripes::ComputeSummary(const PowerCut& cut) const {
  Summary sums;
  double stripe_count = 0;
  for (const std::vector<SampleIndex>& stripe : stripes_) {
    if (stripe.empty()) continue;
    std::vector<ServerSet> members;
    members.reserve(stripe.size());
    for (const SampleIndex sample : stripe)
      members.push_back(GetServerSet(catalog_, samples_[sample]));
    const bool has_overlap = MeasureStripeSpread(members) != StripeSpread::kDistinctServers;
    ++stripe_count;
    sums.overlapping_fraction += has_overlap ? 1 : 0;
    sums.loss_probability += BoundLossProbability(members, has_overlap, cut);
  }
  if (stripe_count == 0) return {};
  return {sums.overlapping_fraction / stripe_count, sums.loss_probability / stripe_count};
}

}  // namespace rackfs
