#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <string>
#include <type_traits>

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_set.h>
#include <absl/status/statusor.h>

#include "chunkserver/disk/checksum_executor.h"
#include "chunkserver/disk/io_queue.h"
#include "common/status.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace rackfs {

inline constexpr const char* kIdentityPath = "identity";

// On whose behalf a read is scheduled.
struct IoContext {
  // NOLINTNEXTLINE(google-explicit-constructor): only clients have a team.
  IoContext(IoPriority io_priority, TimePoint io_deadline = kNoDeadline)
      : priority(io_priority), deadline(io_deadline) {}
  IoContext(TeamId client_team_id, TimePoint client_deadline)
      : priority(IoPriority::kClient), team_id(client_team_id), deadline(client_deadline) {}

  IoPriority priority;
  TeamId team_id = 0;
  // A read that is still queued at this time fails with ErrorReason::kOverloaded.
  TimePoint deadline = kNoDeadline;
};

// The sectors of one file whose reads fail slowly: for each offset, the time of the next attempt.
using BadSectorMap = std::map<uint64_t, TimePoint>;

// Schedules and monitors the I/O of one chunkserver disk.
//
// Thread ownership: belongs to `runtime`. Lifetime: `disk` must outlive it, and it its operations.
class Device {
 public:
  Device(Runtime& runtime, Disk& disk, const DiskSchedulerOptions& options = {},
         uint64_t min_offloaded_checksum_bytes = UINT64_MAX);

  Runtime& GetRuntime() const { return runtime_; }
  Disk& GetDisk() const { return disk_; }
  const ChecksumExecutor& GetChecksumExecutor() const { return checksum_executor_; }

  // Runs an operation of the disk or of one of its files, and records its duration and errors.
  // ENOENT becomes Unavailable, because callers take NotFound as proof that a replica is absent.
  template <typename Result>
  Task<Result> Run(Task<Result> operation) {
    CO_RETURN_IF_ERROR(CheckNotReplaced());
    const auto entry = start_times_.insert(start_times_.end(), runtime_.GetTime());
    const absl::Cleanup remove_entry = [&] { start_times_.erase(entry); };
    Result result = co_await operation;
    CO_RETURN_IF_ERROR(CheckNotReplaced());
    if (result.ok()) co_return result;
    if constexpr (std::is_same_v<Result, absl::Status>) {
      co_return HandleError(result);
    } else {
      co_return HandleError(result.status());
    }
  }

  // Like Run(), for an operation that includes a sync.
  Task<absl::Status> RunFlush(Task<absl::Status> operation);

  // A failed flush can discard the drive's cached writes of any file, although the kernel reports
  // it for only one. Returns an error if one has failed since GetFailedFlushCount() was
  // `initial_count`.
  absl::Status CheckFlushesSince(uint64_t initial_count) const;
  uint64_t GetFailedFlushCount() const { return failed_flush_count_; }

  // A running flush may have failed in the drive already. A successful sync has therefore made its
  // data durable only if CheckFlushesSince() succeeds after this call.
  Task<> WaitForRunningFlushes();

  IoQueue& GetQueue() { return queue_; }
  const DiskCostModel& GetCostModel() const { return queue_.GetScheduler().GetCostModel(); }

  // Opens `path` for direct I/O. Returns NotFound only if the rest of the disk is accessible. A
  // sync of the file fails once it has been unlinked or renamed.
  Task<absl::StatusOr<std::shared_ptr<File>>> OpenFile(std::string path, OpenMode mode);

  // Like OpenFile() for reading, but returns DataLoss if only this file keeps failing.
  Task<absl::StatusOr<std::shared_ptr<File>>> OpenStoredFile(std::string path);

  // Returns DataLoss if only this file keeps failing. `file` must outlive the call.
  Task<absl::StatusOr<uint64_t>> GetFileSize(File& file);

  // Succeeds if the file is absent.
  Task<absl::Status> RemoveFile(std::string path);

  // Reads whole sectors of `file`, which must outlive the call. A sector that keeps failing while
  // the rest of the disk is readable is returned as zeros, for the checksums to reject. An error
  // therefore says nothing about the content of the file.
  //
  // If `bad_sectors` is set, a sector that fails slowly is recorded there and ends the result, so
  // that a call waits for at most one such sector and later calls do not wait for it again.
  Task<absl::StatusOr<Buffer>> ReadSectors(File& file, uint64_t offset, uint64_t length,
                                           IoContext context, BadSectorMap* bad_sectors = nullptr);

  // True if ReadSectors() returns zeros for the sector at `offset` without reading it.
  bool IsKnownBad(const BadSectorMap* bad_sectors, uint64_t offset) const;

  // Syncs `file`, which must outlive the call, together with the waiting syncs of other files.
  // Includes WaitForRunningFlushes().
  Task<absl::Status> SyncFile(File& file);

  // Makes earlier changes of the replica directory durable. Concurrent callers share one sync.
  Task<absl::Status> SyncReplicaDirectory();

  // Returns Unavailable unless the identity file can be read from the device.
  Task<absl::Status> CheckReadable();

  // Ends the background tasks of a disk that has been replaced, and fails its pending and later
  // operations, whose results would be attributed to a successor with the same id.
  void MarkReplaced() { is_replaced_ = true; }
  bool IsReplaced() const { return is_replaced_; }
  absl::Status CheckNotReplaced() const {
    return is_replaced_ ? absl::UnavailableError("the disk has been replaced") : absl::OkStatus();
  }

  // The size of a transfer that amortizes a seek: a power of two that never changes.
  uint64_t GetTransferBytes() const { return queue_.GetScheduler().GetTransferBytes(); }

  // The time for which a client transfer that arrives now is expected to wait.
  Duration GetExpectedWait() const;

  // The age of the oldest pending operation.
  Duration GetLongestDelay() const;
  // When a read of a file last succeeded.
  TimePoint GetLastReadTime() const { return last_read_time_; }
  uint64_t GetErrorCount() const { return error_count_; }

 private:
  Task<absl::Status> RunSync(Task<absl::Status> sync, bool is_directory);
  absl::Status HandleError(const absl::Status& error);

  // Repeats `start_attempt()` after I/O errors, for up to `timeout`. Returns DataLoss if a last
  // attempt fails while the rest of the disk is readable.
  template <typename StartAttempt>
  std::invoke_result_t<StartAttempt> RetryOperation(Duration timeout, StartAttempt start_attempt);

  // The parts of ReadSectors() that follow its scheduling. `slow_failure_count` is the number of
  // enclosing ranges whose reads have failed slowly.
  Task<absl::StatusOr<Buffer>> ReadRange(File& file, uint64_t offset, uint64_t length,
                                         BadSectorMap* bad_sectors, int slow_failure_count);
  Task<absl::StatusOr<Buffer>> ReadSector(File& file, uint64_t offset, BadSectorMap* bad_sectors,
                                          int slow_failure_count);

  Runtime& runtime_;
  Disk& disk_;
  const ChecksumExecutor checksum_executor_;
  std::list<TimePoint> start_times_;
  TimePoint last_read_time_ = TimePoint::min();
  // While the latest read was slow, those of background work run one at a time. The scheduler
  // bounds them by their cost, so a client would otherwise wait for dozens of them.
  bool has_slow_reads_ = false;
  Semaphore slow_read_mutex_{runtime_, 1};
  uint64_t error_count_ = 0;
  uint64_t failed_flush_count_ = 0;
  uint64_t started_flush_count_ = 0;
  // For each running flush, the number of flushes that started before it.
  absl::btree_set<uint64_t> running_flushes_;
  ConditionVariable flush_ended_{runtime_};
  bool is_replaced_ = false;
  IoQueue queue_;
  Semaphore directory_sync_mutex_;
  // The result of the next directory sync to start, shared by the callers that wait for it.
  std::shared_ptr<std::optional<absl::Status>> next_directory_sync_;
};

}  // namespace rackfs
