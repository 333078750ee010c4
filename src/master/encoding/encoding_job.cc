#include "master/encoding/encoding_job.h"

#include <algorithm>
#include <deque>

#include <spdlog/spdlog.h>

#include "common/crc32c.h"
#include "common/error_proto.h"
#include "common/metrics.h"
#include "master/encoding/stripe_sources.h"
#include "protocol/chunkserver_methods.h"

namespace rackfs {
namespace {

constexpr Duration kRetryInterval = 1s;

absl::Status CheckParityOutcome(const absl::StatusOr<proto::ReplicaOutcomes>& reply,
                                DiskId disk_id) {
  RETURN_IF_ERROR(reply.status());
  if (reply->outcomes_size() == 1 && reply->outcomes(0) == proto::REPLICA_OUTCOME_OK)
    return absl::OkStatus();
  return absl::UnavailableError(absl::StrFormat("parity was not stored: disk_id=%016x reply={%s}",
                                                disk_id, reply->ShortDebugString()));
}

}  // namespace

uint64_t GetParityLength(const ChunkTable& chunks, const Stripe& stripe) {
  uint64_t length = 0;
  for (const ChunkId chunk_id : stripe.GetDataChunkIds())
    length = std::max<uint64_t>(length, chunks.FindChunk(chunk_id)->length);
  return length;
}

Task<> RemovePendingStripe(LeaderContext& context, StripeId stripe_id) {
  proto::ClusterCommand command;
  command.mutable_remove_stripe()->set_stripe_id(stripe_id);
  while (context.IsActive() &&
         context.GetState().GetStripes().GetPendingStripeIds().contains(stripe_id)) {
    if (context.AllowsChanges() && (co_await context.Propose(command)).ok()) break;
    co_await context.Sleep(kRetryInterval);
  }
}

Task<absl::Status> EncodingJob::EncodeStripe(proto::StripeCode code,
                                             std::vector<ChunkId> data_chunk_ids,
                                             TimePoint start_time) {
  stripe_.start_time = start_time;
  absl::Status status = co_await StartStripe(std::move(code), std::move(data_chunk_ids));
  if (status.ok()) {
    status = co_await CompleteStripe(
        {.end = stripe_.parity_length, .crc32cs = Checksums(member_count_)});
  }
  co_return co_await EndJob(std::move(status));
}

Task<absl::Status> EncodingJob::ResumeStripe(StripeId stripe_id) {
  stripe_.start_time = context_.GetTime();
  stripe_.stripe_id = stripe_id;
  absl::StatusOr<StripeSegment> segment = co_await AdoptStripe();
  absl::Status status = segment.status();
  if (status.ok()) status = co_await CompleteStripe(*std::move(segment));
  co_return co_await EndJob(std::move(status));
}

Task<absl::Status> EncodingJob::EndJob(absl::Status status) {
  static auto& commits =
      GetCounter("rackfs_master_encoded_stripes_total", "Stripes that were verified and committed");
  static auto& failures =
      GetCounter("rackfs_master_failed_stripes_total", "Attempts to encode a stripe that failed");
  if (encoder_) encoder_->Release();
  if (!status.ok()) co_await RemovePendingStripe(context_, stripe_.stripe_id);
  throttle_.GetOwnedStripeIds().erase(stripe_.stripe_id);
  (status.ok() ? commits : failures).Increment();
  if (status.ok()) co_return status;
  spdlog::log(absl::IsDataLoss(status) ? spdlog::level::warn : spdlog::level::info,
              "encoding failed: {}", status.ToString());
  co_return status;
}

void EncodingJob::ChooseEncoder() {
  DiskList candidates;
  for (const DiskList& disks : stripe_.parity_disks)
    candidates.insert(candidates.end(), disks.begin(), disks.end());
  const DiskIndex encoder_disk = ChooseWorkerDisk(term_, throttle_, candidates);
  DiskList& first_disks = stripe_.parity_disks.front();
  std::swap(first_disks, *std::ranges::find_if(stripe_.parity_disks, [&](const DiskList& disks) {
              return std::ranges::count(disks, encoder_disk) > 0;
            }));
  std::iter_swap(first_disks.begin(), std::ranges::find(first_disks, encoder_disk));
  encoder_.emplace(term_, throttle_, job_id_, stripe_, StripeWorker::Phase::kEncoding,
                   encoder_disk);
}

Task<absl::Status> EncodingJob::StartStripe(proto::StripeCode code,
                                            std::vector<ChunkId> data_chunk_ids) {
  CO_RETURN_IF_ERROR(context_.CheckActive());
  proto::ClusterCommand command;
  proto::StartStripe& start = *command.mutable_start_stripe();
  *start.mutable_code() = std::move(code);
  for (const ChunkId chunk_id : data_chunk_ids) {
    if (context_.GetChunks().FindChunk(chunk_id) == nullptr) {
      co_return absl::AbortedError(absl::StrFormat("chunk was deleted: chunk_id=%016x", chunk_id));
    }
    start.add_data_chunk_ids(chunk_id);
  }
  CO_ASSIGN_OR_RETURN(stripe_.parity_disks, callbacks_.place_parity());
  if (start.code().storage_class() != proto::STORAGE_CLASS_COLD) {
    CO_RETURN_IF_ERROR(
        term_.GetStripeSpreads().CheckReplacement(data_chunk_ids, stripe_.parity_disks));
  }
  ChooseEncoder();
  for (const DiskList& disks : stripe_.parity_disks) {
    proto::StartStripe::ParityPlacement& placement = *start.add_parity_placements();
    for (const DiskIndex disk : disks) placement.add_disk_ids(context_.GetDiskId(disk));
    if (std::ranges::count(disks, stripe_.GetEncoderDisk()) == 0) {
      placement.set_staging_disk_id(context_.GetDiskId(stripe_.GetEncoderDisk()));
    }
  }
  CO_ASSIGN_OR_RETURN(stripe_.stripe_id, co_await context_.Propose(std::move(command)));
  throttle_.GetOwnedStripeIds().insert(stripe_.stripe_id);
  co_return LoadStripe().status();
}

absl::StatusOr<const Stripe*> EncodingJob::LoadStripe() {
  ASSIGN_OR_RETURN(const Stripe* const stripe, FindPendingStripe(context_, stripe_.stripe_id));
  stripe_.parity_length = GetParityLength(context_.GetChunks(), *stripe);
  stripe_.parity_chunk_ids.assign(stripe->GetParityChunkIds().begin(),
                                  stripe->GetParityChunkIds().end());
  member_count_ = stripe->chunk_ids.size();
  return stripe;
}

Task<absl::StatusOr<StripeSegment>> EncodingJob::AdoptStripe() {
  CO_ASSIGN_OR_RETURN(const Stripe* const stripe, LoadStripe());
  for (const ChunkId chunk_id : stripe->GetParityChunkIds()) {
    DiskList& disks = stripe_.parity_disks.emplace_back();
    for (const Replica& replica : context_.GetChunks().GetReplicas(chunk_id))
      disks.push_back(DiskIndex{replica.disk_index});
  }
  const DiskIndex disk = stripe_.GetEncoderDisk();
  encoder_.emplace(term_, throttle_, job_id_, stripe_, StripeWorker::Phase::kEncoding, disk);
  proto::ComputeStripeRequest request;
  request.set_disk_id(context_.GetDiskId(disk));
  request.set_reports_stored_parity(true);
  *request.mutable_stripe() =
      BuildStripeLayout(context_.GetState(), *stripe, [](ChunkId) { return DiskList(); });
  CO_ASSIGN_OR_RETURN(
      const proto::ComputeStripeResponse reply,
      co_await context_.CallServerOfDisk(kComputeStripeMethod, disk, std::move(request)));
  CO_RETURN_IF_ERROR(DecodeError(reply.error()));
  const auto& parities = reply.stored_parities();
  const uint64_t stored_length = parities.empty() ? 0 : parities[0].length();
  if (std::cmp_not_equal(std::ranges::count(parities, stored_length, &proto::ChunkSummary::length),
                         stripe_.parity_disks.size()) ||
      std::cmp_not_equal(parities.size(), stripe_.parity_disks.size()) ||
      stored_length > stripe_.parity_length) {
    co_return absl::AbortedError(
        absl::StrFormat("the stored parity cannot be continued: stripe_id=%d reply={%s}",
                        stripe_.stripe_id, reply.ShortDebugString()));
  }
  StripeSegment segment = {.end = stripe_.parity_length,
                           .offset = stored_length,
                           .crc32cs = Checksums(member_count_ - parities.size())};
  for (const proto::ChunkSummary& parity : parities) segment.crc32cs.push_back(parity.crc32c());
  co_return segment;
}

Task<absl::Status> EncodingJob::CompleteStripe(StripeSegment segment) {
  const bool is_resumed = segment.offset > 0;
  CO_RETURN_IF_ERROR(co_await encoder_.value().ComputeSegment(segment, [] { return true; }));
  // This check only ends a futile job early. The verification repeats it.
  if (!is_resumed) CO_RETURN_IF_ERROR(CheckDataMembers({&segment, 1}).status());
  stripe_.parity_crc32cs.assign(segment.crc32cs.end() - std::ssize(stripe_.parity_disks),
                                segment.crc32cs.end());
  proto::CommitStripe commit;
  commit.set_stripe_id(stripe_.stripe_id);
  for (size_t index = 0; index < stripe_.parity_disks.size(); ++index) {
    proto::ChunkSummary chunk;
    chunk.set_chunk_id(stripe_.parity_chunk_ids[index]);
    chunk.set_length(stripe_.parity_length);
    chunk.set_crc32c(stripe_.parity_crc32cs[index]);
    CO_RETURN_IF_ERROR(co_await DistributeParity(std::move(chunk), stripe_.parity_disks[index]));
    proto::CommitStripe::Parity& parity = *commit.add_parities();
    parity.set_crc32c(stripe_.parity_crc32cs[index]);
    for (const DiskIndex disk : stripe_.parity_disks[index])
      parity.add_stored_disk_ids(context_.GetDiskId(disk));
  }
  encoder_.value().Release();
  CO_RETURN_IF_ERROR(co_await VerifyStripe());
  // Members may have been copied or moved since the start, with regard to their old stripes only.
  CO_ASSIGN_OR_RETURN(const Stripe* const stripe, FindPendingStripe(context_, stripe_.stripe_id));
  if (!stripe->IsCold()) {
    CO_RETURN_IF_ERROR(
        term_.GetStripeSpreads().CheckReplacement(stripe->GetDataChunkIds(), stripe_.parity_disks));
  }
  co_return co_await callbacks_.commit_stripe(std::move(commit));
}

Task<absl::Status> EncodingJob::DistributeParity(proto::ChunkSummary parity, DiskList disks) {
  Transfer transfer = {.disk = stripe_.GetEncoderDisk(), .job_start_time = stripe_.start_time};
  proto::SealReplicasRequest seal;
  seal.set_disk_id(context_.GetDiskId(transfer.disk));
  *seal.add_chunks() = parity;
  CO_RETURN_IF_ERROR(CheckParityOutcome(
      co_await CallForTransfer(term_, kSealReplicasMethod, transfer, seal), seal.disk_id()));
  for (const DiskIndex disk : disks) {
    if (disk == stripe_.GetEncoderDisk()) continue;
    proto::RepairReplicasRequest copy;
    copy.set_disk_id(context_.GetDiskId(disk));
    copy.set_placement_log_index(context_.AddEpochToIndex(stripe_.stripe_id));
    *copy.add_chunks() = parity;
    *copy.add_sources() = LocateDisk(context_.GetServers(), transfer.disk);
    transfer.required_disks = {std::exchange(transfer.disk, disk)};
    const ResourceList resources = term_.GetBudget().ListResources(transfer.required_disks, disk);
    CO_ASSIGN_OR_RETURN(
        const uint64_t rate,
        co_await term_.GetRateQueue().ReserveRate(
            resources, std::bind_front(&EncodingThrottle::GetRateFraction, &throttle_, job_id_),
            throttle_.GetRequestShare()));
    const auto reply = co_await CallAtReservedRate(term_, stripe_.stripe_id, kRepairReplicasMethod,
                                                   transfer, copy, rate, parity.length());
    term_.GetRateQueue().ReleaseRate(resources, rate);
    CO_RETURN_IF_ERROR(CheckParityOutcome(reply, copy.disk_id()));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> EncodingJob::VerifyStripe() {
  CO_RETURN_IF_ERROR(context_.CheckActive());
  DiskList candidates;
  for (const DiskList& disks : stripe_.parity_disks)
    candidates.insert(candidates.end(), disks.begin(), disks.end());
  const auto exclude_server_of = [&](DiskIndex excluded_disk) {
    const DiskCatalog& catalog = context_.GetCatalog();
    const auto excluded_disks = std::ranges::remove_if(candidates, [&](DiskIndex disk) {
      return catalog.GetDisk(disk).server == catalog.GetDisk(excluded_disk).server;
    });
    candidates.erase(excluded_disks.begin(), excluded_disks.end());
  };
  std::deque<StripeWorker> workers;
  const auto add_worker = [&] {
    const DiskIndex disk = ChooseWorkerDisk(term_, throttle_, candidates);
    exclude_server_of(disk);
    workers.emplace_back(term_, throttle_, job_id_, stripe_, StripeWorker::Phase::kVerification,
                         disk);
  };
  exclude_server_of(stripe_.GetEncoderDisk());
  add_worker();
  const auto slow_disks = std::ranges::remove_if(
      candidates, [&](DiskIndex disk) { return context_.GetCatalog().GetDisk(disk).is_slow; });
  candidates.erase(slow_disks.begin(), slow_disks.end());
  std::vector<EncodingThrottle::JobId> slot_ids;
  while (!candidates.empty() && workers.size() < stripe_.parity_length / kMinSegmentBytes &&
         throttle_.HasSpareRate()) {
    slot_ids.push_back(throttle_.AddJob(/*parity_bytes=*/0, member_count_));
    add_worker();
  }
  std::vector<StripeSegment> segments;
  for (uint64_t begin = 0; segments.size() < workers.size(); begin = segments.back().end) {
    const uint64_t end = stripe_.parity_length * (segments.size() + 1) / workers.size();
    segments.push_back({.begin = begin,
                        .end = end == stripe_.parity_length ? end : end - end % kMiB,
                        .crc32cs = Checksums(member_count_)});
  }

  absl::Status status;
  const auto has_no_error = [&] { return status.ok(); };
  TaskGroup tasks(context_.runtime);
  for (size_t index = 1; index < workers.size(); ++index)
    tasks.Spawn(VerifyInSpareSlot(workers[index], slot_ids[index - 1], segments[index], status));
  for (StripeSegment& segment : segments) {
    const absl::Status result = co_await workers.front().ComputeSegment(segment, has_no_error);
    status.Update(result);
    co_await tasks.Join();
  }
  workers.front().Release();
  CO_RETURN_IF_ERROR(status);
  CO_ASSIGN_OR_RETURN(const Checksums stored_crc32cs, CheckDataMembers(segments));
  if (stored_crc32cs == stripe_.parity_crc32cs) co_return absl::OkStatus();
  co_return absl::DataLossError(absl::StrFormat(
      "stored parity differs from the encoded parity: stripe_id=%d", stripe_.stripe_id));
}

Task<> EncodingJob::VerifyInSpareSlot(StripeWorker& worker, EncodingThrottle::JobId slot_id,
                                      StripeSegment& segment, const absl::Status& status) {
  // The job's own worker computes the rest, and meets the error again unless this server caused it.
  (co_await worker.ComputeSegment(segment, [&] {
    return status.ok() && throttle_.HasSlot(slot_id);
  })).IgnoreError();
  worker.Release();
  throttle_.RemoveJob(slot_id);
}

absl::StatusOr<Checksums> EncodingJob::CheckDataMembers(
    std::span<const StripeSegment> segments) const {
  ASSIGN_OR_RETURN(const Stripe* const stripe, FindPendingStripe(context_, stripe_.stripe_id));
  Checksums parity_crc32cs;
  for (size_t index = 0; index < member_count_; ++index) {
    const ChunkRecord& record = *context_.GetChunks().FindChunk(stripe->chunk_ids[index]);
    const bool is_parity = index >= stripe->GetDataChunkIds().size();
    const uint64_t length = is_parity ? stripe_.parity_length : record.length;
    uint32_t crc32c = 0;
    for (const StripeSegment& segment : segments) {
      crc32c = CombineCrc32c(crc32c, segment.crc32cs[index],
                             std::min(segment.end, length) - std::min(segment.begin, length));
    }
    if (is_parity) {
      parity_crc32cs.push_back(crc32c);
    } else if (crc32c != record.crc32c) {
      return absl::DataLossError(absl::StrFormat(
          "stripe member has the wrong CRC: chunk_id=%016x expected_crc32c=%08x actual_crc32c=%08x",
          stripe->chunk_ids[index], record.crc32c, crc32c));
    }
  }
  return parity_crc32cs;
}

}  // namespace rackfs
