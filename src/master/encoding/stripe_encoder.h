#pragma once

#include "master/control/leader_term.h"
#include "master/control/placement/stripe_planner.h"
#include "master/encoding/encoding_throttle.h"
#include "master/master_options.h"

namespace rackfs {

// Periodically groups the chunks without parity and the stripes to replace, and runs their encoding
// jobs.
//
// Thread ownership: belongs to the runtime of `term`. Lifetime: the arguments of its constructor
// must outlive it, and it must outlive its call.
class StripeEncoder {
 public:
  StripeEncoder(LeaderTerm& term, const MasterSettings& settings, EncodingThrottle& throttle);

  // Returns after the end of the term.
  Task<> RunPasses();

 private:
  // Fails if no stripe can be created, and records that reason for the status.
  absl::StatusOr<StripeShape> RefreshShape();
  // Also replaces stripes, and starts those that are not full.
  Task<> RunCompletePass();
  Task<> PlanUnprotectedChunks(StripePlanner& planner);
  Task<> PlanReplacements(StripePlanner& planner, bool merges_stripes);
  // The result is empty if the stripe is to stay.
  StripePlan PlanReplacement(const Stripe& stripe, bool merges_stripes) const;
  // False for a chunk that is deleted, or that a cold stripe protects.
  bool NeedsParity(ChunkId chunk_id) const;
  // Omits the chunks that need no parity. The result is empty if another cannot be encoded now.
  std::vector<StripePlan::Member> ListMembers(std::span<const ChunkId> chunk_ids) const;
  Task<> AddPlan(StripePlanner& planner, StripePlan plan);
  Task<> StartJob(StripePlan plan);
  Task<> RunJob(StripePlan plan, EncodingThrottle::JobId job_id);
  absl::StatusOr<std::vector<DiskList>> PlaceParity(const StripePlan& plan);
  // True if the parity and vacant members that `plan` replaces are to be held for a backup.
  bool ShouldHoldReplacedMembers(const StripePlan& plan) const;

  LeaderTerm& term_;
  LeaderContext& context_;
  const MasterSettings& settings_;
  EncodingThrottle& throttle_;
  TaskGroup jobs_;
  // Of the current pass.
  StripeShape shape_;
  // The members that merges have rewritten beyond their allowance. Merges wait until it is zero.
  int64_t merge_debt_ = 0;
};

}  // namespace rackfs
