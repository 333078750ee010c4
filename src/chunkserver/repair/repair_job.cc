#include "chunkserver/repair/repair_job.h"

#include <algorithm>
#include <bit>
#include <deque>
#include <functional>

#include "chunkserver/repair/partial_copy.h"
#include "chunkserver/replica/replica_sealer.h"

namespace rackfs {
namespace {

constexpr uint64_t kMaxRecordBytes = 1 * kMiB;
static_assert(kMaxChunkBytes / kBlockBytes <= kMaxRecordCount);

// Bounds the time for which a slow job holds the buffer of a batch.
constexpr uint64_t kMaxBatchSeconds = 3;
constexpr Duration kMaxResumableBatchTime = 1s;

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

RateLimit GetRequestLimit(const ChunkserverSettings& settings,
                          const proto::RepairReplicasRequest& request) {
  RateLimit limit = GetRepairRateLimit(settings, request.bytes_per_second());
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

// Records an error in `copy_status` at once, so that the rest of the batch is not paced in vain.
Task<absl::StatusOr<Buffer>> ReadPiece(RepairSources& sources, absl::Status& copy_status,
                                       uint64_t offset, uint64_t length,
                                       RateLimiter::Permit request_permit) {
  absl::StatusOr<Buffer> piece = co_await sources.ReadRange(offset, length);
  request_permit.reset();
  copy_status.Update(piece.status());
  co_return piece;
}

}  // namespace

// One attempt to fill a temporary file.
struct RepairJob::Copy {
  ChunkId chunk_id;
  RepairSources& sources;
  File& file;
  TaskGroup batch_fetches;
  TaskGroup batch_writes;
  absl::Status status;
  // A deque, because running fetches refer to its elements.
  std::deque<RecordHeader> headers;
  // The complete records are written even after an error, for a later attempt.
  bool is_resumable = false;
  // The chunk offsets of the records that are in the file.
  absl::btree_set<uint32_t> written_offsets;

  Record GetLastRecord() const { return headers.empty() ? Record() : headers.back().record; }
};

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
      fetch_mutex_(server.runtime, 1),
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
  absl::Status status = co_await BuildReplica(content, sources, temporary);
  if (status.ok()) {
    status = co_await InstallCompleteReplica(content, path, complete_name, prefix_length);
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

Task<absl::Status> RepairJob::InstallReplica(ReplicaStore::Installation installation) {
  CO_RETURN_IF_ERROR(co_await WaitUntilActive());
  co_return co_await disk_.store.InstallReplica(std::move(installation),
                                                [this] { return CheckActive(); });
}

Task<absl::Status> RepairJob::InstallCompleteReplica(proto::ChunkSummary committed,
                                                     std::string path, ReplicaName name,
                                                     uint64_t prefix_length) {
  // The checksums of the prefix are from memory, and its bytes can be many attempts old.
  if (prefix_length > 0) {
    CO_RETURN_IF_ERROR(co_await VerifyTemporaryFile(committed, path, name, prefix_length));
  }
  ReplicaStore::Installation installation{
      .temporary_path = path, .name = name, .keeps_later_bytes = committed.keeps_later_bytes()};
  const absl::Status status = co_await InstallReplica(installation);
  if (!absl::IsAlreadyExists(status)) co_return status;
  if (prefix_length == 0 || prefix_length < name.length) {
    CO_RETURN_IF_ERROR(co_await VerifyTemporaryFile(committed, path, name, name.length));
  }
  installation.kind = ReplicaStore::CopyKind::kVerified;
  co_return co_await InstallReplica(std::move(installation));
}

Task<absl::Status> RepairJob::VerifyTemporaryFile(proto::ChunkSummary committed, std::string path,
                                                  ReplicaName name, uint64_t length) {
  CO_ASSIGN_OR_RETURN(const Inspection inspection,
                      co_await InspectTemporaryFile(path, name, length));
  if (!inspection.damaged_ranges.empty() || inspection.has_damaged_metadata ||
      (length == name.length && inspection.crc32c != committed.crc32c())) {
    co_return ReportDamagedWrite(path);
  }
  co_return absl::OkStatus();
}

Task<absl::StatusOr<Inspection>> RepairJob::InspectFile(const ReplicaFile& replica,
                                                        uint64_t length) {
  return InspectReplica(replica, 0, length,
                        {.priority = {IoPriority::kRepair, deadline_},
                         .buffer_budget = &disk_.background_read_buffers,
                         .deadline = deadline_,
                         .transfer_bytes = disk_.device.GetTransferBytes()});
}

Task<absl::StatusOr<Inspection>> RepairJob::InspectTemporaryFile(std::string path, ReplicaName name,
                                                                 uint64_t length) {
  // For the read of the index, which is not scheduled by itself.
  CO_ASSIGN_OR_RETURN(IoQueue::Slot slot, co_await disk_.AdmitRepairIo(kBlockBytes, deadline_));
  const auto replica = co_await LoadReplicaFromPath(disk_.device, name, std::move(path));
  slot.reset();
  // DataLoss would mean that the sources lack a block.
  if (!replica.ok()) co_return absl::UnavailableError(replica.status().message());
  co_return co_await InspectFile(**replica, length);
}

absl::Status RepairJob::ReportDamagedWrite(const std::string& path) {
  disk_.monitor.GetCorruptionScore().RecordDamagedWrite();
  return absl::UnavailableError(absl::StrFormat(
      "the disk returned other bytes than were written: disk=%s path=%s", disk_.path, path));
}

Task<absl::Status> RepairJob::StorePartialReplica(proto::ChunkSummary committed,
                                                  RepairSources& sources,
                                                  ReplicaStore::Installation installation) {
  const std::string path = installation.temporary_path;
  CO_RETURN_IF_ERROR(co_await sources.RemoveUnverifiedLocalFiles(request_.has_listed_replicas()));
  PartialCopy copy(
      server_, disk_, sources, committed,
      {.batch_bytes = ChooseBatchBytes(),
       .record_bytes = record_bytes_,
       .piece_bytes = GetPieceBytes(committed.chunk_id()),
       .deadline = deadline_,
       .admit_piece = std::bind_front(&RepairJob::AdmitPiece, this, committed.chunk_id())});
  CO_RETURN_IF_ERROR(co_await copy.WriteFile(path));
  const uint64_t lost_bytes = committed.length() - copy.GetCopiedBytes();
  if (const ReplicaFile* replica = sources.GetLocalReplica()) {
    CO_ASSIGN_OR_RETURN(const Inspection inspection,
                        co_await InspectFile(*replica, committed.length()));
    if (inspection.CountDamagedBytes() <= lost_bytes) co_return absl::OkStatus();
  }
  if (installation.expected_generation) {
    CO_ASSIGN_OR_RETURN(
        const Inspection inspection,
        co_await InspectTemporaryFile(path, installation.name, installation.name.length));
    if (inspection.CountDamagedBytes() != lost_bytes) co_return ReportDamagedWrite(path);
  }
  co_return co_await InstallReplica(std::move(installation));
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

void RepairJob::Resume(const proto::LeaderStamp& stamp, uint64_t bytes_per_second) {
  *request_.mutable_stamp() = stamp;
  request_.set_bytes_per_second(bytes_per_second);
  request_limiter_.SetLimit(GetRequestLimit(server_.options.settings, request_));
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
    if (is_early) return remaining_bytes_ <= request.max_remaining_bytes();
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

Task<absl::Status> RepairJob::BuildReplica(proto::ChunkSummary committed, RepairSources& sources,
                                           TemporaryCopy& temporary) {
  std::deque<RecordHeader> prefix = std::exchange(temporary.records, {});
  const bool is_resumed = !prefix.empty();
  Device& device = disk_.device;
  ReplicaFile replica{
      .device = device, .chunk_id = committed.chunk_id(), .length = committed.length()};
  if (!is_resumed) {
    temporary.initial_failed_flush_count = device.GetFailedFlushCount();
    CO_ASSIGN_OR_RETURN(temporary.file,
                        co_await device.OpenFile(temporary.path, OpenMode::kCreateOrTruncate));
  }
  replica.initial_failed_flush_count = temporary.initial_failed_flush_count;
  replica.file = std::move(temporary.file);
  if (replica.length > record_bytes_) {
    // Batches are written in any order; this keeps them contiguous on the device.
    const uint64_t header_bytes = replica.length / record_bytes_ * kSectorBytes;
    CO_RETURN_IF_ERROR(
        co_await device.Run(replica.file->Preallocate(0, replica.length + header_bytes)));
  }
  std::deque<RecordHeader> resumable_records;
  // A source can match its own checksums and still be wrong. One rotation consults it last.
  for (size_t attempt = 1;; ++attempt) {
    Copy copy{replica.chunk_id, sources, *replica.file, TaskGroup(server_.runtime),
              TaskGroup(server_.runtime)};
    // Only a chunk whose attempts keep failing is worth the space, which must not be the reserve.
    copy.is_resumable =
        (is_resumed || request_.expects_slow_sources()) && !request_.may_use_reserve();
    copy.headers = std::exchange(prefix, {});
    for (const RecordHeader& header : copy.headers)
      copy.written_offsets.insert(header.record.chunk_offset);
    remaining_bytes_ -= std::min(
        remaining_bytes_, EstimateFileBytes(replica.chunk_id, copy.GetLastRecord().GetChunkEnd()));
    absl::Status status = co_await FetchRecords(copy, replica);
    if (status.ok()) status = co_await CheckStoredChecksums(replica, committed);
    if (status.ok()) {
      // The links are free before the last batch is written.
      ++transferred_chunk_count_;
      state_change_.NotifyAll();
    }
    co_await copy.batch_writes.Join();
    const bool is_unreadable = absl::IsDataLoss(copy.status) && !sources.HasSkippedSource();
    const bool is_disk_error =
        absl::IsInternal(copy.status) || absl::IsResourceExhausted(copy.status);
    // The leader cancels a copy to start it again later or faster, often on the same disk.
    const bool keeps_prefix = copy.is_resumable || (is_cancelled_ && !request_.may_use_reserve());
    if (keeps_prefix && !copy.status.ok() && !is_unreadable && !is_disk_error) {
      temporary.records = co_await TruncateToWrittenPrefix(copy);
      temporary.file = replica.file;
    }
    CO_RETURN_IF_ERROR(copy.status);
    if (status.ok()) {
      if (keeps_prefix) resumable_records = std::move(copy.headers);
      break;
    }
    // The source of an earlier attempt may be at fault.
    if (is_resumed) co_return absl::UnavailableError(status.message());
    if (attempt >= sources.GetSourceCount()) co_return status;
    sources.RotateSources();
  }
  const Buffer index = EncodeIndex(replica.chunk_id, replica.index);
  device.GetQueue().ChargeRepairBytes(index.size());
  CO_RETURN_IF_ERROR(co_await device.Run(replica.file->Write(replica.index.GetFileEnd(), {index})));
  CO_RETURN_IF_ERROR(co_await device.SyncFile(*replica.file));
  CO_RETURN_IF_ERROR(device.CheckFlushesSince(replica.initial_failed_flush_count));
  if (!resumable_records.empty()) {
    temporary.records = std::move(resumable_records);
    temporary.file = replica.file;
  }
  co_return absl::OkStatus();
}

Task<std::deque<RecordHeader>> RepairJob::TruncateToWrittenPrefix(Copy& copy) {
  const auto is_written = [&](const RecordHeader& header) {
    return copy.written_offsets.contains(header.record.chunk_offset);
  };
  copy.headers.erase(std::ranges::find_if_not(copy.headers, is_written), copy.headers.end());
  if (copy.headers.empty()) co_return std::deque<RecordHeader>();
  // The next attempt can have another record size, and so a shorter file.
  const absl::Status status =
      co_await disk_.device.Run(copy.file.Truncate(copy.GetLastRecord().GetFileEnd()));
  if (!status.ok()) copy.headers.clear();
  co_return std::move(copy.headers);
}

uint64_t RepairJob::ChooseBatchBytes() const {
  const uint64_t bytes =
      std::min({disk_.device.GetTransferBytes(), kMaxBatchSeconds * request_.bytes_per_second(),
                ComputeStreamBufferBytes(server_.limits.repair_buffer_bytes,
                                         server_.repair_destination_ids.count(disk_.id))});
  return std::max<uint64_t>(bytes / record_bytes_, 1) * record_bytes_;
}

Task<absl::Status> RepairJob::FetchRecords(Copy& copy, ReplicaFile& replica) {
  Semaphore::Permit fetch_lock = co_await fetch_mutex_.Acquire();
  const auto destination = server_.repair_destination_ids.insert(disk_.id);
  while (copy.GetLastRecord().GetChunkEnd() < replica.length && copy.status.ok()) {
    co_await StartBatch(copy, replica.length);
  }
  server_.repair_destination_ids.erase(destination);
  fetch_lock.reset();
  co_await copy.batch_fetches.Join();
  CO_RETURN_IF_ERROR(copy.status);
  replica.index = {};
  for (const RecordHeader& header : copy.headers)
    replica.index.AddRecord(header.record, header.checksums);
  co_return absl::OkStatus();
}

Task<> RepairJob::StartBatch(Copy& copy, uint64_t chunk_length) {
  const uint64_t start = copy.GetLastRecord().GetChunkEnd();
  const uint64_t end = std::min(start + ChooseBatchBytes(), chunk_length);
  // Acquired at once, because jobs with incomplete batches would otherwise deadlock.
  Semaphore::Permit buffer_permit = co_await disk_.repair_buffers.Acquire(end - start, deadline_);
  // Nothing is written after the deadline, so a slow source must not fill one batch until then.
  const TimePoint write_time = server_.runtime.GetTime() + kMaxResumableBatchTime;
  std::vector<PendingRecord> records;
  for (uint64_t offset = start; offset < end && copy.status.ok(); offset += record_bytes_) {
    const Record record = {
        .file_offset = offset == 0 ? 0 : static_cast<uint32_t>(copy.GetLastRecord().GetFileEnd()),
        .chunk_offset = static_cast<uint32_t>(offset),
        .length = static_cast<uint32_t>(std::min(record_bytes_, end - offset))};
    co_await StartRecord(copy, records.emplace_back(&copy.headers.emplace_back(record)));
    if (copy.is_resumable && server_.runtime.GetTime() >= write_time) break;
  }
  copy.batch_fetches.Spawn(FinishBatch(copy, std::move(records), std::move(buffer_permit)));
}

Task<> RepairJob::StartRecord(Copy& copy, PendingRecord& pending) {
  const uint64_t end = pending.header->record.GetChunkEnd();
  const uint64_t piece_bytes = GetPieceBytes(copy.chunk_id);
  for (uint64_t offset = pending.header->record.chunk_offset; offset < end; offset += piece_bytes) {
    const uint64_t length = std::min(piece_bytes, end - offset);
    auto permit = co_await AdmitPiece(copy.chunk_id, length);
    copy.status.Update(permit.status());
    if (!copy.status.ok()) break;
    pending.pieces.push_back(StartTask(
        server_.runtime, ReadPiece(copy.sources, copy.status, offset, length, *std::move(permit))));
  }
}

Task<> RepairJob::FinishBatch(Copy& copy, std::vector<PendingRecord> records,
                              Semaphore::Permit buffer_permit) {
  RecordBatch batch(copy.chunk_id);
  std::vector<uint32_t> record_offsets;
  bool is_consecutive = true;
  for (const auto& [header, pieces] : records) {
    std::vector<Buffer> parts;
    for (const auto& pending_piece : pieces) {
      absl::StatusOr<Buffer> piece = *co_await pending_piece.TakeValue();
      if (piece.ok()) parts.push_back(*std::move(piece));
    }
    if (!copy.status.ok() && !copy.is_resumable) continue;
    const Buffer data = Buffer::Concatenate(parts);
    is_consecutive &= data.size() == header->record.length;
    if (!is_consecutive) continue;
    header->checksums = batch.AddRecord(header->record, data);
    record_offsets.push_back(header->record.chunk_offset);
  }
  if (!copy.status.ok() && !copy.is_resumable) co_return;
  copy.batch_writes.Spawn(
      WriteBatch(copy, std::move(batch), std::move(record_offsets), std::move(buffer_permit)));
}

Task<> RepairJob::WriteBatch(Copy& copy, RecordBatch batch, std::vector<uint32_t> record_offsets,
                             [[maybe_unused]] Semaphore::Permit buffer_permit) {
  const absl::Status status = co_await batch.WriteRecords(server_, disk_, copy.file, deadline_);
  if (status.ok()) copy.written_offsets.insert(record_offsets.begin(), record_offsets.end());
  copy.status.Update(status);
}

}  // namespace rackfs
