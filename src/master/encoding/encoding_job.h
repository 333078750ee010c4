#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "master/control/leader_term.h"
#include "master/encoding/encoding_throttle.h"
#include "master/encoding/stripe_worker.h"

namespace rackfs {

// Returns the length of the longest data member of the pending `stripe`.
uint64_t GetParityLength(const ChunkTable& chunks, const Stripe& stripe);

// Repeats RemoveStripe until it is applied or the term has ended. `context` must outlive the call.
Task<> RemovePendingStripe(LeaderContext& context, StripeId stripe_id);

// Starts, encodes, distributes, verifies and commits one stripe; see docs/design/parity.md.
//
// Thread ownership: belongs to the runtime of `term`. Lifetime: `term` and `throttle` must outlive
// it, and it must outlive its call.
class EncodingJob {
 public:
  struct Callbacks {
    // Returns the disks of each parity member.
    std::function<absl::StatusOr<std::vector<DiskList>>()> place_parity;
    // Commits the verified stripe; see CommitStripes().
    std::function<Task<absl::Status>(proto::CommitStripe)> commit_stripe;
  };

  EncodingJob(LeaderTerm& term, EncodingThrottle& throttle, EncodingThrottle::JobId job_id,
              Callbacks callbacks)
      : term_(term),
        context_(term.GetContext()),
        throttle_(throttle),
        job_id_(job_id),
        callbacks_(std::move(callbacks)) {}

  // Call one of these once. A failed job logs its error and removes its stripe, unless the term has
  // ended.
  Task<absl::Status> EncodeStripe(proto::StripeCode code, std::vector<ChunkId> data_chunk_ids,
                                  TimePoint start_time);
  // Continues the stripe of an earlier leader after the parity that its encoder has stored.
  Task<absl::Status> ResumeStripe(StripeId stripe_id);

 private:
  Task<absl::Status> StartStripe(proto::StripeCode code, std::vector<ChunkId> data_chunk_ids);
  // Reorders the parity disks so that the least busy is the encoder.
  void ChooseEncoder();
  // Copies the members of the stripe from the log.
  absl::StatusOr<const Stripe*> LoadStripe();
  // Returns the progress of the encoding of an earlier leader.
  Task<absl::StatusOr<StripeSegment>> AdoptStripe();
  // Encodes the rest of `segment`, which spans the stripe.
  Task<absl::Status> CompleteStripe(StripeSegment segment);
  Task<absl::Status> EndJob(absl::Status status);
  // Seals the encoder's replica of a parity member, and copies it to `disks`.
  Task<absl::Status> DistributeParity(proto::ChunkSummary parity, DiskList disks);
  // Reads the whole stripe on other servers than the encoder's, and compares every CRC.
  Task<absl::Status> VerifyStripe();
  // Verifies `segment` beside the job's own worker while it has a slot, and releases `worker` and
  // `slot_id`. The references must outlive the call.
  Task<> VerifyInSpareSlot(StripeWorker& worker, EncodingThrottle::JobId slot_id,
                           StripeSegment& segment, const absl::Status& status);
  // `segments` must be complete and span the stripe. Returns the CRC of each parity member, or
  // fails unless every data member, whether read or decoded, has its committed CRC.
  absl::StatusOr<Checksums> CheckDataMembers(std::span<const StripeSegment> segments) const;

  LeaderTerm& term_;
  LeaderContext& context_;
  EncodingThrottle& throttle_;
  const EncodingThrottle::JobId job_id_;
  const Callbacks callbacks_;
  PendingStripe stripe_;
  size_t member_count_ = 0;
  std::optional<StripeWorker> encoder_;
};

}  // namespace rackfs
