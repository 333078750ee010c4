#include "chunkserver/replica_writer.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "chunkserver/replica_format.h"

namespace rackfs {
namespace {

// A batch stops growing at these bounds. The second keeps it within one pwritev() call.
constexpr uint64_t kMaxBatchBytes = 4 * kMiB;
constexpr size_t kMaxBatchPartCount = 512;

// A batch up to this size is synced by the operation that writes it, unless more records wait. A
// larger one is probably part of a stream, whose next write should overlap the sync.
constexpr uint64_t kMaxSyncedBatchBytes = 256 * kKiB;

}  // namespace

absl::Status MakeNotWritableError(ChunkId chunk_id, std::string_view cause) {
  return WithReason(absl::FailedPreconditionError(absl::StrFormat(
                        "replica is not writable: chunk_id=%016x cause=%s", chunk_id, cause)),
                    ErrorReason::kChunkSealed);
}

ReplicaWriter::ReplicaWriter(std::shared_ptr<ReplicaFile> replica)
    : replica_(std::move(replica)), device_(replica_->device), progress_(device_.GetRuntime()) {
  replica_->is_synced = true;
}

absl::Status ReplicaWriter::Append(uint64_t offset, const Buffer& data,
                                   std::span<const uint32_t> checksums,
                                   BufferTicket buffer_ticket) {
  RETURN_IF_ERROR(status_);
  ReplicaIndex& index = replica_->index;
  if (offset < index.GetChunkEnd()) return CheckRepetition(offset, data.size(), checksums);
  if (offset > index.GetChunkEnd()) {
    return absl::OutOfRangeError(absl::StrFormat(
        "write beyond the end of the replica: chunk_id=%016x expected_offset=%d actual_offset=%d",
        replica_->chunk_id, index.GetChunkEnd(), offset));
  }
  if (index.GetRecords().size() == kMaxRecordCount) {
    return MakeNotWritableError(replica_->chunk_id, "record count limit reached");
  }
  const Record record = index.GetNextRecord(data.size());
  index.AddRecord(record, checksums);
  queue_.push_back({record, EncodeRecord(replica_->chunk_id, record, checksums, data),
                    std::move(buffer_ticket)});
  if (!std::exchange(is_writing_, true)) device_.GetRuntime().Spawn(RunWrites(shared_from_this()));
  return absl::OkStatus();
}

absl::Status ReplicaWriter::CheckRepetition(uint64_t offset, uint64_t length,
                                            std::span<const uint32_t> checksums) const {
  const ReplicaIndex& index = replica_->index;
  const size_t record_index = index.FindRecord(offset);
  const Record& record = index.GetRecords()[record_index];
  if (record.chunk_offset == offset && record.length == length &&
      std::ranges::equal(index.GetChecksums(record_index), checksums)) {
    return absl::OkStatus();
  }
  return absl::AlreadyExistsError(
      absl::StrFormat("write differs from an earlier write: chunk_id=%016x offset=%d length=%d",
                      replica_->chunk_id, offset, length));
}

Task<absl::Status> ReplicaWriter::WaitUntilDurable(uint64_t length, TimePoint deadline) {
  co_await progress_.WaitUntil([&] { return IsStopped() || replica_->length >= length; }, deadline);
  if (replica_->length >= length) co_return absl::OkStatus();
  CO_RETURN_IF_ERROR(status_);
  co_return absl::DeadlineExceededError(absl::StrFormat(
      "disk did not sync the write in time: chunk_id=%016x length=%d durable_length=%d",
      replica_->chunk_id, length, replica_->length));
}

void ReplicaWriter::Stop(absl::Status reason) {
  status_.Update(std::move(reason));
  queue_.clear();
  progress_.NotifyAll();
}

Task<> ReplicaWriter::WaitUntilIdle() {
  while (!IsIdle()) co_await progress_.Wait();
}

void ReplicaWriter::StartSyncing() {
  if (!std::exchange(is_syncing_, true)) device_.GetRuntime().Spawn(RunSyncs(shared_from_this()));
}

Task<> ReplicaWriter::RunWrites([[maybe_unused]] std::shared_ptr<ReplicaWriter> self) {
  while (!queue_.empty()) {
    Task<absl::Status> step = replica_->file ? WriteBatch() : CreateFile();
    const absl::Status status = co_await step;
    if (status.ok()) {
      StartSyncing();
    } else {
      spdlog::warn("write of chunk {:016x} failed: {}", replica_->chunk_id, status.ToString());
      Stop(status);
    }
  }
  is_writing_ = false;
  if (IsIdle()) progress_.NotifyAll();
}

Task<> ReplicaWriter::RunSyncs([[maybe_unused]] std::shared_ptr<ReplicaWriter> self) {
  while (!IsStopped() && (!is_directory_synced_ || replica_->length < written_length_)) {
    if (const absl::Status status = co_await SyncWrittenRecords(); !status.ok()) {
      spdlog::warn("sync of chunk {:016x} failed: {}", replica_->chunk_id, status.ToString());
      Stop(status);
    }
    progress_.NotifyAll();
  }
  is_syncing_ = false;
  progress_.NotifyAll();
}

Task<absl::Status> ReplicaWriter::CreateFile() {
  const ReplicaName name{.chunk_id = replica_->chunk_id};
  CO_ASSIGN_OR_RETURN(replica_->file,
                      co_await device_.OpenFile(name.FormatPath(), OpenMode::kCreateNew));
  co_return absl::OkStatus();
}

Task<absl::Status> ReplicaWriter::WriteBatch() {
  // The batch is formed after this wait, so a busy disk gets fewer and larger writes.
  const Semaphore::Permit slot = co_await device_.AcquireClientSlot();
  if (queue_.empty()) co_return absl::OkStatus();
  const uint64_t file_offset = queue_.front().record.file_offset;
  std::vector<QueuedRecord> batch;
  std::vector<Buffer> parts;
  while (!queue_.empty() && queue_.front().record.file_offset - file_offset < kMaxBatchBytes &&
         parts.size() < kMaxBatchPartCount) {
    std::ranges::move(queue_.front().parts, std::back_inserter(parts));
    batch.push_back(std::move(queue_.front()));
    queue_.pop_front();
  }
  const Record& last_record = batch.back().record;
  // The kernel reports an error to only one of two concurrent syncs, so they must not overlap.
  const bool should_sync = !is_syncing_ && is_directory_synced_ && queue_.empty() &&
                           last_record.GetFileEnd() - file_offset <= kMaxSyncedBatchBytes;
  File& file = *replica_->file;
  Task<absl::Status> write = should_sync ? file.WriteAndSync(file_offset, std::move(parts))
                                         : file.Write(file_offset, std::move(parts));
  CO_RETURN_IF_ERROR(co_await device_.Run(std::move(write)));
  written_length_ = last_record.GetChunkEnd();
  if (should_sync) replica_->length = written_length_;
  co_return absl::OkStatus();
}

Task<absl::Status> ReplicaWriter::SyncWrittenRecords() {
  // The directory sync overlaps the first write.
  if (!std::exchange(is_directory_synced_, true)) co_return co_await device_.SyncReplicaDirectory();
  const uint64_t length = written_length_;
  CO_RETURN_IF_ERROR(co_await device_.Run(replica_->file->Sync()));
  replica_->length = length;
  co_return absl::OkStatus();
}

}  // namespace rackfs
