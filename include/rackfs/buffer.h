#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string_view>

namespace rackfs {

// A reference-counted byte range. Copies and slices share storage, so bytes must not be modified
// after the buffer has been passed to another component.
//
// Thread ownership: distinct Buffer objects that share storage may be used on different threads.
class Buffer {
 public:
  // Alignment that direct I/O requires of addresses, offsets and lengths.
  static constexpr size_t kAlignment = 4096;

  Buffer() = default;

  // Wraps `size` bytes at `data`. The deleter of `data` runs when the last slice is destroyed.
  Buffer(std::shared_ptr<char> data, size_t size) : data_(std::move(data)), size_(size) {}

  // Returns `size` uninitialized bytes, aligned to kAlignment if `size` >= kAlignment.
  static Buffer Allocate(size_t size);
  static Buffer AllocateZeroed(size_t size);
  static Buffer CopyFrom(std::string_view bytes);

  // Returns the concatenation of `parts`. A single part is not copied.
  static Buffer Concatenate(std::span<const Buffer> parts);

  // Returns the bytes [offset, offset + length), which must lie within the buffer.
  Buffer Slice(size_t offset, size_t length) const;
  Buffer Slice(size_t offset) const { return Slice(offset, size_ - offset); }

  std::string_view GetView() const { return {data_.get(), size_}; }

  // Standard container interface.
  char* data() const { return data_.get(); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

 private:
  std::shared_ptr<char> data_;
  size_t size_ = 0;
};

}  // namespace rackfs
