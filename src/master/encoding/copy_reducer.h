#pragma once

#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "master/control/leader_term.h"
#include "master/master_options.h"

namespace rackfs {

// Reduces the members of cold stripes to one copy. It chooses a replica of every member, has each
// of those read from its disk, and proposes ReduceCopies. The other replicas then wait for the
// DeletionChecker.
//
// Thread ownership: belongs to the runtime of `term`. Lifetime: the arguments of its constructor
// must outlive it, and it must outlive its call.
class CopyReducer {
 public:
  CopyReducer(LeaderTerm& term, const MasterSettings& settings)
      : term_(term), context_(term.GetContext()), settings_(settings), jobs_(context_.runtime) {}

  // Returns after the end of the term.
  Task<> ReduceContinuously();

 private:
  Task<> ExamineStripe(StripeId stripe_id);
  // Returns NotFound if no member is to be reduced. The message of another error is the phrase for
  // ColdStatus.reduction_wait_reason.
  absl::StatusOr<proto::ReduceCopies> PlanReduction(StripeId stripe_id) const;
  // Returns a disk for each member, or nothing if they cannot keep the limits of the code.
  std::vector<DiskIndex> ChooseKeptDisks(const Stripe& stripe) const;
  bool NeedsReduction(StripeId stripe_id, ChunkId chunk_id) const;
  Task<> ReduceStripe(proto::ReduceCopies reduction);
  Task<bool> VerifyReplica(ChunkId chunk_id, DiskIndex disk);
  double GetVerificationFraction() const;
  void RecordWait(absl::string_view reason);

  LeaderTerm& term_;
  LeaderContext& context_;
  const MasterSettings& settings_;
  TaskGroup jobs_;
  // Of the current pass.
  std::string wait_reason_;
};

}  // namespace rackfs
