#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <set>
#include <vector>

#include "fuse/request_loop.h"
#include "rackfs/client.h"

namespace rackfs {

class ReadCursor;

// Bounds the number of cursors that have a stream, because the blocks that they have taken from it
// are outside the memory budget of the client.
//
// Thread ownership: thread-safe. Lifetime: must outlive the cursors.
class StreamSlots {
 public:
  // Returns true if `cursor` has a slot, which it can take from an idle cursor.
  bool AcquireSlot(ReadCursor* cursor);
  void ReleaseSlot(ReadCursor* cursor);

 private:
  Mutex mutex_;
  std::set<ReadCursor*> cursors_ ABSL_GUARDED_BY(mutex_);
};

// The reads of one descriptor. Sequential reads are served from a stream with read-ahead. Each read
// has the `state` of a valid delegation, or otherwise asks the masters whether the file has
// changed. A rewrite discards the read-ahead, which from then on is limited to half of the bytes
// read since the latest rewrite, until those outweigh a full window.
//
// Thread ownership: thread-safe. Lifetime: `client` and `slots` must outlive it.
class ReadCursor {
 public:
  ReadCursor(Client& client, StreamSlots& slots, FileReference file)
      : client_(client), slots_(slots), file_(std::move(file)) {}
  ReadCursor(const ReadCursor&) = delete;
  ReadCursor& operator=(const ReadCursor&) = delete;
  ~ReadCursor() { slots_.ReleaseSlot(this); }

  // Call this first for each read. Returns the parts of the range, which is shorter than `length`
  // only at the end of the file, or nullopt if the caller must use ReadRange(). May block.
  // `expects_rewrite` limits the read-ahead even before the first rewrite. Returns the DataLoss
  // of a stream, which verifies whole extents and so detects more than a range read.
  absl::StatusOr<std::optional<std::vector<Buffer>>> ReadSequentially(
      uint64_t offset, uint64_t length, std::optional<ContentState> state, bool expects_rewrite);

  Future<absl::StatusOr<Buffer>> ReadRange(uint64_t offset, uint64_t length,
                                           std::optional<ContentState> state);

  // Returns true if the cursor has no stream afterwards. Does not block.
  bool CloseIdleStream();

 private:
  // Returns nullopt if the stream cannot supply the current bytes.
  absl::StatusOr<std::optional<std::vector<Buffer>>> ReadFromStream(
      uint64_t offset, uint64_t length, std::optional<ContentState> state)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns fewer than `length` bytes only at the end of the file.
  absl::StatusOr<std::vector<Buffer>> TakeBytes(uint64_t offset, uint64_t length)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Replaces the stream with one of at least `min_length` bytes. Fails if the two differ in their
  // rewrite version.
  absl::Status OpenStream(uint64_t offset, uint64_t min_length)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void CloseStream() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void ObserveState(const ContentState& state) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Client& client_;
  StreamSlots& slots_;
  const FileReference file_;

  FifoMutex mutex_;
  // The end of the previous read, and the bytes of the sequential run that it belongs to.
  uint64_t next_offset_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t sequential_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::optional<uint64_t> rewrite_version_ ABSL_GUARDED_BY(mutex_);
  // The bytes that streams have supplied since `rewrite_version_` changed. Unset while no rewrite
  // has been observed or is expected.
  std::optional<uint64_t> bytes_since_rewrite_ ABSL_GUARDED_BY(mutex_);
  std::optional<ReadStream> stream_ ABSL_GUARDED_BY(mutex_);
  TimePoint stream_use_time_ ABSL_GUARDED_BY(mutex_);
  uint64_t stream_end_ ABSL_GUARDED_BY(mutex_) = 0;
  // The bytes at next_offset_ that the stream has already returned, and its calls that follow them.
  Buffer remainder_ ABSL_GUARDED_BY(mutex_);
  std::deque<Future<absl::StatusOr<Buffer>>> next_blocks_ ABSL_GUARDED_BY(mutex_);

  // From the second range on, a FileReader keeps the extents.
  uint64_t range_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::optional<FileReader> reader_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
