#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "master/control/leader_term.h"
#include "master/encoding/encoding_throttle.h"
#include "master/encoding/stripe_budget.h"

namespace rackfs {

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
        computing_servers_(throttle.GetComputingServers()),
        callbacks_(std::move(callbacks)) {}

  // Call it once. A failed job logs its error and removes its stripe, unless the term has ended.
  Task<absl::Status> EncodeStripe(proto::StripeCode code, std::vector<ChunkId> data_chunk_ids);

 private:
  enum class Phase { kEncoding, kVerification };
  using Checksums = std::vector<uint32_t>;

  // Returns the candidate whose server computes the fewest stripes, and counts this job there.
  DiskIndex AssignServer(const DiskList& candidates);
  void ReleaseServer();
  Task<absl::Status> StartStripe(proto::StripeCode code, std::vector<ChunkId> data_chunk_ids);
  // Reorders `parity_disks_` so that the least busy candidate is the encoder.
  void ChooseEncoder();
  Task<absl::Status> CompleteStripe();
  // Reads the whole stripe on the server of `disk`, and returns the CRC of each parity member.
  // Fails unless every data member, whether read or decoded, has its committed CRC.
  Task<absl::StatusOr<Checksums>> RunPhase(Phase phase, DiskIndex disk);
  // Chooses new sources, which are the least busy unless `is_retry`. Fails if the stripe has been
  // aborted, or a member has no good replica.
  absl::StatusOr<proto::StripeLayout> ChooseLayout(Phase phase, bool is_retry);
  // Counts a stream of this job on `disk`, until the next call of ReleaseStreams().
  DiskIndex AssignStream(DiskIndex disk);
  void ReleaseStreams();
  // Repeats a failed `request`, which must outlive the call, with other sources.
  Task<absl::StatusOr<Checksums>> ComputeRange(Phase phase, DiskIndex disk,
                                               proto::ComputeStripeRequest& request);
  ResourceList ListResources(DiskIndex disk, const proto::ComputeStripeRequest& request);
  // Seals the encoder's replica of a parity member, and copies it to `disks`.
  Task<absl::Status> DistributeParity(proto::ChunkSummary parity, DiskList disks);
  // Sets the rate of `request`, which transfers `byte_count` bytes, and reserves it for the call.
  template <typename Request, typename Response>
  Task<absl::StatusOr<Response>> CallWithRate(Method<Request, Response> method, DiskIndex disk,
                                              Request request, ResourceList resources,
                                              uint64_t byte_count);
  // The first disk of the first parity member stores all parity until it has been distributed.
  DiskIndex GetEncoderDisk() const { return parity_disks_.front().front(); }

  LeaderTerm& term_;
  LeaderContext& context_;
  EncodingThrottle& throttle_;
  const EncodingThrottle::JobId job_id_;
  absl::btree_multiset<ServerIndex>& computing_servers_;
  const Callbacks callbacks_;
  std::optional<ServerIndex> assigned_server_;
  std::vector<DiskIndex> stream_disks_;
  StripeId stripe_id_ = 0;
  uint64_t parity_length_ = 0;
  std::vector<ChunkId> parity_chunk_ids_;
  std::vector<DiskList> parity_disks_;
  // As the encoder has reported them.
  Checksums parity_crc32cs_;
};

}  // namespace rackfs
