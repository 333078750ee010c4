#include "cli/commands/file_comparison.h"

#include <fcntl.h>

#include <algorithm>

#include "client/transfer/local_file.h"
#include "common/crc32c.h"
#include "common/status.h"

namespace rackfs {
namespace {

// All files of one size that end with their own CRC32C have the same CRC32C.
constexpr uint64_t kTrailerBytes = sizeof(uint32_t);

absl::Status MakeDifferenceError(const std::string& local_path, std::string_view difference) {
  return absl::FailedPreconditionError(
      absl::StrFormat("local file %s differs from the stored file: %s", local_path, difference));
}

}  // namespace

absl::Status CompareWithLocalFile(Client& client, const FileChecksum& expected,
                                  const std::string& local_path, std::stop_token stop_token) {
  const uint64_t body_bytes = expected.file.size - std::min(expected.file.size, kTrailerBytes);
  uint64_t size = 0;
  uint32_t crc32c = 0;
  uint32_t body_crc32c = 0;
  RETURN_IF_ERROR(ReadLocalInput(local_path, [&](std::string_view bytes) {
    const std::string_view body = bytes.substr(0, body_bytes - std::min(body_bytes, size));
    crc32c = ExtendCrc32c(crc32c, body);
    if (!body.empty()) body_crc32c = crc32c;
    crc32c = ExtendCrc32c(crc32c, bytes.substr(body.size()));
    size += bytes.size();
    return stop_token.stop_requested() ? MakeStoppedError() : absl::OkStatus();
  }));
  if (size != expected.file.size || crc32c != expected.crc32c) {
    return MakeDifferenceError(
        local_path, absl::StrFormat("size=%d crc32c=%08x expected_size=%d expected_crc32c=%08x",
                                    size, crc32c, expected.file.size, expected.crc32c));
  }
  if (body_bytes == 0) return absl::OkStatus();
  ASSIGN_OR_RETURN(
      const FileChecksum body,
      client.ComputeChecksum(FileReference::FromId(expected.file.file_id), {0, body_bytes}).Get());
  if (body.crc32c == body_crc32c) return absl::OkStatus();
  return MakeDifferenceError(
      local_path, absl::StrFormat("length=%d crc32c=%08x expected_crc32c=%08x", body_bytes,
                                  body_crc32c, body.crc32c));
}

absl::Status CompareBytesWithLocalFile(Client& client, const FileReference& file,
                                       const std::string& local_path, std::stop_token stop_token) {
  ASSIGN_OR_RETURN(const FileDescriptor descriptor, OpenLocalFile(local_path, O_RDONLY));
  const LocalFile local_file(descriptor.GetValue(), local_path);
  ASSIGN_OR_RETURN(const ReadStream stream, client.OpenReadStream(file).Get());
  for (uint64_t offset = 0; !stop_token.stop_requested();) {
    ASSIGN_OR_RETURN(const Buffer expected, stream.ReadNext().Get());
    ASSIGN_OR_RETURN(const Buffer actual,
                     local_file.ReadBytes(std::max<size_t>(expected.size(), 1), offset));
    if (actual.GetView() != expected.GetView()) {
      return MakeDifferenceError(local_path,
                                 absl::StrFormat("offset=%d length=%d", offset, expected.size()));
    }
    if (expected.empty()) return absl::OkStatus();
    offset += expected.size();
  }
  return MakeStoppedError();
}

}  // namespace rackfs
