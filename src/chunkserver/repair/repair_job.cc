#include "chunkserver/repair/repair_job.h"

#include <algorithm>
#include <bit>
#include <functional>

#include "chunkserver/repair/partial_copy.h"
#include "chunkserver/replica/replica_sealer.h"
#include "protocol/stripe_layout.h"

namespace rackfs {
namespace {

constexpr uint64_t kMaxRecordBytes = 1 * kMiB;
static_assert(kMaxChunkBytes / kBlockBytes <= kMaxRecordCount);

// A chunk takes one slot for each MiB, and at most half of them.
constexpr uint64_t kChunkSlotCount = 32;

// Enough fetches to keep the share of a source's disk in use.
constexpr uint64_t kContinuationSlotCount = 3;

// For slow sources. A source reads at most 128 pieces at a time, so each fetch meets its deadline
// on a disk of 250 kB/s. A healthy source with a round trip of 2 ms still delivers 60 MB/s.
constexpr uint64_t kSlowSourcePieceBytes = 8 * kKiB;
constexpr uint64_t kSlowSourceRunningBytes = 16 * kSlowSourcePieceBytes;
// A failed attempt keeps only whole records. Their headers take 3% of the file.
constexpr uint64_t kSlowSourceRecordBytes = 128 * kKiB;

// Returns the bytes that the job may have to fetch for each byte of a chunk.
uint64_t CountInputs(const proto::RepairReplicasRequest& request) {
  return request.has_stripe() ? CountDataMembers(request.stripe()) : 1;
}

RateLimit GetRequestLimit(const ChunkserverSettings& settings,
                          const proto::RepairReplicasRequest& request) {
  RateLimit limit = GetRepairRateLimit(
      settings, std::max<uint64_t>(request.bytes_per_second() / CountInputs(request), 1));
  if (request.expects_slow_sources()) {
    limit.max_running_bytes = std::min(limit.max_running_bytes, kSlowSourceRunningBytes);
  }
  return limit;
}

// A one-second window holds only whole pieces, so a piece should be short. Below 16 KiB, the
// overhead of a fetch costs more than that.
uint64_t ChoosePieceBytes(const RateLimiter& limiter) {
  const uint64_t min_bytes = limiter.GetTransferBytes(kSectorBytes, 16 * kKiB, 100ms);
  return limiter.GetTransferBytes(min_bytes, kMaxRecordBytes, 25ms);
}

}  // namespace

RepairJob::RepairJob(ServerContext& server, ServedDisk& disk, proto::RepairReplicasRequest request,
                     TimePoint deadline)
    : server_(server),
      disk_(disk),
      request_(std::move(request)),
      deadline_(deadline),
      request_limiter_(server.runtime, GetRequestLimit(server.options.settings, request_)),
      record_bytes_(std::clamp(
          std::min(std::bit_floor(request_.bytes_per_second()), disk.device.GetTransferBytes()),
          kBlockBytes, request_.expects_slow_sources() ? kSlowSourceRecordBytes : kMaxRecordBytes)),
      piece_bytes_(
          std::min({request_.expects_slow_sources() ? kSlowSourcePieceBytes : record_bytes_,
                    ChoosePieceBytes(request_limiter_), ChoosePieceBytes(server.ingress_cap)})),
      chunk_slots_(server.runtime, kChunkSlotCount),
      writer_(server, disk, *this, request_, record_bytes_, deadline),
      installer_(disk, *this, deadline),
      continuation_slots_(server.runtime, kContinuationSlotCount),
      state_change_(server.runtime) {
  for (const proto::ChunkSummary& chunk : request_.chunks()) {
    const auto& sizes = request_.expected_file_sizes();
    const auto size = std::ranges::find(sizes, chunk.chunk_id(), &proto::ReplicaFileSize::chunk_id);
    if (size != sizes.end() && chunk.length() > 0) {
      file_size_ratios_[chunk.chunk_id()] =
          static_cast<double>(
              std::clamp(size->file_bytes(), chunk.length(), kMaxReplicaFileBytes)) /
          static_cast<double>(chunk.length());
    }
    remaining_bytes_ += EstimateFileBytes(chunk.chunk_id(), chunk.length());
  }
  for (const proto::ReplicaLocation& location : request_.sources()) {
    remote_sources_.push_back({location});
  }
  if (request_.has_stripe()) {
    stripe_reader_.emplace(server, disk, request_.stripe(), request_.bytes_per_second(), deadline);
    if (request_.has_spare_sources())
      stripe_reader_->SetAlternative({Alternative::Kind::kOtherTask});
  }
}

Task<absl::Status> RepairJob::RepairChunk(proto::ChunkSummary committed) {
  const Semaphore::Permit slots = co_await chunk_slots_.Acquire(
      std::clamp<uint64_t>(committed.length() / kMiB, 1, kChunkSlotCount / 2));
  CO_RETURN_IF_ERROR(co_await WaitUntilActive());
  const SpaceUse use = request_.may_use_reserve() ? SpaceUse::kUrgentRepair : SpaceUse::kOrdinary;
  absl::Status space_status = disk_.monitor.ReserveSpace(committed.length(), use);
  if (absl::IsResourceExhausted(space_status) &&
      co_await disk_.interrupted_copies.RemoveAllCopies()) {
    space_status = disk_.monitor.ReserveSpace(committed.length(), use);
  }
  CO_RETURN_IF_ERROR(space_status);
  const ReplicaName name{.chunk_id = committed.chunk_id(),
                         .placement_index = request_.placement_log_index(),
                         .length = static_cast<uint32_t>(committed.length()),
                         .is_sealed = true};
  TemporaryCopy temporary{.path = FormatTemporaryPath(name.chunk_id, server_.runtime.GetRandom())};
  RepairSources sources(server_, disk_, name.chunk_id, remote_sources_, request_limiter_,
                        deadline_);
  sources.SetContinuationSlots(continuation_slots_);
  if (stripe_reader_) {
    sources.SetDecoder(
        std::bind_front(&StripeReader::DecodeRange, &*stripe_reader_, name.chunk_id));
  } else if (request_.has_spare_sources()) {
    // A source reads padding at the rate, but does not send it.
    sources.SetAlternative({Alternative::Kind::kOtherTask,
                            request_.bytes_per_second() / EstimateFileBytes(name.chunk_id, 1)});
  }
  if (file_size_ratios_.contains(name.chunk_id)) {
    // The margin is for the record headers of an ordinary replica.
    sources.SetMaxFileBytes(EstimateFileBytes(name.chunk_id, name.length) * 9 / 8 + kBlockBytes);
  }
  const std::optional<uint64_t> initial_generation = disk_.store.FindGeneration(name.chunk_id);
  co_await sources.AddLocalReplica(committed);

  proto::ChunkSummary content = committed;
  if (const ReplicaFile* replica = sources.GetLocalReplica()) {
    CO_ASSIGN_OR_RETURN(content, co_await AddLaterBytes(*replica, committed, IoPriority::kRepair));
  }
  if (const auto ratio = file_size_ratios_.find(name.chunk_id); ratio != file_size_ratios_.end()) {
    // The later bytes are a part of the file that is copied, so they are not padding.
    ratio->second = std::max(1.0, ratio->second * (static_cast<double>(committed.length()) /
                                                   static_cast<double>(content.length())));
  }
  ReplicaName complete_name = name;
  complete_name.length = static_cast<uint32_t>(content.length());

  if (auto copy = disk_.interrupted_copies.TakeCopy(content)) temporary = *std::move(copy);
  const std::string path = temporary.path;
  const uint64_t prefix_length =
      temporary.records.empty() ? 0 : temporary.records.back().record.GetChunkEnd();
  absl::Status status = co_await writer_.BuildReplica(content, sources, temporary);
  if (status.ok()) {
    status =
        co_await installer_.InstallCompleteReplica(content, path, complete_name, prefix_length);
    // Unless the job was interrupted, a failure is that of the file or the disk.
    if (CheckActive().ok()) temporary.records.clear();
  }
  if (status.ok()) {
    // An overlapping job may have left its prefix.
    co_await disk_.interrupted_copies.RemoveCopy(name.chunk_id);
    co_return status;
  }
  if (absl::IsDataLoss(status) && !sources.HasSkippedSource() && request_.allows_partial_copy()) {
    const absl::Status partial_status = co_await StorePartialReplica(
        committed, sources, {path, name, ReplicaStore::CopyKind::kPartial, initial_generation});
    if (partial_status.ok()) {
      partial_chunk_ids_.insert(name.chunk_id);
    } else {
      status = partial_status;
    }
  }
  if (const uint64_t file_bytes = sources.GetExceedingFileBytes(); file_bytes > 0) {
    proto::ReplicaFileSize& size = *exceeding_file_sizes_.Add();
    size.set_chunk_id(name.chunk_id);
    size.set_file_bytes(file_bytes);
  }
  // No attempt follows if an overlapping job has installed the chunk, or the replica was deleted.
  if (disk_.store.FindGeneration(name.chunk_id) != initial_generation ||
      disk_.store.FindDeletionIndex(name.chunk_id) > name.placement_index) {
    temporary.records.clear();
  }
  co_await disk_.interrupted_copies.KeepOrRemoveCopy(content, std::move(temporary));
  if (absl::IsDataLoss(status) && !sources.HasSkippedSource()) co_return status;
  co_return absl::UnavailableError(status.message());
}

Task<absl::Status> RepairJob::StorePartialReplica(proto::ChunkSummary committed,
                                                  RepairSources& sources,
                                                  ReplicaStore::Installation installation) {
  const std::string path = installation.temporary_path;
  CO_RETURN_IF_ERROR(co_await sources.RemoveUnverifiedLocalFiles(request_.has_listed_replicas()));
  if (stripe_reader_) stripe_reader_->CheckEachRange();
  PartialCopy copy(
      server_, disk_, sources, committed,
      {.batch_bytes = writer_.ChooseBatchBytes(),
       .record_bytes = record_bytes_,
       .piece_bytes = GetPieceBytes(committed.chunk_id()),
       .deadline = deadline_,
       .admit_piece = std::bind_front(&RepairJob::AdmitPiece, this, committed.chunk_id())});
  CO_RETURN_IF_ERROR(co_await copy.WriteFile(path));
  const uint64_t lost_bytes = committed.length() - copy.GetCopiedBytes();
  if (const ReplicaFile* replica = sources.GetLocalReplica()) {
    CO_ASSIGN_OR_RETURN(const Inspection inspection,
                        co_await installer_.InspectFile(*replica, committed.length()));
    if (inspection.CountDamagedBytes() <= lost_bytes) co_return absl::OkStatus();
  }
  if (installation.expected_generation) {
    CO_ASSIGN_OR_RETURN(const Inspection inspection,
                        co_await installer_.InspectTemporaryFile(path, installation.name,
                                                                 installation.name.length));
    if (inspection.CountDamagedBytes() != lost_bytes) co_return installer_.ReportDamagedWrite(path);
  }
  co_return co_await installer_.InstallReplica(std::move(installation));
}

uint64_t RepairJob::EstimateFileBytes(ChunkId chunk_id, uint64_t length) const {
  const auto ratio = file_size_ratios_.find(chunk_id);
  if (ratio == file_size_ratios_.end()) return length;
  return static_cast<uint64_t>(ratio->second * static_cast<double>(length));
}

uint64_t RepairJob::GetPieceBytes(ChunkId chunk_id) const {
  const uint64_t size_ratio = EstimateFileBytes(chunk_id, piece_bytes_) / piece_bytes_;
  return std::max<uint64_t>(piece_bytes_ / std::bit_floor(size_ratio), 1);
}

Task<absl::StatusOr<RateLimiter::Permit>> RepairJob::AdmitPiece(ChunkId chunk_id, uint64_t length) {
  // The rate is also reserved on the disk of the source, which reads the padding.
  const uint64_t file_bytes = EstimateFileBytes(chunk_id, length);
  CO_ASSIGN_OR_RETURN(RateLimiter::Permit permit,
                      co_await request_limiter_.Acquire(EstimateWireBytes(file_bytes), deadline_));
  CO_RETURN_IF_ERROR(co_await WaitUntilActive());
  remaining_bytes_ -= std::min(remaining_bytes_, file_bytes);
  state_change_.NotifyAll();
  co_return permit;
}

void RepairJob::RecordSkippedBytes(ChunkId chunk_id, uint64_t length) {
  remaining_bytes_ -= std::min(remaining_bytes_, EstimateFileBytes(chunk_id, length));
}

void RepairJob::RecordTransferEnd() {
  ++transferred_chunk_count_;
  state_change_.NotifyAll();
}

void RepairJob::Resume(const proto::LeaderStamp& stamp, uint64_t bytes_per_second) {
  *request_.mutable_stamp() = stamp;
  request_.set_bytes_per_second(bytes_per_second);
  request_limiter_.SetLimit(GetRequestLimit(server_.options.settings, request_));
  if (stripe_reader_) stripe_reader_->SetRate(bytes_per_second);
  resume_deadline_.reset();
  state_change_.NotifyAll();
}

void RepairJob::Cancel() {
  is_cancelled_ = true;
  state_change_.NotifyAll();
}

void RepairJob::SetOutcomes(proto::ReplicaOutcomes outcomes) {
  for (const proto::ChunkSummary& chunk : request_.chunks()) {
    if (partial_chunk_ids_.contains(chunk.chunk_id())) {
      outcomes.set_outcomes(outcomes.chunk_ids_size(), proto::REPLICA_OUTCOME_PARTIAL);
    }
    outcomes.add_chunk_ids(chunk.chunk_id());
  }
  *outcomes.mutable_exceeding_file_sizes() = exceeding_file_sizes_;
  outcomes_ = std::move(outcomes);
  state_change_.NotifyAll();
}

Task<absl::StatusOr<proto::ReplicaOutcomes>> RepairJob::WaitForReply(
    const proto::RepairReplicasRequest& request) {
  const bool is_early = request.max_remaining_bytes() > 0;
  const auto is_reply_due = [&] {
    if (is_early) return remaining_bytes_ <= request.max_remaining_bytes() / CountInputs(request_);
    return request.has_max_remaining_bytes() && transferred_chunk_count_ == request_.chunks_size();
  };
  while (!outcomes_ && !is_reply_due()) {
    CO_RETURN_IF_ERROR(server_.fence.CheckStamp(request.stamp()));
    if (const absl::Status status = disk_.monitor.CheckResponsive();
        is_cancelled_ && !status.ok()) {
      // The job starts no further fetch, so the leader can reuse its rate.
      co_await request_limiter_.WaitUntilIdle(deadline_);
      co_return status;
    }
    co_await state_change_.Wait();
  }
  if (outcomes_ || !is_early) co_await request_limiter_.WaitUntilIdle(deadline_);
  proto::ReplicaOutcomes reply = outcomes_.value_or(proto::ReplicaOutcomes());
  reply.set_is_running(!outcomes_);
  if (!outcomes_) reply.set_remaining_bytes(remaining_bytes_ * CountInputs(request_));
  co_return reply;
}

Task<absl::Status> RepairJob::WaitUntilActive() {
  if (CheckActive().ok()) co_return absl::OkStatus();
  resume_deadline_ =
      resume_deadline_.value_or(server_.runtime.GetTime() + server_.options.settings.stall_timeout);
  const TimePoint deadline = std::min(deadline_, *resume_deadline_);
  state_change_.NotifyAll();
  co_await state_change_.WaitUntil([this] { return is_cancelled_ || CheckActive().ok(); },
                                   deadline);
  co_return CheckActive();
}

absl::Status RepairJob::CheckActive() const {
  if (is_cancelled_) return absl::UnavailableError("the leader has cancelled the repair request");
  if (server_.runtime.GetTime() >= deadline_) {
    return absl::DeadlineExceededError("repair request has expired");
  }
  return server_.fence.CheckStamp(request_.stamp());
}

}  // namespace rackfs
