#include "rpc/frame_reader.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "common/status.h"

namespace rackfs {
namespace {

// The buffer follows the traffic between these sizes, so that an idle connection stays small.
constexpr size_t kMinBufferBytes = 1 * kKiB;
constexpr size_t kMaxBufferBytes = 32 * kKiB;
constexpr size_t kMaxSkipBufferBytes = 256 * kKiB;

}  // namespace

Task<absl::StatusOr<FramePrefix>> FrameReader::ReadPrefix() {
  if (buffered_bytes_.size() < kFramePrefixBytes) {
    CO_RETURN_IF_ERROR(co_await FillBuffer(kFramePrefixBytes));
  }
  co_return ParseFramePrefix(ConsumeBytes(kFramePrefixBytes));
}

Task<absl::StatusOr<std::string_view>> FrameReader::ReadHeader(FramePrefix prefix) {
  if (buffered_bytes_.size() < prefix.header_bytes) {
    CO_RETURN_IF_ERROR(co_await FillBuffer(prefix.header_bytes));
  }
  const std::string_view header = ConsumeBytes(prefix.header_bytes);
  CO_RETURN_IF_ERROR(VerifyFrameHeader(prefix, header));
  co_return header;
}

Task<absl::StatusOr<Buffer>> FrameReader::ReadPayload(size_t length) {
  Buffer payload = Buffer::Allocate(length);
  const std::string_view head = ConsumeBytes(length);
  std::ranges::copy(head, payload.data());
  if (const size_t missing_bytes = length - head.size(); missing_bytes > 0) {
    // After a large payload, a large buffer would only copy more of the next one.
    if (length >= kMaxBufferBytes) last_read_bytes_ = 0;
    may_have_input_ = true;
    CO_RETURN_IF_ERROR(
        (co_await stream_->Read(payload.Slice(head.size()), missing_bytes)).status());
  }
  co_return payload;
}

Task<absl::Status> FrameReader::SkipBytes(size_t length) {
  length -= ConsumeBytes(length).size();
  const Buffer scratch = Buffer::Allocate(std::min(length, kMaxSkipBufferBytes));
  while (length > 0) {
    const size_t step_bytes = std::min(length, scratch.size());
    CO_RETURN_IF_ERROR((co_await stream_->Read(scratch.Slice(0, step_bytes), step_bytes)).status());
    length -= step_bytes;
    may_have_input_ = true;
  }
  co_return absl::OkStatus();
}

Task<absl::Status> FrameReader::FillBuffer(size_t length) {
  // A stream that always has data never suspends its reader, so the frames that were read last
  // would not be handled, and other connections would not be served.
  if (may_have_input_) co_await runtime_.Yield();
  PrepareBuffer(length);
  const size_t offset = buffered_bytes_.size();
  CO_ASSIGN_OR_RETURN(last_read_bytes_,
                      co_await stream_->Read(buffer_.Slice(offset), length - offset));
  buffered_bytes_ = {buffer_.data(), offset + last_read_bytes_};
  may_have_input_ = buffered_bytes_.size() == buffer_.size();
  co_return absl::OkStatus();
}

void FrameReader::PrepareBuffer(size_t length) {
  const size_t target_bytes = std::max(
      length, std::clamp(std::bit_ceil(2 * last_read_bytes_), kMinBufferBytes, kMaxBufferBytes));
  const Buffer previous_buffer = buffer_;
  if (buffer_.size() < target_bytes || buffer_.size() > 4 * target_bytes) {
    buffer_ = Buffer::Allocate(target_bytes);
  }
  if (!buffered_bytes_.empty()) {
    std::memmove(buffer_.data(), buffered_bytes_.data(), buffered_bytes_.size());
  }
  buffered_bytes_ = {buffer_.data(), buffered_bytes_.size()};
}

std::string_view FrameReader::ConsumeBytes(size_t length) {
  const std::string_view bytes = buffered_bytes_.substr(0, length);
  buffered_bytes_.remove_prefix(bytes.size());
  return bytes;
}

}  // namespace rackfs
