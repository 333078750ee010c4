#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include <absl/status/status.h>

#include "chunkserver/replica/replica.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Keeps a buffer charged to a memory budget until it is destroyed.
using BufferTicket = std::shared_ptr<void>;

// Returns the refusal of a write to a replica that will never accept one again.
absl::Status MakeNotWritableError(ChunkId chunk_id, std::string_view cause);

// Creates a replica file and appends to it with group commit: records that arrive during a write
// share the next write, and writes that complete during a sync share the next sync. The first
// failure is final, because the file system may have dropped the data that it could not sync. So
// is the failed sync of any other file of the disk.
//
// Thread ownership: belongs to the device's runtime. Lifetime: create it with std::make_shared.
class ReplicaWriter : public std::enable_shared_from_this<ReplicaWriter> {
 public:
  // `replica` must be empty and have no file. Its length follows the durable prefix.
  explicit ReplicaWriter(std::shared_ptr<ReplicaFile> replica);

  // Queues `data`, whose blocks the caller has verified against `checksums`, and holds
  // `buffer_ticket` until it is written. Does nothing for a repetition of an earlier append.
  // Returns OutOfRange if `offset` lies beyond the end, and AlreadyExists for any other overlap.
  absl::Status Append(uint64_t offset, const Buffer& data, std::span<const uint32_t> checksums,
                      BufferTicket buffer_ticket);

  // Returns the CRC32C of all appended bytes, or nullopt unless there are `length` of them.
  std::optional<uint32_t> FindPrefixCrc32c(uint64_t length) const;

  // Stores the index together with the record that the preceding Append() has queued, because the
  // chunk is full. A seal at that length then needs no write and no sync of the file.
  void AppendIndex();

  // Charges the disk time of later writes to `team_id`.
  void SetTeam(TeamId team_id) { team_id_ = team_id; }

  // No space is preallocated for data beyond this chunk offset.
  void SetCapacity(uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }

  // Call after Append(). If `has_more_frames`, a write that is too short to amortize a seek waits
  // briefly for the next append.
  void ExpectFrames(bool has_more_frames);

  // Returns OK once the first `length` bytes are written. They need not be durable.
  Task<absl::Status> WaitUntilWritten(uint64_t length, TimePoint deadline);

  // Returns OK once the first `length` bytes and the directory entry are durable. Bulk data is
  // synced only for this call.
  Task<absl::Status> WaitUntilDurable(uint64_t length, TimePoint deadline);

  // Fails pending and later appends with `reason`, unless the writer has already stopped.
  // Releases all buffer tickets, also those of a running write, which a hung disk never ends.
  void Stop(absl::Status reason);

  bool IsStopped() const { return !status_.ok(); }
  bool IsIdle() const {
    return !is_writing_ && !is_syncing_ && !is_syncing_directory_ && unconfirmed_sync_count_ == 0;
  }
  Task<> WaitUntilIdle();

 private:
  struct QueuedRecord {
    Record record;
    std::vector<Buffer> parts;
    BufferTicket buffer_ticket;
  };

  absl::Status CheckRepetition(uint64_t offset, uint64_t length,
                               std::span<const uint32_t> checksums) const;
  void UpdateBatchBytes();
  Task<absl::Status> WaitForLength(const uint64_t& current_length, uint64_t length,
                                   TimePoint deadline);
  bool IsSyncDue() const;
  void StartSyncing();
  // Call when a sync of the first `length` bytes has succeeded.
  void RecordSync(uint64_t length);
  void PublishDurableLength();
  // Returns the fill to write after a batch that covers [file_offset, file_end), if any.
  Buffer PlanFill(uint64_t file_offset, uint64_t file_end);

  // `self` keeps the writer alive while these run.
  Task<> RunWrites(std::shared_ptr<ReplicaWriter> self);
  Task<> RunSyncs(std::shared_ptr<ReplicaWriter> self);
  // Holds no slot of the disk queue, so writes and syncs continue meanwhile.
  Task<> ConfirmSync(std::shared_ptr<ReplicaWriter> self, uint64_t length);
  Task<> SyncDirectory(std::shared_ptr<ReplicaWriter> self);

  Task<absl::Status> CreateFile();
  // Reserves contiguous space for a batch that covers [file_offset, file_end), and for later ones.
  Task<> PreallocateSpace(uint64_t file_offset, uint64_t file_end);
  Task<absl::Status> WriteBatch();

  const std::shared_ptr<ReplicaFile> replica_;
  Device& device_;
  std::deque<QueuedRecord> queue_;
  // The records of the running write.
  std::vector<QueuedRecord> batch_;
  TeamId team_id_ = 0;
  uint64_t capacity_bytes_ = kMaxChunkBytes;
  // The next batch. Its length grows while it waits in the scheduler.
  IoRequest next_write_;
  TimePoint batch_deadline_ = TimePoint::min();
  uint32_t appended_crc32c_ = 0;
  uint64_t written_length_ = 0;
  uint64_t synced_length_ = 0;
  // The synced bytes that no failed flush of another file can have discarded.
  uint64_t confirmed_length_ = 0;
  size_t unconfirmed_sync_count_ = 0;
  // The arguments of WaitUntilDurable() that exceed `synced_length_`.
  std::set<uint64_t> sync_requests_;
  // The file offsets at which the current run of small batches starts and the fill ends.
  uint64_t small_run_offset_ = 0;
  uint64_t fill_end_ = 0;
  bool is_directory_synced_ = false;
  bool is_syncing_directory_ = false;
  bool is_writing_ = false;
  bool is_syncing_ = false;
  absl::Status status_;
  ConditionVariable progress_;
};

}  // namespace rackfs
