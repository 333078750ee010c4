#pragma once

#include <cerrno>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/disk.h"
#include "runtime/simulated/event_queue.h"
#include "runtime/simulated/simulated_file_system.h"

namespace rackfs {

class SimulatedRuntime;

// The performance and the faults of a disk. Changes apply to operations that start afterwards.
struct DiskConditions {
  uint64_t capacity_bytes = uint64_t{1} << 40;
  // Of that, the space that other programs use.
  uint64_t foreign_bytes = 0;
  uint64_t bytes_per_second = 500'000'000;
  // Each operation takes between 0.5 and 1.5 times its latency, after its transfer.
  Duration access_latency = 100us;
  Duration sync_latency = 1ms;
  // Occupies the disk before each file sync, and before each read or write that does not continue
  // the previous one. The disk serves operations in their order of arrival.
  Duration seek_time = Duration::zero();
  // Multiplies all latencies and transfer times.
  uint64_t slowdown_factor = 1;
  // No operation completes while this is set.
  bool is_stalled = false;
  // Operations that need space fail with ENOSPC, regardless of the capacity.
  bool is_full = false;
  // Renames fail with ENOSPC, as when a directory needs another block.
  bool has_full_directories = false;
  // Modifications fail with EROFS.
  bool is_read_only = false;
  // Each write to a file with this path prefix stores one flipped bit.
  std::optional<std::string> corrupted_path_prefix;
  // Opening a file fails with EMFILE while this many are open.
  uint64_t descriptor_limit = UINT64_MAX;
  // The probability that an operation fails with `error_number`: 1 for a failed disk.
  double error_probability = 0;
  int error_number = EIO;
  // The number of upcoming File::Sync() calls that fail with EIO. Every failed sync discards the
  // dirty data, although buffered reads return it until EvictCache() and later syncs succeed.
  uint64_t failing_sync_count = 0;
  // The probability that an unsynced change survives a power cut. By default each cut draws it.
  std::optional<double> survival_probability;
};

struct DiskCounters {
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  // Completed file and directory syncs.
  uint64_t sync_count = 0;
};

// A simulated storage device. Production code reaches it through Runtime::OpenDisk(), and tests
// through this class, whose operations take no time and ignore the conditions.
class SimulatedDisk {
 public:
  // The durable content of a disk at one time.
  using Image = std::shared_ptr<const SimulatedFileSystem>;

  explicit SimulatedDisk(EventQueue& events)
      : events_(events), file_system_(events.GetRandom().GetBits()) {}

  DiskConditions& GetConditions() { return conditions_; }

  // The end of the last operation that DiskConditions::slowdown_factor has lengthened.
  TimePoint GetSlowedOperationEndTime() const { return slowed_until_; }
  const DiskCounters& GetCounters() const { return counters_; }
  uint64_t GetUsedBytes() const { return file_system_.GetUsedBytes(); }
  // The space reserved beyond the ends of files, which GetUsedBytes() does not include.
  uint64_t GetPreallocatedBytes() const;

  // Returns the sorted paths of all files, such as "directory/name".
  std::vector<std::string> ListFiles() const;

  // Returns the bytes that a direct read returns. For the synced bytes, see SaveImage().
  absl::StatusOr<std::string> ReadFile(const std::string& path) const;

  // Damage a file durably. OverwriteBytes() and FlipBit() ignore bytes beyond the end of the file.
  absl::Status OverwriteBytes(const std::string& path, uint64_t offset, std::string_view bytes);
  absl::Status FlipBit(const std::string& path, uint64_t offset);
  absl::Status TruncateFile(const std::string& path, uint64_t size);
  absl::Status SetFileFaults(const std::string& path, SimulatedInode::Faults faults);
  absl::Status RemoveFile(const std::string& path) { return file_system_.DestroyFile(path); }

  // Schedules `callback` once, at a random time during the `operation_count`-th operation from now
  // or just after it. `operation_count` must be positive. Replaces an earlier trigger.
  void SetTrigger(uint64_t operation_count, EventQueue::Callback callback);

  // Drops the cached data that failed syncs never wrote.
  void EvictCache();

  // Returns exactly the synced state.
  Image SaveImage() const;

  // Replace the content of the disk, which no live process may have open.
  void RestoreImage(const Image& image);
  void Wipe();

  // The methods below are for the implementation of the simulated runtime.

  absl::StatusOr<std::shared_ptr<Disk>> Open(SimulatedRuntime& runtime);
  void CutPower();

 private:
  class DiskHandle;
  class FileHandle;

  bool IsLocked() const;

  // Waits for the duration of an operation on `path` and returns its injected error, if any.
  Task<absl::Status> PerformOperation(SimulatedRuntime& runtime, const std::string& path,
                                      Duration latency, size_t byte_count = 0);
  // Accounts for the seek to a range of `file`, which only identifies the file.
  void SeekToRange(const void* file, uint64_t offset, uint64_t length);
  uint64_t GetAvailableBytes() const;

  EventQueue& events_;
  SimulatedFileSystem file_system_;
  DiskConditions conditions_;
  DiskCounters counters_;
  TimePoint busy_until_;
  TimePoint slowed_until_;
  const void* head_file_ = nullptr;
  uint64_t head_offset_ = 0;
  uint64_t operations_until_trigger_ = 0;
  EventQueue::Callback trigger_;
  // Each open file holds a reference, so use_count() exceeds their number by one.
  std::shared_ptr<void> descriptor_token_ = std::make_shared<char>();
  std::weak_ptr<Disk> lock_holder_;
  const SimulatedRuntime* lock_holder_runtime_ = nullptr;
};

}  // namespace rackfs
