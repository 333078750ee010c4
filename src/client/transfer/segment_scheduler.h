#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <optional>
#include <vector>

#include "client/transfer/transfer_state.h"

namespace rackfs {

// Divides the ranges of an upload among as many workers as the client has chains for. Each worker
// writes one segment in order. A new or idle worker takes the second half of the longest remainder,
// so segments stay long and end together. See journal/wide-transfers.md.
//
// Thread ownership: thread-safe. Lifetime: `context` and `state` must outlive it.
class SegmentScheduler {
 public:
  // Returns the next bytes of a segment, or an empty range at its end.
  using RangeSource = std::function<Task<absl::StatusOr<FileRange>>()>;
  // Writes the segment that starts at `offset`.
  using SegmentWriter = std::function<Task<absl::Status>(uint64_t offset, RangeSource take_range)>;

  SegmentScheduler(const TransferContext& context, TransferState& state,
                   const std::vector<FileRange>& ranges, SegmentWriter write_segment);

  // Returns the first error of `state`. Call it once.
  Task<absl::Status> WriteSegments();

 private:
  // The bytes of a segment that no writer has taken.
  struct Remainder {
    uint64_t GetLength() const { return end_offset - offset; }

    uint64_t offset;
    uint64_t end_offset;
    bool has_writer = false;
  };
  using Segment = std::list<Remainder>::iterator;

  // Starts the next worker once it has a segment, so that at most one thread has never had work.
  Task<> StartWorker(size_t index);
  Task<> RunWorker(Segment first_segment);
  // Returns nullopt if no segment remains, and after any error.
  Task<std::optional<Segment>> WaitForSegment();
  // Returns the end of `remainders_` if no remainder is free or long enough to divide.
  Segment FindAvailableRemainder() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Task<absl::StatusOr<FileRange>> TakeRange(Segment segment, uint64_t start_offset);
  Task<absl::Status> UpdateWriterLimit(Duration delay);
  size_t GetWriterLimit() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const TransferContext& context_;
  TransferState& state_;
  const SegmentWriter write_segment_;
  Mutex mutex_;
  std::list<Remainder> remainders_ ABSL_GUARDED_BY(mutex_);
  size_t writer_count_ ABSL_GUARDED_BY(mutex_) = 0;
  // The writers that have taken their last range. Inexact after an error.
  size_t closing_count_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t chain_share_ ABSL_GUARDED_BY(mutex_) = 1;
  uint64_t taken_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace rackfs
