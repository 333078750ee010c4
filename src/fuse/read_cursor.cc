#include "fuse/read_cursor.h"

#include <algorithm>

#include "common/constants.h"
#include "common/status.h"
#include "fuse/posix_mapping.h"

namespace rackfs {
namespace {

// A program that reads an index entry and seeks again must not pay for read-ahead.
constexpr uint64_t kReadAheadThresholdBytes = 256 * kKiB;
// After this many bytes without a rewrite, the first window of a stream is at most half of them.
constexpr uint64_t kFullReadAheadThresholdBytes = 16 * kMiB;
// Reading a small file takes one range.
constexpr uint64_t kMaxRangeCountWithoutReader = 1;
// Blocks that are requested early are taken without a wakeup of the client's thread.
constexpr size_t kRequestedBlockCount = 2;
// Further sequential readers use range reads.
constexpr size_t kMaxStreamCount = 32;
constexpr Duration kStreamIdleTimeout = 1s;

uint64_t GetTotalSize(const std::vector<Buffer>& parts) {
  uint64_t size = 0;
  for (const Buffer& part : parts) size += part.size();
  return size;
}

}  // namespace

bool StreamSlots::AcquireSlot(ReadCursor* cursor) {
  const MutexLock lock(mutex_);
  if (cursors_.contains(cursor)) return true;
  if (cursors_.size() == kMaxStreamCount) {
    const auto idle_cursor = std::ranges::find_if(cursors_, &ReadCursor::CloseIdleStream);
    if (idle_cursor == cursors_.end()) return false;
    cursors_.erase(idle_cursor);
  }
  cursors_.insert(cursor);
  return true;
}

void StreamSlots::ReleaseSlot(ReadCursor* cursor) {
  const MutexLock lock(mutex_);
  cursors_.erase(cursor);
}

bool ReadCursor::CloseIdleStream() {
  if (!mutex_.TryLock()) return false;
  if (TimePoint::clock::now() >= stream_use_time_ + kStreamIdleTimeout) CloseStream();
  const bool is_closed = !stream_;
  mutex_.Unlock();
  return is_closed;
}

absl::StatusOr<std::optional<std::vector<Buffer>>> ReadCursor::ReadSequentially(
    uint64_t offset, uint64_t length, std::optional<ContentState> state, bool expects_rewrite) {
  const BlockingLock lock(mutex_);
  if (expects_rewrite && !bytes_since_rewrite_) bytes_since_rewrite_ = 0;
  if (state) ObserveState(*state);
  const bool is_continuation = std::exchange(next_offset_, offset + length) == offset;
  if (is_continuation && sequential_bytes_ < kReadAheadThresholdBytes) {
    sequential_bytes_ += length;
    return std::nullopt;
  }
  absl::Status status;
  if (is_continuation && (stream_ || slots_.AcquireSlot(this))) {
    auto parts = ReadFromStream(offset, length, state);
    stream_use_time_ = TimePoint::clock::now();
    if (parts.ok() && parts->has_value()) return parts;
    status = parts.status();
  }
  CloseStream();
  sequential_bytes_ = is_continuation ? 0 : length;
  RETURN_IF_ERROR(status);
  return std::nullopt;
}

Future<absl::StatusOr<Buffer>> ReadCursor::ReadRange(uint64_t offset, uint64_t length,
                                                     std::optional<ContentState> state) {
  const BlockingLock lock(mutex_);
  if (++range_count_ == kMaxRangeCountWithoutReader + 1) {
    if (absl::StatusOr<FileReader> reader = WaitForResult(client_.OpenReader(file_)); reader.ok()) {
      reader_ = *std::move(reader);
    }
  }
  return reader_ ? reader_->Read(offset, length, state) : client_.ReadFile(file_, {offset, length});
}

absl::StatusOr<std::optional<std::vector<Buffer>>> ReadCursor::ReadFromStream(
    uint64_t offset, uint64_t length, std::optional<ContentState> state) {
  std::optional<Future<absl::StatusOr<FileInfo>>> query;
  if (!state) query = client_.GetFileInfo(file_);
  absl::StatusOr<std::vector<Buffer>> parts = TakeBytes(offset, length);
  if (query) {
    const absl::StatusOr<FileInfo> current = WaitForResult(*std::move(query));
    if (!current.ok()) return std::nullopt;
    state = GetContentState(*current);
    ObserveState(*state);
  }
  if (!stream_ || state->rewrite_version != stream_->GetFileInfo().rewrite_version) {
    return std::nullopt;
  }
  if (absl::IsDataLoss(parts.status())) return parts.status();
  if (!parts.ok() || offset + GetTotalSize(*parts) < std::min(offset + length, state->size)) {
    return std::nullopt;
  }
  if (bytes_since_rewrite_) *bytes_since_rewrite_ += length;
  return *std::move(parts);
}

void ReadCursor::ObserveState(const ContentState& state) {
  if (rewrite_version_ && rewrite_version_ != state.rewrite_version) bytes_since_rewrite_ = 0;
  rewrite_version_ = state.rewrite_version;
  if (stream_ && stream_->GetFileInfo().rewrite_version != state.rewrite_version) CloseStream();
}

absl::Status ReadCursor::OpenStream(uint64_t offset, uint64_t min_length) {
  uint64_t end = kToEndOfFile;
  if (bytes_since_rewrite_ && *bytes_since_rewrite_ < kFullReadAheadThresholdBytes) {
    // Chunkservers send whole blocks.
    end = offset + std::max(min_length, *bytes_since_rewrite_ / 2);
    end = (end + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
  }
  ASSIGN_OR_RETURN(ReadStream stream,
                   WaitForResult(client_.OpenReadStream(file_, {offset, end - offset})));
  if (stream_ && stream_->GetFileInfo().rewrite_version != stream.GetFileInfo().rewrite_version) {
    return absl::AbortedError("the file was rewritten between two streams");
  }
  CloseStream();
  stream_ = std::move(stream);
  stream_end_ = end;
  return absl::OkStatus();
}

void ReadCursor::CloseStream() {
  stream_.reset();
  remainder_ = {};
  next_blocks_.clear();
}

absl::StatusOr<std::vector<Buffer>> ReadCursor::TakeBytes(uint64_t offset, uint64_t length) {
  std::vector<Buffer> parts;
  while (length > 0) {
    if (!stream_ || offset == stream_end_) RETURN_IF_ERROR(OpenStream(offset, length));
    if (remainder_.empty()) {
      while (next_blocks_.size() <= kRequestedBlockCount) {
        next_blocks_.push_back(stream_->ReadNext());
      }
      absl::StatusOr<Buffer> data = WaitForResult(std::move(next_blocks_.front()));
      next_blocks_.pop_front();
      RETURN_IF_ERROR(data.status());
      if (data->empty()) break;
      remainder_ = *std::move(data);
    }
    const size_t part_length = std::min(remainder_.size(), length);
    parts.push_back(remainder_.Slice(0, part_length));
    remainder_ = remainder_.Slice(part_length);
    offset += part_length;
    length -= part_length;
  }
  return parts;
}

}  // namespace rackfs
