#include "paxos/storage/storage_verifier.h"

#include <memory>
#include <string>

#include "common/status.h"
#include "paxos/storage/log_format.h"
#include "paxos/storage/snapshot_io.h"

namespace rackfs::paxos {
namespace {

Task<absl::Status> VerifySnapshot(Runtime& runtime, Disk& disk, uint64_t file_id) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<File> file,
                      co_await disk.OpenFile(GetSnapshotPath(file_id), {.use_direct_io = true}));
  const SnapshotSource file_source = MakeFileSource(file);
  const auto read_piece = [&file_source](uint64_t offset) -> Task<absl::StatusOr<Buffer>> {
    // Only the end of the file is unaligned, and direct I/O would refuse that offset.
    if (offset % Buffer::kAlignment != 0) co_return Buffer();
    co_return co_await file_source(offset);
  };
  co_return (co_await LoadSnapshot(runtime, read_piece, /*loader=*/nullptr)).status();
}

Task<absl::Status> VerifySegment(Runtime& runtime, Disk& disk, uint64_t file_id, uint64_t length) {
  const std::string path = GetSegmentPath(file_id);
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<File> file,
                      co_await disk.OpenFile(path, {.use_direct_io = true}));
  CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await file->Read(0, length));
  const auto valid_length = std::make_shared<uint64_t>();
  const auto parse_segment = [file_id, bytes, valid_length] {
    *valid_length = ParseLogSegment(file_id, bytes.GetView()).valid_length;
  };
  co_await runtime.Offload(parse_segment);
  if (*valid_length == length) co_return absl::OkStatus();
  co_return absl::DataLossError(
      absl::StrFormat("corrupt log record: path=%s offset=%d", path, *valid_length));
}

}  // namespace

Task<absl::Status> VerifyStoredFiles(Runtime& runtime, Disk& disk, Manifest manifest) {
  CO_RETURN_IF_ERROR((co_await ReadManifest(disk)).status());
  if (manifest.snapshot_file_id) {
    CO_RETURN_IF_ERROR(co_await VerifySnapshot(runtime, disk, *manifest.snapshot_file_id));
  }
  for (const Manifest::Segment& segment : manifest.segments) {
    const uint64_t length = segment.length.value_or(0);
    if (length > 0)
      CO_RETURN_IF_ERROR(co_await VerifySegment(runtime, disk, segment.file_id, length));
  }
  co_return absl::OkStatus();
}

}  // namespace rackfs::paxos
