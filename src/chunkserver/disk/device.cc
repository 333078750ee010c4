#include "chunkserver/disk/device.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <vector>

#include "chunkserver/replica/replica_index.h"
#include "chunkserver/replica/replica_name.h"
#include "common/metrics.h"

namespace rackfs {
namespace {

// A read is slow if it takes this time plus this multiple of its modelled transfer.
constexpr Duration kSlowReadDelay = 1s;
constexpr int kSlowReadFactor = 8;

// Retries end at either limit: a drive that fails slowly has already retried internally.
constexpr int kMaxAttemptCount = 6;
constexpr Duration kRetryTimeout = 1s;
// After this many slow failures of enclosing ranges, a sector gets only its last attempt.
constexpr int kMaxSlowFailureCount = 2;

constexpr Duration kBadSectorRetryInterval = 1h;

bool IsEnoent(const absl::Status& status) {
  return GetDetail(status, ErrorDetail::kErrno) == ENOENT;
}

}  // namespace

Device::Device(Runtime& runtime, Disk& disk, const DiskSchedulerOptions& options,
               uint64_t min_offloaded_checksum_bytes)
    : runtime_(runtime),
      disk_(disk),
      checksum_executor_(runtime, min_offloaded_checksum_bytes),
      queue_(runtime, options),
      directory_sync_mutex_(runtime, 1) {}

Task<absl::StatusOr<std::shared_ptr<File>>> Device::OpenFile(std::string path, OpenMode mode) {
  const OpenOptions options{
      .mode = mode, .use_direct_io = true, .requires_link = mode != OpenMode::kReadOnly};
  auto file = co_await Run(disk_.OpenFile(path, options));
  if (!IsEnoent(file.status())) co_return file;
  CO_RETURN_IF_ERROR(co_await CheckReadable());
  file = co_await Run(disk_.OpenFile(path, options));
  if (IsEnoent(file.status())) co_return absl::NotFoundError(file.status().message());
  co_return file;
}

template <typename StartAttempt>
std::invoke_result_t<StartAttempt> Device::RetryOperation(Duration timeout,
                                                          StartAttempt start_attempt) {
  const TimePoint deadline = runtime_.GetTime() + timeout;
  for (int attempt = 0; attempt < kMaxAttemptCount && runtime_.GetTime() < deadline; ++attempt) {
    auto result = co_await start_attempt();
    if (!absl::IsInternal(result.status())) co_return result;
  }
  CO_RETURN_IF_ERROR(co_await CheckReadable());
  // A failure of the whole disk may have ended just before that check.
  auto result = co_await start_attempt();
  if (absl::IsInternal(result.status())) co_return absl::DataLossError(result.status().message());
  co_return result;
}

Task<absl::StatusOr<std::shared_ptr<File>>> Device::OpenStoredFile(std::string path) {
  co_return co_await RetryOperation(kRetryTimeout,
                                    [&] { return OpenFile(path, OpenMode::kReadOnly); });
}

Task<absl::StatusOr<uint64_t>> Device::GetFileSize(File& file) {
  co_return co_await RetryOperation(kRetryTimeout, [&] { return Run(file.GetSize()); });
}

Task<absl::Status> Device::RemoveFile(std::string path) {
  const absl::Status status = co_await Run(disk_.RemoveFile(std::move(path)));
  if (IsEnoent(status)) co_return co_await CheckReadable();
  co_return status;
}

Task<absl::StatusOr<Buffer>> Device::ReadSectors(File& file, uint64_t offset, uint64_t length,
                                                 IoContext context, BadSectorMap* bad_sectors) {
  Semaphore::Permit turn;
  if (context.priority != IoPriority::kClient && has_slow_reads_) {
    turn = co_await slow_read_mutex_.Acquire(1, context.deadline);
    if (!turn) co_return MakeOverloadedError("read expired on a slow disk", GetLongestDelay());
  }
  if (context.priority == IoPriority::kBackground) {
    co_return co_await ReadRange(file, offset, length, bad_sectors, /*slow_failure_count=*/0);
  }
  std::vector<Buffer> parts;
  for (const uint64_t end = offset + length; offset < end;) {
    const IoRequest request{.priority = context.priority,
                            .team_id = context.team_id,
                            .file = &file,
                            .offset = offset,
                            .length = end - offset,
                            .is_divisible = context.priority == IoPriority::kRepair};
    const IoQueue::Slot slot = co_await queue_.AcquireSlot(request, context.deadline);
    if (!slot) {
      co_return MakeOverloadedError(
          absl::StrFormat("read expired in the disk queue: queue_length=%d",
                          queue_.GetScheduler().GetWaitingCount()),
          GetLongestDelay());
    }
    const uint64_t part_length = IoQueue::GetGrantedBytes(slot);
    CO_ASSIGN_OR_RETURN(Buffer part, co_await ReadRange(file, offset, part_length, bad_sectors,
                                                        /*slow_failure_count=*/0));
    parts.push_back(std::move(part));
    offset += part_length;
    if (parts.back().size() < part_length || IsKnownBad(bad_sectors, offset - kSectorBytes)) break;
  }
  co_return Buffer::Concatenate(parts);
}

Task<absl::StatusOr<Buffer>> Device::ReadRange(File& file, uint64_t offset, uint64_t length,
                                               BadSectorMap* bad_sectors, int slow_failure_count) {
  uint64_t end = offset;
  while (end < offset + length && !IsKnownBad(bad_sectors, end)) end += kSectorBytes;
  if (end == offset) co_return Buffer::AllocateZeroed(std::min(length, kSectorBytes));
  const TimePoint start_time = runtime_.GetTime();
  absl::StatusOr<Buffer> data = co_await Run(file.Read(offset, end - offset));
  if (data.ok()) {
    last_read_time_ = runtime_.GetTime();
    has_slow_reads_ =
        last_read_time_ - start_time >
        kSlowReadDelay + kSlowReadFactor * GetCostModel().GetTransferTime(end - offset);
  }
  if (!absl::IsInternal(data.status())) co_return data;
  if (runtime_.GetTime() - start_time >= kRetryTimeout) ++slow_failure_count;

  // Each read waits for a busy disk, so bisect, unless each step would repeat a slow failure.
  uint64_t part_bytes = slow_failure_count == 0 ? RoundDownToSector(length / 2) : kBlockBytes;
  if (length <= kBlockBytes) part_bytes = kSectorBytes;
  std::vector<Buffer> parts;
  for (uint64_t position = offset; position < end; position += part_bytes) {
    const uint64_t part_length = std::min(part_bytes, end - position);
    auto read = part_bytes == kSectorBytes
                    ? ReadSector(file, position, bad_sectors, slow_failure_count)
                    : ReadRange(file, position, part_length, bad_sectors, slow_failure_count);
    CO_ASSIGN_OR_RETURN(const Buffer part, co_await read);
    parts.push_back(part);
    if (part.size() < part_length ||
        IsKnownBad(bad_sectors, position + part_length - kSectorBytes)) {
      break;
    }
  }
  co_return Buffer::Concatenate(parts);
}

Task<absl::StatusOr<Buffer>> Device::ReadSector(File& file, uint64_t offset,
                                                BadSectorMap* bad_sectors, int slow_failure_count) {
  if (IsKnownBad(bad_sectors, offset)) co_return Buffer::AllocateZeroed(kSectorBytes);
  const TimePoint start_time = runtime_.GetTime();
  const Duration timeout =
      slow_failure_count < kMaxSlowFailureCount ? kRetryTimeout : Duration::zero();
  absl::StatusOr<Buffer> sector =
      co_await RetryOperation(timeout, [&] { return Run(file.Read(offset, kSectorBytes)); });
  if (!absl::IsDataLoss(sector.status())) co_return sector;
  if (bad_sectors != nullptr && runtime_.GetTime() - start_time >= kRetryTimeout) {
    (*bad_sectors)[offset] = runtime_.GetTime() + kBadSectorRetryInterval;
  }
  co_return Buffer::AllocateZeroed(kSectorBytes);
}

bool Device::IsKnownBad(const BadSectorMap* bad_sectors, uint64_t offset) const {
  return bad_sectors != nullptr && bad_sectors->contains(offset) &&
         runtime_.GetTime() < bad_sectors->at(offset);
}

Task<absl::Status> Device::SyncFile(File& file) {
  CO_RETURN_IF_ERROR(co_await RunSync(file.Sync(), /*is_directory=*/false));
  co_await WaitForRunningFlushes();
  co_return CheckNotReplaced();
}

Task<absl::Status> Device::RunSync(Task<absl::Status> sync, bool is_directory) {
  const IoRequest request{.operation = IoOperation::kSync, .is_directory = is_directory};
  const IoQueue::Slot slot = co_await queue_.AcquireSlot(request);
  co_return co_await RunFlush(std::move(sync));
}

Task<absl::Status> Device::RunFlush(Task<absl::Status> operation) {
  const uint64_t flush_index = started_flush_count_++;
  running_flushes_.insert(flush_index);
  const absl::Status status = co_await Run(std::move(operation));
  if (absl::IsInternal(status)) ++failed_flush_count_;
  running_flushes_.erase(flush_index);
  // The waiters depend only on the oldest running flush.
  if (running_flushes_.empty() || *running_flushes_.begin() > flush_index) flush_ended_.NotifyAll();
  co_return status;
}

Task<> Device::WaitForRunningFlushes() {
  const uint64_t end_index = started_flush_count_;
  while (!running_flushes_.empty() && *running_flushes_.begin() < end_index) {
    co_await flush_ended_.Wait();
  }
}

absl::Status Device::CheckFlushesSince(uint64_t initial_count) const {
  if (failed_flush_count_ == initial_count) return absl::OkStatus();
  return absl::InternalError(
      absl::StrFormat("the disk may have lost cached writes: failed_flush_count=%d",
                      failed_flush_count_ - initial_count));
}

Task<absl::Status> Device::SyncReplicaDirectory() {
  if (!next_directory_sync_) next_directory_sync_ = std::make_shared<std::optional<absl::Status>>();
  const std::shared_ptr<std::optional<absl::Status>> shared_result = next_directory_sync_;
  const Semaphore::Permit lock = co_await directory_sync_mutex_.Acquire();
  std::optional<absl::Status>& result = *shared_result;
  if (!result) {
    next_directory_sync_.reset();
    result = co_await RunSync(disk_.SyncDirectory(kReplicaDirectory), /*is_directory=*/true);
  }
  co_return *result;
}

Task<absl::Status> Device::CheckReadable() {
  const auto file = co_await Run(disk_.OpenFile(kIdentityPath, {.use_direct_io = true}));
  absl::Status status = file.status();
  if (status.ok()) status = (co_await Run((*file)->Read(0, kSectorBytes))).status();
  if (status.ok()) co_return status;
  ++error_count_;
  co_return absl::UnavailableError(absl::StrFormat("disk is not readable: %s", status.message()));
}

Duration Device::GetLongestDelay() const {
  return start_times_.empty() ? Duration::zero() : runtime_.GetTime() - start_times_.front();
}

Duration Device::GetExpectedWait() const {
  // The cost model does not cover a disk that is stalled or slower than configured.
  return std::max(queue_.GetScheduler().GetExpectedWait(runtime_.GetTime()), GetLongestDelay());
}

absl::Status Device::HandleError(const absl::Status& error) {
  if (absl::IsNotFound(error)) {
    return WithDetail(absl::UnavailableError(error.message()), ErrorDetail::kErrno, ENOENT);
  }
  if (!absl::IsInternal(error)) return error;
  static prometheus::Counter& counter =
      GetCounter("rackfs_chunkserver_disk_errors_total", "Disk operations that failed.");
  counter.Increment();
  ++error_count_;
  return error;
}

}  // namespace rackfs
