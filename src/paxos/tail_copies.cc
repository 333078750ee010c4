#include "paxos/tail_copies.h"

#include "common/status.h"
#include "paxos/log_format.h"
#include "paxos/segment_reader.h"
#include "paxos/storage_layout.h"

namespace rackfs::paxos {
namespace {

std::string GetCopyPath(size_t index) {
  return absl::StrFormat("%s/tail%d", kDirectoryPath, index);
}

}  // namespace

Task<absl::Status> TailCopies::WriteCopy(Buffer record) {
  const absl::Status status = co_await TryWriteCopy(std::move(record));
  if (status.ok()) {
    next_index_ = (next_index_ + 1) % files_.size();
  } else {
    // A file whose sync has failed cannot be trusted.
    files_[next_index_].reset();
    (co_await disk_.RemoveFile(GetCopyPath(next_index_))).IgnoreError();
  }
  co_return status;
}

Task<std::optional<TailCopies::Copy>> TailCopies::FindRecord(uint64_t file_id,
                                                             uint64_t min_offset) {
  std::vector<std::string> contents;
  for (size_t index = 0; index < files_.size(); ++index) {
    const auto file = co_await disk_.OpenFile(GetCopyPath(index), {.use_direct_io = true});
    if (!file.ok()) continue;
    auto bytes = co_await ReadSegment(**file, std::nullopt, ReadErrorPolicy::kSubstitute);
    if (bytes.ok()) contents.push_back(*std::move(bytes));
  }
  // Only the checksums contain the offset. Every record begins below the limit of a segment.
  for (uint64_t offset = min_offset; offset < kMaxSegmentBytes; offset += Buffer::kAlignment) {
    for (const std::string& bytes : contents) {
      if (const std::optional<std::string> payload = ParseLogRecord(file_id, offset, bytes)) {
        co_return Copy{offset, bytes.substr(0, GetLogRecordBytes(payload->size()))};
      }
    }
  }
  co_return std::nullopt;
}

Task<absl::Status> TailCopies::TryWriteCopy(Buffer record) {
  std::shared_ptr<File>& file = files_[next_index_];
  if (!file) {
    CO_ASSIGN_OR_RETURN(file, co_await disk_.OpenFile(
                                  GetCopyPath(next_index_),
                                  {.mode = OpenMode::kCreateOrTruncate, .use_direct_io = true}));
    CO_RETURN_IF_ERROR(co_await disk_.SyncDirectory(kDirectoryPath));
  }
  std::vector<Buffer> parts = {std::move(record)};
  co_return co_await file->WriteAndSync(0, std::move(parts));
}

}  // namespace rackfs::paxos
