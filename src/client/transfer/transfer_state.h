#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include <absl/status/status.h>

#include "client/transfer/transfer_executor.h"
#include "common/constants.h"
#include "common/mutex.h"
#include "rackfs/transfer.h"
#include "rackfs/types.h"

namespace rackfs {

struct TransferTuning {
  // The concurrent segments of a download, and those with which an upload starts.
  size_t worker_count = 4;
  size_t max_upload_worker_count = 24;
  // The unit of reads from a local file.
  uint64_t buffer_bytes = 1 * kMiB;
  // A smaller file is uploaded through one writer, unless the upload is resumable.
  uint64_t min_parallel_bytes = 64 * kMiB;
  // An uploaded segment is contiguous in its chunks, so its size is also that of the extents.
  // A remainder of this size can still be halved.
  uint64_t min_segment_bytes = 32 * kMiB;
  // Of a download.
  uint64_t max_segment_bytes = 1 * kGiB;
  // A resumed download compares the partial file with the source in units of this size.
  uint64_t comparison_bytes = 32 * kMiB;
  // The first lookup of a download starts to fetch this much, so a small file needs no second one.
  uint64_t head_bytes = 1 * kMiB;
};

// Lifetime: `executor` must outlive the transfer.
struct TransferContext {
  TransferExecutor& executor;
  TransferOptions options;
  TransferTuning tuning;
};

// The progress and the first error of one upload or download.
//
// Thread ownership: thread-safe. Lifetime: `context` must outlive it.
class TransferState {
 public:
  using SegmentFunction = std::function<Task<absl::Status>(FileRange)>;

  TransferState(const TransferContext& context, std::optional<uint64_t> total_bytes)
      : context_(context), progress_{.total_bytes = total_bytes} {}

  // Reports progress. Returns an error if the transfer has been stopped or has failed.
  absl::Status RecordProgress(uint64_t byte_count, bool is_resumed = false);

  // Keeps `status` unless there is an earlier error, and returns the first error.
  absl::Status RecordStatus(const absl::Status& status);

  // Divides `ranges` of a file of `file_size` bytes into segments, for which concurrent workers
  // call `transfer_segment`. Returns the first error.
  Task<absl::Status> TransferRanges(std::vector<FileRange> ranges, uint64_t file_size,
                                    SegmentFunction transfer_segment);

 private:
  Task<> RunWorker(SegmentFunction transfer_segment);
  // Returns nullopt after the last segment, and after any error.
  std::optional<FileRange> TakeSegment(const absl::Status& previous_status);

  const TransferContext& context_;
  Mutex mutex_;
  TransferProgress progress_ ABSL_GUARDED_BY(mutex_);
  // In descending order.
  std::vector<FileRange> pending_segments_ ABSL_GUARDED_BY(mutex_);
  absl::Status status_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
