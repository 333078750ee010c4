#pragma once

#include <cstdint>
#include <optional>

#include "common/clock.h"
#include "common/mutex.h"
#include "rackfs/transfer.h"

namespace rackfs {

// Shows the progress of a transfer on standard error, if that is a terminal and the transfer is not
// brief. The destructor erases it.
//
// Thread ownership: thread-safe.
class ProgressBar {
 public:
  // `total_bytes` defaults to the size of the transfer that reports.
  explicit ProgressBar(std::optional<uint64_t> total_bytes = std::nullopt);
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar();

  // Returns options that report one transfer to this bar, which must outlive it.
  TransferOptions MakeTransferOptions();

 private:
  void RecordProgress(const TransferProgress& previous, const TransferProgress& current);

  const std::optional<uint64_t> total_bytes_;
  const bool is_terminal_;
  const TimePoint start_time_;

  Mutex mutex_;
  uint64_t completed_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t resumed_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  TimePoint draw_time_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
