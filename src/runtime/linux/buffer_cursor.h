#pragma once

#include <sys/uio.h>

#include <string_view>
#include <vector>

#include <boost/container/static_vector.hpp>

#include "rackfs/buffer.h"

namespace rackfs {

// The position of a gathered write within its parts.
class BufferCursor {
 public:
  using IoVectors = boost::container::static_vector<iovec, 256>;

  explicit BufferCursor(std::vector<Buffer> parts);

  size_t GetRemainingBytes() const { return remaining_bytes_; }

  // Returns the rest of the current part. Bytes must remain.
  std::string_view GetCurrentBytes() const { return parts_[index_].GetView().substr(offset_); }

  // Returns the remaining parts, or as many as fit.
  IoVectors GetIoVectors() const;

  void ConsumeBytes(size_t length);

 private:
  std::vector<Buffer> parts_;
  size_t index_ = 0;
  size_t offset_ = 0;
  size_t remaining_bytes_ = 0;
};

}  // namespace rackfs
