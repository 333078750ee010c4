#pragma once

#include <memory>
#include <string_view>

#include "rpc/frame.h"
#include "runtime/network.h"
#include "runtime/runtime.h"

namespace rackfs {

// Reads frames from a stream, many small ones per Stream::Read(). After ReadPrefix(), the caller
// reads or skips the header and then the payload. Stream errors are Unavailable; any other error is
// a protocol violation. Every error is final.
//
// Thread ownership: belongs to `runtime`. At most one call may be pending.
class FrameReader {
 public:
  FrameReader(Runtime& runtime, std::shared_ptr<Stream> stream)
      : runtime_(runtime), stream_(std::move(stream)) {}

  Task<absl::StatusOr<FramePrefix>> ReadPrefix();

  // Returns the verified header, which is valid until the next call.
  Task<absl::StatusOr<std::string_view>> ReadHeader(FramePrefix prefix);

  Task<absl::StatusOr<Buffer>> ReadPayload(size_t length);
  Task<absl::Status> SkipBytes(size_t length);

 private:
  // Reads until `length` bytes are buffered.
  Task<absl::Status> FillBuffer(size_t length);

  // Moves the buffered bytes to the start of a buffer that holds at least `length` bytes.
  void PrepareBuffer(size_t length);

  // Removes and returns up to `length` buffered bytes.
  std::string_view ConsumeBytes(size_t length);

  Runtime& runtime_;
  std::shared_ptr<Stream> stream_;
  Buffer buffer_;
  // The range of `buffer_` that has been received and not consumed.
  std::string_view buffered_bytes_;
  // The size of the last buffered read, from which the size of the next buffer follows.
  size_t last_read_bytes_ = 0;
  // The last read filled its destination, so the next may complete without suspending.
  bool may_have_input_ = false;
};

}  // namespace rackfs
