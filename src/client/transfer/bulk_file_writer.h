#pragma once

#include <cstdint>
#include <string_view>

#include "client/transfer/local_file.h"
#include "common/mutex.h"

namespace rackfs {

// Writes the ranges of a large local file from several threads, and leaves little for its final
// sync to do. journal/local-transfers.md compares it with direct I/O and with a mapping.
//
// Thread ownership: thread-safe. Lifetime: `file` must outlive it.
class BulkFileWriter {
 public:
  explicit BulkFileWriter(const LocalFile& file) : file_(file) {}

  absl::Status WriteBytes(std::string_view bytes, uint64_t offset);

 private:
  const LocalFile& file_;
  // The kernel serializes buffered writes to one file too, but its waiters spin.
  Mutex mutex_;
  uint64_t dirty_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace rackfs
