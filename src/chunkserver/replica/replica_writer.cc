#include "chunkserver/replica/replica_writer.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "chunkserver/replica/replica_format.h"
#include "common/crc32c.h"
#include "protocol/block_checksums.h"

namespace rackfs {
namespace {

// A batch stops growing at these bounds. The second keeps it within one pwritev() call.
constexpr uint64_t kMaxBatchBytes = kWriteBurstBytes;
constexpr size_t kMaxBatchPartCount = 512;

// The time for which a batch waits for the next frame of a burst, which shares busy links.
constexpr Duration kMaxFrameInterval = 250ms;

// A preallocation is at most this multiple of the file's size. Without it, concurrent replicas
// interleave on the disk, and each transfer across its end costs a seek. See journal/few-seeks.md.
constexpr uint64_t kPreallocationFactor = 8;
constexpr uint64_t kMinPreallocatedFileBytes = 2 * kMiB;

// A preallocation takes at most this fraction of the free space above 1/20 of the capacity, so it
// never brings a disk near its reserve, which is at most 1/50.
constexpr uint64_t kFreeSpaceDivisor = 64;
constexpr uint64_t kCapacityDivisor = 20;

// A batch up to this size is synced by the operation that writes it, unless more records wait. A
// larger one is probably part of a stream, whose next write should overlap the sync.
constexpr uint64_t kMaxSyncedBatchBytes = 256 * kKiB;

// A run of small batches writes a fill ahead of itself, because the sync of overwritten sectors
// needs no file system metadata. See journal/replica-format.md.
constexpr uint64_t kMaxFilledBatchBytes = 96 * kKiB;
constexpr uint64_t kMaxFillBytes = 512 * kKiB;

uint64_t GetEfficientWriteBytes(const Device& device) {
  const DiskCostModel& model = device.GetCostModel();
  return model.GetAmortizingBytes(model.GetSyncSeekTime());
}

}  // namespace

absl::Status MakeNotWritableError(ChunkId chunk_id, std::string_view cause) {
  return WithReason(absl::FailedPreconditionError(absl::StrFormat(
                        "replica is not writable: chunk_id=%016x cause=%s", chunk_id, cause)),
                    ErrorReason::kChunkSealed);
}

ReplicaWriter::ReplicaWriter(std::shared_ptr<ReplicaFile> replica)
    : replica_(std::move(replica)), device_(replica_->device), progress_(device_.GetRuntime()) {
  replica_->is_synced = true;
  replica_->initial_failed_flush_count = device_.GetFailedFlushCount();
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
  if (replica_->trailer == Trailer::kIndex) {
    return MakeNotWritableError(replica_->chunk_id, "the chunk is full");
  }
  if (index.GetRecords().size() == kMaxRecordCount) {
    return MakeNotWritableError(replica_->chunk_id, "record count limit reached");
  }
  const Record record = index.GetNextRecord(data.size());
  index.AddRecord(record, checksums);
  for (uint64_t block_offset = offset; const uint32_t block_crc32c : checksums) {
    const uint64_t block_length = GetBlockLength(block_offset, record.GetChunkEnd() - block_offset);
    appended_crc32c_ = CombineCrc32c(appended_crc32c_, block_crc32c, block_length);
    block_offset += block_length;
  }
  queue_.push_back({record, EncodeRecord(replica_->chunk_id, record, checksums, data),
                    std::move(buffer_ticket)});
  UpdateBatchBytes();
  if (!std::exchange(is_writing_, true)) device_.GetRuntime().Spawn(RunWrites(shared_from_this()));
  return absl::OkStatus();
}

std::optional<uint32_t> ReplicaWriter::FindPrefixCrc32c(uint64_t length) const {
  if (length != replica_->index.GetChunkEnd()) return std::nullopt;
  return appended_crc32c_;
}

void ReplicaWriter::AppendIndex() {
  // A repeated record may have left the queue, and the fill would follow the index.
  if (queue_.empty() || replica_->trailer != Trailer::kNone) return;
  queue_.back().parts.push_back(EncodeIndex(replica_->chunk_id, replica_->index));
  replica_->trailer = Trailer::kIndex;
}

void ReplicaWriter::ExpectFrames(bool has_more_frames) {
  const TimePoint now = device_.GetRuntime().GetTime();
  if (!has_more_frames && now < batch_deadline_) progress_.NotifyAll();
  batch_deadline_ = has_more_frames ? now + kMaxFrameInterval : now;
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

Task<absl::Status> ReplicaWriter::WaitUntilWritten(uint64_t length, TimePoint deadline) {
  return WaitForLength(written_length_, length, deadline);
}

Task<absl::Status> ReplicaWriter::WaitUntilDurable(uint64_t length, TimePoint deadline) {
  if (length > synced_length_ && !IsStopped()) {
    sync_requests_.insert(length);
    StartSyncing();
  }
  return WaitForLength(replica_->length, length, deadline);
}

Task<absl::Status> ReplicaWriter::WaitForLength(const uint64_t& current_length, uint64_t length,
                                                TimePoint deadline) {
  co_await progress_.WaitUntil([&] { return IsStopped() || current_length >= length; }, deadline);
  if (current_length >= length) co_return absl::OkStatus();
  CO_RETURN_IF_ERROR(status_);
  co_return absl::DeadlineExceededError(absl::StrFormat(
      "disk did not complete the write in time: chunk_id=%016x length=%d completed_length=%d",
      replica_->chunk_id, length, current_length));
}

void ReplicaWriter::Stop(absl::Status reason) {
  status_.Update(std::move(reason));
  queue_.clear();
  batch_.clear();
  progress_.NotifyAll();
}

Task<> ReplicaWriter::WaitUntilIdle() {
  while (!IsIdle()) co_await progress_.Wait();
}

void ReplicaWriter::UpdateBatchBytes() {
  next_write_.length = std::min(
      kMaxBatchBytes, queue_.back().record.GetFileEnd() - queue_.front().record.file_offset);
}

bool ReplicaWriter::IsSyncDue() const {
  return !sync_requests_.empty() && *sync_requests_.begin() <= written_length_;
}

void ReplicaWriter::StartSyncing() {
  if (!IsSyncDue() || std::exchange(is_syncing_, true)) return;
  device_.GetRuntime().Spawn(RunSyncs(shared_from_this()));
}

void ReplicaWriter::RecordSync(uint64_t length) {
  synced_length_ = length;
  sync_requests_.erase(sync_requests_.begin(), sync_requests_.upper_bound(length));
  ++unconfirmed_sync_count_;
  device_.GetRuntime().Spawn(ConfirmSync(shared_from_this(), length));
}

Task<> ReplicaWriter::ConfirmSync([[maybe_unused]] std::shared_ptr<ReplicaWriter> self,
                                  uint64_t length) {
  co_await device_.WaitForRunningFlushes();
  absl::Status status = device_.CheckNotReplaced();
  status.Update(device_.CheckFlushesSince(replica_->initial_failed_flush_count));
  --unconfirmed_sync_count_;
  if (status.ok()) {
    confirmed_length_ = std::max(confirmed_length_, length);
    PublishDurableLength();
  } else {
    spdlog::warn("sync of chunk {:016x} failed: {}", replica_->chunk_id, status.ToString());
    Stop(status);
  }
}

void ReplicaWriter::PublishDurableLength() {
  if (is_directory_synced_) replica_->length = confirmed_length_;
  progress_.NotifyAll();
}

Task<> ReplicaWriter::RunWrites([[maybe_unused]] std::shared_ptr<ReplicaWriter> self) {
  while (!queue_.empty()) {
    Task<absl::Status> step = replica_->file ? WriteBatch() : CreateFile();
    const absl::Status status = co_await step;
    if (!status.ok()) {
      spdlog::warn("write of chunk {:016x} failed: {}", replica_->chunk_id, status.ToString());
      Stop(status);
    }
  }
  is_writing_ = false;
  if (IsIdle()) progress_.NotifyAll();
}

Task<> ReplicaWriter::RunSyncs([[maybe_unused]] std::shared_ptr<ReplicaWriter> self) {
  while (!IsStopped() && IsSyncDue()) {
    const IoRequest request{.operation = IoOperation::kSync,
                            .length = written_length_ - synced_length_};
    const IoQueue::Slot slot = co_await device_.GetQueue().AcquireSlot(request);
    if (IsStopped()) break;
    const uint64_t length = written_length_;
    if (const absl::Status status = co_await device_.RunFlush(replica_->file->Sync());
        status.ok()) {
      RecordSync(length);
    } else {
      spdlog::warn("sync of chunk {:016x} failed: {}", replica_->chunk_id, status.ToString());
      Stop(status);
    }
  }
  is_syncing_ = false;
  progress_.NotifyAll();
}

Task<> ReplicaWriter::SyncDirectory([[maybe_unused]] std::shared_ptr<ReplicaWriter> self) {
  const absl::Status status = co_await device_.SyncReplicaDirectory();
  is_syncing_directory_ = false;
  if (status.ok()) {
    is_directory_synced_ = true;
    PublishDurableLength();
  } else {
    spdlog::warn("directory sync for chunk {:016x} failed: {}", replica_->chunk_id,
                 status.ToString());
    Stop(status);
  }
}

Task<absl::Status> ReplicaWriter::CreateFile() {
  const ReplicaName name{.chunk_id = replica_->chunk_id};
  CO_ASSIGN_OR_RETURN(replica_->file,
                      co_await device_.OpenFile(name.FormatPath(), OpenMode::kCreateNew));
  // The directory sync overlaps the first write and its sync.
  is_syncing_directory_ = true;
  device_.GetRuntime().Spawn(SyncDirectory(shared_from_this()));
  co_return absl::OkStatus();
}

Buffer ReplicaWriter::PlanFill(uint64_t file_offset, uint64_t file_end) {
  if (file_end - file_offset > kMaxFilledBatchBytes) small_run_offset_ = file_end;
  if (!queue_.empty() || file_end <= fill_end_ ||
      file_offset < small_run_offset_ + kMinSmallRunBytes || replica_->trailer == Trailer::kIndex) {
    return {};
  }
  // The fill grows with the run, so that the end of a run wastes at most the length of the run.
  const uint64_t length = std::min(kMaxFillBytes, file_end - small_run_offset_);
  fill_end_ = file_end + length;
  replica_->trailer = Trailer::kFill;
  Buffer fill = Buffer::Allocate(length);
  std::fill_n(fill.data(), length, kFillByte);
  return fill;
}

Task<> ReplicaWriter::PreallocateSpace(uint64_t file_offset, uint64_t file_end) {
  const uint64_t unit_bytes = std::min(file_end, GetEfficientWriteBytes(device_));
  // Small files and disks without seeks gain nothing.
  if (unit_bytes < kMinPreallocatedFileBytes || replica_->trailer == Trailer::kIndex) co_return;
  const absl::StatusOr<DiskSpace> space = co_await device_.Run(device_.GetDisk().GetSpace());
  if (!space.ok() || space->available_bytes <= space->capacity_bytes / kCapacityDivisor) co_return;
  const uint64_t spare_bytes = space->available_bytes - space->capacity_bytes / kCapacityDivisor;
  const uint64_t start = std::max(file_offset, replica_->preallocated_end);
  // Allows for one header for each block.
  const uint64_t remaining_bytes = capacity_bytes_ - std::min(capacity_bytes_, written_length_);
  const uint64_t remaining_file_bytes =
      remaining_bytes / kBlockBytes * (kSectorBytes + kBlockBytes);
  replica_->preallocated_end =
      file_end + std::min({kPreallocationFactor * file_end, spare_bytes / kFreeSpaceDivisor,
                           remaining_file_bytes});
  // After a failure, the write allocates its own space or reports the error.
  (co_await device_.Run(replica_->file->Preallocate(start, replica_->preallocated_end - start)))
      .IgnoreError();
}

Task<absl::Status> ReplicaWriter::WriteBatch() {
  // The batch is formed after this wait, so a busy disk gets fewer and larger writes.
  const uint64_t file_offset = queue_.front().record.file_offset;
  next_write_ = {.operation = IoOperation::kWrite,
                 .team_id = team_id_,
                 .file = replica_->file.get(),
                 .offset = file_offset};
  UpdateBatchBytes();
  while (!IsStopped() && next_write_.length < GetEfficientWriteBytes(device_) &&
         device_.GetRuntime().GetTime() < batch_deadline_) {
    co_await progress_.Wait(batch_deadline_);
  }
  const IoQueue::Slot slot = co_await device_.GetQueue().AcquireSlot(next_write_);
  if (queue_.empty()) co_return absl::OkStatus();
  std::vector<Buffer> parts;
  while (!queue_.empty() && queue_.front().record.file_offset - file_offset < kMaxBatchBytes &&
         parts.size() < kMaxBatchPartCount) {
    std::ranges::move(queue_.front().parts, std::back_inserter(parts));
    batch_.push_back(std::move(queue_.front()));
    queue_.pop_front();
  }
  const Record last_record = batch_.back().record;
  if (Buffer fill = PlanFill(file_offset, last_record.GetFileEnd()); !fill.empty()) {
    parts.push_back(std::move(fill));
  }
  if (last_record.GetFileEnd() > replica_->preallocated_end) {
    co_await PreallocateSpace(file_offset, last_record.GetFileEnd());
    // If a sync has failed meanwhile, a later one must not publish its bytes as durable.
    if (IsStopped()) co_return absl::OkStatus();
  }
  // The kernel reports an error to only one of two concurrent syncs, so they must not overlap.
  // On a spinning disk, the sync is part of a round.
  const bool should_sync = !is_syncing_ && !device_.GetQueue().GetScheduler().IsSpinning() &&
                           queue_.empty() &&
                           last_record.GetFileEnd() - file_offset <= kMaxSyncedBatchBytes;
  File& file = *replica_->file;
  Task<absl::Status> write =
      should_sync ? device_.RunFlush(file.WriteAndSync(file_offset, std::move(parts)))
                  : device_.Run(file.Write(file_offset, std::move(parts)));
  if (should_sync) is_syncing_ = true;
  const absl::Status status = co_await write;
  if (should_sync) is_syncing_ = false;
  batch_.clear();
  CO_RETURN_IF_ERROR(status);
  written_length_ = last_record.GetChunkEnd();
  // A stream needs the replies to these frames to send more. Those to a single burst wait for its
  // sync, or until the writer is idle.
  if (replica_->index.GetChunkEnd() - synced_length_ > kWriteBurstBytes) progress_.NotifyAll();
  if (should_sync) RecordSync(written_length_);
  // Precedes the release of `slot`, so that the sync joins those that wait for this write.
  StartSyncing();
  co_return absl::OkStatus();
}

}  // namespace rackfs
