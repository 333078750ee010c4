#include "fuse/read_cursor.h"

#include <algorithm>

#include "common/constants.h"
#include "common/status.h"
#include "fuse/request_loop.h"

namespace rackfs {
namespace {

// A program that reads an index entry and seeks again must not pay for read-ahead.
constexpr uint64_t kReadAheadThresholdBytes = 256 * kKiB;
// Reading a small file takes two ranges, of which the second finds its end.
constexpr uint64_t kMaxRangeCountWithoutReader = 2;
// Blocks that are requested early are taken without a wakeup of the client's thread.
constexpr size_t kRequestedBlockCount = 2;

}  // namespace

std::optional<std::vector<Buffer>> ReadCursor::ReadSequentially(uint64_t offset, uint64_t length) {
  const BlockingLock lock(mutex_);
  const bool is_continuation = std::exchange(next_offset_, offset + length) == offset;
  if (is_continuation && sequential_bytes_ < kReadAheadThresholdBytes) {
    sequential_bytes_ += length;
    return std::nullopt;
  }
  if (is_continuation) {
    if (std::optional<std::vector<Buffer>> parts = ReadFromStream(offset, length)) return parts;
  }
  stream_.reset();
  remainder_ = {};
  next_blocks_.clear();
  sequential_bytes_ = is_continuation ? 0 : length;
  return std::nullopt;
}

Future<absl::StatusOr<Buffer>> ReadCursor::ReadRange(uint64_t offset, uint64_t length) {
  const BlockingLock lock(mutex_);
  if (++range_count_ == kMaxRangeCountWithoutReader + 1) {
    if (absl::StatusOr<FileReader> reader = WaitForResult(client_.OpenReader(file_)); reader.ok()) {
      reader_ = *std::move(reader);
    }
  }
  return reader_ ? reader_->Read(offset, length) : client_.ReadFile(file_, {offset, length});
}

std::optional<std::vector<Buffer>> ReadCursor::ReadFromStream(uint64_t offset, uint64_t length) {
  Future<absl::StatusOr<FileInfo>> validation = client_.GetFileInfo(file_);
  if (!stream_) {
    absl::StatusOr<ReadStream> stream = WaitForResult(client_.OpenReadStream(file_, {.offset = offset}));
    if (!stream.ok()) return std::nullopt;
    stream_ = *std::move(stream);
  }
  std::vector<Buffer> parts;
  uint64_t end_offset = offset;
  while (end_offset < offset + length) {
    if (remainder_.empty()) {
      while (next_blocks_.size() <= kRequestedBlockCount)
        next_blocks_.push_back(stream_->ReadNext());
      absl::StatusOr<Buffer> data = WaitForResult(std::move(next_blocks_.front()));
      next_blocks_.pop_front();
      if (!data.ok()) return std::nullopt;
      if (data->empty()) break;
      remainder_ = *std::move(data);
    }
    const size_t part_length = std::min(remainder_.size(), offset + length - end_offset);
    parts.push_back(remainder_.Slice(0, part_length));
    remainder_ = remainder_.Slice(part_length);
    end_offset += part_length;
  }

  const absl::StatusOr<FileInfo> current = WaitForResult(std::move(validation));
  if (!current.ok() || current->rewrite_version != stream_->GetFileInfo().rewrite_version ||
      end_offset < std::min(offset + length, current->size)) {
    return std::nullopt;
  }
  return parts;
}

}  // namespace rackfs
