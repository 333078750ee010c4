#pragma once

#include <cstdint>
#include <string>

#include "client/local_file.h"
#include "common/mutex.h"

namespace rackfs {

// Writes the ranges of a large local file from several threads, and leaves little for its final
// sync to do. Aligned ranges bypass the page cache where the file system allows it, because the
// kernel fills the cache of one file from one thread at a time. See journal/local-transfers.md.
//
// Thread ownership: thread-safe. Lifetime: `file` must outlive it.
class BulkFileWriter {
 public:
  // `path` names `file`, which will have `size` bytes.
  BulkFileWriter(const LocalFile& file, const std::string& path, uint64_t size);

  absl::Status WriteBytes(std::string_view bytes, uint64_t offset);

 private:
  const LocalFile& file_;
  // Invalid unless direct I/O is used.
  const FileDescriptor direct_descriptor_;
  // The kernel serializes buffered writes to one file too, but its waiters spin.
  Mutex mutex_;
  uint64_t dirty_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace rackfs
