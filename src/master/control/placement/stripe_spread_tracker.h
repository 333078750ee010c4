#pragma once

#include <array>
#include <initializer_list>
#include <optional>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "master/control/leader_context.h"
#include "master/control/placement/cold_layout.h"
#include "master/control/placement/cold_occupancy.h"
#include "master/control/placement/stripe_spread.h"
#include "master/control/repair/destination_advisor.h"

namespace rackfs {

// Knows the spread of every committed stripe, and which destinations of a copy would weaken it.
//
// Thread ownership: belongs to the runtime of `context`, which must outlive it.
class StripeSpreadTracker final : public DestinationAdvisor, public SingleCopyAdvisor {
 public:
  explicit StripeSpreadTracker(LeaderContext& context) : context_(context) {}

  // Measures all stripes, and then those that change. Requires that the disk catalog covers every
  // disk with replicas. Returns after the end of the term.
  Task<> Run();

  // `has_running_task` may also be true for an existing chunk that has none.
  void RecordChunkChange(ChunkId chunk_id, bool has_running_task);

  DiskList FindConflicts(ChunkId chunk_id, const DiskList& kept_disks,
                         const DiskList& candidates) const override;
  void RecordCopy(ChunkId chunk_id, DiskIndex destination) override;

  std::optional<DiskIndex> ReserveDestination(ChunkId chunk_id, DiskIndex source,
                                              std::optional<DiskIndex> avoided_disk) override;
  void ReleaseDestination(ChunkId chunk_id) override { copy_destinations_.erase(chunk_id); }
  bool WeakensSpread(ChunkId chunk_id, DiskIndex source, DiskIndex destination) const override;
  std::optional<std::pair<ChunkId, ReplicaMove>> PlanDisplacement(ChunkId chunk_id) override;
  void SortReplicas(ChunkId chunk_id, ReplicaList& replicas) const override;
  DiskList ChooseKeptDisks(ChunkId chunk_id, bool ends_move,
                           std::span<const DiskList> choices) const override;
  void RecordTrim(ChunkId chunk_id, const DiskList& kept_disks) override;

  // The reference is valid until the next change of the disk catalog.
  const SpreadCapacity& GetCapacity() const;

  // The servers of the members other than `chunk_id`, including the destinations of running copies.
  // A dead replica counts until it has been replaced.
  StripeOccupancy GetOccupancy(const Stripe& stripe, ChunkId chunk_id) const;

  // The disks of the other members of the chunk's current and retired cold stripes, including the
  // destinations of their copies. Empty if it has no such stripe.
  ColdOccupancy GetColdOccupancy(ChunkId chunk_id) const;
  // The same, without retired stripes, for a chunk with several replicas, one of which needs a
  // position.
  ColdLayout GetColdLayout(ChunkId chunk_id) const;

  // True if a copy beside `kept_disks` on `destination` has the target spread of the chunk's
  // stripe, or the chunk has no stripe.
  bool KeepsSpread(ChunkId chunk_id, const DiskList& kept_disks, DiskIndex destination) const;

  // True if such a copy, in place of the chunk's other replicas, weakens no retired stripe.
  bool KeepsRetiredSpread(ChunkId chunk_id, const DiskList& kept_disks,
                          DiskIndex destination) const;

  // Returns FailedPrecondition if a standard stripe of `data_chunk_ids` with `parity_disks` has
  // less spread than one that it replaces; see StripeShape::retained_spread. The chunks must exist.
  absl::Status CheckReplacement(std::span<const ChunkId> data_chunk_ids,
                                std::span<const DiskList> parity_disks) const;

  // The stripes below kDistinctServers, as of their latest measurement. Some may have been removed.
  const absl::btree_map<StripeId, StripeSpread>& GetWeakStripes() const { return weak_stripes_; }

  // Returns the weakest spread of the committed stripes and of a new one. It reflects a repair up
  // to a second late. Returns nullopt until all stripes have been measured, or if there is none.
  std::optional<StripeSpread> GetWeakestSpread() const;

  // True if a stripe is unmeasured or does not survive three servers, or if more than
  // `settled_count` others have a spread for which IsSpreadAwaited() holds.
  bool IsSpreadPending(size_t settled_count) const;
  // True if a stripe with `spread` has two members on one server set, or is weaker than a new one.
  bool IsSpreadAwaited(StripeSpread spread) const;

  // True if the latest backup or a lagging master may contain the retired `stripe`.
  bool IsRetiredStripeNeeded(const Stripe& stripe) const;
  // Returns how well a member on `disks` suits `stripe`, up to its target. A cold stripe has only
  // the lowest and the highest spread.
  StripeSpread RateMember(const Stripe& stripe, ChunkId chunk_id, const DiskList& disks) const;
  // Returns evenly spaced writable disks, which in a small cluster are all.
  DiskList SampleWritableDisks() const;

 private:
  // The retired stripes of the chunk that are needed.
  StripeList ListRetiredStripes(ChunkId chunk_id) const;
  // The cold ones of these, preceded by the chunk's committed cold stripe.
  StripeList ListColdStripes(ChunkId chunk_id) const;
  // These two omit the members in `omitted_ids`. The second appends a disk of each member without a
  // position to `excess_disks`, unless that is null.
  ColdOccupancy BuildColdOccupancy(const Stripe& stripe,
                                   std::initializer_list<ChunkId> omitted_ids) const;
  ColdLayout BuildColdLayout(const Stripe& stripe, std::initializer_list<ChunkId> omitted_ids,
                             DiskList* excess_disks = nullptr) const;
  // True if two other members have their only replicas on different chunkservers of one host.
  bool HasMembersOnOneHost(const Stripe& stripe, ChunkId omitted_id) const;
  // Returns no excess if the other members of the cold `stripe` can leave room on `disk`.
  ColdExcess ComputeColdExcess(const Stripe& stripe, ChunkId chunk_id, DiskIndex disk) const;
  // True if the next replica of the chunk is the one that counts for its cold stripe.
  bool IsColdCopy(ChunkId chunk_id, const DiskList& kept_disks) const;
  // Omits those that a proposed trim removes.
  ReplicaList ListKeptReplicas(ChunkId chunk_id) const;
  // Returns the servers of the good replicas on healthy disks, for each member but `chunk_id`.
  std::vector<ServerSet> ListHealthyServerSets(const Stripe& stripe, ChunkId chunk_id) const;
  // Returns false if the term has ended.
  Task<bool> MeasureChangedStripes();
  void ScheduleShard(size_t shard_index);
  void ScheduleWeakStripes();
  // Returns the servers of the good replicas of each chunk that are not dead.
  std::vector<ServerSet> ListServerSets(std::span<const ChunkId> chunk_ids) const;
  void MeasureStripe(StripeId stripe_id);

  LeaderContext& context_;
  mutable std::optional<SpreadCapacity> capacity_;
  mutable uint64_t capacity_version_ = 0;
  absl::btree_map<ChunkId, DiskIndex> copy_destinations_;
  // The disks that each proposed trim keeps.
  absl::btree_map<ChunkId, DiskList> trims_;
  absl::btree_set<StripeId> changed_stripe_ids_;
  absl::btree_map<StripeId, StripeSpread> weak_stripes_;
  // Indexed by StripeSpread.
  std::array<size_t, kStripeSpreadCount> weak_stripe_counts_ = {};
  StripeId next_weak_stripe_id_ = 0;
  size_t measurement_count_ = 0;
  bool has_measured_all_ = false;
};

}  // namespace rackfs
