#pragma once

#include <functional>

#include <absl/container/btree_set.h>

#include "master/control/leader_term.h"
#include "master/control/placement/stripe_planner.h"
#include "master/encoding/encoding_throttle.h"
#include "master/master_options.h"

namespace rackfs {

// Periodically groups the chunks without parity and the stripes to replace, and runs their encoding
// jobs.
//
// Thread ownership: belongs to the runtime of `term`. Lifetime: `term` and `settings` must outlive
// it, and it must outlive its call.
class StripeEncoder {
 public:
  // Encoding pauses while `is_rebuild_waiting` returns true.
  StripeEncoder(LeaderTerm& term, const MasterSettings& settings,
                std::function<bool()> is_rebuild_waiting);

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
  // Omits unreferenced chunks. The result is empty if another one cannot be encoded now.
  std::vector<StripePlan::Member> ListMembers(std::span<const ChunkId> chunk_ids) const;
  Task<> AddPlan(StripePlanner& planner, StripePlan plan);
  Task<> StartJob(StripePlan plan);
  Task<> RunJob(StripePlan plan, EncodingThrottle::JobId job_id, uint64_t parity_bytes);
  // True if the parity and vacant members that `plan` replaces are to be held for a backup.
  bool ShouldHoldReplacedMembers(const StripePlan& plan) const;

  LeaderTerm& term_;
  LeaderContext& context_;
  const MasterSettings& settings_;
  EncodingThrottle throttle_;
  TaskGroup jobs_;
  // See EncodingJob.
  absl::btree_multiset<ServerIndex> computing_servers_;
  // Of the current pass.
  StripeShape shape_;
  // The members that merges have rewritten beyond their allowance. Merges wait until it is zero.
  int64_t merge_debt_ = 0;
  // The parity that the running jobs will store.
  uint64_t pending_parity_bytes_ = 0;
};

}  // namespace rackfs
