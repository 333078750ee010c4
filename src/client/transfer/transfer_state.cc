#include "client/transfer/transfer_state.h"

#include <algorithm>

#include "client/transfer/local_file.h"

namespace rackfs {
namespace {

std::vector<FileRange> DivideIntoSegments(const std::vector<FileRange>& ranges, uint64_t file_size,
                                          const TransferTuning& tuning) {
  // The number of segments is a multiple of the worker count, so that all workers finish together.
  const uint64_t segment_count =
      (file_size / (tuning.worker_count * tuning.max_segment_bytes) + 1) * tuning.worker_count;
  const uint64_t buffer_count =
      (file_size / segment_count + tuning.buffer_bytes - 1) / tuning.buffer_bytes;
  const uint64_t segment_bytes =
      std::max(tuning.min_segment_bytes, buffer_count * tuning.buffer_bytes);
  std::vector<FileRange> segments;
  for (const FileRange& range : ranges) {
    for (uint64_t offset = 0; offset < range.length; offset += segment_bytes) {
      segments.push_back({range.offset + offset, std::min(segment_bytes, range.length - offset)});
    }
  }
  return segments;
}

}  // namespace

absl::Status TransferState::RecordProgress(uint64_t byte_count, bool is_resumed) {
  const MutexLock lock(mutex_);
  // A lost range is transferred twice.
  progress_.completed_bytes = std::min(progress_.completed_bytes + byte_count,
                                       progress_.total_bytes.value_or(kToEndOfFile));
  if (is_resumed) progress_.resumed_bytes += byte_count;
  if (context_.options.report_progress) context_.options.report_progress(progress_);
  if (context_.options.stop_token.stop_requested()) status_.Update(MakeStoppedError());
  return status_;
}

absl::Status TransferState::RecordStatus(const absl::Status& status) {
  const MutexLock lock(mutex_);
  status_.Update(status);
  return status_;
}

Task<absl::Status> TransferState::TransferRanges(std::vector<FileRange> ranges, uint64_t file_size,
                                                 SegmentFunction transfer_segment) {
  const std::vector<FileRange> segments = DivideIntoSegments(ranges, file_size, context_.tuning);
  {
    const MutexLock lock(mutex_);
    pending_segments_.assign(segments.rbegin(), segments.rend());
  }
  co_await context_.executor.RunWorkers(std::min(context_.tuning.worker_count, segments.size()),
                                        [&] { return RunWorker(transfer_segment); });
  const MutexLock lock(mutex_);
  co_return status_;
}

Task<> TransferState::RunWorker(SegmentFunction transfer_segment) {
  absl::Status status;
  while (const std::optional<FileRange> segment = TakeSegment(status)) {
    status = co_await transfer_segment(*segment);
  }
}

std::optional<FileRange> TransferState::TakeSegment(const absl::Status& previous_status) {
  const MutexLock lock(mutex_);
  status_.Update(previous_status);
  if (!status_.ok() || pending_segments_.empty()) return std::nullopt;
  const FileRange segment = pending_segments_.back();
  pending_segments_.pop_back();
  return segment;
}

}  // namespace rackfs
