#include "fuse/read_cursor.h"

#include <algorithm>

#include "common/constants.h"
#include "common/status.h"

namespace rackfs {
namespace {

// A program that reads an index entry and seeks again must not pay for read-ahead.
constexpr uint64_t kReadAheadThresholdBytes = 256 * kKiB;
// Reading a small file takes two ranges, of which the second finds its end.
constexpr uint64_t kMaxRangeCountWithoutReader = 2;
// Blocks that are requested early are taken without a wakeup of the client's thread.
constexpr size_t kRequestedBlockCount = 2;
// A request has at most 256 pages, so a shorter one is the last of its read().
constexpr uint64_t kMinSplitRequestBytes = 255 * 4 * kKiB;

uint64_t GetTotalSize(const std::vector<Buffer>& parts) {
  uint64_t size = 0;
  for (const Buffer& part : parts) size += part.size();
  return size;
}

}  // namespace

std::optional<std::vector<Buffer>> ReadCursor::ReadSequentially(uint64_t offset, uint64_t length,
                                                                pid_t thread_id) {
  const BlockingLock lock(mutex_);
  const bool is_continuation = std::exchange(next_offset_, offset + length) == offset;
  if (is_continuation && sequential_bytes_ < kReadAheadThresholdBytes) {
    sequential_bytes_ += length;
    return std::nullopt;
  }
  if (is_continuation) {
    if (auto parts = ReadFromStream(offset, length, thread_id)) return parts;
  }
  stream_.reset();
  remainder_ = {};
  next_blocks_.clear();
  confirmed_call_.reset();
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

std::optional<std::vector<Buffer>> ReadCursor::ReadFromStream(uint64_t offset, uint64_t length,
                                                              pid_t thread_id) {
  // Only a new confirmation can tell whether the file ends where the stream does.
  if (confirmed_call_ && confirmed_call_->thread_id == thread_id &&
      offset + length <= stream_->GetFileInfo().size && IsInProgress(*confirmed_call_) &&
      CompleteCallConfirmation()) {
    return TakeBytes(length);
  }

  Future<absl::StatusOr<FileInfo>> confirmation = client_.GetFileInfo(file_);
  ReleaseReceiverRole();
  if (!stream_) {
    absl::StatusOr<ReadStream> stream = client_.OpenReadStream(file_, {.offset = offset}).Get();
    if (!stream.ok()) return std::nullopt;
    stream_ = *std::move(stream);
  }
  confirmed_call_.reset();
  if (length >= kMinSplitRequestBytes) {
    if (auto call = FindReadCall(thread_id); call && call->length > length) {
      confirmed_call_.emplace(*std::move(call));
      // If this request is asynchronous, `call` is another one and can be newer than
      // `confirmation`.
      call_confirmation_ = client_.GetFileInfo(file_);
    }
  }
  std::optional<std::vector<Buffer>> parts = TakeBytes(length);
  const absl::StatusOr<FileInfo> current = confirmation.Get();
  const FileInfo& streamed = stream_->GetFileInfo();
  if (!parts || !current.ok() || current->rewrite_version != streamed.rewrite_version ||
      offset + GetTotalSize(*parts) < std::min(offset + length, current->size)) {
    return std::nullopt;
  }
  return parts;
}

bool ReadCursor::CompleteCallConfirmation() {
  auto confirmation = std::exchange(call_confirmation_, std::nullopt);
  if (!confirmation) return true;
  const absl::StatusOr<FileInfo> current = WaitForResult(*std::move(confirmation));
  return current.ok() && current->rewrite_version == stream_->GetFileInfo().rewrite_version;
}

std::optional<std::vector<Buffer>> ReadCursor::TakeBytes(uint64_t length) {
  std::vector<Buffer> parts;
  while (length > 0) {
    if (remainder_.empty()) {
      while (next_blocks_.size() <= kRequestedBlockCount) {
        next_blocks_.push_back(stream_->ReadNext());
      }
      absl::StatusOr<Buffer> data = WaitForResult(std::move(next_blocks_.front()));
      next_blocks_.pop_front();
      if (!data.ok()) return std::nullopt;
      if (data->empty()) break;
      remainder_ = *std::move(data);
    }
    const size_t part_length = std::min(remainder_.size(), length);
    parts.push_back(remainder_.Slice(0, part_length));
    remainder_ = remainder_.Slice(part_length);
    length -= part_length;
  }
  return parts;
}

}  // namespace rackfs
