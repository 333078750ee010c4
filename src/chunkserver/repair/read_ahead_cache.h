#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <optional>

#include "chunkserver/served_disk.h"

namespace rackfs {

// Turns the small, paced reads of repair and compaction into disk transfers that amortize a seek.
// A sequential stream's next transfer starts before the current one is consumed, so that its link
// does not idle while the disk is busy. journal/background-transfers.md has the measurements.
//
// No read waits for memory, because the streams of two stripes could then wait for each other. A
// window shrinks instead, down to the range of the read, which its caller has accounted for.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown().
class ReadAheadCache {
 public:
  struct Options {
    uint64_t bytes_per_disk = 0;
    // The distance at which a stream prefetches. A paced read covers 12 to 25 ms.
    uint64_t prefetch_read_count = 32;
    // The size of the first window of a stream that starts in the middle of a replica.
    uint64_t initial_read_count = 16;
    // Bounds the time for which a slow stream holds the buffer of a window.
    uint64_t max_read_count = 128;
    // The streams of a stripe advance together, so each pauses while another waits for its disk.
    Duration idle_timeout = 5s;
  };

  ReadAheadCache(Runtime& runtime, Options options) : runtime_(runtime), options_(options) {}

  // Returns a verified prefix of the range, within the repair share of `disk`. It is empty after an
  // error. Records no finding, because read-ahead can reach the torn tail of an unsealed replica.
  // If `is_paced_by_file_size`, the rate of the stream pays for the padding of tiny records.
  Task<BlockRange> ReadPrefix(ServedDisk& disk, std::shared_ptr<ReplicaFile> replica,
                              uint64_t offset, uint64_t length, TimePoint deadline,
                              bool is_paced_by_file_size);

  // Releases the data that no read has used for `idle_timeout`.
  void EvictIdleWindows();

 private:
  // The range of a replica that one disk transfer covers.
  struct Window {
    const ServedDisk* disk;
    std::weak_ptr<ReplicaFile> replica;
    // The offset at which the sequential stream started.
    uint64_t stream_offset;
    uint64_t offset;
    uint64_t end;
    ConditionVariable loaded;
    TimePoint last_use_time;
    // The intact prefix. Unset until the transfer has ended.
    std::optional<absl::StatusOr<BlockRange>> blocks;
    // The end of the latest read that the window has served.
    uint64_t consumed_end = 0;
  };

  struct Read {
    ServedDisk& disk;
    std::shared_ptr<ReplicaFile> replica;
    uint64_t offset;
    uint64_t length;
    TimePoint deadline;
    // The bytes of the file that a window may read for each byte of data.
    uint64_t size_ratio;
  };

  // Returns the window that contains `offset` and marks it as used, or returns null.
  std::shared_ptr<Window> FindWindow(const Read& read, uint64_t offset);
  std::shared_ptr<Window> StartStream(const Read& read);
  void PrefetchWindows(const Read& read, const Window& current);
  // Releases the consumed parts of windows until `required_bytes` are free. Returns the used bytes.
  uint64_t ReclaimBytes(const ServedDisk& disk, uint64_t required_bytes);
  // Returns `max_bytes` or the stream's share of the memory.
  uint64_t ChooseWindowBytes(const Read& read, uint64_t max_bytes) const;
  // The size is a positive multiple of `read.length`.
  std::shared_ptr<Window> AddWindow(const Read& read, uint64_t stream_offset, uint64_t offset,
                                    uint64_t bytes);
  Task<> LoadWindow(Read read, std::shared_ptr<Window> window);

  Runtime& runtime_;
  const Options options_;
  std::list<std::shared_ptr<Window>> windows_;
};

}  // namespace rackfs
