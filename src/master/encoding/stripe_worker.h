#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "master/control/leader_term.h"
#include "master/control/supervised_transfer.h"
#include "master/encoding/encoding_throttle.h"

namespace rackfs {

using Checksums = std::vector<uint32_t>;

// What a job and its workers know about their stripe.
struct PendingStripe {
  // The first disk of the first parity member stores all parity until it has been distributed.
  DiskIndex GetEncoderDisk() const { return parity_disks.front().front(); }

  // See Transfer::job_start_time.
  TimePoint start_time;
  StripeId stripe_id = 0;
  uint64_t parity_length = 0;
  std::vector<ChunkId> parity_chunk_ids;
  std::vector<DiskList> parity_disks;
  // As the encoder has reported them. Empty until the encoding has ended.
  Checksums parity_crc32cs;
};

// The bytes [begin, end) of every member of a stripe.
struct StripeSegment {
  uint64_t begin = 0;
  uint64_t end = 0;
  // The bytes before this offset have been computed.
  uint64_t offset = begin;
  // For each member, of the computed bytes that are within its length.
  Checksums crc32cs;
};

// Fails if the term has ended or the stripe has been aborted.
absl::StatusOr<const Stripe*> FindPendingStripe(const LeaderContext& context, StripeId stripe_id);

// Sends `request`, which transfers `byte_count` bytes for `stripe_id` at `rate`, and returns once
// that rate is free. `term` must outlive the call.
template <typename Request, typename Response>
Task<absl::StatusOr<Response>> CallAtReservedRate(LeaderTerm& term, StripeId stripe_id,
                                                  Method<Request, Response> method,
                                                  Transfer transfer, Request request, uint64_t rate,
                                                  uint64_t byte_count) {
  LeaderContext& context = term.GetContext();
  // After an abort, the request could create a replica whose deletion has already been executed.
  CO_RETURN_IF_ERROR(FindPendingStripe(context, stripe_id).status());
  request.set_bytes_per_second(rate);
  transfer.nominal_duration =
      FromSeconds(static_cast<double>(byte_count) / static_cast<double>(rate));
  transfer.timeout = GetTransferTimeout(byte_count, /*chunk_count=*/1, rate);
  const TimePoint end_time = context.GetTime() + transfer.nominal_duration;
  absl::StatusOr<Response> reply =
      co_await CallForTransfer(term, method, transfer, std::move(request));
  // The server may still be fetching at the reserved rate, unless one end is slow.
  if (!reply.ok() && CheckTransferDisks(term, transfer).ok())
    co_await context.Sleep(end_time - context.GetTime());
  co_return reply;
}

// Returns the candidate whose server can best take another worker.
DiskIndex ChooseWorkerDisk(LeaderTerm& term, EncodingThrottle& throttle,
                           const DiskList& candidates);

// Lets one chunkserver encode or verify segments of a pending stripe, range by range.
//
// Thread ownership: belongs to the runtime of `term`. Lifetime: the arguments of the constructor
// must outlive it, and it must outlive its calls.
class StripeWorker {
 public:
  enum class Phase { kEncoding, kVerification };

  // Counts toward the load of the server of `disk` until Release().
  StripeWorker(LeaderTerm& term, EncodingThrottle& throttle, EncodingThrottle::JobId job_id,
               const PendingStripe& stripe, Phase phase, DiskIndex disk);

  void Release();

  // Advances `segment`, which must outlive the call, until it ends or `may_continue` is false.
  Task<absl::Status> ComputeSegment(StripeSegment& segment, std::function<bool()> may_continue);

 private:
  // Chooses new sources, which are the least busy unless a range has failed on the old ones. Fails
  // if the stripe has been aborted, or a member has no good replica.
  absl::Status ChooseSources(bool is_retry);
  DiskIndex ChooseSource(DiskList disks, bool is_retry);
  // Less is better.
  std::pair<bool, bool> RankSource(DiskIndex source) const;
  // True if a source is no longer good, or another replica has a better rank.
  bool HasObsoleteSource() const;
  void AddStream(DiskIndex disk);
  void ReleaseStreams();
  // Sets the range of `request_`, and returns its resources.
  ResourceList ChooseRange(uint64_t offset, uint64_t end);
  ResourceList ListResources() const;
  // Waits for a rate on `resources`, which must outlive the call and follows changes of sources.
  Task<absl::StatusOr<uint64_t>> ReserveRate(ResourceList& resources, bool is_retry);
  // Lists the other good replicas after each source, for the server to leave a slow one.
  proto::ComputeStripeRequest BuildRequestWithSpareSources() const;
  Transfer DescribeTransfer() const;
  // Repeats a failed request with other sources.
  Task<absl::StatusOr<Checksums>> ComputeRange(ResourceList resources);

  LeaderTerm& term_;
  LeaderContext& context_;
  EncodingThrottle& throttle_;
  const EncodingThrottle::JobId job_id_;
  const PendingStripe& stripe_;
  const Phase phase_;
  const DiskIndex disk_;
  ResourceList incoming_links_;
  // The resources of all streams, with repetitions.
  ResourceList stream_resources_;
  std::vector<std::pair<ChunkId, DiskIndex>> data_sources_;
  proto::ComputeStripeRequest request_;
};

}  // namespace rackfs
