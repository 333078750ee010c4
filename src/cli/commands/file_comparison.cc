#include "cli/commands/file_comparison.h"

#include "client/transfer/local_file.h"
#include "common/crc32c.h"
#include "common/status.h"

namespace rackfs {

absl::Status CompareWithLocalFile(const FileChecksum& expected, const std::string& local_path) {
  uint64_t size = 0;
  uint32_t crc32c = 0;
  RETURN_IF_ERROR(ReadLocalInput(local_path, [&](std::string_view bytes) {
    size += bytes.size();
    crc32c = ExtendCrc32c(crc32c, bytes);
    return absl::OkStatus();
  }));
  if (size == expected.file.size && crc32c == expected.crc32c) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "local file %s (size=%d crc32c=%08x) differs from the stored file (size=%d crc32c=%08x)",
      local_path, size, crc32c, expected.file.size, expected.crc32c));
}

}  // namespace rackfs
