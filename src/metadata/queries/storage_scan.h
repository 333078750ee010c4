#pragma once

#include <cstdint>

#include <absl/functional/function_ref.h>

#include "metadata/namespace/inode.h"

namespace rackfs::metadata {

struct Tables;

// Visits the chunks of all files in the namespace, file by file and in the order of their bytes. It
// omits the trash and uploads. A file that exists throughout is visited even if it is renamed.
class StorageScanner {
 public:
  struct FileUse {
    bool is_cold = false;
    // The file is cold, and has been unchanged for the minimum age of its rule.
    bool is_due = false;
    // Negative if the change time, which is an upper bound, is in the future.
    int64_t age_ms = 0;
  };
  using Visitor = absl::FunctionRef<void(ChunkId chunk_id, const FileUse& use)>;

  bool IsFinished() const { return is_finished_; }

  // Continues the scan for about a tenth of a millisecond. `tables` may change between two calls.
  void ScanStep(const Tables& tables, int64_t time_unix_ms, Visitor visitor);

 private:
  InodeSlot slot_ = 0;
  uint64_t offset_ = 0;
  bool is_finished_ = false;
};

}  // namespace rackfs::metadata
