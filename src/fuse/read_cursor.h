#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "fuse/request_loop.h"
#include "rackfs/client.h"

namespace rackfs {

// The reads of one descriptor. Sequential reads are served from a stream with read-ahead. Each read
// has the `state` of a valid delegation, or otherwise asks the masters whether the file has
// changed.
//
// Thread ownership: thread-safe. Lifetime: `client` must outlive it.
class ReadCursor {
 public:
  ReadCursor(Client& client, FileReference file) : client_(client), file_(std::move(file)) {}

  // Call this first for each read. Returns the parts of the range, which is shorter than `length`
  // only at the end of the file, or nullopt if the caller must use ReadRange(). May block.
  std::optional<std::vector<Buffer>> ReadSequentially(uint64_t offset, uint64_t length,
                                                      std::optional<ContentState> state);

  Future<absl::StatusOr<Buffer>> ReadRange(uint64_t offset, uint64_t length,
                                           std::optional<ContentState> state);

 private:
  // Returns nullopt if the stream cannot supply the current bytes.
  std::optional<std::vector<Buffer>> ReadFromStream(uint64_t offset, uint64_t length,
                                                    std::optional<ContentState> state)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns fewer than `length` bytes only at the end of the stream, and nullopt after an error.
  std::optional<std::vector<Buffer>> TakeBytes(uint64_t length)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Client& client_;
  const FileReference file_;

  FifoMutex mutex_;
  // The end of the previous read, and the bytes of the sequential run that it belongs to.
  uint64_t next_offset_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t sequential_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::optional<ReadStream> stream_ ABSL_GUARDED_BY(mutex_);
  // The bytes at next_offset_ that the stream has already returned, and its calls that follow them.
  Buffer remainder_ ABSL_GUARDED_BY(mutex_);
  std::deque<Future<absl::StatusOr<Buffer>>> next_blocks_ ABSL_GUARDED_BY(mutex_);

  // From the second range on, a FileReader keeps the extents.
  uint64_t range_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::optional<FileReader> reader_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
