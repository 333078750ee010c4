#include "master/encoding/encoding_job.h"

#include <algorithm>
#include <bit>
#include <iterator>

#include <spdlog/spdlog.h>

#include "common/crc32c.h"
#include "common/error_proto.h"
#include "common/metrics.h"
#include "master/encoding/stripe_placement.h"
#include "master/encoding/stripe_sources.h"
#include "protocol/chunkserver_methods.h"
#include "protocol/stripe_layout.h"

namespace rackfs {
namespace {

constexpr int kMaxRangeAttemptCount = 4;
// Below this, the overhead of a fetch exceeds what the budget leaves for it.
constexpr uint64_t kMinRangeBytes = 16 * kKiB;
constexpr Duration kRetryInterval = 1s;

// Returns the number of members that are read at `offset`.
uint32_t CountInputs(const proto::StripeLayout& layout, uint64_t offset) {
  return std::ranges::count_if(layout.members(), [&](const proto::StripeLayout::Member& member) {
    return !member.sources().empty() && member.chunk().length() > offset;
  });
}

absl::StatusOr<const Stripe*> FindStripe(const LeaderContext& context, StripeId stripe_id) {
  RETURN_IF_ERROR(context.CheckActive());
  if (const Stripe* stripe = context.GetState().GetStripes().FindStripe(stripe_id)) return stripe;
  return absl::AbortedError(absl::StrFormat("stripe was aborted: stripe_id=%d", stripe_id));
}

absl::Status CheckParityOutcome(const absl::StatusOr<proto::ReplicaOutcomes>& reply,
                                DiskId disk_id) {
  RETURN_IF_ERROR(reply.status());
  if (reply->outcomes_size() == 1 && reply->outcomes(0) == proto::REPLICA_OUTCOME_OK)
    return absl::OkStatus();
  return absl::UnavailableError(absl::StrFormat("parity was not stored: disk_id=%016x reply={%s}",
                                                disk_id, reply->ShortDebugString()));
}

}  // namespace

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
                                             std::vector<ChunkId> data_chunk_ids) {
  static auto& commits =
      GetCounter("rackfs_master_encoded_stripes_total", "Stripes that were verified and committed");
  static auto& failures =
      GetCounter("rackfs_master_failed_stripes_total", "Attempts to encode a stripe that failed");
  absl::Status status = co_await StartStripe(std::move(code), std::move(data_chunk_ids));
  if (status.ok()) status = co_await CompleteStripe();
  ReleaseServer();
  ReleaseStreams();
  if (!status.ok()) co_await RemovePendingStripe(context_, stripe_id_);
  throttle_.GetOwnedStripeIds().erase(stripe_id_);
  (status.ok() ? commits : failures).Increment();
  if (status.ok()) co_return status;
  spdlog::log(absl::IsDataLoss(status) ? spdlog::level::warn : spdlog::level::info,
              "encoding failed: {}", status.ToString());
  co_return status;
}

DiskIndex EncodingJob::AssignServer(const DiskList& candidates) {
  ReleaseServer();
  const DiskCatalog& catalog = context_.GetCatalog();
  const DiskIndex disk = std::ranges::min(candidates, {}, [&](DiskIndex candidate) {
    return computing_servers_.count(catalog.GetDisk(candidate).server);
  });
  assigned_server_ = catalog.GetDisk(disk).server;
  computing_servers_.insert(*assigned_server_);
  return disk;
}

void EncodingJob::ReleaseServer() {
  if (const auto server = std::exchange(assigned_server_, std::nullopt))
    computing_servers_.erase(computing_servers_.find(*server));
}

DiskIndex EncodingJob::AssignStream(DiskIndex disk) {
  ++throttle_.GetStreamCounts()[disk];
  return stream_disks_.emplace_back(disk);
}

void EncodingJob::ReleaseStreams() {
  for (const DiskIndex disk : std::exchange(stream_disks_, {})) --throttle_.GetStreamCounts()[disk];
}

void EncodingJob::ChooseEncoder() {
  DiskList& first_disks = parity_disks_.front();
  if (first_disks.size() > 1) {
    std::iter_swap(first_disks.begin(), std::ranges::find(first_disks, AssignServer(first_disks)));
    return;
  }
  DiskList candidates;
  for (const DiskList& disks : parity_disks_) candidates.push_back(disks.front());
  first_disks.swap(*std::ranges::find(parity_disks_, DiskList{AssignServer(candidates)}));
}

Task<absl::Status> EncodingJob::StartStripe(proto::StripeCode code,
                                            std::vector<ChunkId> data_chunk_ids) {
  CO_RETURN_IF_ERROR(context_.CheckActive());
  proto::ClusterCommand command;
  proto::StartStripe& start = *command.mutable_start_stripe();
  *start.mutable_code() = std::move(code);
  for (const ChunkId chunk_id : data_chunk_ids) {
    const ChunkRecord* record = context_.GetChunks().FindChunk(chunk_id);
    if (record == nullptr) {
      co_return absl::AbortedError(absl::StrFormat("chunk was deleted: chunk_id=%016x", chunk_id));
    }
    start.add_data_chunk_ids(chunk_id);
    parity_length_ = std::max<uint64_t>(parity_length_, record->length);
  }
  CO_ASSIGN_OR_RETURN(parity_disks_, callbacks_.place_parity());
  if (start.code().storage_class() != proto::STORAGE_CLASS_COLD) {
    CO_RETURN_IF_ERROR(term_.GetStripeSpreads().CheckReplacement(data_chunk_ids, parity_disks_));
  }
  ChooseEncoder();
  for (const DiskList& disks : parity_disks_) {
    proto::StartStripe::ParityPlacement& placement = *start.add_parity_placements();
    for (const DiskIndex disk : disks) placement.add_disk_ids(context_.GetDiskId(disk));
    if (std::ranges::count(disks, GetEncoderDisk()) == 0) {
      placement.set_staging_disk_id(context_.GetDiskId(GetEncoderDisk()));
    }
  }
  CO_ASSIGN_OR_RETURN(stripe_id_, co_await context_.Propose(std::move(command)));
  throttle_.GetOwnedStripeIds().insert(stripe_id_);
  CO_ASSIGN_OR_RETURN(const Stripe* const stripe, FindStripe(context_, stripe_id_));
  parity_chunk_ids_.assign(stripe->GetParityChunkIds().begin(), stripe->GetParityChunkIds().end());
  co_return absl::OkStatus();
}

Task<absl::Status> EncodingJob::CompleteStripe() {
  CO_ASSIGN_OR_RETURN(parity_crc32cs_, co_await RunPhase(Phase::kEncoding, GetEncoderDisk()));
  proto::CommitStripe commit;
  commit.set_stripe_id(stripe_id_);
  for (size_t index = 0; index < parity_disks_.size(); ++index) {
    proto::ChunkSummary chunk;
    chunk.set_chunk_id(parity_chunk_ids_[index]);
    chunk.set_length(parity_length_);
    chunk.set_crc32c(parity_crc32cs_[index]);
    CO_RETURN_IF_ERROR(co_await DistributeParity(std::move(chunk), parity_disks_[index]));
    proto::CommitStripe::Parity& parity = *commit.add_parities();
    parity.set_crc32c(parity_crc32cs_[index]);
    for (const DiskIndex disk : parity_disks_[index])
      parity.add_stored_disk_ids(context_.GetDiskId(disk));
  }
  const auto get_server = [&](DiskIndex disk) {
    return context_.GetCatalog().GetDisk(disk).server;
  };
  DiskList candidates;
  for (const DiskList& disks : parity_disks_) {
    std::ranges::copy_if(disks, std::back_inserter(candidates), [&](DiskIndex disk) {
      return get_server(disk) != get_server(GetEncoderDisk());
    });
  }
  const DiskIndex verifier_disk = AssignServer(candidates);
  CO_ASSIGN_OR_RETURN(const Checksums stored_crc32cs,
                      co_await RunPhase(Phase::kVerification, verifier_disk));
  if (stored_crc32cs != parity_crc32cs_) {
    co_return absl::DataLossError(
        absl::StrFormat("stored parity differs from the encoded parity: stripe_id=%d", stripe_id_));
  }
  // Members may have been copied or moved since the start, with regard to their old stripes only.
  CO_ASSIGN_OR_RETURN(const Stripe* const stripe, FindStripe(context_, stripe_id_));
  if (!stripe->IsCold()) {
    CO_RETURN_IF_ERROR(
        term_.GetStripeSpreads().CheckReplacement(stripe->GetDataChunkIds(), parity_disks_));
  }
  ReleaseServer();
  ReleaseStreams();
  co_return co_await callbacks_.commit_stripe(std::move(commit));
}

Task<absl::StatusOr<EncodingJob::Checksums>> EncodingJob::RunPhase(Phase phase, DiskIndex disk) {
  proto::ComputeStripeRequest request;
  CO_ASSIGN_OR_RETURN(*request.mutable_stripe(), ChooseLayout(phase, /*is_retry=*/false));
  request.set_disk_id(context_.GetDiskId(disk));
  request.set_stores_parity(phase == Phase::kEncoding);
  const proto::StripeLayout& layout = request.stripe();
  Checksums crc32cs(layout.members_size());
  for (uint64_t offset = 0; offset < parity_length_; offset += request.length()) {
    request.set_offset(offset);
    request.set_length(1);
    // A request takes at most a second at the full rate, so that repair can soon have that rate.
    const uint64_t member_rate =
        static_cast<uint64_t>(GetMinCapacity(ListResources(disk, request))) /
        CountInputs(layout, offset);
    const uint64_t length =
        std::bit_floor(std::min(std::max(member_rate, kMinRangeBytes), GetMaxRangeBytes(layout)));
    request.set_length(std::min(length, parity_length_ - offset));
    CO_ASSIGN_OR_RETURN(const Checksums range_crc32cs, co_await ComputeRange(phase, disk, request));
    for (int index = 0; index < layout.members_size(); ++index) {
      crc32cs[index] =
          CombineCrc32c(crc32cs[index], range_crc32cs[index],
                        ClipToMember(layout.members(index).chunk(), offset, request.length()));
    }
  }
  const auto data_count = static_cast<int>(CountDataMembers(layout));
  for (int index = 0; index < data_count; ++index) {
    const proto::ChunkSummary& chunk = layout.members(index).chunk();
    if (crc32cs[index] == chunk.crc32c()) continue;
    co_return absl::DataLossError(absl::StrFormat(
        "stripe member has the wrong CRC: chunk_id=%016x expected_crc32c=%08x actual_crc32c=%08x",
        chunk.chunk_id(), chunk.crc32c(), crc32cs[index]));
  }
  co_return Checksums(crc32cs.begin() + data_count, crc32cs.end());
}

absl::StatusOr<proto::StripeLayout> EncodingJob::ChooseLayout(Phase phase, bool is_retry) {
  ASSIGN_OR_RETURN(const Stripe* const stripe, FindStripe(context_, stripe_id_));
  const std::span<const ChunkId> data_ids = stripe->GetDataChunkIds();
  // Each parity member must contribute to a decoded member, or be compared with the others.
  const std::span<const ChunkId> decoded_ids = data_ids.first(
      phase == Phase::kVerification ? std::min(parity_disks_.size(), data_ids.size()) : 0);
  ReleaseStreams();
  for (const DiskList& disks : parity_disks_)
    AssignStream(phase == Phase::kEncoding ? GetEncoderDisk() : disks.back());
  absl::Status status;
  proto::StripeLayout layout =
      BuildStripeLayout(context_.GetState(), *stripe, [&](ChunkId chunk_id) -> DiskList {
        if (std::ranges::count(decoded_ids, chunk_id) +
                std::ranges::count(parity_chunk_ids_, chunk_id) >
            0)
          return {};
        if (DiskList disks = ListGoodDisks(context_, chunk_id); !disks.empty()) {
          std::swap(disks.front(), disks[context_.runtime.GetRandomBelow(disks.size())]);
          return {AssignStream(std::ranges::min(disks, {}, [&](DiskIndex disk) {
            return is_retry ? 0 : throttle_.GetStreamCounts()[disk];
          }))};
        }
        status = absl::UnavailableError(
            absl::StrFormat("stripe member has no good replica: chunk_id=%016x", chunk_id));
        return {};
      });
  RETURN_IF_ERROR(status);
  for (size_t index = 0; index < parity_disks_.size(); ++index) {
    proto::StripeLayout::Member& parity =
        *layout.mutable_members(static_cast<int>(data_ids.size() + index));
    parity.mutable_chunk()->set_length(parity_length_);
    if (phase == Phase::kEncoding) continue;
    parity.mutable_chunk()->set_crc32c(parity_crc32cs_[index]);
    *parity.add_sources() = LocateDisk(context_.GetServers(), parity_disks_[index].back());
  }
  return layout;
}

template <typename Request, typename Response>
Task<absl::StatusOr<Response>> EncodingJob::CallWithRate(Method<Request, Response> method,
                                                         DiskIndex disk, Request request,
                                                         ResourceList resources,
                                                         uint64_t byte_count) {
  CO_ASSIGN_OR_RETURN(
      const uint64_t rate,
      co_await term_.GetRateQueue().ReserveRate(
          resources, std::bind_front(&EncodingThrottle::GetRateFraction, &throttle_, job_id_),
          throttle_.GetRequestShare()));
  request.set_bytes_per_second(rate);
  absl::StatusOr<Response> reply;
  // After an abort, the request could create a replica whose deletion has already been executed.
  if (const absl::Status status = FindStripe(context_, stripe_id_).status(); !status.ok()) {
    reply = status;
  } else {
    const TimePoint end_time = context_.GetTime() + FromSeconds(static_cast<double>(byte_count) /
                                                                static_cast<double>(rate));
    reply = co_await context_.CallServerOfDisk(
        method, disk, std::move(request), GetTransferTimeout(byte_count, /*chunk_count=*/1, rate));
    // The server may still be fetching at the reserved rate.
    if (!reply.ok()) co_await context_.Sleep(end_time - context_.GetTime());
  }
  term_.GetBudget().ReleaseRate(resources, rate);
  co_return reply;
}

Task<absl::StatusOr<EncodingJob::Checksums>> EncodingJob::ComputeRange(
    Phase phase, DiskIndex disk, proto::ComputeStripeRequest& request) {
  for (int attempt = 1;; ++attempt) {
    const uint64_t byte_count = request.length() * CountInputs(request.stripe(), request.offset());
    const auto reply = co_await CallWithRate(kComputeStripeMethod, disk, request,
                                             ListResources(disk, request), byte_count);
    absl::Status status = reply.ok() ? DecodeError(reply->error()) : reply.status();
    if (status.ok() && reply->crc32cs_size() != request.stripe().members_size()) {
      status = absl::InternalError(
          absl::StrFormat("malformed reply: member_count=%d crc32c_count=%d",
                          request.stripe().members_size(), reply->crc32cs_size()));
    }
    if (status.ok()) co_return Checksums(reply->crc32cs().begin(), reply->crc32cs().end());
    if (attempt == kMaxRangeAttemptCount) co_return status;
    co_await context_.Sleep(kRetryInterval);
    CO_ASSIGN_OR_RETURN(*request.mutable_stripe(), ChooseLayout(phase, /*is_retry=*/true));
  }
}

ResourceList EncodingJob::ListResources(DiskIndex disk,
                                        const proto::ComputeStripeRequest& request) {
  // The members that reach the end of the range share the whole rate there.
  const uint32_t input_count =
      CountInputs(request.stripe(), request.offset() + request.length() - 1);
  return ListStripeResources(context_.GetServers(), term_.GetBudget(), request.stripe(), disk,
                             request.offset(), input_count,
                             request.stores_parity() ? parity_disks_.size() : 0);
}

Task<absl::Status> EncodingJob::DistributeParity(proto::ChunkSummary parity, DiskList disks) {
  DiskIndex source = GetEncoderDisk();
  proto::SealReplicasRequest seal;
  seal.set_disk_id(context_.GetDiskId(source));
  *seal.add_chunks() = parity;
  CO_RETURN_IF_ERROR(CheckParityOutcome(
      co_await context_.CallServerOfDisk(kSealReplicasMethod, source, seal), seal.disk_id()));
  for (const DiskIndex disk : disks) {
    if (disk == GetEncoderDisk()) continue;
    proto::RepairReplicasRequest copy;
    copy.set_disk_id(context_.GetDiskId(disk));
    copy.set_placement_log_index(context_.AddEpochToIndex(stripe_id_));
    *copy.add_chunks() = parity;
    *copy.add_sources() = LocateDisk(context_.GetServers(), source);
    const ResourceList resources =
        term_.GetBudget().ListResources({std::exchange(source, disk)}, disk);
    CO_RETURN_IF_ERROR(CheckParityOutcome(
        co_await CallWithRate(kRepairReplicasMethod, disk, copy, resources, parity.length()),
        copy.disk_id()));
  }
  co_return absl::OkStatus();
}

}  // namespace rackfs
