#include "runtime/linux/buffer_cursor.h"

namespace rackfs {

BufferCursor::BufferCursor(std::vector<Buffer> parts) : parts_(std::move(parts)) {
  std::erase_if(parts_, [](const Buffer& part) { return part.empty(); });
  for (const Buffer& part : parts_) remaining_bytes_ += part.size();
}

BufferCursor::IoVectors BufferCursor::GetIoVectors() const {
  IoVectors vectors;
  size_t offset = offset_;
  for (size_t index = index_; index < parts_.size() && vectors.size() < IoVectors::static_capacity;
       ++index) {
    vectors.push_back({parts_[index].data() + offset, parts_[index].size() - offset});
    offset = 0;
  }
  return vectors;
}

void BufferCursor::ConsumeBytes(size_t length) {
  remaining_bytes_ -= length;
  offset_ += length;
  for (; index_ < parts_.size() && offset_ >= parts_[index_].size(); ++index_) {
    offset_ -= parts_[index_].size();
  }
}

}  // namespace rackfs
