#include "client/transfer/segment_scheduler.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "common/coverage_probe.h"

namespace rackfs {
namespace {

constexpr Duration kLimitCheckInterval = 25ms;

// The initial workers take this many of the shortest segments each before the rate decides.
constexpr uint64_t kInitialSegmentCount = 4;

}  // namespace

SegmentScheduler::SegmentScheduler(const TransferContext& context, TransferState& state,
                                   const std::vector<FileRange>& ranges,
                                   SegmentWriter write_segment)
    : context_(context), state_(state), write_segment_(std::move(write_segment)) {
  for (const FileRange& range : ranges) {
    remainders_.push_back({range.offset, range.offset + range.length});
  }
}

Task<absl::Status> SegmentScheduler::WriteSegments() {
  co_await StartWorker(0);
  co_return state_.RecordStatus(absl::OkStatus());
}

Task<> SegmentScheduler::StartWorker(size_t index) {
  const std::optional<Segment> segment = co_await WaitForSegment();
  if (!segment) co_return;
  // The executor may run only one of the two.
  std::atomic<bool> is_segment_taken = false;
  const auto run_next_role = [&] {
    return is_segment_taken.exchange(true) ? StartWorker(index + 1) : RunWorker(*segment);
  };
  co_await context_.executor.RunWorkers(index + 1 < context_.tuning.max_upload_worker_count ? 2 : 1,
                                        run_next_role);
}

Task<> SegmentScheduler::RunWorker(Segment first_segment) {
  for (std::optional<Segment> next = first_segment; next; next = co_await WaitForSegment()) {
    const auto segment = *next;
    // Only the worker of a segment changes its offset.
    const uint64_t offset = segment->offset;
    const RangeSource take_range = [this, segment, offset] { return TakeRange(segment, offset); };
    state_.RecordStatus(co_await write_segment_(offset, take_range)).IgnoreError();
    // Until now, the chain of the writer was busy.
    const MutexLock lock(mutex_);
    --writer_count_;
    if (closing_count_ > 0) --closing_count_;
  }
}

Task<std::optional<SegmentScheduler::Segment>> SegmentScheduler::WaitForSegment() {
  for (absl::Status status; state_.RecordStatus(status).ok();
       status = co_await UpdateWriterLimit(kLimitCheckInterval)) {
    const MutexLock lock(mutex_);
    auto segment = FindAvailableRemainder();
    if (segment == remainders_.end()) break;
    if (writer_count_ >= GetWriterLimit()) continue;
    if (segment->has_writer) {
      RACKFS_COVERAGE_PROBE("upload.segment_divided");
      const uint64_t half_bytes = segment->GetLength() / 2;
      const uint64_t buffer_bytes = context_.tuning.buffer_bytes;
      const uint64_t middle =
          segment->offset +
          (half_bytes < buffer_bytes ? half_bytes : half_bytes / buffer_bytes * buffer_bytes);
      segment = remainders_.insert(std::next(segment),
                                   {middle, std::exchange(segment->end_offset, middle)});
    }
    segment->has_writer = true;
    ++writer_count_;
    co_return segment;
  }
  co_return std::nullopt;
}

SegmentScheduler::Segment SegmentScheduler::FindAvailableRemainder() {
  auto segment = std::ranges::find(remainders_, false, &Remainder::has_writer);
  if (segment != remainders_.end() || remainders_.empty()) return segment;
  segment = std::ranges::max_element(remainders_, {}, &Remainder::GetLength);
  return segment->GetLength() >= std::max<uint64_t>(context_.tuning.min_segment_bytes, 2)
             ? segment
             : remainders_.end();
}

Task<absl::StatusOr<FileRange>> SegmentScheduler::TakeRange(Segment segment,
                                                            uint64_t start_offset) {
  const TransferTuning& tuning = context_.tuning;
  const uint64_t taken_bytes = segment->offset - start_offset;
  const bool may_end =
      taken_bytes > 0 && taken_bytes % tuning.min_segment_bytes < tuning.buffer_bytes;
  if (may_end) CO_RETURN_IF_ERROR(co_await UpdateWriterLimit(0s));
  const MutexLock lock(mutex_);
  // The margin of one writer keeps a limit that alternates from cutting segments.
  if (segment->GetLength() > 0 &&
      !(may_end && writer_count_ - closing_count_ > GetWriterLimit() + 1)) {
    const FileRange range = {segment->offset, std::min(tuning.buffer_bytes, segment->GetLength())};
    segment->offset += range.length;
    taken_bytes_ += range.length;
    co_return range;
  }
  ++closing_count_;
  segment->has_writer = false;
  if (segment->GetLength() == 0) remainders_.erase(segment);
  co_return FileRange{0, 0};
}

Task<absl::Status> SegmentScheduler::UpdateWriterLimit(Duration delay) {
  size_t writer_count = 0;
  {
    const MutexLock lock(mutex_);
    writer_count = std::max<size_t>(writer_count_, 1);
  }
  TransferExecutor& executor = context_.executor;
  CO_ASSIGN_OR_RETURN(const size_t chain_share,
                      co_await executor.StartOperation(
                          executor.GetCore().GetSegmentWriterLimit(writer_count, delay)));
  const MutexLock lock(mutex_);
  chain_share_ = chain_share;
  co_return absl::OkStatus();
}

size_t SegmentScheduler::GetWriterLimit() const {
  const TransferTuning& tuning = context_.tuning;
  const bool is_starting =
      taken_bytes_ < kInitialSegmentCount * tuning.worker_count * tuning.min_segment_bytes;
  return std::max(chain_share_, is_starting ? tuning.worker_count : 1);
}

}  // namespace rackfs
