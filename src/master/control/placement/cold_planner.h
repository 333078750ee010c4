#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "master/control/placement/cold_code.h"

namespace rackfs {

// The data members of one new cold stripe.
struct ColdPlan {
  struct Member {
    ChunkId chunk_id = 0;
    uint64_t length = 0;
    // Those of its good replicas.
    DiskList disks;
    // Its committed cold stripe, or zero.
    StripeId stripe_id = 0;
    // It replaces cold data, so it needs a stripe even if that saves no space.
    bool is_required = false;
  };

  std::vector<Member> members;
  // The stripe from which the first members are, or zero.
  StripeId replaced_stripe_id = 0;
};

// Groups the chunks of one team into cold stripes, in the order in which it gets them. A new chunk
// joins a stripe wherever its replicas are, because a move costs less than a stripe that mixes
// files. Performs no I/O.
//
// Lifetime: `catalog` must outlive it.
class ColdPlanner {
 public:
  // The replacement of several stripes in one commit.
  struct Regrouping {
    std::vector<StripeId> stripe_ids;
    // Those of them whose members need three copies, so that they can join the others.
    std::vector<StripeId> dissolved_stripe_ids;
    // Empty until they have.
    std::vector<ColdPlan> plans;
  };

  struct Remainder {
    // Narrow stripes that replace another, or that still save space.
    std::vector<ColdPlan> plans;
    // The chunks that are in no plan.
    std::vector<ChunkId> chunk_ids;
    std::vector<Regrouping> regroupings;
  };

  ColdPlanner(const DiskCatalog& catalog, ColdCode code) : catalog_(catalog), code_(code) {}

  // Offers the free positions of a committed stripe to later chunks. `plan` has its members that
  // are in use. With `is_required`, TakeRemainder() replaces or regroups it even if it gains none.
  void AddSparseStripe(ColdPlan plan, bool is_required);

  // `member` has three copies. Returns a plan if that has become full.
  std::optional<ColdPlan> AddChunk(const ColdPlan::Member& member);

  // Removes all incomplete groups. Sparse stripes are only narrowed if a regrouping of them would
  // exceed `max_regrouped_bytes`.
  Remainder TakeRemainder(uint64_t max_regrouped_bytes = UINT64_MAX);

 private:
  struct Group {
    ColdPlan plan;
    uint64_t min_length = UINT64_MAX;
    uint64_t max_length = 0;
    // For a replacement. Its new members must not weaken those that have one copy.
    std::optional<ColdLayout> layout;
    bool is_required = false;
  };

  static void AddToGroup(const ColdPlan::Member& member, Group& group);
  bool SavesSpace(std::span<const ColdPlan::Member> members) const;
  void PlanSparseStripes(std::vector<Group> groups, uint64_t max_regrouped_bytes,
                         Remainder& remainder) const;
  // Distributes the members of `dissolved_plans` over `groups`, and over further ones if necessary.
  Regrouping PlanRegrouping(std::span<const ColdPlan> dissolved_plans,
                            std::vector<Group> groups) const;
  void PlanLeftovers(std::vector<ColdPlan::Member> members, Remainder& remainder) const;

  const DiskCatalog& catalog_;
  const ColdCode code_;
  // Replacements come first.
  std::vector<Group> groups_;
  // The required stripes that the code does not allow as they are.
  std::vector<ColdPlan> unfit_plans_;
};

}  // namespace rackfs
