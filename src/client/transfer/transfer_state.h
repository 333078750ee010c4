#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include <absl/status/status.h>

#include "client/transfer/local_file.h"
#include "common/mutex.h"
#include "rackfs/future.h"
#include "rackfs/transfer.h"
#include "rackfs/types.h"

namespace rackfs {

// Divides `ranges` of a file of `file_size` bytes into the units of work of a parallel transfer.
std::vector<FileRange> DivideIntoSegments(const std::vector<FileRange>& ranges, uint64_t file_size);

// Returns the result of `future`, or Cancelled soon after a stop request.
template <typename T>
T WaitForResult(Future<T> future, const std::stop_token& stop_token) {
  while (!future.WaitFor(kStopCheckInterval)) {
    if (stop_token.stop_requested()) return MakeStoppedError();
  }
  return future.Get();
}

// The progress and the first error of one upload or download.
//
// Thread ownership: thread-safe.
class TransferState {
 public:
  TransferState(TransferOptions options, std::optional<uint64_t> total_bytes)
      : options_(std::move(options)), progress_{.total_bytes = total_bytes} {}

  template <typename T>
  T WaitForResult(Future<T> future) const {
    return rackfs::WaitForResult(std::move(future), options_.stop_token);
  }

  // Reports progress. Returns an error if the transfer has been stopped or has failed.
  absl::Status RecordProgress(uint64_t byte_count, bool is_resumed = false);

  // Calls `transfer_segment` for each segment, on several threads. Returns the first error.
  absl::Status TransferSegments(const std::vector<FileRange>& segments,
                                const std::function<absl::Status(FileRange)>& transfer_segment);

 private:
  const TransferOptions options_;
  Mutex mutex_;
  TransferProgress progress_ ABSL_GUARDED_BY(mutex_);
  absl::Status status_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
