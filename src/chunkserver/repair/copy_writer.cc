#include "chunkserver/repair/copy_writer.h"

#include <algorithm>

#include <absl/container/btree_set.h>

#include "chunkserver/replica/replica_sealer.h"

namespace rackfs {
namespace {

// Bounds the time for which a slow job holds the buffer of a batch.
constexpr uint64_t kMaxBatchSeconds = 3;
constexpr Duration kMaxResumableBatchTime = 1s;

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
struct CopyWriter::Copy {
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

Task<absl::Status> CopyWriter::BuildReplica(proto::ChunkSummary committed, RepairSources& sources,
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
    control_.RecordSkippedBytes(replica.chunk_id, copy.GetLastRecord().GetChunkEnd());
    absl::Status status = co_await FetchRecords(copy, replica);
    if (status.ok()) status = co_await CheckStoredChecksums(replica, committed);
    // The links are free before the last batch is written.
    if (status.ok()) control_.RecordTransferEnd();
    co_await copy.batch_writes.Join();
    const bool is_unreadable = absl::IsDataLoss(copy.status) && !sources.HasSkippedSource();
    const bool is_disk_error =
        absl::IsInternal(copy.status) || absl::IsResourceExhausted(copy.status);
    // The leader cancels a copy to start it again later or faster, often on the same disk.
    const bool keeps_prefix =
        copy.is_resumable || (control_.IsCancelled() && !request_.may_use_reserve());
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

Task<std::deque<RecordHeader>> CopyWriter::TruncateToWrittenPrefix(Copy& copy) {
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

uint64_t CopyWriter::ChooseBatchBytes() const {
  const uint64_t bytes =
      std::min({disk_.device.GetTransferBytes(), kMaxBatchSeconds * request_.bytes_per_second(),
                ComputeStreamBufferBytes(server_.limits.repair_buffer_bytes,
                                         server_.repair_destination_ids.count(disk_.id))});
  return std::max<uint64_t>(bytes / record_bytes_, 1) * record_bytes_;
}

Task<absl::Status> CopyWriter::FetchRecords(Copy& copy, ReplicaFile& replica) {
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

Task<> CopyWriter::StartBatch(Copy& copy, uint64_t chunk_length) {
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

Task<> CopyWriter::StartRecord(Copy& copy, PendingRecord& pending) {
  const uint64_t end = pending.header->record.GetChunkEnd();
  const uint64_t piece_bytes = control_.GetPieceBytes(copy.chunk_id);
  for (uint64_t offset = pending.header->record.chunk_offset; offset < end; offset += piece_bytes) {
    const uint64_t length = std::min(piece_bytes, end - offset);
    auto permit = co_await control_.AdmitPiece(copy.chunk_id, length);
    copy.status.Update(permit.status());
    if (!copy.status.ok()) break;
    pending.pieces.push_back(StartTask(
        server_.runtime, ReadPiece(copy.sources, copy.status, offset, length, *std::move(permit))));
  }
}

Task<> CopyWriter::FinishBatch(Copy& copy, std::vector<PendingRecord> records,
                               Semaphore::Permit buffer_permit) {
  RecordBatch batch(copy.chunk_id);
  std::vector<uint32_t> record_offsets;
  bool is_consecutive = true;
  for (const auto& [header, pieces] : records) {
    std::vector<Buffer> parts;
    uint64_t byte_count = 0;
    for (const auto& pending_piece : pieces) {
      absl::StatusOr<Buffer> piece = *co_await pending_piece.TakeValue();
      if (piece.ok()) byte_count += parts.emplace_back(*std::move(piece)).size();
    }
    if (!copy.status.ok() && !copy.is_resumable) continue;
    is_consecutive &= byte_count == header->record.length;
    if (!is_consecutive) continue;
    header->checksums = co_await batch.AddRecord(disk_.device, header->record, std::move(parts));
    record_offsets.push_back(header->record.chunk_offset);
  }
  if (!copy.status.ok() && !copy.is_resumable) co_return;
  copy.batch_writes.Spawn(
      WriteBatch(copy, std::move(batch), std::move(record_offsets), std::move(buffer_permit)));
}

Task<> CopyWriter::WriteBatch(Copy& copy, RecordBatch batch, std::vector<uint32_t> record_offsets,
                              [[maybe_unused]] Semaphore::Permit buffer_permit) {
  const absl::Status status = co_await batch.WriteRecords(server_, disk_, copy.file, deadline_);
  if (status.ok()) copy.written_offsets.insert(record_offsets.begin(), record_offsets.end());
  copy.status.Update(status);
}

}  // namespace rackfs
