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
  // Plans only the chunks without parity, if a tenth of parity.interval has passed since they were
  // last planned. With `allows_narrow_stripes`, it starts those that are not full too, when due.
  Task<> RunShortPassIfDue(bool allows_narrow_stripes);
  Task<> PlanUnprotectedChunks(StripePlanner& planner);
  // `chunk_count` counts the calls of one pass.
  Task<> PlanChunk(StripePlanner& planner, ChunkId chunk_id, size_t& chunk_count);
  Task<> PlanReplacements(StripePlanner& planner, bool merges_stripes);
  // True if the stripe does not survive three servers, and only narrower ones can.
  bool NeedsDivision(const Stripe& stripe) const;
  // The result is empty if the stripe is to stay.
  StripePlan PlanReplacement(const Stripe& stripe, bool merges_stripes) const;
  // Omits the chunks that need no parity. The result is empty if another cannot be encoded now.
  std::vector<StripePlan::Member> ListMembers(std::span<const ChunkId> chunk_ids) const;
  bool HasNewChunk(const StripePlan& plan) const;
  // Runs the short passes that become due until a slot is free.
  Task<> StartReplacement(StripePlan plan);
  Task<> StartJob(StripePlan plan);
  Task<> RunJob(StripePlan plan, EncodingThrottle::JobId job_id);
  // Returns `plan` itself, unless it replaces a stripe that NeedsDivision().
  std::vector<StripePlan> DividePlan(StripePlan plan) const;
  // Commits the stripes of `plans`, which must outlive the call, together with `commits`.
  Task<absl::Status> EncodePlans(std::span<const StripePlan> plans, EncodingThrottle::JobId job_id,
                                 TimePoint start_time, std::vector<proto::CommitStripe> commits);
  absl::StatusOr<std::vector<DiskList>> PlaceParity(const StripePlan& plan);

  LeaderTerm& term_;
  LeaderContext& context_;
  const MasterSettings& settings_;
  EncodingThrottle& throttle_;
  TaskGroup jobs_;
  // When the chunks without parity were last planned, and when all of them last got their job.
  TimePoint planning_time_;
  TimePoint flush_time_;
  // Of the current pass.
  StripeShape shape_;
  // False if it only replaces stripes.
  bool creates_stripes_ = false;
  // The members that merges have rewritten beyond their allowance. Merges wait until it is zero.
  int64_t merge_debt_ = 0;
};

}  // namespace rackfs
