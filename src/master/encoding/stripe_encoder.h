#pragma once

#include <functional>
#include <optional>

#include "master/control/leader_term.h"
#include "master/encoding/stripe_budget.h"
#include "master/encoding/stripe_planner.h"

namespace rackfs {

// Periodically searches the chunk table for chunks without parity and for stripes to replace, and
// runs their encoding jobs.
//
// Thread ownership: belongs to the runtime of `term`. Lifetime: `term` must outlive it, and it must
// outlive its call.
class StripeEncoder {
 public:
  // Encoding pauses while `is_rebuild_waiting` returns true.
  StripeEncoder(LeaderTerm& term, std::function<bool()> is_rebuild_waiting);

  // Returns after the end of the term.
  Task<> RunPasses(Duration interval);

 private:
  double GetEncodingFraction() const;
  // Returns nullopt if no parity can be placed.
  std::optional<StripePlanner::Options> ChooseOptions() const;
  Task<> RunPass(StripePlanner::Options options);
  // Returns what has to be encoded for the chunk or, for the last member of a stripe, for that
  // stripe. The result may be empty.
  StripePlan PlanChunk(ChunkId chunk_id) const;
  StripePlan PlanReplacement(const Stripe& stripe) const;
  // Omits unreferenced chunks. The result is empty if another one cannot be encoded now.
  std::vector<StripePlan::Member> ListMembers(std::span<const ChunkId> chunk_ids) const;
  Task<> StartJob(StripePlanner::Options options, StripePlan plan);
  Task<> RunJob(StripePlanner::Options options, StripePlan plan);

  LeaderTerm& term_;
  LeaderContext& context_;
  const std::function<bool()> is_rebuild_waiting_;
  RateQueue rates_;
  TaskGroup jobs_;
};

}  // namespace rackfs
