#include "client/bulk_file_writer.h"

#include <fcntl.h>

#include "common/constants.h"
#include "common/status.h"

namespace rackfs {
namespace {

// A smaller file stays in the page cache for its next reader.
constexpr uint64_t kMinDirectFileBytes = 64 * kMiB;
// A direct write waits for the device, which a small one would not keep busy.
constexpr uint64_t kMinDirectWriteBytes = 512 * kKiB;

// Writeback starts after this many buffered bytes.
constexpr uint64_t kWritebackBytes = 16 * kMiB;

bool SupportsDirectIo(const std::string& path) {
  struct statx attributes = {};
  return statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_DIOALIGN, &attributes) == 0 &&
         (attributes.stx_mask & STATX_DIOALIGN) != 0 && attributes.stx_dio_offset_align != 0 &&
         (Buffer::kAlignment % attributes.stx_dio_offset_align) == 0 &&
         attributes.stx_dio_mem_align <= Buffer::kAlignment;
}

}  // namespace

BulkFileWriter::BulkFileWriter(const LocalFile& file, const std::string& path, uint64_t size)
    : file_(file),
      direct_descriptor_(size >= kMinDirectFileBytes && SupportsDirectIo(path)
                             ? open(path.c_str(), O_WRONLY | O_DIRECT | O_NOFOLLOW | O_CLOEXEC)
                             : -1) {}

absl::Status BulkFileWriter::WriteBytes(std::string_view bytes, uint64_t offset) {
  const bool is_aligned =
      (offset | bytes.size() | reinterpret_cast<uintptr_t>(bytes.data())) % Buffer::kAlignment == 0;
  if (direct_descriptor_.IsValid() && is_aligned && bytes.size() >= kMinDirectWriteBytes) {
    return LocalFile(direct_descriptor_.GetValue(), file_.GetName()).WriteBytes(bytes, offset);
  }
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
