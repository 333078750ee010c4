#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "master/control/model/power_cut.h"
#include "master/control/placement/stripe_spread.h"
#include "master/control/repair/destination_advisor.h"

namespace rackfs {

using SampleIndex = uint32_t;

// The stripes of a ReplicaLayout. A stripe of samples stands for as many stripes as a sample has
// chunks. The id of a chunk is the index of its sample.
//
// Lifetime: the arguments of the constructor must outlive it.
class SampleStripes final : public DestinationAdvisor {
 public:
  SampleStripes(const DiskCatalog& catalog, const std::vector<PlacementPolicy::Placement>& samples)
      : catalog_(catalog),
        samples_(samples),
        capacity_(catalog),
        stripe_indexes_(samples.size(), kNoStripe) {}

  const SpreadCapacity& GetCapacity() const { return capacity_; }

  // A removed stripe is empty.
  const std::vector<std::vector<SampleIndex>>& GetStripes() const { return stripes_; }
  void AddStripe(std::vector<SampleIndex> members);
  std::vector<SampleIndex> RemoveStripe(size_t stripe_index);

  // The servers of the other members of the sample's stripe, if it has one.
  StripeOccupancy GetOccupancy(SampleIndex sample) const;

  DiskList FindConflicts(ChunkId chunk_id, const DiskList& kept_disks,
                         const DiskList& candidates) const override;
  void RecordCopy(ChunkId chunk_id, DiskIndex destination) override;
  void ForgetCopy(SampleIndex sample) { copy_destinations_.erase(sample); }

  struct Summary {
    // The fraction of the stripes in which a server holds two members.
    double overlapping_fraction = 0;
    // An upper bound on the mean probability that `cut` destroys three members of a stripe.
    double loss_probability = 0;
  };
  Summary ComputeSummary(const PowerCut& cut) const;

 private:
  static constexpr uint32_t kNoStripe = UINT32_MAX;

  const DiskCatalog& catalog_;
  const std::vector<PlacementPolicy::Placement>& samples_;
  // Of the new cluster, because failed servers are replaced.
  const SpreadCapacity capacity_;
  std::vector<std::vector<SampleIndex>> stripes_;
  std::vector<uint32_t> stripe_indexes_;
  absl::flat_hash_map<SampleIndex, DiskIndex> copy_destinations_;
};

}  // namespace rackfs
