#include "client/transfer/bulk_file_writer.h"

#include <fcntl.h>

#include "common/constants.h"
#include "common/status.h"

namespace rackfs {
namespace {

// Writeback starts after this many bytes.
constexpr uint64_t kWritebackBytes = 16 * kMiB;

}  // namespace

absl::Status BulkFileWriter::WriteBytes(std::string_view bytes, uint64_t offset) {
  {
    const MutexLock lock(mutex_);
    RETURN_IF_ERROR(file_.WriteBytes(bytes, offset));
    dirty_bytes_ += bytes.size();
    if (dirty_bytes_ < kWritebackBytes) return absl::OkStatus();
    dirty_bytes_ = 0;
  }
  // Only a hint: fsync() reports the errors.
  sync_file_range(file_.GetDescriptor(), 0, 0, SYNC_FILE_RANGE_WRITE);
  return absl::OkStatus();
}

}  // namespace rackfs
