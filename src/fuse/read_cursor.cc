#include "fuse/read_cursor.h"

#include <algorithm>

#include "common/constants.h"
#include "common/status.h"

namespace rackfs {
namespace {

// A program that reads an index entry and seeks again must not pay for read-ahead.
constexpr uint64_t kReadAheadThresholdBytes = 256 * kKiB;

}  // namespace

absl::StatusOr<std::vector<Buffer>> ReadCursor::Read(uint64_t offset, uint64_t length) {
  {
    const MutexLock lock(mutex_);
    if (offset != next_offset_) {
      stream_.reset();
      sequential_bytes_ = 0;
    }
    const bool is_sequential = sequential_bytes_ >= kReadAheadThresholdBytes;
    next_offset_ = offset + length;
    sequential_bytes_ += length;
    if (is_sequential) {
      if (std::optional<std::vector<Buffer>> parts = ReadFromStream(offset, length)) return *parts;
      stream_.reset();
      sequential_bytes_ = 0;
    }
  }
  ASSIGN_OR_RETURN(Buffer data, client_.ReadFile(file_, {offset, length}).Get());
  return std::vector{std::move(data)};
}

std::optional<std::vector<Buffer>> ReadCursor::ReadFromStream(uint64_t offset, uint64_t length) {
  Future<absl::StatusOr<FileInfo>> validation = client_.GetFileInfo(file_);
  if (!stream_) {
    absl::StatusOr<ReadStream> stream = client_.OpenReadStream(file_, {.offset = offset}).Get();
    if (!stream.ok()) return std::nullopt;
    stream_ = *std::move(stream);
    remainder_ = {};
  }
  std::vector<Buffer> parts;
  uint64_t end_offset = offset;
  while (end_offset < offset + length) {
    if (remainder_.empty()) {
      absl::StatusOr<Buffer> data = stream_->ReadNext().Get();
      if (!data.ok()) return std::nullopt;
      if (data->empty()) break;
      remainder_ = *std::move(data);
    }
    const size_t part_length = std::min(remainder_.size(), offset + length - end_offset);
    parts.push_back(remainder_.Slice(0, part_length));
    remainder_ = remainder_.Slice(part_length);
    end_offset += part_length;
  }

  const absl::StatusOr<FileInfo> current = validation.Get();
  if (!current.ok() || current->rewrite_version != stream_->GetFileInfo().rewrite_version ||
      end_offset < std::min(offset + length, current->size)) {
    return std::nullopt;
  }
  return parts;
}

}  // namespace rackfs
