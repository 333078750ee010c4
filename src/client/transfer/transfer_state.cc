#include "client/transfer/transfer_state.h"

#include <algorithm>
#include <atomic>
#include <semaphore>
#include <thread>

#include "common/constants.h"

namespace rackfs {
namespace {

constexpr size_t kThreadCount = 4;
// Each thread holds two buffers outside the memory budget, so the threads that all transfers of a
// process add to their own are limited.
constexpr ptrdiff_t kMaxAddedThreadCount = 24;
std::counting_semaphore<kMaxAddedThreadCount> added_thread_slots(kMaxAddedThreadCount);

// An uploaded segment is contiguous in its chunks, so its size is also that of the extents.
constexpr uint64_t kMinSegmentBytes = 32 * kMiB;
constexpr uint64_t kMaxSegmentBytes = 1 * kGiB;

}  // namespace

std::vector<FileRange> DivideIntoSegments(const std::vector<FileRange>& ranges,
                                          uint64_t file_size) {
  // The number of segments is a multiple of kThreadCount, so that all threads finish together.
  const uint64_t segment_count = (file_size / (kThreadCount * kMaxSegmentBytes) + 1) * kThreadCount;
  const uint64_t segment_bytes =
      std::max(kMinSegmentBytes, (file_size / segment_count + kMiB - 1) / kMiB * kMiB);
  std::vector<FileRange> segments;
  for (const FileRange& range : ranges) {
    for (uint64_t offset = 0; offset < range.length; offset += segment_bytes) {
      segments.push_back({range.offset + offset, std::min(segment_bytes, range.length - offset)});
    }
  }
  return segments;
}

absl::Status TransferState::RecordProgress(uint64_t byte_count, bool is_resumed) {
  const MutexLock lock(mutex_);
  progress_.completed_bytes += byte_count;
  if (is_resumed) progress_.resumed_bytes += byte_count;
  if (options_.report_progress) options_.report_progress(progress_);
  if (options_.stop_token.stop_requested()) {
    status_.Update(MakeStoppedError());
  }
  return status_;
}

absl::Status TransferState::TransferSegments(
    const std::vector<FileRange>& segments,
    const std::function<absl::Status(FileRange)>& transfer_segment) {
  std::atomic<size_t> next_index = 0;
  const auto run_worker = [&] {
    for (size_t index = next_index++; index < segments.size(); index = next_index++) {
      const absl::Status status = transfer_segment(segments[index]);
      const MutexLock lock(mutex_);
      status_.Update(status);
      if (!status_.ok()) return;
    }
  };
  {
    std::vector<std::jthread> threads;
    while (threads.size() + 1 < std::min(kThreadCount, segments.size()) &&
           added_thread_slots.try_acquire()) {
      threads.emplace_back([&] {
        run_worker();
        added_thread_slots.release();
      });
    }
    run_worker();
  }
  const MutexLock lock(mutex_);
  return status_;
}

}  // namespace rackfs
