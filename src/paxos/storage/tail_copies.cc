#include "paxos/storage/tail_copies.h"

#include "common/status.h"
#include "paxos/storage/log_format.h"
#include "paxos/storage/storage_layout.h"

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

Task<absl::Status> TailCopies::ReadCopies(ReadErrorPolicy policy) {
  contents_.clear();
  for (size_t index = 0; index < files_.size(); ++index) {
    const auto file = co_await disk_.OpenFile(GetCopyPath(index), {.use_direct_io = true});
    if (absl::IsNotFound(file.status())) continue;
    if (absl::IsInternal(file.status()) && policy == ReadErrorPolicy::kSubstitute) continue;
    CO_RETURN_IF_ERROR(file.status());
    CO_ASSIGN_OR_RETURN(std::string bytes, co_await ReadSegment(**file, std::nullopt, policy));
    contents_.push_back(std::move(bytes));
  }
  co_return absl::OkStatus();
}

std::optional<TailCopies::Copy> TailCopies::FindRecord(uint64_t file_id,
                                                       uint64_t min_offset) const {
  // Only the checksums contain the offset. Every record begins below the limit of a segment.
  for (uint64_t offset = min_offset; offset < kMaxSegmentBytes; offset += Buffer::kAlignment) {
    for (const std::string& bytes : contents_) {
      if (const std::optional<std::string> payload = ParseLogRecord(file_id, offset, bytes)) {
        return Copy{offset, bytes.substr(0, GetLogRecordBytes(payload->size()))};
      }
    }
  }
  return std::nullopt;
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
